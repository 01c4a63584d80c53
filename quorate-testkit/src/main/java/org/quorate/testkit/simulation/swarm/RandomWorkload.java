package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.transaction.CallEvent;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;

/** Starts transactions, snapshots, retries and resolutions at random, and interrupts clients. */
final class RandomWorkload {
  /** Starts one call of a transaction; a retry with the same ID runs the same one. */
  interface CallStarter {
    PendingResult<TransactionResult> startCall(SimulatedClient client, TransactionId id);
  }

  private record OpenOperation(SimulatedClient client, PendingResult<?> result) {
    boolean isOver() {
      return result.isDone() || !client.isRunning();
    }
  }

  /** With the largest inline suffix on 64 ledgers, these are more than one message holds. */
  private static final int BURST_APPEND_COUNT = 48;

  private static final int BURST_READ_COUNT = 3;

  private final SimulatedCluster cluster;
  private final RunPlan runPlan;
  private final WorkloadPlan plan;
  private final Choices choices;
  private final Counters counters;
  private final TransactionGenerator generator;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<OpenOperation> openOperations = new ArrayList<>();
  private final Map<TransactionId, CallStarter> transactions = new LinkedHashMap<>();
  private final Set<TransactionId> unknownIds = new LinkedHashSet<>();
  private int scheduledActionCount;
  private boolean interrupting = true;

  RandomWorkload(SimulatedCluster cluster, RunPlan runPlan, Counters counters) {
    this.cluster = cluster;
    this.runPlan = runPlan;
    this.counters = counters;
    plan = runPlan.workload();
    choices = new Choices(cluster.createRandom());
    generator = new TransactionGenerator(plan, runPlan.hasPartitions(), choices);
    cluster.getRecorder().declareLedgers(TransactionGenerator.LEDGER_PREFIX);
  }

  /** Starts arrivals, which go on until the planned number of transactions has started. */
  void start() {
    IntStream.range(0, plan.clientCount()).forEach(index -> clients.add(addClient()));
    if (plan.reachesLimits()) {
      startAppendBurst();
    }
    scheduleAction(
        plan.reachesLimits() ? 20L * runPlan.maxDelayMillis() : 0, this::scheduleArrival);
    DeclineBurst.startDeclines(cluster, plan.burstDeclineCount(), counters);
  }

  /** Stops interrupting coordinators, and refreshes stale addresses. No client is replaced. */
  void stopFaults() {
    interrupting = false;
    cluster.getClients().forEach(SimulatedClient::resume);
    refreshStaleAddresses();
  }

  /**
   * Gives each client that has the address of no running node the current ones, as from the host
   * names in an invite.
   */
  void refreshStaleAddresses() {
    for (SimulatedClient client : cluster.getClients()) {
      if (client.isRunning() && !client.hasRunningNodeAddress()) {
        counters.increment("workload_stale_addresses_refreshed");
        client.refreshAddresses();
      }
    }
  }

  /** Returns the clients that take new operations. */
  List<SimulatedClient> getRunningClients() {
    return clients.stream().filter(SimulatedClient::isRunning).toList();
  }

  /** Returns whether every transaction has started and every operation has ended. */
  boolean isFinished() {
    openOperations.removeIf(OpenOperation::isOver);
    return scheduledActionCount == 0 && openOperations.isEmpty();
  }

  TransactionGenerator getGenerator() {
    return generator;
  }

  Map<TransactionId, CallStarter> getTransactions() {
    return transactions;
  }

  /** Returns the IDs with a call that is open, has vanished or has returned unknown. */
  Set<TransactionId> getUnknownIds() {
    return unknownIds;
  }

  /** Every fourth client makes conditional proposals, beside the staged commits of the others. */
  private SimulatedClient addClient() {
    SimulatedClient client = startClient();
    if (cluster.getClients().size() % 4 == 0) {
      client.setStagedCommitPermitted(false);
    }
    return client;
  }

  /** The members share a subject, and so their IDs. Half of them need delegates for some keys. */
  private SimulatedClient startClient() {
    if (!runPlan.hasMembers()) {
      return cluster.addClient();
    }
    return cluster.addClient(
        choices.drawChance(0.5)
            ? MemberWorkload.createMember("app", "read,write:*")
            : MemberWorkload.createMember(
                "app", "read,append,debit,credit:*", "write:item/*", "write:counter/0"));
  }

  private SimulatedClient drawClient() {
    int index = choices.drawInteger(0, clients.size() - 1);
    if (!clients.get(index).isRunning()) {
      clients.set(index, addClient());
    }
    return clients.get(index);
  }

