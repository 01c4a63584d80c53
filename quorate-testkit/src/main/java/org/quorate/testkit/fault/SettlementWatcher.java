package org.quorate.testkit.fault;

import com.google.common.math.LongMath;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.api.Outcome;
import org.quorate.testkit.history.Operation;

/**
 * Checks that each refused or unknown ID settles within 30 seconds of reachable quorums. Until then
 * it only reads the receipt, which prompts no recovery. Thread-safe.
 */
final class SettlementWatcher {
  private static final long LIMIT_MICROS = 30_000_000;
  private static final long POLL_INTERVAL_MILLIS = 1_000;
  private static final long POLL_TIMEOUT_MILLIS = 2_000;
  private static final long RESOLVE_TIMEOUT_MILLIS = 20_000;

  private final RunLog log;
  private final DirectSession session;
  private final AtomicInteger pendingCount = new AtomicInteger();

  SettlementWatcher(RunLog log, DirectSession session) {
    this.log = log;
    this.session = session;
  }

  /**
   * Asks the owners whether a call has locked the receipt of {@code transfer}. The lock lasts only
   * until its attempt is recovered, so this has to follow the call's last message at once.
   *
   * @param clientKind names the count of the locks that were found
   */
  void observeReceiptLock(Transfer transfer, String clientKind) {
    Runnable onLocked =
        () -> {
          if (!transfer.hasLockedReceipt()) {
            transfer.recordReceiptLock();
            log.addCount("locked_receipts." + clientKind, 1);
          }
        };
    session
        .getLoop()
        .execute(
            () ->
                new ReceiptLockQuery(session.getSession().getContext(), transfer.id, onLocked)
                    .start());
  }

  /**
   * Watches {@code transfer}, whose last call has just ended. If no quorum is known to have locked
   * its receipt, it may get none until it is resolved, and must then be aborted.
   */
  void watchTransfer(Transfer transfer) {
    pendingCount.incrementAndGet();
    session.getLoop().execute(new Observation(transfer)::pollReceipt);
  }

  boolean isIdle() {
    return pendingCount.get() == 0;
  }

  private final class Observation {
    private final Transfer transfer;
    private final long silentMicros = log.getMicros();
    private long unsettledMicros;

    Observation(Transfer transfer) {
      this.transfer = transfer;
    }

    void pollReceipt() {
      long startMicros = log.getMicros();
      session
          .getSession()
          .getCoordinator()
          .peekOutcome(
              transfer.id,
              POLL_TIMEOUT_MILLIS,
              outcome -> handlePoll(startMicros, outcome),
              this::schedulePoll);
    }

    private void schedulePoll() {
      session.getLoop().schedule(POLL_INTERVAL_MILLIS, this::pollReceipt);
    }

    private void handlePoll(long startMicros, Outcome outcome) {
      long nowMicros = log.getMicros();
      long clockStartMicros = Math.max(silentMicros, log.getOutageEndMicros());
      if (outcome != Outcome.UNKNOWN) {
        recordSettlement(nowMicros, outcome);
        log.addCount("settled_unprompted." + outcome, 1);
        log.recordMaximum("max_ms.settlement", Math.max(nowMicros - clockStartMicros, 0) / 1_000);
        finishObservation(outcome);
        return;
      }
      unsettledMicros = startMicros;
      if (unsettledMicros > LongMath.saturatedAdd(clockStartMicros, LIMIT_MICROS)) {
        if (transfer.hasLockedReceipt()) {
          recordSettlement(Operation.NEVER, outcome);
          log.addViolation(transfer + " locked its receipt and has none after 30 s");
        }
        resolveOutcome();
      } else {
        schedulePoll();
      }
    }

    private void resolveOutcome() {
      long startMicros = log.getMicros();
      session
          .getSession()
          .getCoordinator()
          .resolveOutcome(
              transfer.id,
              RESOLVE_TIMEOUT_MILLIS,
              outcome -> {
                log.getRecorder()
                    .recordResolution(RunLog.HARNESS_CLIENT, transfer.id, startMicros, outcome);
                if (outcome == Outcome.UNKNOWN && log.getOutageEndMicros() > startMicros) {
                  resolveOutcome();
                  return;
                }
                if (outcome != Outcome.ABORTED) {
                  log.addViolation(
                      transfer + " had no receipt after 30 s, and resolved as " + outcome);
                }
                log.addCount("settled_on_request." + outcome, 1);
                finishObservation(outcome);
              });
    }

    private void recordSettlement(long latestMicros, Outcome outcome) {
      log.getRecorder()
          .recordOperation(
              new Operation.Settlement(transfer.id.uuid(), unsettledMicros, latestMicros, outcome));
    }

    private void finishObservation(Outcome outcome) {
      transfer.recordOutcome(outcome);
      pendingCount.decrementAndGet();
    }
  }
}
