package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;

/** Loses, delays, duplicates and blocks messages. */
final class NetworkFaults implements LinkModel {
  private static final List<Message.BodyCase> MESSAGE_KINDS =
      Arrays.stream(Message.BodyCase.values())
          .filter(kind -> kind != Message.BodyCase.BODY_NOT_SET)
          .toList();

  /** Heavier loss or longer delays make every quorum count as unreachable. */
  private static final double MAX_TOLERATED_LOSS_PROBABILITY = 0.1;

  private static final long MAX_TOLERATED_MEAN_DELAY_MICROS = 150_000;

  /** About the time after which a break starts, so that delayed writes race with its ballots. */
  private static final int MIN_CUT_OFF_MILLIS = 4_000;

  private record AttemptAtOwner(long attemptId, SimulatedHost owner) {}

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private double lossProbability;
  private double delayProbability;
  private long maxExtraDelayMicros;
  private long lastDelayedArrivalMicros;
  private boolean isReplaying;

  NetworkFaults(FaultContext context) {
    this.context = context;
    cluster = context.cluster;
    choices = context.choices;
  }

  @Override
  public long sampleDelayMicros(SimulatedHost sender, SimulatedHost recipient, Random random) {
    if (lossProbability > 0 && random.nextDouble() < lossProbability) {
      return LOST;
    }
    long delayMicros = cluster.getSettings().links().sampleDelayMicros(sender, recipient, random);
    if (delayProbability > 0 && random.nextDouble() < delayProbability) {
      delayMicros += random.nextLong(maxExtraDelayMicros);
      recordDelay(delayMicros);
    }
    return delayMicros;
  }

  boolean hasDelayedDatagrams() {
    return cluster.getQueue().getMicros() < lastDelayedArrivalMicros;
  }

  void injectLoss() {
    lossProbability = choices.drawElement(List.of(0.02, 0.1, 0.3, 0.6));
    cluster.logEvent("loss probability is " + lossProbability);
    scheduleNetworkRepair(
        lossProbability > MAX_TOLERATED_LOSS_PROBABILITY, () -> lossProbability = 0);
  }

  void injectDuplication() {
    cluster.getNetwork().setDuplicationProbability(choices.drawElement(List.of(0.05, 0.5)));
    context.scheduleRepair(() -> cluster.getNetwork().setDuplicationProbability(0));
  }

  void injectLongDelays() {
    delayProbability = choices.drawElement(List.of(0.02, 0.2, 0.6, 1.0));
    maxExtraDelayMicros = choices.drawLogUniform(100_000, 30_000_000);
    cluster.logEvent(
        "a fraction " + delayProbability + " is up to " + maxExtraDelayMicros + " us late");
    scheduleNetworkRepair(
        delayProbability * maxExtraDelayMicros / 2 > MAX_TOLERATED_MEAN_DELAY_MICROS,
        () -> delayProbability = 0);
  }

  /**
   * Delays single messages between some attempts and their owners, so that later ones pass them.
   */
  void reorderAttempts() {
    int attemptDivisor = choices.drawElement(List.of(1, 3, 10));
    double messageProbability = choices.drawElement(List.of(0.1, 0.3, 0.6));
    long maxDelayMillis = choices.drawLogUniform(4L * context.plan.maxDelayMillis(), 10_000);
    cluster.logEvent(
        "1 in " + attemptDivisor + " attempts is reordered by " + maxDelayMillis + " ms");
    MessageRule rule =
        cluster.holdMessages(
            envelope -> {
              long attemptId = getAttemptId(envelope.message());
              return attemptId != 0
                  && attemptId % attemptDivisor == 0
                  && (envelope.sender().isOutboundOnly() || envelope.recipient().isOutboundOnly())
                  && choices.drawChance(messageProbability);
            });
    rule.setDelayMillis(
        () -> {
          long delayMillis = choices.drawLogUniform(context.plan.maxDelayMillis(), maxDelayMillis);
          recordDelay(delayMillis * EventQueue.MICROS_PER_MILLI);
          return delayMillis;
        });
    context.scheduleRepair(
        choices.random().nextLong(context.plan.faultPhaseMillis()), rule::remove);
  }

