package org.quorate.testkit.workload;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.client.QuorateClient;
import org.quorate.client.Transaction;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;

/**
 * A {@link Booking} through the public API. Its function runs on a worker thread of the client, and
 * everything else on the load generator's loop.
 */
final class PublicBooking {
  private record Call(TransactionId id, CallRecorder recorder) {}

  private final Booking.Context context;
  private final Executor loop;
  private final PublicClientPool pool;
  private final BookingPlan plan;
  private final BookingReport report;
  private final boolean vanishes;
  private boolean hasVanished;
  private @Nullable Call call;

  PublicBooking(
      Booking.Context context,
      Executor loop,
      PublicClientPool pool,
      Arrival arrival,
      BookingPlan plan) {
    this.context = context;
    this.loop = loop;
    this.pool = pool;
    this.plan = plan;
    report = new BookingReport(context, arrival, plan);
    vanishes = VanishPoint.drawPoint(context.workload().profile(), context.random()) != null;
  }

  void start() {
    context.pending().increment();
    report.countStart();
    PublicClient device = pool.acquireClient(report.isCold());
    if (device == null) {
      report.reportAnswer("no_client", false);
      context.pending().decrement();
      return;
    }
    report.setClient(device.getId(), device.getPublicKey(), device.hasSlowLink());
    if (vanishes) {
      context.scheduler().schedule(context.drawVanishDelayMillis(), () -> vanishClient(device));
    }
    QuorateClient client = device.startCall(report.getTimer());
    // runTransaction(function) does the same, but the history needs the ID before the result.
    consumeResult(
        client.createTransactionIdAsync(plan.listFirstKeys(context.workload().dataset())),
        id -> {
          if (!hasVanished) {
            Call started =
                new Call(id, context.workload().recorder().startCall(device.getId(), id));
            call = started;
            consumeResult(
                client.runTransactionAsync(id, transaction -> runFunction(transaction, started)),
                result -> finishCall(device, started, result));
          }
        });
  }

  private void runFunction(Transaction transaction, Call current) {
    current.recorder().startExecution();
    report.getTimer().countExecution();
    // A client with default options reports no phase.
    report.getTimer().enterPhase(PhaseObserver.Phase.LOCK);
    Map<String, VersionedValue> records = new HashMap<>();
    Map<String, Long> credits =
        plan.readSteps().isEmpty() ? Map.of() : plan.listCredits(context.workload().dataset());
    for (Iterator<List<String>> steps = plan.readSteps().iterator(); steps.hasNext(); ) {
      List<String> keys = steps.next();
      if (!steps.hasNext()) {
        transaction.declareWrites(plan.declaredKeys());
        credits.forEach(transaction::add);
      }
      Map<String, VersionedValue> stepRecords = transaction.getAll(keys);
      current.recorder().recordReads(stepRecords);
      report.getTimer().recordReadEnd();
      records.putAll(stepRecords);
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(plan.functionMillis()));
    if (plan.declines()) {
      transaction.decline("the profile declines this booking");
      return;
    }
    TransactionRequest request =
        plan.createRequest(context.workload().dataset(), current.id(), records);
    current.recorder().recordRequest(request);
    report.setReads(records);
    Maps.filterKeys(request.getWrites(), key -> !credits.containsKey(key))
        .forEach((key, write) -> applyWrite(transaction, key, write));
  }

  private static void applyWrite(Transaction transaction, String key, Write write) {
    if (write instanceof Write.Add add) {
      transaction.add(key, add.delta(), add.min(), add.max());
    } else if (write instanceof Write.Append append) {
      transaction.append(key, append.suffix());
    } else {
      transaction.put(key, ((Write.Put) write).value());
    }
  }

  private void finishCall(PublicClient device, Call finished, TransactionResult result) {
    if (vanishes) {
      vanishClient(device);
      return;
    }
    finished.recorder().finishWithResult(result);
    if (result instanceof TransactionResult.Unknown) {
      report.observeSettlement(finished.recorder(), device.getGrants(), "unknown");
      scheduleRestart(device);
    } else {
      pool.releaseClient(device);
      context.pending().decrement();
    }
    CallResult kind = CallResult.fromResult(result);
    report.reportResult(
        kind,
        kind == CallResult.REFUSED_GUARD
            || (result instanceof TransactionResult.Refused refused
                && refused.reason() == RefusalReason.DECLINED));
  }

  private void vanishClient(PublicClient device) {
    if (hasVanished) {
      return;
    }
    hasVanished = true;
    report.reportVanishing(VanishPoint.AT_RANDOM_TIME);
    consumeResult(
        device.suspend(),
        unused -> {
          if (call != null) {
            call.recorder().finishWithoutResult();
            report.sampleLockRelease();
            report.observeSettlement(call.recorder(), device.getGrants(), "vanished");
          }
          scheduleRestart(device);
        });
  }

  private void scheduleRestart(PublicClient device) {
    context.scheduler().schedule(Booking.ABSENCE_MILLIS, () -> pool.restartClient(device));
    context.pending().decrement();
  }

  /** Runs {@code consumer} on the loop, where a failure of {@code future} is rethrown. */
  private <T> void consumeResult(CompletableFuture<T> future, Consumer<T> consumer) {
    var unused =
        future.whenComplete(
            (result, failure) -> loop.execute(() -> consumer.accept(future.join())));
  }
}
