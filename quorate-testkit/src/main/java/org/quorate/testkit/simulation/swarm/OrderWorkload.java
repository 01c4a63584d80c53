package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Shards;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageFilters;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks the real-time order of additions, which the history checker cannot tell apart. In each
 * round, one client adds 1 and appends "a" in one transaction, over uneven links. Another adds 10,
 * and then a third appends "b". If a snapshot has the 1 without the 10, "a" must precede "b".
 */
final class OrderWorkload {
  private static final int ROUND_COUNT = 4;
  private static final int SNAPSHOT_COUNT = 3;
  private static final long MAX_DELAY_MILLIS = 2_000;

  private record Round(String counter, String ledger, Set<String> observedNumbers) {}

  private final SimulatedCluster cluster;
  private final RunPlan plan;
  private final Choices choices;
  private final List<Round> rounds = new ArrayList<>();
  private int unfinishedCount;

  OrderWorkload(SimulatedCluster cluster, RunPlan plan) {
    this.cluster = cluster;
    this.plan = plan;
    choices = new Choices(cluster.createRandom());
  }

  /** Schedules the rounds, unless every node owns every key. */
  void start() {
    for (int index = 0; plan.nodeCount() > Shards.OWNER_COUNT && index < ROUND_COUNT; index++) {
      Round round =
          new Round(
              "order/" + index,
              TransactionGenerator.LEDGER_PREFIX + "order-" + index,
              new HashSet<>());
      rounds.add(round);
      unfinishedCount += 2;
      cluster
          .getQueue()
          .scheduleMillis(
              choices.drawInteger(0, (int) plan.faultPhaseMillis()), () -> prepareRound(round));
    }
  }

  /** Returns whether both writers of every round have ended. */
  boolean isFinished() {
    return unfinishedCount == 0;
  }

  List<String> getKeys() {
    return rounds.stream().flatMap(round -> Stream.of(round.counter(), round.ledger())).toList();
  }

  void checkFinalState() {
    for (Round round : rounds) {
      if (round.observedNumbers().contains("1")
          && "ba".equals(cluster.readRecords(List.of(round.ledger())).get(round.ledger()))) {
        throw new SimulationFailure(
            "history_addition_order",
            "a snapshot of %s was 1, but %s ends as \"ba\""
                .formatted(round.counter(), round.ledger()));
      }
    }
  }

  /** Fills the route caches. Slow requests put the first client's network time ahead. */
  private void prepareRound(Round round) {
    List<SimulatedClient> clients = Stream.generate(cluster::addClient).limit(3).toList();
    long delayMillis =
        Math.min(
            MAX_DELAY_MILLIS,
            choices.drawInteger(8, 30)
                * (plan.maxDelayMillis() + plan.syncLatencyMicros() / 1_000));
    MessageRule rule = cluster.holdMessages(MessageFilters.matchSender(clients.get(0).getHost()));
    rule.setDelayMillis(() -> 2 * delayMillis);
    clients.forEach(client -> client.startSnapshot(List.of(round.counter(), round.ledger())));
    cluster
        .getQueue()
        .scheduleMillis(
            3 * delayMillis,
            () -> {
              rule.remove();
              startRound(round, delayMillis, clients.get(0), clients.get(1), clients.get(2));
            });
  }

  private void startRound(
      Round round,
      long delayMillis,
      SimulatedClient slowWriter,
      SimulatedClient writer,
      SimulatedClient reader) {
    List<SimulatedNode> owners = cluster.getOwners(round.counter());
    List<SimulatedHost> nearHosts =
        Lists.transform(
            choices.drawElements(owners, owners.size() / 2 + 1), SimulatedNode::getHost);

    MessageRule rule =
        cluster.holdMessages(
            envelope ->
                envelope.sender().equals(slowWriter.getHost())
                    && envelope.message().hasLockRequest()
                    && !nearHosts.contains(envelope.recipient()));
    cluster.getQueue().scheduleMillis(delayMillis, rule::release);
    startCommit(slowWriter, createAdd(round, 1).append(round.ledger(), "a"), this::endWriter);
    scheduleStep(
        () ->
            startCommit(
                writer,
                createAdd(round, 10),
                () ->
                    startCommit(
                        reader,
                        TransactionRequest.newBuilder().append(round.ledger(), "b"),
                        this::endWriter)));
    for (int index = 0; index < SNAPSHOT_COUNT; index++) {
      scheduleStep(
          () ->
              reader
                  .startSnapshot(List.of(round.counter()))
                  .addCallback(
                      snapshot ->
                          snapshot
                              .map(records -> records.get(round.counter()))
                              .map(VersionedValue::getString)
                              .ifPresent(round.observedNumbers()::add)));
    }
  }

  private void scheduleStep(Runnable step) {
    cluster.getQueue().scheduleMillis(choices.drawInteger(0, 3 * plan.maxDelayMillis()), step);
  }

  private static TransactionRequest.Builder createAdd(Round round, long delta) {
    return TransactionRequest.newBuilder().add(round.counter(), delta, 0, Long.MAX_VALUE);
  }

  private void endWriter() {
    unfinishedCount--;
  }

  private void startCommit(
      SimulatedClient client, TransactionRequest.Builder request, Runnable onCommitted) {
    client
        .startCreateTransactionId()
        .addCallback(
            id ->
                id.ifPresentOrElse(
                    created ->
                        client
                            .startCommit(created, request.build())
                            .addCallback(
                                result -> {
                                  if (result instanceof TransactionResult.Committed) {
                                    onCommitted.run();
                                  } else {
                                    endWriter();
                                  }
                                }),
                    this::endWriter));
  }
}