  /**
   * Until the faults stop, follows each new lock request of an attempt with copies of its earlier
   * ones, as delayed retransmissions would. Returns false if it does so already.
   */
  boolean replayRounds() {
    if (isReplaying) {
      return false;
    }
    isReplaying = true;
    double probability = choices.drawElement(List.of(0.5, 1.0));
    cluster.logEvent("earlier lock requests are replayed with probability " + probability);
    Table<AttemptAtOwner, Long, Runnable> deliveries = HashBasedTable.create();
    MessageRule rule = cluster.holdMessages(envelope -> envelope.message().hasLockRequest());
    rule.setCopyListener(
        (envelope, delivery) -> {
          Map<Long, Runnable> deliveriesByRequestId =
              deliveries.row(
                  new AttemptAtOwner(getAttemptId(envelope.message()), envelope.recipient()));
          if (deliveriesByRequestId.containsKey(envelope.message().getRequestId())) {
            return;
          }
          for (Runnable earlier : deliveriesByRequestId.values()) {
            if (choices.drawChance(probability)) {
              cluster
                  .getQueue()
                  .scheduleMillis(choices.drawInteger(0, context.plan.maxDelayMillis()), earlier);
            }
          }
          deliveriesByRequestId.put(envelope.message().getRequestId(), delivery);
        });
    context.scheduleRepair(
        context.plan.faultPhaseMillis(),
        () -> {
          rule.remove();
          isReplaying = false;
        });
    return true;
  }

  /**
   * Cuts the owners of records off from the decision records of some transactions, even within one
   * shard, so that they break locks. Writes, their acknowledgements, outcomes and the ballots of
   * breaks arrive seconds late.
   */
  void cutOffDecisionRecords() {
    int transactionDivisor = choices.drawElement(List.of(1, 2, 5));
    double writeProbability = choices.drawElement(List.of(0.5, 0.8, 1.0));
    double ballotProbability = choices.drawElement(List.of(0.0, 0.2, 0.5));
    double acknowledgementProbability = choices.drawElement(List.of(0.0, 0.7));
    cluster.logEvent("1 in " + transactionDivisor + " decision records is unreachable");
    Map<AttemptAtOwner, Boolean> delaysWrites = new HashMap<>();
    Map<AttemptAtOwner, Boolean> delaysAcknowledgements = new HashMap<>();
    MessageRule rule =
        cluster.holdMessages(
            envelope -> {
              Message message = envelope.message();
              if (message.hasBreakRequest()) {
                return choices.drawChance(ballotProbability);
              }
              Votes votes = message.hasVoteCopy() ? message.getVoteCopy() : message.getVotes();
              if (votes.getVotesList().stream()
                  .anyMatch(vote -> vote.getKind() == Vote.Kind.ACKNOWLEDGED)) {
                return delaysAcknowledgements.computeIfAbsent(
                    new AttemptAtOwner(votes.getAttemptId(), envelope.recipient()),
                    unused -> choices.drawChance(acknowledgementProbability));
              }
              ByteString id = findDecisionRecordId(message);
              return !id.isEmpty()
                  && id.byteAt(id.size() - 1) % transactionDivisor == 0
                  && (!message.hasLockRequest()
                      || delaysWrites.computeIfAbsent(
                          new AttemptAtOwner(getAttemptId(message), envelope.recipient()),
                          unused -> choices.drawChance(writeProbability)));
            });
    rule.setDelayMillis(
        () -> {
          long delayMillis = choices.drawInteger(MIN_CUT_OFF_MILLIS, 2 * MIN_CUT_OFF_MILLIS);
          recordDelay(delayMillis * EventQueue.MICROS_PER_MILLI);
          return delayMillis;
        });
    context.scheduleRepair(
        MIN_CUT_OFF_MILLIS + context.drawDurationMillis(),
        context.health.markNetworkImpaired(rule::remove));
  }

  /** Returns the ID in a change, an outcome or the read of a receipt; otherwise an empty one. */
  private static ByteString findDecisionRecordId(Message message) {
    return switch (message.getBodyCase()) {
      case LOCK_REQUEST ->
          message.getLockRequest().getEntriesList().stream().anyMatch(LockRequest.Entry::hasChange)
              ? message.getLockRequest().getTransactionId()
              : ByteString.EMPTY;
      case OUTCOME_REPLY -> message.getOutcomeReply().getTransactionId();
      case OUTCOME_ANNOUNCEMENT -> message.getOutcomeAnnouncement().getTransactionId();
      case READ_REQUEST ->
          message.getReadRequest().getEntriesList().stream()
              .map(ReadRequest.Entry::getKey)
              .filter(Keys::isReceiptKey)
              .map(Keys::getTransactionId)
              .findFirst()
              .orElse(ByteString.EMPTY);
      default -> ByteString.EMPTY;
    };
  }

