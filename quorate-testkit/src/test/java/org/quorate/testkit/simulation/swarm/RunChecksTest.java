package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageFilters;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/** Makes each check of a random run fail, mostly by a fault that the check is not told about. */
class RunChecksTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(60);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          ClusterSettings.createDefault(1).withGenesis(genesis -> genesis.setSingleNode(true)));
  private final ClusterHealth health = new ClusterHealth(cluster);
  private final LossBudget budget = new LossBudget(cluster, health);
  private final Counters counters = new Counters();

  @Test
  void rejectsLateSettlementDuringMinorityFault() {
    leaveOrphan();
    cluster.getNodes().get(0).crash();
    dropAborts();

    cluster.runFor(Duration.ofSeconds(28));

    assertFailure("late_settlement", () -> cluster.runFor(Duration.ofSeconds(4)));
  }

  @Test
  void acceptsSettlementDuringMinorityFault() {
    leaveOrphan();
    cluster.getNodes().get(0).crash();

    cluster.runFor(LONG_WAIT);

    assertThat(counters.getCounts()).containsExactly(Map.entry("settlement_in_time", 1L));
  }

  @Test
  void postponesSettlementOnlyWhileNoQuorumIsReachable() {
    leaveOrphan();
    dropAborts();
    cluster.getNodes().get(0).crash();
    Partition partition = cluster.isolatePeers(List.of(cluster.getNodes().get(1)));
    cluster.runFor(LONG_WAIT);

    partition.heal();
    cluster.runFor(Duration.ofSeconds(28));

    assertFailure("late_settlement", () -> cluster.runFor(Duration.ofSeconds(5)));
  }

  @Test
  void rejectsLockThatOneOwnerKeepsAfterOutcome() {
    leaveOrphan();
    SimulatedHost owner = cluster.getNodes().get(0).getHost();
    cluster.dropMessages(
        envelope -> envelope.recipient().equals(owner) && !envelope.message().hasHeartbeat());

    cluster.runFor(Duration.ofSeconds(28));

    assertThat(counters.getCounts()).containsKey("settlement_in_time");
    assertFailure("late_lock_release", () -> cluster.runFor(Duration.ofSeconds(5)));
  }

  @Test
  void acceptsLockThatOwnerReleasesAfterItsOwnQuery() {
    leaveOrphan();
    SimulatedHost owner = cluster.getNodes().get(0).getHost();
    cluster.dropMessages(
        envelope ->
            envelope.recipient().equals(owner)
                && !envelope.message().hasHeartbeat()
                && !envelope.message().hasOutcomeReply());
    // Its own recovery or abort would be answered with the outcome too.
    cluster.dropMessages(
        envelope ->
            envelope.sender().equals(owner)
                && (envelope.message().hasRegisterRequest()
                    || envelope.message().hasLockRequest()));

    cluster.runFor(LONG_WAIT);

    assertThat(cluster.countLocks()).isZero();
  }

  @Test
  void rejectsLateSettlementOfDelegatedId() {
    leaveDelegatedOrphan();
    dropAborts();

    cluster.runFor(Duration.ofSeconds(28));

    assertFailure("late_settlement", () -> cluster.runFor(Duration.ofSeconds(4)));
  }

  @Test
  void acceptsSettlementOfDelegatedId() {
    leaveDelegatedOrphan();

    cluster.runFor(LONG_WAIT);

    assertThat(counters.getCounts())
        .isEqualTo(Map.of("settlement_in_time", 1L, "settlement_of_delegated_id", 1L));
  }

  @Test
  void rejectsShrinkThatNoFaultExplains() {
    startNodes(5);
    cluster.runFor(LONG_WAIT);
    cluster.getNetwork().addObserver(budget);
    assertThat(budget.getNeededConfigurations()).isNotEmpty();

    List<SimulatedHost> hosts =
        Lists.transform(cluster.getNodes().subList(0, 2), SimulatedNode::getHost);
    cluster.dropMessages(envelope -> hosts.contains(envelope.sender()));

    assertFailure("unjustified_shrink", () -> cluster.runFor(LONG_WAIT));
  }

  @Test
  void acceptsShrinkAfterCrashes() {
    startNodes(5);
    cluster.getNetwork().addObserver(budget);

    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::crash);
    cluster.runFor(LONG_WAIT);

    assertThat(cluster.getShardMap().isFullyReplicated(3)).isTrue();
  }

  @Test
  void rejectsCommitsThatResumeLate() {
    startNodes(3);
    MessageRule rule = cluster.dropMessages(MessageFilters.matchKind(Message.BodyCase.VOTES));
    cluster.getQueue().scheduleMillis(31_000, rule::remove);

    assertFailure("not_resumed", createProgressCheck(createWorkload())::checkResumption);
  }

  @Test
  void rejectsOldClientThatCannotReconnect() {
    startNodes(3);
    RandomWorkload workload = createWorkload();
    workload.start();
    cluster.isolatePeers(workload.getRunningClients());
    workload.stopFaults();

    assertFailure("unavailable", createProgressCheck(workload)::checkOldClients);
  }

  @Test
  void checksGrayFailureInRunWithOneNode() {
    startNodes(1);
    ProgressCheck progress = createProgressCheck(createWorkload());
    cluster.dropMessages(MessageFilters.matchKind(Message.BodyCase.VOTES));

    assertFailure(
        "not_committed", () -> GrayFailureCheck.checkProgress(cluster, health, progress, counters));
  }

  private void startNodes(int nodeCount) {
    cluster.addNodes(nodeCount);
    cluster.waitUntilSettled();
  }

  /** Starts the monitor, and a transaction whose member and delegate vanish before any proposal. */
  private void leaveDelegatedOrphan() {
    startMonitor();
    SimulatedClient member = cluster.addClient(MemberWorkload.createMember("ada", "append:*"));
    List<SimulatedHost> proposers = new ArrayList<>();
    MessageRule proposals =
        cluster.dropMessages(
            envelope ->
                envelope.message().hasRegisterRequest() && proposers.add(envelope.sender()));
    member.startCommit(
        member.createTransactionId(), TransactionRequest.newBuilder().append("key", "a").build());
    cluster.waitUntil(() -> !proposers.isEmpty(), LONG_WAIT);
    member.crash();
    cluster.getNodes().stream()
        .filter(node -> proposers.contains(node.getHost()))
        .forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofMillis(50));
    proposals.remove();
  }

  private void startMonitor() {
    startNodes(3);
    LockGrantObserver lockGrants =
        new LockGrantObserver(cluster.getQueue(), new RollbackObserver(cluster));
    cluster.getNetwork().addObserver(lockGrants);
    new SettlementMonitor(cluster, new QuorumMonitor(cluster, health, budget), lockGrants, counters)
        .start();
  }

  /** Starts the monitor, and a transaction whose client vanishes after its read. */
  private void leaveOrphan() {
    startMonitor();
    SimulatedClient client = cluster.addClient();
    client.startTransaction(
        client.createTransactionId(),
        context -> context.read(List.of("key"), records -> client.crashAfterTask(), () -> {}));
    cluster.waitUntil(() -> !client.isRunning(), LONG_WAIT);
  }

  private void dropAborts() {
    cluster.dropMessages(envelope -> envelope.message().getLockRequest().getAbortsTransaction());
  }

  private RandomWorkload createWorkload() {
    return new RandomWorkload(cluster, RunPlan.drawPlan(new Choices(new Random(1))), counters);
  }

  private ProgressCheck createProgressCheck(RandomWorkload workload) {
    return new ProgressCheck(cluster, workload, counters);
  }

  private static void assertFailure(String expectedKind, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SimulationFailure.class,
            failure -> assertThat(failure.getKind()).as("%s", failure).isEqualTo(expectedKind));
  }
}
