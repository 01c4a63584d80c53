package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A revival's owner fails before the opening, and returns after the lost owners have committed. */
class UnopenedRevivalScenarioTest extends ConflictScenario {
  private static final Predicate<Envelope> FINISH =
      Messages.matchMessage(
          message -> message.getReviveRequest().getStep() == ReviveRequest.Step.FINISH);

  enum Fault {
    CRASH,
    PAUSE,
    PARTITION
  }

  /** The last event at the owner before its fault. */
  enum Step {
    MERGE,
    BARRIER,
    RESTART
  }

  private final List<String> committedKeys = new ArrayList<>();
  private List<SimulatedNode> lostOwners;
  private List<SimulatedNode> survivors;

  @CartesianTest
  void operatorKeepsLaterCommits(@CartesianTest.Enum Fault fault, @CartesianTest.Enum Step step) {
    loseMajority(3, createSettings());
    runRevivalUntil(step);

    commitDuringFault(fault, survivors);
    endFault(fault, survivors);

    assertOperatorCanKeepLaterCommit();
  }

  @Test
  void ownerRestartsWithItsFloor() {
    loseMajority(3, createSettings());
    var unused = cluster.addClient().startRecovery();
    cluster.waitUntil(
        () -> !findOwners(held -> held.getRoute().getVersionFloor() > 0).isEmpty(),
        Duration.ofMinutes(5));

    commitDuringFault(Fault.CRASH, survivors);
    endFault(Fault.CRASH, survivors);

    assertBothChainsAreStopped();
    keepBranchOf(lostOwners.get(0));
    assertOneChainServes("later");
  }

  @Test
  void operatorKeepsRevival() {
    loseMajority(3, createSettings());
    runRevivalUntil(Step.BARRIER);
    commitDuringFault(Fault.CRASH, survivors);
    endFault(Fault.CRASH, survivors);

    keepBranchOf(survivors.get(0));

    assertOneChainServes("10");
    assertThat(listArchivedValues(lostOwners)).contains("later");
  }

  @Test
  void commandThatReachesBothChainsOpensNeither() {
    loseMajority(3, createSettings());
    runRevivalUntil(Step.BARRIER);
    commitDuringFault(Fault.CRASH, survivors);
    dropMessages(
        envelope ->
            Iterables.any(cluster.getNodes(), node -> node.getHost().equals(envelope.sender()))
                && Messages.matchRecipients(
                        envelope.sender().equals(survivors.get(0).getHost())
                            ? lostOwners
                            : survivors)
                    .test(envelope));
    endFault(Fault.CRASH, survivors);

    var options = RevivalSettlement.Options.DEFAULT;
    var report = cluster.addClient().startSettlement(options).awaitResult();
    var ownerReport = addClientOf(survivors.get(0)).startSettlement(options).awaitResult();

    assertThat(Iterables.concat(report.openedShards(), ownerReport.openedShards())).isEmpty();
    removeNetworkFaults();
    runSeconds(30);
    keepBranchOf(lostOwners.get(0));
    assertOneChainServes("later");
  }

  @Test
  void repeatedRevivalInheritsLostEpoch() {
    loseMajority(5, createSettings());
    runRevivalUntil(Step.BARRIER);
    findOwners(Configuration::hasPendingRevival).forEach(SimulatedNode::crash);
    runSeconds(30);
    runRevivalUntil(Step.BARRIER);
    List<SimulatedNode> owners = findOwners(Configuration::hasPendingRevival);

    commitDuringFault(Fault.CRASH, owners);
    endFault(Fault.CRASH, owners);

    keepBranchOf(lostOwners.get(0));
    assertOneChainServes("later");
  }

  @Test
  void otherSurvivorReturnsWithoutOwner() {
    loseMajority(5, createSettings());
    runRevivalUntil(Step.BARRIER);
    List<SimulatedNode> sources = new ArrayList<>(survivors);
    sources.removeAll(findOwners(Configuration::hasPendingRevival));

    commitDuringFault(Fault.CRASH, survivors);
    endFault(Fault.CRASH, sources);

    assertOneChainServes("later");
    assertThat(cluster.addClient().getNetworkStatus().findConflictingBranches()).isEmpty();
  }

  @Test
  void fencedSourceDisplacesNoLaterCommitInSecondRevival() {
    loseMajority(5, createSettings());
    runRevivalUntil(Step.BARRIER);
    List<SimulatedNode> sources = new ArrayList<>(survivors);
    sources.removeAll(findOwners(Configuration::hasPendingRevival));
    commitDuringFault(Fault.CRASH, survivors);
    runSeconds(2);
    lostOwners.subList(1, 3).forEach(SimulatedNode::crash);

    endFault(Fault.CRASH, sources);
    keepLostChains();

    assertOneChainServes("later");
  }