  /** Appends to every ledger in many transactions at once, and reads all of them meanwhile. */
  private void startAppendBurst() {
    List<String> keys = generator.getLedgerKeys();
    for (int index = 0; index < BURST_APPEND_COUNT; index++) {
      startTransaction(drawClient(), createCommitStarter(generator.drawRequest(keys, Map.of())));
    }
    TransactionBody reader = generator.createOverwrite(keys);
    for (int index = 0; index < BURST_READ_COUNT; index++) {
      scheduleAction(
          choices.drawInteger(0, 20 * runPlan.maxDelayMillis()),
          () ->
              startTransaction(drawClient(), (client, id) -> client.startTransaction(id, reader)));
    }
  }

  private void scheduleArrival() {
    double operationCount = plan.transactionCount() / (1 - plan.snapshotFraction());
    double meanGapMillis = runPlan.faultPhaseMillis() / operationCount;
    // Many gaps are 0, so that operations overlap even on fast links.
    double gapMillis =
        choices.drawChance(plan.simultaneousFraction())
            ? 0
            : 2 * meanGapMillis * choices.random().nextDouble() / (1 - plan.simultaneousFraction());
    scheduleAction(
        (long) gapMillis,
        () -> {
          if (transactions.size() < plan.transactionCount()) {
            startOperation(drawClient());
            scheduleArrival();
          }
        });
  }

  private void startOperation(SimulatedClient client) {
    List<String> keys = generator.drawKeys();
    if (choices.drawChance(plan.snapshotFraction())) {
      List<String> moreKeys =
          Stream.concat(keys.stream(), generator.drawKeys().stream())
              .distinct()
              .limit(Limits.MAX_RECORD_COUNT)
              .toList();
      Duration maxStaleness =
          choices.drawChance(0.3) ? RandomObservers.drawStaleness(choices) : null;
      trackOperation(client, client.startSnapshot(moreKeys, maxStaleness))
          .addCallback(
              records ->
                  counters.increment(
                      records.isPresent() ? "workload_snapshot" : "workload_snapshot_unavailable"));
    } else if (choices.drawChance(0.65)) {
      startTransaction(client, createFunctionStarter());
    } else if (choices.drawChance(0.5)) {
      startTransaction(client, createCommitStarter(generator.drawRequest(keys, Map.of())));
    } else {
      trackOperation(client, client.startSnapshot(choices.drawSubset(keys)))
          .addCallback(
              snapshot ->
                  snapshot.ifPresent(
                      records ->
                          startTransaction(
                              client, createCommitStarter(generator.drawRequest(keys, records)))));
    }
  }

  private CallStarter createCommitStarter(TransactionRequest request) {
    return (client, id) -> {
      if (choices.drawChance(plan.interruptFraction())) {
        scheduleAction(drawRaceMillis(), () -> interruptClient(client));
      }
      return client.startCommit(id, request);
    };
  }

  private CallStarter createFunctionStarter() {
    BiConsumer<TransactionContext, Executor> function = generator.drawFunction();
    boolean isSlow = choices.drawChance(plan.slowFraction());
    return (client, id) -> {
      TransactionBody body =
          isSlow
              ? createSlowBody(client, function)
              : context -> function.accept(context, Runnable::run);
      if (!choices.drawChance(plan.interruptFraction())) {
        return client.startTransaction(id, body);
      }
      CommitStep interruptedStep =
          choices.drawElement(List.of(CommitStep.SENT_LOCKS, CommitStep.SENT_NEXT_STEP));
      return client.startTransaction(id, createInterruptedCall(client, body, interruptedStep));
    };
  }

  /** Interrupts {@code client} once, at {@code step}, unless the call only resolves its ID. */
  private CallSpec createInterruptedCall(
      SimulatedClient client, TransactionBody body, CommitStep step) {
    AtomicBoolean hasExecuted = new AtomicBoolean();
    AtomicBoolean isInterrupted = new AtomicBoolean();
    return new CallSpec(
        context -> {
          hasExecuted.set(true);
          body.execute(context);
        },
        CallOptions.DEFAULT,
        event -> {
          if (event.equals(new CallEvent.Step(step))
              && hasExecuted.get()
              && !isInterrupted.getAndSet(true)) {
            interruptClient(client);
          }
        });
  }

