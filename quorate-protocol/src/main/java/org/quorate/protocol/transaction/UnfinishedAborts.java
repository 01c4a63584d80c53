package org.quorate.protocol.transaction;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.api.TransactionId;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.ReceiptAbort;

/**
 * Aborts the IDs whose calls have timed out before they could store a refusal. No owner may know
 * such an ID, so nobody else would give it an outcome (promise 4).
 */
final class UnfinishedAborts {
  /** Owners that know the ID abort it after 15 s, and a retry can commit it until then. */
  private static final long DELAY_MILLIS = 20_000;

  private static final long RETRY_MILLIS = 3_000;
  private static final long CONNECT_TIMEOUT_MILLIS = 5_000;

  /** A further ID gets its outcome only when it is resolved. */
  private static final int MAX_ID_COUNT = 4_096;

  private static final int MAX_RUNNING_COUNT = 64;

  private final PeerContext context;
  private final Map<TransactionId, Timer> timersById = new LinkedHashMap<>();
  private int runningCount;

  UnfinishedAborts(PeerContext context) {
    this.context = context;
  }

  void addId(TransactionId id) {
    if (timersById.size() < MAX_ID_COUNT) {
      scheduleAbort(id, DELAY_MILLIS);
    }
  }

  /** Leaves {@code id} to a new call. An attempt that has started runs to its end. */
  void removeId(TransactionId id) {
    Timer timer = timersById.remove(id);
    if (timer != null) {
      timer.cancel();
    }
  }

  private void scheduleAbort(TransactionId id, long delayMillis) {
    removeId(id);
    timersById.put(id, context.schedule(delayMillis, () -> startAbort(id)));
  }

  private void startAbort(TransactionId id) {
    if (runningCount == MAX_RUNNING_COUNT) {
      scheduleAbort(id, context.drawDelayMillis(RETRY_MILLIS));
      return;
    }
    runningCount++;
    timersById.put(id, Timer.NONE);
    context
        .resolver()
        .synchronizeClock(
            ImmutableList.of(),
            CONNECT_TIMEOUT_MILLIS,
            isConnected -> {
              if (isConnected && isRunning(id)) {
                ReceiptAbort.abortSilentId(
                    context,
                    id,
                    new RecoveryDelay(context).getMillis(),
                    isSettled -> finishAbort(id, isSettled));
              } else {
                finishAbort(id, /* isSettled= */ false);
              }
            });
  }

  private void finishAbort(TransactionId id, boolean isSettled) {
    runningCount--;
    if (isSettled) {
      removeId(id);
    } else if (isRunning(id)) {
      scheduleAbort(id, RETRY_MILLIS);
    }
  }

  private boolean isRunning(TransactionId id) {
    return Timer.NONE.equals(timersById.get(id));
  }
}
