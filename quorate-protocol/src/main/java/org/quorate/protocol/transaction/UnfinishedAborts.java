package org.quorate.protocol.transaction;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.ReceiptAbort;

/**
 * Aborts the IDs whose calls have timed out before they could store a refusal, or that a replaced
 * owner had open. No owner may know such an ID, so nobody else would give it an outcome (promise
 * 4).
 */
public final class UnfinishedAborts {
  /** Owners that know the ID abort it after 15 s, and a retry can commit it until then. */
  private static final long DELAY_MILLIS = 20_000;

  private static final long RETRY_MILLIS = 3_000;
  private static final long CONNECT_TIMEOUT_MILLIS = 5_000;

  /** A further ID gets its outcome only when it is resolved. */
  private static final int MAX_ID_COUNT = 4_096;

  private static final int MAX_RUNNING_COUNT = 64;

  /** A shard may always run this many, because one without a quorum can hold all other slots. */
  private static final int RESERVED_COUNT_PER_SHARD = 16;

  private static final long UNKNOWN_SHARD = 0;
  private static final long ORIGIN_TIMEOUT_MILLIS = 5_000;

  /** Keeps an ID that an import or an adoption has expired from being aborted. */
  interface OriginCheck {
    /**
     * Runs {@code onPermitted}, or else passes an expired or unknown result to {@code callback}.
     */
    void checkOrigin(
        TransactionId id,
        long timeoutMillis,
        Consumer<TransactionResult> callback,
        LongConsumer onPermitted);
  }

  /** {@code timer} is {@link Timer#NONE} while the abort runs. */
  private record PendingAbort(Timer timer, long dueMillis) {}

  private final PeerContext context;
  private final Map<TransactionId, PendingAbort> abortsById = new LinkedHashMap<>();
  private final Multiset<Long> runningShards = HashMultiset.create();
  private final OriginCheck originCheck;

  /** Creates the aborts of IDs that an owner has admitted, whose origin needs no check. */
  public UnfinishedAborts(PeerContext context) {
    this(context, (id, timeoutMillis, callback, onPermitted) -> onPermitted.accept(timeoutMillis));
  }

  UnfinishedAborts(PeerContext context, OriginCheck originCheck) {
    this.originCheck = originCheck;
    this.context = context;
  }

  void addId(TransactionId id) {
    addId(id, DELAY_MILLIS);
  }

  /** Aborts {@code id} after {@code delayMillis}, unless it has a receipt or a running call. */
  public void addId(TransactionId id, long delayMillis) {
    if (abortsById.size() < MAX_ID_COUNT) {
      scheduleAbort(id, delayMillis);
    }
  }

  /** Returns the milliseconds until the abort of each ID is due. */
  Map<TransactionId, Long> getDelays() {
    long nowMillis = context.getMonotonicMillis();
    return ImmutableMap.copyOf(
        Maps.transformValues(abortsById, abort -> Math.max(abort.dueMillis() - nowMillis, 0)));
  }

  /** Leaves {@code id} to a new call. An attempt that has started runs to its end. */
  void removeId(TransactionId id) {
    PendingAbort abort = abortsById.remove(id);
    if (abort != null) {
      abort.timer().cancel();
    }
  }

  private void scheduleAbort(TransactionId id, long delayMillis) {
    removeId(id);
    Timer timer = context.schedule(delayMillis, () -> startAbort(id));
    abortsById.put(id, new PendingAbort(timer, context.getMonotonicMillis() + delayMillis));
  }

  private void startAbort(TransactionId id) {
    long shard = findShard(id);
    if (runningShards.size() >= MAX_RUNNING_COUNT
        && runningShards.count(shard) >= RESERVED_COUNT_PER_SHARD) {
      scheduleAbort(id, context.drawDelayMillis(RETRY_MILLIS));
      return;
    }
    runningShards.add(shard);
    abortsById.put(id, new PendingAbort(Timer.NONE, context.getMonotonicMillis()));
    context
        .resolver()
        .synchronizeClock(
            ImmutableList.of(),
            CONNECT_TIMEOUT_MILLIS,
            isConnected -> {
              if (isConnected && isRunning(id)) {
                originCheck.checkOrigin(
                    id,
                    ORIGIN_TIMEOUT_MILLIS,
                    result -> finishAbort(id, shard, result instanceof TransactionResult.Expired),
                    remainingMillis -> runAttempt(id, shard));
              } else {
                finishAbort(id, shard, /* isSettled= */ false);
              }
            });
  }

  private void runAttempt(TransactionId id, long shard) {
    if (isRunning(id)) {
      ReceiptAbort.abortSilentId(
          context,
          id,
          new RecoveryDelay(context::getSlowRoundTripMillis).getMillis(),
          isSettled -> finishAbort(id, shard, isSettled));
    } else {
      finishAbort(id, shard, /* isSettled= */ false);
    }
  }

  private long findShard(TransactionId id) {
    ByteString receiptKey = Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
    ShardRoute route = context.routes().findRoute(Keys.computePosition(receiptKey));
    return route == null ? UNKNOWN_SHARD : route.getShard();
  }

  private void finishAbort(TransactionId id, long shard, boolean isSettled) {
    runningShards.remove(shard);
    if (isSettled) {
      removeId(id);
    } else if (isRunning(id)) {
      scheduleAbort(id, RETRY_MILLIS);
    }
  }

  private boolean isRunning(TransactionId id) {
    PendingAbort abort = abortsById.get(id);
    return abort != null && Timer.NONE.equals(abort.timer());
  }
}