  @Test
  void returnedOwnerDoesNotBlockRevivalFromRestartedSource() {
    loseMajority(5, createSettings());
    runRevivalUntil(Step.BARRIER);
    findOwners(Configuration::hasPendingRevival).forEach(SimulatedNode::crash);
    cluster.getRunningNodes().forEach(SimulatedNode::restart);
    endFault(Fault.CRASH, lostOwners.subList(0, 1));

    var report = cluster.addClient().startRecovery().awaitResult();
    runSeconds(90);

    assertThat(report.failures()).isEmpty();
    assertOneChainServes("10");
  }

  @CartesianTest
  void cutOffMajorityCommitsInLostEpoch(
      @CartesianTest.Enum Fault fault, @CartesianTest.Enum Step step) {
    commitInLostEpoch(3, fault, step);

    endFault(fault, survivors);

    assertOperatorCanKeepLaterCommit();
  }

  @CartesianTest
  void majorityRestartsAfterCommitInLostEpoch(
      @CartesianTest.Values(ints = {3, 5}) int nodeCount, @CartesianTest.Enum Step step) {
    restartMajorityAfterUnannouncedCommit(nodeCount, step, /* isStaged= */ false);

    assertOneChainServes("later");
  }

  @Test
  @ExpectedToFail(
      value = "revival-expires-unannounced-commit",
      withExceptions = KnownBugError.class)
  void majorityRestartsAfterStagedCommitInLostEpoch() {
    Call call = restartMajorityAfterUnannouncedCommit(3, Step.RESTART, /* isStaged= */ true);

    Outcome outcome = resolveOutcome(call.id());

    assertOneChainServes(outcome == Outcome.EXPIRED ? "10" : "later");
    KnownBugError.throwIf(outcome == Outcome.EXPIRED);
    assertThat(outcome).isEqualTo(Outcome.COMMITTED);
  }

  /** Returns the committed call, after an operator has kept the chains of the lost owners. */
  private Call restartMajorityAfterUnannouncedCommit(int nodeCount, Step step, boolean isStaged) {
    Configuration lost = serveInLostEpoch(nodeCount, Fault.CRASH, step);
    cluster.setStagedCommitPermitted(isStaged);
    // The lost owners store the write lock and their accepts, and learn no outcome.
    MessageRule outcomes =
        dropMessages(Messages.ANNOUNCEMENT.or(Messages.matchMessage(Message::hasRegisterCopy)));
    Call call = commitInEpoch(lost);
    lostOwners.forEach(SimulatedNode::crash);
    outcomes.remove();
    // The client's announcement, which is still in flight, would tell the survivors of the commit.
    SimulatedClient relay = cluster.addClient();
    dropMessages(
        Messages.ANNOUNCEMENT.and(Messages.FROM_NODE.or(Messages.matchSenders(relay)).negate()));
    relayOutcomesWithoutOrigin(relay);
    endFault(Fault.CRASH, survivors);

    lostOwners.forEach(owner -> endFault(Fault.CRASH, List.of(owner)));

    keepLostChains();
    return call;
  }