  /** Slows the links of some clients, each by a constant of its own or each datagram by its own. */
  void delayClientLinks() {
    Set<SimulatedHost> clients =
        Set.copyOf(
            Lists.transform(choices.drawSubset(cluster.getClients()), SimulatedPeer::getHost));
    // A client whose round trip exceeds 800 ms reads without locks.
    boolean isDistant = choices.drawChance(0.5);
    long maxDelayMicros =
        EventQueue.MICROS_PER_MILLI
            * choices.drawLogUniform(isDistant ? 1_000 : 2L * context.plan.maxDelayMillis(), 3_000);
    cluster.logEvent("some clients' links are up to " + maxDelayMicros + " us slower");
    Map<List<SimulatedHost>, Long> delaysByLink = new HashMap<>();
    Partition impairment =
        cluster
            .getNetwork()
            .impairLinks(
                (sender, recipient, random) -> {
                  if (!clients.contains(sender) && !clients.contains(recipient)) {
                    return 0;
                  }
                  long delayMicros =
                      isDistant
                          ? random.nextLong(maxDelayMicros)
                          : delaysByLink.computeIfAbsent(
                              List.of(sender, recipient),
                              unused -> random.nextBoolean() ? 0 : random.nextLong(maxDelayMicros));
                  recordDelay(delayMicros);
                  return delayMicros;
                });
    context.scheduleRepair(impairment::heal);
  }

  void injectPartition(SimulatedNode victim) {
    scheduleHealing(cluster.isolatePeers(drawSide(victim)));
  }

  void injectOneWayPartition(SimulatedNode victim) {
    List<SimulatedPeer> side = drawSide(victim);
    List<SimulatedPeer> others = listRunningPeers();
    others.removeAll(side);
    scheduleHealing(
        choices.drawChance(0.5)
            ? cluster.blockLinks(side, others)
            : cluster.blockLinks(others, side));
  }

  /** Cuts two groups off from each other while the remaining peers reach both. */
  void injectPartialPartition(SimulatedNode victim) {
    List<SimulatedPeer> side = drawSide(victim);
    List<SimulatedPeer> others = choices.drawSubset(listRunningPeers());
    Partition outbound = cluster.blockLinks(side, others);
    Partition inbound = cluster.blockLinks(others, side);
    scheduleHealing(
        () -> {
          outbound.heal();
          inbound.heal();
        });
  }

  void dropMessageKinds(SimulatedNode victim) {
    List<SimulatedNode> victims = context.drawVictims(victim);
    MessageRule rule = cluster.dropMessages(drawFilter("drops", victims));
    context.scheduleRepair(victims, rule::remove);
  }

  /** Holds messages, and delivers them late and then once more, later still. */
  void holdMessageKinds(SimulatedNode victim) {
    List<SimulatedNode> victims = context.drawVictims(victim);
    MessageRule rule = cluster.holdMessages(drawFilter("holds", victims));
    context.scheduleRepair(victims, rule::release);
    context.scheduleRepair(rule::deliverHeldMessages);
  }

  private void scheduleNetworkRepair(boolean impairsQuorums, Runnable repair) {
    context.scheduleRepair(impairsQuorums ? context.health.markNetworkImpaired(repair) : repair);
  }

  private void recordDelay(long delayMicros) {
    lastDelayedArrivalMicros =
        Math.max(lastDelayedArrivalMicros, cluster.getQueue().getMicros() + delayMicros);
  }

  /** Returns 0 for a message that belongs to no attempt. */
  private static long getAttemptId(Message message) {
    return switch (message.getBodyCase()) {
      case LOCK_REQUEST -> message.getLockRequest().getAttemptId();
      case VOTES -> message.getVotes().getAttemptId();
      case REGISTER_REQUEST -> message.getRegisterRequest().getAttemptId();
      case REGISTER_REPLY -> message.getRegisterReply().getAttemptId();
      case OUTCOME_ANNOUNCEMENT -> message.getOutcomeAnnouncement().getAttemptId();
      default -> 0;
    };
  }

  private Predicate<Envelope> drawFilter(String verb, List<SimulatedNode> victims) {
    List<Message.BodyCase> kinds = choices.drawElements(MESSAGE_KINDS, choices.drawInteger(1, 6));
    List<SimulatedHost> hosts = victims.stream().map(SimulatedPeer::getHost).toList();
    boolean inbound = choices.drawChance(0.5);
    cluster.logEvent("network " + verb + " " + kinds + (inbound ? " to " : " from ") + hosts);
    return envelope ->
        kinds.contains(envelope.message().getBodyCase())
            && !envelope.sender().equals(envelope.recipient())
            && hosts.contains(inbound ? envelope.recipient() : envelope.sender());
  }

  private void scheduleHealing(Partition partition) {
    long startMillis = cluster.getQueue().getMillis();
    context.scheduleRepair(
        () -> {
          cluster.logEvent("partition of " + startMillis + " ms heals");
          partition.heal();
        });
  }

  private List<SimulatedPeer> drawSide(SimulatedNode victim) {
    List<SimulatedPeer> side = new ArrayList<>(context.drawVictims(victim));
    cluster.getClients().stream()
        .filter(client -> client.isRunning() && choices.drawChance(0.3))
        .forEach(side::add);
    return side;
  }

  private List<SimulatedPeer> listRunningPeers() {
    return Stream.<SimulatedPeer>concat(cluster.getNodes().stream(), cluster.getClients().stream())
        .filter(SimulatedPeer::isRunning)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
