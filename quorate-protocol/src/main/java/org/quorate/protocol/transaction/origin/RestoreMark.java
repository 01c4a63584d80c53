package org.quorate.protocol.transaction.origin;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.Coordinator;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.transaction.read.SnapshotRead;
import org.quorate.protocol.wire.Record;

/**
 * One operation on the mark that the import of an export leaves in a network. An export holds the
 * effects of transactions without their outcomes, so after an import an ID that lacks this
 * network's tag may already be applied. Its time proves nothing, because any clock may have set it.
 *
 * <p>The mark is the aborted receipt of a fixed ID, dated so late that it never expires. An ID is
 * checked against it only if the route of the ID's own shard does not tell.
 */
public final class RestoreMark {
  static final TransactionId MARK_ID =
      new TransactionId(new UUID(0x0fff_ffff_ffff_7000L, Long.MIN_VALUE | 1));

  private final PeerContext context;
  private final Runnable onUnavailable;
  private final long deadlineMillis;

  /** Creates an operation that runs {@code onUnavailable} if a read fails or times out. */
  public RestoreMark(PeerContext context, long timeoutMillis, Runnable onUnavailable) {
    this.context = context;
    this.onUnavailable = onUnavailable;
    deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
  }

  long getRemainingMillis() {
    return Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
  }

  /** Writes the mark, and runs {@code onApplied} once every quorum read finds it. */
  public void writeMark(Coordinator coordinator, Runnable onApplied) {
    coordinator.abortId(
        MARK_ID,
        getRemainingMillis(),
        outcome ->
            this.<Boolean>runRead(
                callback ->
                    CommittedRead.verifyApplied(
                            context,
                            ImmutableMap.of(getReceiptKey(MARK_ID), 1L),
                            isApplied -> callback.accept(isApplied ? true : null))
                        ::close,
                unused -> onApplied.run()));
  }

  /** Passes whether any export was imported. */
  public void checkRestored(Consumer<Boolean> callback) {
    readReceipt(MARK_ID, mark -> callback.accept(mark.getVersion() > 0));
  }

  /**
   * Passes whether {@code id}, which lacks the tag of this client's own IDs, has no receipt here
   * and may have committed in an earlier generation, or in a network whose export was imported.
   */
  void checkImported(TransactionId id, ForeignIds foreignIds, Consumer<Boolean> callback) {
    ByteString idBytes = ByteString.copyFrom(id.toByteArray());
    readReceipt(
        id,
        receipt -> {
          // The route is at least as new as the quorum that has just answered.
          ShardRoute route = context.routes().findRoute(Keys.computePosition(getReceiptKey(id)));
          if (receipt.getVersion() > 0) {
            callback.accept(false);
          } else if (foreignIds.isExpired(
              idBytes, route == null ? 0 : route.wire().getImportWatermarkMillis())) {
            checkFinalReceiptAbsent(id, callback);
          } else if ((route == null || !route.wire().hasImportWatermarkMillis())
              && foreignIds.containsId(idBytes)) {
            // Without a watermark the owners still lock a tagged ID, whatever clock has dated it.
            checkRestored(callback);
          } else {
            callback.accept(false);
          }
        });
  }

  /** The snapshot waits for the attempts that locked the receipt before the watermark rose. */
  private void checkFinalReceiptAbsent(TransactionId id, Consumer<Boolean> onResult) {
    this.<Record>runRead(
        callback -> SnapshotRead.fetchRecord(context, getReceiptKey(id), callback)::cancel,
        receipt -> onResult.accept(receipt.getVersion() == 0));
  }

  private void readReceipt(TransactionId id, Consumer<Record> onReceipt) {
    this.<Record>runRead(
        callback -> CommittedRead.fetchRecord(context, getReceiptKey(id), callback)::close,
        onReceipt);
  }

  private <T> void runRead(Function<Consumer<@Nullable T>, Timer> starter, Consumer<T> onResult) {
    Timer[] deadline = {Timer.NONE};
    Timer read =
        starter.apply(
            result -> {
              deadline[0].cancel();
              if (result == null) {
                onUnavailable.run();
              } else {
                onResult.accept(result);
              }
            });
    deadline[0] =
        context.schedule(
            getRemainingMillis(),
            () -> {
              read.cancel();
              onUnavailable.run();
            });
  }

  private static ByteString getReceiptKey(TransactionId id) {
    return Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
  }
}
