package org.quorate.protocol.coordinator;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Record;

/**
 * One operation on the marks that imports of exports leave in a network. An export holds the
 * effects of transactions without their outcomes, so after an import an ID that lacks this
 * network's tag may already be applied.
 *
 * <p>Mark {@code n} is the aborted receipt of a fixed ID, dated so late that it never expires. Its
 * timestamp is the start of import {@code n}. The marks have no gaps.
 */
final class RestoreMarks {
  private static final long MARK_HIGH_BITS = 0x0fff_ffff_ffff_7000L;

  private final PeerContext context;
  private final Runnable onUnavailable;
  private final long deadlineMillis;

  /** Creates an operation that runs {@code onUnavailable} if a read fails or times out. */
  RestoreMarks(PeerContext context, long timeoutMillis, Runnable onUnavailable) {
    this.context = context;
    this.onUnavailable = onUnavailable;
    deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
  }

  long getRemainingMillis() {
    return Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
  }

  /** Writes the next mark, and runs {@code onApplied} once every quorum read finds it. */
  void addMark(Coordinator coordinator, Runnable onApplied) {
    findLastMark(
        last -> {
          TransactionId id = getMarkId(last.number() + 1);
          coordinator.abortId(
              id,
              getRemainingMillis(),
              outcome ->
                  this.<Boolean>runRead(
                      callback ->
                          CommittedRead.verifyApplied(
                              context,
                              ImmutableMap.of(getReceiptKey(id), 1L),
                              isApplied -> callback.accept(isApplied ? true : null)),
                      unused -> onApplied.run()));
        });
  }

  /** Passes whether any export was imported. */
  void checkRestored(Consumer<Boolean> callback) {
    readReceipt(getMarkId(1), mark -> callback.accept(mark.getVersion() > 0));
  }

  /**
   * Passes whether {@code id}, which lacks this network's tag, has no receipt here and may have
   * committed in a network whose export was imported.
   */
  void checkImported(TransactionId id, Consumer<Boolean> callback) {
    findLastMark(
        last -> {
          if (last.number() == 0) {
            callback.accept(false);
            return;
          }
          context
              .resolver()
              .synchronizeClock(
                  ImmutableList.of(),
                  getRemainingMillis(),
                  isSynchronized -> {
                    if (!isSynchronized) {
                      onUnavailable.run();
                    } else if (followsImport(id, last)) {
                      callback.accept(false);
                    } else {
                      readReceipt(id, receipt -> callback.accept(receipt.getVersion() == 0));
                    }
                  });
        });
  }

  /**
   * An offline ID names no network, so only its time can show that no export contains it. A local
   * clock that is ahead has probably dated the ID, and its lead is subtracted. An ID that is ahead
   * of both clocks has no known age.
   */
  private boolean followsImport(TransactionId id, Mark mark) {
    long nowMillis = context.clock().getMillis();
    long leadMillis =
        Math.max(context.environment().scheduler().getWallClockMillis() - nowMillis, 0);
    long creationMillis = id.getCreationMillis() - leadMillis;
    return TransactionIdTag.OFFLINE.matchesUuid(id.uuid())
        && creationMillis > mark.timestamp() / 1_000
        && (creationMillis <= nowMillis
            || !context.clock().isContradicted(creationMillis, /* roundTripMillis= */ 0));
  }

  /** A mark, numbered from 1; number 0 stands for none. */
  private record Mark(long number, long timestamp) {}

  private void findLastMark(Consumer<Mark> callback) {
    searchMarks(new Mark(0, 0), Long.MAX_VALUE, callback);
  }

  /** Runs an exponential search between a present mark and an absent one. */
  private void searchMarks(Mark present, long absentNumber, Consumer<Mark> callback) {
    long number =
        present.number()
            + Math.min(Math.max(present.number(), 1), (absentNumber - present.number()) / 2);
    if (number == present.number()) {
      callback.accept(present);
      return;
    }
    readReceipt(
        getMarkId(number),
        receipt -> {
          if (receipt.getVersion() == 0) {
            searchMarks(present, number, callback);
          } else {
            searchMarks(new Mark(number, receipt.getTimestamp()), absentNumber, callback);
          }
        });
  }

  private void readReceipt(TransactionId id, Consumer<Record> onReceipt) {
    this.<Record>runRead(
        callback -> CommittedRead.fetchRecord(context, getReceiptKey(id), callback), onReceipt);
  }

  private <T> void runRead(
      Function<Consumer<@Nullable T>, CommittedRead> starter, Consumer<T> onResult) {
    Timer[] deadline = {Timer.NONE};
    CommittedRead read =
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
              read.close();
              onUnavailable.run();
            });
  }

  private static TransactionId getMarkId(long number) {
    return new TransactionId(new UUID(MARK_HIGH_BITS, Long.MIN_VALUE | number));
  }

  private static ByteString getReceiptKey(TransactionId id) {
    return Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
  }
}