  /** An outcome has no origin if its sender knows no configuration of the decision shard. */
  private void relayOutcomesWithoutOrigin(SimulatedClient relay) {
    watchMessages(
        envelope -> {
          Message message = envelope.message();
          if (message.hasOutcomeOrigin() && Messages.containsHost(survivors, envelope.sender())) {
            Message.Builder copy =
                Message.newBuilder()
                    .setOutcomeAnnouncement(
                        message.hasOutcomeReply()
                            ? message.getOutcomeReply()
                            : message.getOutcomeAnnouncement());
            cluster.getQueue().scheduleMillis(0, () -> sendMessage(relay, lostOwners, copy));
          }
          return false;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heartbeatWithoutRevivedRouteRetiresNoLostOwner(boolean isStaged) {
    Configuration lost = serveInLostEpoch(3, Fault.CRASH, Step.RESTART);
    cluster.setStagedCommitPermitted(isStaged);
    commitInEpoch(lost);
    if (isStaged) {
      // A revival keeps a staged commit only if its announcement has reached an owner.
      runSeconds(1);
    }
    MessageRule rule =
        dropMessages(
            Messages.matchRecipients(lostOwners)
                .and(Messages.matchMessage(message -> !message.hasHeartbeat())));
    endFault(Fault.CRASH, survivors);
    rule.remove();
    runSeconds(60);

    assertOperatorCanKeepLaterCommit();
  }

  @Test
  void commandOpensNoRevivalBeforeReturnedMajorityHasElected() {
    commitInLostEpoch(3, Fault.PAUSE, Step.BARRIER);
    MessageRule elections =
        dropMessages(
            Messages.matchRecipients(lostOwners)
                .and(Messages.matchMessage(Message::hasSuccessorRequest)));
    endFault(Fault.PAUSE, survivors);

    var report = cluster.addClient().startRecovery().awaitResult();

    assertThat(report.failures()).singleElement().asString().contains("lost owners has returned");
    elections.remove();
    runSeconds(60);
    assertOperatorCanKeepLaterCommit();
  }

  @CartesianTest
  void returningMinorityDoesNotStopRevival(
      @CartesianTest.Values(ints = {3, 7, 24}) int nodeCount,
      @CartesianTest.Enum(names = {"CRASH", "PAUSE"}) Fault fault) {
    loseMajority(nodeCount, createSettings(), fault);
    runRevivalUntil(Step.BARRIER);
    List<SimulatedNode> minority = lostOwners.subList(1, lostOwners.size());
    if (fault == Fault.PAUSE) {
      lostOwners.get(0).crash();
    }
    endFault(fault, minority);

    var report = cluster.addClient().startRecovery().awaitResult();
    runSeconds(90);

    assertThat(report.failures()).isEmpty();
    assertOneChainServes("10");
  }

  @Test
  void ownerWithItsFloorStaysClosedAfterCommandHasFailed() {
    assertOneChainServes(
        partitionOwnerWhen(
            () -> !findOwners(held -> held.getRoute().getVersionFloor() > 0).isEmpty()));
  }

  @Test
  void replyToLastRequestIsLost() {
    String expectedValue =
        partitionOwnerWhen(
            () -> !findOwners(UnopenedRevivalScenarioTest::isOpenedRevival).isEmpty());

    assertOneChainServes(expectedValue);
  }

  private static boolean isOpenedRevival(Configuration held) {
    return held.getRoute().getVersionFloor() > 0 && !held.hasPendingRevival();
  }

  /** Returns the value of {@link #KEY} that the reported results imply. */
  private String partitionOwnerWhen(BooleanSupplier condition) {
    loseMajority(3, createSettings());
    var recovery = cluster.addClient().startRecovery();
    cluster.waitUntil(condition, Duration.ofMinutes(5));
    List<SimulatedNode> openOwners = findOwners(UnopenedRevivalScenarioTest::isOpenedRevival);
    commitDuringFault(Fault.PARTITION, survivors);
    assertThat(findOwners(UnopenedRevivalScenarioTest::isOpenedRevival)).isEqualTo(openOwners);
    boolean hasFailed = !recovery.awaitResult().failures().isEmpty();
    assertThat(recovery.awaitResult().failures())
        .allSatisfy(failure -> assertThat(failure).contains("is unknown", "Start no lost owner"));

    endFault(Fault.PARTITION, survivors);

    keepLostChains();
    return hasFailed && committedKeys.contains(KEY) ? "later" : "10";
  }

  /** The nodes that keep running may spread the revived routes, or may never have learned them. */
  @ParameterizedTest
  @MethodSource("org.quorate.testkit.scenario.RandomRevivalTest#listSeeds")
  void keepsLaterCommitsAfterRandomFault(long seed) {
    loseMajority(List.of(5, 7, 12, 24).get((int) (seed % 4)), ClusterSettings.createDefault(seed));
    Random random = cluster.createRandom();
    runRevivalUntil(Step.values()[random.nextInt(Step.values().length)]);
    List<SimulatedNode> owners = findOwners(Configuration::hasPendingRevival);
    List<SimulatedNode> failed = new ArrayList<>(cluster.getRunningNodes());
    if (random.nextInt(3) == 0) {
      failed.removeIf(node -> !owners.contains(node) && random.nextBoolean());
    }
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];

    commitDuringFault(fault, failed);
    Collections.shuffle(failed, random);
    for (List<SimulatedNode> group :
        Iterables.partition(failed, random.nextInt(failed.size() / 2, failed.size()) + 1)) {
      endFault(fault, group);
    }
    keepLostChains();

    Map<String, VersionedValue> records = addClient().readSnapshot(listKeys());
    assertThat(committedKeys).allMatch(key -> "later".equals(records.get(key).getString()));
  }

  private void loseMajority(int nodeCount, ClusterSettings settings) {
    loseMajority(nodeCount, settings, Fault.CRASH);
  }

  private void loseMajority(int nodeCount, ClusterSettings settings, Fault fault) {
    startCluster(nodeCount, settings.withoutInvariantChecks());
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    survivors = owners.subList(0, owners.size() / 2);
    lostOwners = owners.subList(owners.size() / 2, owners.size());
    cluster.setBootstrapNodes(survivors);
    startFault(fault, lostOwners);
    runSeconds(fault == Fault.PARTITION ? 15 : 30);
  }

  /** Ends with {@code fault} at the survivors. */
  private void commitInLostEpoch(int nodeCount, Fault fault, Step step) {
    Configuration lost = serveInLostEpoch(nodeCount, fault, step);
    commitInEpoch(lost);
  }

  private Call commitInEpoch(Configuration lost) {
    Call call = startCommit(cluster.addClient(), createBlindPut("later"));
    assertCommitted(call);
    assertThat(lostOwners.get(0).getStatus().getRoles(0).getConfiguration()).isEqualTo(lost);
    return call;
  }

  private Configuration serveInLostEpoch(int nodeCount, Fault fault, Step step) {
    // A running majority of more than three owners would replace the others.
    loseMajority(nodeCount, createSettings(), nodeCount == 3 ? Fault.PARTITION : Fault.PAUSE);
    cluster.isolatePeers(lostOwners);
    Configuration lost = survivors.get(0).getStatus().getRoles(0).getConfiguration();
    runRevivalUntil(step);
    removeNetworkFaults();
    startFault(fault, survivors);
    if (nodeCount > 3) {
      lostOwners.forEach(SimulatedNode::resume);
    }
    cluster.setBootstrapNodes(lostOwners);
    runSeconds(1);
    return lost;
  }

  private void assertOperatorCanKeepLaterCommit() {
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    assertBothChainsAreStopped();
    keepBranchOf(lostOwners.get(0));
    assertOneChainServes("later");
  }

  private void runRevivalUntil(Step step) {
    MessageRule finish = dropMessages(FINISH);
    var unused = cluster.addClient().startRecovery();
    cluster.waitUntil(
        () ->
            step == Step.MERGE
                ? !findOwners(Configuration::hasPendingRevival).isEmpty()
                : finish.getMatchCount() > 0,
        Duration.ofMinutes(5));
    cluster.getClients().forEach(SimulatedClient::crash);
    finish.remove();
    if (step == Step.RESTART) {
      findOwners(Configuration::hasPendingRevival).forEach(SimulatedNode::restart);
      runSeconds(60);
    }
  }

  private List<SimulatedNode> findOwners(Predicate<Configuration> predicate) {
    return cluster.getRunningNodes().stream()
        .filter(
            node ->
                Iterables.any(
                    node.getStatus().getRolesList(),
                    role -> predicate.test(role.getConfiguration())))
        .toList();
  }

  private static List<String> listKeys() {
    return List.of(KEY, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k");
  }

  private void startFault(Fault fault, List<SimulatedNode> nodes) {
    switch (fault) {
      case CRASH -> nodes.forEach(SimulatedNode::crash);
      case PAUSE -> nodes.forEach(SimulatedNode::pause);
      case PARTITION -> cluster.isolatePeers(nodes);
    }
  }

  private void commitDuringFault(Fault fault, List<SimulatedNode> nodes) {
    startFault(fault, nodes);
    runSeconds(1);
    cluster.setBootstrapNodes(lostOwners);
    lostOwners.forEach(SimulatedNode::start);
    runSeconds(60);
    SimulatedClient client = cluster.addClient();
    for (String key : listKeys()) {
      var request = TransactionRequest.newBuilder().put(key, "later").build();
      if (client.commit(request).isCommitted()) {
        committedKeys.add(key);
      }
    }
  }

  private void endFault(Fault fault, List<SimulatedNode> nodes) {
    switch (fault) {
      case CRASH -> nodes.forEach(SimulatedNode::start);
      case PAUSE -> nodes.forEach(SimulatedNode::resume);
      case PARTITION -> removeNetworkFaults();
    }
    cluster.setBootstrapNodes(cluster.getRunningNodes());
    runSeconds(60);
  }

  private void keepLostChains() {
    SimulatedClient operator = cluster.addClient();
    NetworkStatus status = operator.getNetworkStatus();
    status.findConflictingBranches().stream()
        .filter(branch -> Epochs.getGeneration(branch.route().getEpoch()) == 0)
        .map(ConflictingBranch::getName)
        .distinct()
        .flatMap(name -> RevivalPlan.createKeepingPlans(status, name).stream())
        .forEach(
            plan ->
                assertThat(operator.startRevival(plan).awaitResult())
                    .isEqualTo(ReviveReply.Result.DONE));
    runSeconds(60);
    assertThat(operator.startRecovery().awaitResult().failures()).isEmpty();
    runSeconds(30);
  }
}
