package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.wire.Record;

/**
 * The records of a snapshot that has had no validation. They agree with real time if a second
 * snapshot, which has every commit that ended before its start, is equal to them.
 */
record UnvalidatedSnapshot(PeerContext context, Map<ByteString, Record> records)
    implements ResultValidator {
  @Override
  public Timer validateResult(Set<ByteString> keys, Consumer<@Nullable AttemptFailure> callback) {
    OrderedRead read =
        new OrderedRead(
            context,
            records.keySet(),
            current -> {
              boolean hasPassed = records.equals(current);
              context.countEvent(
                  hasPassed ? "result_validations_passed" : "result_validations_failed");
              Kind kind = current == null ? Kind.UNAVAILABLE : Kind.CONFLICT;
              callback.accept(hasPassed ? null : new AttemptFailure(kind));
            });
    read.deferValidation();
    read.start(Admission.createExempt(context));
    return read::cancel;
  }
}