  /** A step of an execution that a rerun has superseded does not run. */
  private TransactionBody createSlowBody(
      SimulatedClient client, BiConsumer<TransactionContext, Executor> function) {
    AtomicReference<TransactionContext> current = new AtomicReference<>();
    return context -> {
      current.set(context);
      function.accept(
          context,
          step ->
              client
                  .getSession()
                  .getContext()
                  .schedule(
                      choices.drawChance(0.5)
                          ? drawRaceMillis()
                          : choices.drawLogUniform(300, 3_000),
                      () -> {
                        if (context.equals(current.get())) {
                          step.run();
                        }
                      }));
    };
  }

  private void interruptClient(SimulatedClient client) {
    if (!interrupting || !client.isRunning()) {
      return;
    }
    if (choices.drawChance(0.5)) {
      counters.increment("workload_coordinator_paused");
      client.pause();
      cluster.getQueue().scheduleMillis(choices.drawLogUniform(100, 40_000), client::resume);
      clients.replaceAll(other -> other.equals(client) ? addClient() : other);
      return;
    }
    counters.increment("workload_coordinator_vanished");
    if (choices.drawChance(0.4)) {
      // Only some of its last messages arrive.
      cluster.blockLinks(List.of(client), choices.drawSubset(cluster.getNodes()));
    }
    client.crashAfterTask();
  }

  private void startTransaction(SimulatedClient client, CallStarter starter) {
    trackOperation(client, client.startCreateTransactionId())
        .addCallback(id -> id.ifPresent(created -> startFirstCall(client, created, starter)));
  }

  private void startFirstCall(
      SimulatedClient client, TransactionId createdId, CallStarter starter) {
    boolean retries = choices.drawChance(plan.retryFraction());
    boolean shared = retries && choices.drawChance(0.5);
    TransactionId id = shared ? client.createPortableTransactionId() : createdId;
    transactions.put(id, starter);
    counters.increment("workload_transaction");
    PendingResult<TransactionResult> firstCall = startCall(client, id);
    if (retries) {
      scheduleAction(
          drawRaceMillis(),
          () -> {
            counters.increment(firstCall.isDone() ? "workload_retry" : "workload_concurrent_retry");
            boolean mayChangeClient = shared || !client.isRunning() || choices.drawChance(0.5);
            startCall(mayChangeClient ? drawClient() : client, id);
          });
    }
    if (choices.drawChance(plan.resolveFraction())) {
      scheduleAction(drawRaceMillis(), () -> startResolution(id));
    }
    firstCall.addCallback(
        result -> {
          if (result instanceof TransactionResult.Unknown) {
            followUpUnknownResult(id);
          } else if (!retries) {
            unknownIds.remove(id);
          }
        });
  }

  private void followUpUnknownResult(TransactionId id) {
    if (choices.drawChance(0.3)) {
      scheduleAction(drawRaceMillis(), () -> startCall(drawClient(), id));
    } else if (choices.drawChance(0.3)) {
      scheduleAction(drawRaceMillis(), () -> startResolution(id));
    }
  }

  private PendingResult<TransactionResult> startCall(SimulatedClient client, TransactionId id) {
    unknownIds.add(id);
    client.setTimeout(Duration.ofMillis(choices.drawChance(0.8) ? 20_000 : drawRaceMillis() + 1));
    PendingResult<TransactionResult> call =
        requireNonNull(transactions.get(id)).startCall(client, id);
    call.addCallback(result -> countValue("workload_call_", CallResult.fromResult(result)));
    return trackOperation(client, call);
  }

  private void startResolution(TransactionId id) {
    SimulatedClient client = drawClient();
    trackOperation(client, client.startResolveOutcome(id))
        .addCallback(outcome -> countValue("workload_resolution_", outcome));
  }

  private void countValue(String prefix, Enum<?> value) {
    counters.increment(prefix + value.name().toLowerCase(Locale.ROOT));
  }

  /** Returns a delay that usually ends while a call that starts now is still running. */
  private long drawRaceMillis() {
    return choices.drawChance(0.8)
        ? choices.drawInteger(0, 8 * runPlan.maxDelayMillis())
        : choices.drawLogUniform(100, 10_000);
  }

  private void scheduleAction(long delayMillis, Runnable action) {
    scheduledActionCount++;
    cluster
        .getQueue()
        .scheduleMillis(
            delayMillis,
            () -> {
              scheduledActionCount--;
              action.run();
            });
  }

  private <T> PendingResult<T> trackOperation(SimulatedClient client, PendingResult<T> result) {
    openOperations.add(new OpenOperation(client, result));
    return result;
  }
}
