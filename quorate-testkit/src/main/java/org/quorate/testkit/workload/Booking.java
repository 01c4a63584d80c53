package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.profile.Profile;

/** One booking from its scheduled start to its result, with the fault of its coordinator. */
final class Booking implements TransactionBody {
  /** How long a vanished client stays away if it does not come back to its transaction. */
  static final long ABSENCE_MILLIS = 10_000;

  /**
   * What the bookings of one event loop share.
   *
   * @param latestDurationMillis the duration of the booking that was answered last
   */
  record Context(
      Workload workload,
      Scheduler scheduler,
      Random random,
      ClientPool pool,
      SettlementObserver observer,
      PendingCount pending,
      AtomicLong latestDurationMillis) {
    /** The duration of a new booking is not known yet. If it is shorter, its result is lost. */
    long drawVanishDelayMillis() {
      return (long) (random.nextDouble() * latestDurationMillis.get());
    }
  }

  private final Context context;
  private final Workload workload;
  private final Arrival arrival;
  private final BookingPlan plan;
  private final BookingReport report;

  /** Null unless the booking takes a unit from the stock of a sale. */
  private final @Nullable SaleLog sale;

  private @Nullable VanishPoint vanishPoint;
  private @Nullable Call call;

  private boolean vanished;

  private boolean isCancelled;
  private Timer functionTimer = Timer.NONE;
  private int attemptCount;
  private long attemptStartMicros;
  private boolean spannedEpochs;

  private record Call(Client client, TransactionId id, CallRecorder recorder, CallGrants grants) {}

  Booking(Context context, Arrival arrival, BookingPlan plan, @Nullable SaleLog sale) {
    this.sale = sale;
    this.context = context;
    this.workload = context.workload();
    this.arrival = arrival;
    this.plan = plan;
    report = new BookingReport(context, arrival, plan);
    vanishPoint = VanishPoint.drawPoint(workload.profile(), context.random());
  }

  void start() {
    context.pending().increment();
    report.countStart();
    Client client =
        report.isCold() ? context.pool().acquireColdClient() : context.pool().acquireClient();
    if (client == null) {
      report.reportAnswer("no_client", false);
      context.pending().decrement();
      return;
    }
    report.setClient(client.getId(), client.getPublicKey(), client.getLink().isSlow());
    client.getProcess().setTimer(report.getTimer());
    if (vanishPoint == VanishPoint.AT_RANDOM_TIME) {
      context.scheduler().schedule(context.drawVanishDelayMillis(), () -> vanishNow(client));
    }
    // As in QuorateClient, the ID is created when the function first names some keys.
    client
        .getCoordinator()
        .createTransactionId(
            plan.listFirstKeys(workload.dataset()),
            Workload.TIMEOUT_MILLIS,
            id -> {
              long timeoutMillis =
                  workload.getRemainingMillis(
                      arrival.scheduledMicros() + Workload.TIMEOUT_MILLIS * 1_000);
              if (timeoutMillis > 0) {
                startCall(client, id, timeoutMillis);
              } else {
                report.reportAnswer("timed_out", false);
                releaseClient(client);
              }
            });
  }

  @Override
  public void execute(TransactionContext transaction) {
    requireNonNull(call).recorder().startExecution();
    report.getTimer().countExecution();
    if (plan.procedureCall() == null) {
      runFunction(transaction, plan.readSteps().iterator(), new HashMap<>());
    } else {
      call.recorder()
          .recordRequest(
              requireNonNull(workload.dataset().getProcedure())
                  .predictUpdates(plan.procedureCall(), call.id()));
      transaction.callProcedure();
    }
  }

  private void runFunction(
      TransactionContext transaction,
      Iterator<List<String>> readSteps,
      Map<String, VersionedValue> records) {
    Call current = requireNonNull(call);
    functionTimer.cancel();
    if (readSteps.hasNext()) {
      List<String> stepKeys = readSteps.next();
      if (!readSteps.hasNext()) {
        transaction.declareWrites(plan.declaredKeys());
        plan.listCredits(workload.dataset()).forEach(transaction::declareCredit);
      }
      transaction.read(
          stepKeys,
          stepRecords -> {
            current.recorder().recordReads(stepRecords);
            report.getTimer().recordReadEnd();
            records.putAll(stepRecords);
            runFunction(transaction, readSteps, records);
          },
          () -> {});
    } else if (plan.functionMillis() > 0) {
      functionTimer =
          current
              .client()
              .getProcess()
              .schedule(plan.functionMillis(), () -> finishFunction(transaction, records));
    } else {
      finishFunction(transaction, records);
    }
  }

  private void finishFunction(TransactionContext transaction, Map<String, VersionedValue> records) {
    if (plan.declines() || (sale != null && !records.isEmpty() && sale.readStock(records) == 0)) {
      isCancelled = true;
      transaction.cancel();
    } else {
      TransactionRequest request =
          plan.createRequest(workload.dataset(), requireNonNull(call).id(), records);
      requireNonNull(call).recorder().recordRequest(request);
      report.setReads(records);
      transaction.commit(request);
    }
  }

