package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.read.SnapshotRead;
import org.quorate.protocol.wire.Receipt;

/**
 * Reads the receipt of an ID that the decision owners no longer lock. The snapshot waits for the
 * attempts that locked the receipt before the watermark rose.
 */
final class FinalReceiptRead {
  private FinalReceiptRead() {}

  /** Passes the receipt, or else an expired or unknown result. */
  static Timer startRead(
      PeerContext context,
      TransactionId id,
      CallListener listener,
      Consumer<Receipt> onReceipt,
      Consumer<TransactionResult> onNoReceipt) {
    SnapshotRead read =
        SnapshotRead.fetchRecord(
            context,
            Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())),
            record -> {
              if (record == null) {
                onNoReceipt.accept(new TransactionResult.Unknown(id));
              } else if (record.getVersion() == 0) {
                onNoReceipt.accept(new TransactionResult.Expired(id));
              } else {
                Receipt receipt = Records.parseReceipt(record);
                listener.handleEvent(new CallEvent.CommitTimestamp(record.getTimestamp()));
                onReceipt.accept(receipt);
              }
            });
    return read::cancel;
  }
}