  private void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.Step reached) {
      observeStep(reached.step());
    }
  }

  private void observeStep(CommitStep step) {
    Call current = requireNonNull(call);
    if (step == CommitStep.SPANNED_EPOCHS) {
      spannedEpochs = true;
    } else if (step == CommitStep.SENDING_LOCKS) {
      attemptCount++;
      attemptStartMicros = workload.getMicros();

    } else if (vanishPoint != null
        && step == vanishPoint.getLastStep()
        && current.client().getProcess().hasLockRequest()) {
      silenceCoordinator(current, vanishPoint);
    }
  }

  private void handleFirstLockRequest(Call current) {
    VanishPoint point = vanishPoint;
    if (point == VanishPoint.PARTWAY) {
      current.client().getProcess().suspend();
    }
    if (point != null && point.getLastStep() == CommitStep.SENT_LOCKS) {
      // A client that had to look up its routes sends its lock requests after that step.
      context.scheduler().schedule(0, () -> observeStep(CommitStep.SENT_LOCKS));
    }
  }

  private void startCall(Client client, TransactionId id, long timeoutMillis) {
    // A retry has the same ID, so the first call's locks count for it.
    CallGrants grants = call == null ? new CallGrants() : call.grants();
    Call started = new Call(client, id, workload.recorder().startCall(client.getId(), id), grants);
    call = started;
    client.getProcess().startCall(grants);
    client.getProcess().setOnFirstLockRequest(() -> handleFirstLockRequest(started));
    CallSpec spec =
        new CallSpec(
            this,
            CallOptions.DEFAULT
                .withPhaseObserver(report.getTimer())
                .withProcedureCall(plan.procedureCall()),
            this::handleEvent);
    client
        .getCoordinator()
        .runTransaction(id, timeoutMillis, spec, result -> finishCall(started, result));
  }

  private void vanishNow(Client client) {
    if (vanishPoint == null) {
      return;
    }
    if (call != null) {
      silenceCoordinator(call, vanishPoint);
    } else {
      suspendClient(client, vanishPoint);
      scheduleRestart(client);
    }
  }

  private void suspendClient(Client client, VanishPoint point) {
    vanishPoint = null;
    vanished = true;
    client.getProcess().suspend();
    report.reportVanishing(point);
  }

  private void scheduleRestart(Client client) {
    context.scheduler().schedule(ABSENCE_MILLIS, () -> context.pool().restartClient(client));
    context.pending().decrement();
  }

  private void silenceCoordinator(Call current, VanishPoint point) {
    Random random = context.random();
    Client client = current.client();
    suspendClient(client, point);
    client.getProcess().sendSomeLockRequests(random);
    report.sampleLockRelease();

    Profile.Coordinators settings = workload.profile().coordinators();
    if (random.nextDouble() < settings.resumeFraction()) {
      double seconds =
          settings.minResumeSeconds()
              + random.nextDouble() * (settings.maxResumeSeconds() - settings.minResumeSeconds());
      long delayMillis = Math.round(seconds * 1_000);
      if (random.nextBoolean()) {
        context.scheduler().schedule(delayMillis, () -> resumeCall(client));
      } else {
        current.recorder().finishWithoutResult();
        context.scheduler().schedule(delayMillis, () -> retryCall(current));
      }
    } else {
      current.recorder().finishWithoutResult();
      report.observeSettlement(current.recorder(), current.grants(), "vanished");
      scheduleRestart(client);
    }
  }

  private void resumeCall(Client client) {
    report.countFault("coordinators_resumed");
    client.getProcess().resume();
  }

  private void retryCall(Call first) {
    report.countFault("coordinators_retried");
    Client client = first.client();

    client.restartSession();
    client
        .getSession()
        .synchronizeClock(
            Workload.TIMEOUT_MILLIS,
            unused -> startCall(client, first.id(), Workload.TIMEOUT_MILLIS));
  }

  private void finishCall(Call finished, TransactionResult result) {
    AppProcess process = finished.client().getProcess();
    functionTimer.cancel();
    if (vanishPoint == VanishPoint.AT_RANDOM_TIME) {
      vanishNow(finished.client());
    }
    if (process.isSuspended()) {
      // The call ended in the task that silenced it. The app sees the result only if it resumes.
      process.schedule(0, () -> finishCall(finished, result));
      return;
    }
    finished.recorder().finishWithResult(result);
    CallResult kind = CallResult.fromResult(result);
    String kindName = kind.name().toLowerCase(Locale.ROOT);
    if (kind == CallResult.UNKNOWN) {

      report.observeSettlement(finished.recorder(), finished.grants(), "unknown");
    }
    if (vanished) {
      arrival.measurements().addCount("returned." + kindName, 1);
    } else {
      arrival.measurements().addCount(arrival.group() + ".attempts", attemptCount);
      if (kind == CallResult.COMMITTED) {
        arrival.addLatency("commit", workload.getElapsedMillis(attemptStartMicros));
        if (spannedEpochs) {
          arrival.incrementCount("spanned_epochs");
        }
      }
      boolean isDeclined =
          kind == CallResult.REFUSED_GUARD
              || (result instanceof TransactionResult.Refused refused
                  && refused.requirement() != null)
              || (isCancelled && kind == CallResult.REFUSED_ABORTED);
      if (result instanceof TransactionResult.Refused && !isDeclined) {
        arrival.addLatency("refusal", workload.getElapsedMillis(arrival.scheduledMicros()));
      }
      if (sale != null) {
        sale.recordResult(arrival.scheduledMicros(), kind == CallResult.COMMITTED, isDeclined);
      }
      report.reportResult(kind, isDeclined);
    }
    releaseClient(finished.client());
  }

  private void releaseClient(Client client) {
    context.pool().releaseClient(client);
    context.pending().decrement();
  }
}
