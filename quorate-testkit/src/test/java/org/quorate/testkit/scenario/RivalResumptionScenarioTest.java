package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getCount;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ConflictReport;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.Partition;

/**
 * A and B are backed up while all three nodes are stopped, so the network resumes the epoch of
 * their images. It grows and commits "ada". Their fork resumes that epoch again, and commits "eve".
 */
class RivalResumptionScenarioTest extends ConflictScenario {
  private final List<SimulatedNode> realNodes = new ArrayList<>();
  private final List<SimulatedNode> forkNodes = new ArrayList<>();
  private List<DiskImage> images = List.of();
  private SimulatedClient forkClient;
  private Duration forkClockOffset = Duration.ZERO;

  @ParameterizedTest
  @CsvSource({"5, 0, 0", "5, 1, 10", "7, 0, 0", "7, 1, 0"})
  void restoredFoundersDoNotReplaceNetworkThatNeverSplit(
      int nodeCount, int forkJoinerCount, int clockOffsetMinutes) {
    growNetworkAndCommit(nodeCount);
    forkClockOffset = Duration.ofMinutes(clockOffsetMinutes);
    startFork(nodeA, nodeB, forkJoinerCount);

    verifyConflictAndKeepNetwork();

    assertThat(getRoute().getShard() == Shards.ROOT).isEqualTo(nodeCount + forkJoinerCount < 8);
    assertThat(List.of(nodeA, nodeB)).anyMatch(ConflictScenario::isServing);
  }

  @ParameterizedTest
  @CsvSource({"16, 0", "16, 1", "40, 1"})
  @Tag("slow")
  void restoredFoundersReplaceNoShardOfSplitNetwork(int nodeCount, int forkJoinerCount) {
    growNetworkAndCommit(nodeCount);
    assertThat(getRoute().getShard()).isNotEqualTo(Shards.ROOT);
    startFork(nodeA, nodeB, forkJoinerCount);

    verifyConflictAndKeepNetwork();
  }

  @ExpectedToFail(value = "independent-fork-stops-shard", withExceptions = KnownBugError.class)
  @Test
  void clonedFoundersDoNotStopNetwork() {
    growNetworkAndCommit(5);
    startFork(cluster.cloneNode(nodeA), cluster.cloneNode(nodeB), 0);

    verifyNetworkServesAfterContact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkThatHasOutgrownNetworkDoesNotReplaceIt(boolean keepsFork) {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 5);

    removeNetworkFaults();
    runSeconds(30);

    assertBothChainsAreStopped();
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    keepBranchOf(keepsFork ? nodeA : nodeC);
    assertOneChainServes(keepsFork ? "eve" : "ada");
    assertThat(listArchivedValues(keepsFork ? realNodes : forkNodes))
        .contains(keepsFork ? "ada" : "eve");
  }

  @ExpectedToFail(value = "independent-fork-stops-shard", withExceptions = KnownBugError.class)
  @Test
  void forkWithMajorityOfNewNodesDoesNotStopNetwork() {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 3);

    verifyNetworkServesAfterContact();
  }

  @ExpectedToFail(value = "independent-fork-stops-shard", withExceptions = KnownBugError.class)
  @Test
  void restoredFoundersDoNotStopNetwork() {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 0);

    verifyNetworkServesAfterContact();
  }

  private void verifyNetworkServesAfterContact() {
    removeNetworkFaults();
    runSeconds(30);

    assertThat(listArchivedValues(realNodes)).doesNotContain("ada");
    KnownBugError.throwIf(
        realNodes.stream().noneMatch(ConflictScenario::isServing)
            && cluster.addClient().getNetworkStatus().findConflictingBranches().size() == 2);
    assertThat(realNodes).anyMatch(ConflictScenario::isServing);
  }

  /** Only the fork can elect, as if it were faster, and the first reports are lost. */
  @Test
  void forkDoesNotWinBySplitAtEndOfPartition() {
    growNetworkAndCommit(7);
    startFork(nodeA, nodeB, 5);
    removeNetworkFaults();
    dropMessages(Messages.ELECTION.and(matchRecipients(realNodes)));
    MessageRule reports = dropMessages(matchMessage(Message::hasConflictReport));

    cluster.setBootstrapNodes(forkNodes);
    List<SimulatedNode> joiners = cluster.addNodes(7);
    waitUntil(() -> Iterables.all(joiners, node -> node.getStatus().getNode().getEligible()));
    runSeconds(5);
    reports.remove();
    runSeconds(60);

    assertThat(listArchivedValues(realNodes)).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closedShardTakesOnlyWritesOfKeptBranch(boolean keepsFork) {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 5);
    Call call = startCommit(forkClient, createBlindPut("late"));
    Message.Builder write =
        Message.newBuilder()
            .setLockRequest(
                CarriedProposal.toDelivery(
                    awaitMessage(Messages.CHANGE).message().getLockRequest()));
    assertCommitted(call);
    removeNetworkFaults();
    runSeconds(30);
    dropMessages(
        matchMessage(message -> message.getReviveRequest().getStep() == ReviveRequest.Step.FINISH));
    keepBranchOf(keepsFork ? nodeA : nodeC);
    SimulatedClient sender = cluster.addClient();
    List<Envelope> replies = watchMessages(matchRecipients(sender));

    sendMessage(sender, cluster.getNodes(), write);
    runSeconds(1);

    assertThat(replies).anyMatch(Messages.VOTES.or(Messages.OUTCOME));
    assertThat(replies.stream().anyMatch(Messages.matchVote(Vote.Kind.LATE))).isEqualTo(!keepsFork);
  }

  /** A node that is an owner in both branches gets the announcements of the fork's clients. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idOfDiscardedBranchIsNotCommittedAfterItsAnnouncementToKeptBranch(boolean hasRestarted) {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 0);
    Call call = startCommit(forkClient, createBlindPut("late"));
    Message announcement =
        awaitMessage(Messages.ANNOUNCEMENT.and(Messages.matchSenders(forkClient))).message();
    assertCommitted(call);
    SimulatedClient client = addClientOf(nodeC);
    if (hasRestarted) {
      realNodes.forEach(SimulatedNode::restart);
      runSeconds(1);
      assertThat(realNodes).noneMatch(ConflictScenario::isServing);
    }
    sendMessage(client, realNodes, announcement.toBuilder());
    runSeconds(1);
    assertCommitted(startCommit(client, createBlindPut("bob")));

    removeNetworkFaults();
    runSeconds(30);
    keepBranchOf(nodeC);

    assertOneChainServes("bob");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiedMajorityWithNewNodesDoesNotReplaceNetwork(boolean isCloned) {
    growNetworkAndCommit(3);
    startFork(
        isCloned ? cluster.cloneNode(nodeA) : nodeA,
        isCloned ? cluster.cloneNode(nodeB) : nodeB,
        3);

    removeNetworkFaults();
    runSeconds(60);

    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    if (isCloned) {
      forkNodes.subList(0, 2).forEach(SimulatedNode::crash);
    }
    keepBranchOf(nodeC);
    assertOneChainServes("ada");
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "7, 1"})
  void restoredFoundersWithClocksBeforeRestartOfNetworkStopBothChains(
      int nodeCount, int forkJoinerCount) {
    growNetworkAndCommit(nodeCount);
    forkClockOffset = Duration.ofMinutes(-10);
    startFork(nodeA, nodeB, forkJoinerCount);

    removeNetworkFaults();
    runSeconds(30);

    assertBothChainsAreStopped();
    keepBranchOf(nodeC);
    assertOneChainServes("ada");
  }

  /**
   * The nodes see what they see in {@link #clonedFoundersDoNotStopNetwork}, with the sides swapped.
   */
  @Test
  void clonedMajorityWithNewNodesAndWrongClocksDoesNotReplaceNetwork() {
    growNetworkAndCommit(3);

    forkClockOffset = Duration.ofMinutes(-10);
    startFork(cluster.cloneNode(nodeA), cluster.cloneNode(nodeB), 3);

    removeNetworkFaults();
    runSeconds(60);

    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    forkNodes.subList(0, 2).forEach(SimulatedNode::crash);
    // A revival requires clocks that agree.
    forkNodes.forEach(node -> node.setClockOffset(Duration.ZERO));
    runSeconds(60);
    keepBranchOf(nodeC);
    assertOneChainServes("ada");
  }

  @ParameterizedTest
  @CsvSource({"5, 10, false", "5, 10, true", "16, 5, false", "16, 5, true"})
  void forkThatHasSplitDoesNotReplaceNetwork(
      int nodeCount, int forkJoinerCount, boolean keepsFork) {
    growNetworkAndCommit(nodeCount);
    startFork(nodeA, nodeB, forkJoinerCount);

    removeNetworkFaults();
    runSeconds(60);

    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    String keptValue = keepsFork ? "eve" : "ada";
    keepBranchOf(
        Iterables.find(
            cluster.getNodes(),
            node ->
                NodeState.getStoredRecord(node, KEY).getValue().toStringUtf8().equals(keptValue)));
    assertOneChainServes(keptValue);
  }

  @Test
  void ownerThatHearsOfConflictAndIsCutOffStopsBothChainsAtItsReturn() {
    growNetworkAndCommit(7);
    startFork(nodeA, nodeB, 3);
    SimulatedNode informed = Iterables.getLast(realNodes);
    // An administrator is trusted like a node, and delivers the one report that crosses the
    // partition.
    sendReport(cluster.addClient(), List.of(informed));
    cluster.waitUntil(() -> getCount(informed, "conflict_stops") > 0, SETTLE_BOUND);
    Partition isolation = cluster.isolatePeers(List.of(informed));
    realNodes.add(cluster.addNode());
    runSeconds(90);
    informed.restart();
    assertCommitted(startCommit(addClientOf(nodeC), createBlindPut("bob")));

    isolation.heal();
    runSeconds(10);

    assertThat(realNodes).noneMatch(ConflictScenario::isServing);
    removeNetworkFaults();
    runSeconds(10);
    assertThat(forkNodes).noneMatch(ConflictScenario::isServing);

    cluster.isolatePeers(forkNodes);
    Configuration stopped = getLatestConfiguration(nodeA);
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(40);
    assertThat(getLatestConfiguration(nodeA)).isEqualTo(stopped);
    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
  }

  @Test
  void memberAndRouteStopNothing() {
    growNetworkAndCommit(5);
    startFork(nodeA, nodeB, 5);
    SimulatedClient member = cluster.addClient(MemberScenario.createMember("ada"));
    SimulatedClient trusted = cluster.addClient();
    Configuration fork = getLatestConfiguration(nodeA);

    sendReport(member, realNodes);
    sendMessage(trusted, realNodes, Message.newBuilder().setReplacingRoute(fork.getRoute()));
    sendMessage(trusted, realNodes, Message.newBuilder().setConflictingRoute(fork.getRoute()));
    awaitMessage(matchMessage(Message::hasConflictReport).and(matchRecipients(nodeA)));
    runSeconds(10);
    realNodes.forEach(SimulatedNode::restart);
    // This client names the fork's later epoch to the suspended owners.
    removeNetworkFaults();
    cluster.isolatePeers(forkNodes);
    forkClient.refreshAddresses();
    assertUnreadable(forkClient);
    runSeconds(20);

    assertCommitted(startCommit(addClientOf(nodeC), createBlindPut("bob")));
    sendReport(trusted, realNodes);
    runSeconds(1);
    assertThat(realNodes).noneMatch(ConflictScenario::isServing);
  }

  /** C has only the first configuration of the network, and is the first to meet the fork. */
  @Test
  void forkThatMeetsFormerOwnerFirstDoesNotReplaceNetwork() {
    backUpFoundersAndRestart();
    nodeC.crash();
    realNodes.addAll(cluster.addNodes(5));
    runSeconds(120);
    assertCommitted(startCommit(createCheckedPut("ada")));
    forkClockOffset = Duration.ofMinutes(-10);
    startFork(nodeA, nodeB, 3);
    removeNetworkFaults();
    cluster.isolatePeers(realNodes);
    nodeC.start();
    waitUntil(() -> forkNodes.stream().noneMatch(ConflictScenario::isServing));

    removeNetworkFaults();
    runSeconds(30);

    assertThat(listArchivedValues(realNodes)).isEmpty();
    assertBothChainsAreStopped();
  }

  @Test
  void idOfKeptBranchStaysCommittedIfForkOverlapsReceiptAndKey() {
    growNetworkAndCommit(16);
    SimulatedClient client = addClient();
    long siblingShard = getRoute().getShard() ^ 1;
    Call kept =
        startCommit(
            client, ShardedScenario.createIdInShard(client, siblingShard), createBlindPut("7"));
    assertCommitted(kept);
    startFork(nodeA, nodeB, 0);
    Call discarded =
        startCommit(
            forkClient,
            ShardedScenario.createIdInShard(forkClient, siblingShard),
            createBlindPut("8"));
    assertCommitted(discarded);
    assertCommitted(startCommit(client, createBlindPut("9")));

    keepNetworkWithOneCommand();

    assertThat(resolveOutcome(kept.id())).isEqualTo(Outcome.COMMITTED);
    assertThat(resolveOutcome(discarded.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** Both branches have split, so the two routes of the client do not conflict. */
  @Test
  void idWithReceiptInKeptBranchAndWriteInForkIsExpired() {
    growNetworkAndCommit(16);
    SimulatedClient client = addClient();
    startFork(nodeA, nodeB, 14);
    long position = Keys.computePosition(Keys.encodeKey(KEY));
    long remotePosition = position ^ (Shards.POSITION_LIMIT / 2);
    Route keyRoute = findLatestRoute(forkNodes, position);
    Route receiptRoute = findLatestRoute(realNodes, remotePosition);
    removeNetworkFaults();
    List<SimulatedPeer> forkSide = new ArrayList<>(forkNodes);
    forkSide.add(forkClient);
    List<SimulatedPeer> realSide = new ArrayList<>(realNodes);
    realSide.addAll(cluster.getClients());
    realSide.remove(forkClient);
    cluster.blockLinks(forkSide, realSide);
    cluster.blockLinks(realSide, forkSide);
    SimulatedClient mixedClient = cluster.addClient();
    List.of(keyRoute, receiptRoute)
        .forEach(mixedClient.getSession().getContext().routes()::addRoute);
    Call mixed =
        startCommit(
            mixedClient,
            ShardedScenario.createIdInShard(mixedClient, receiptRoute.getShard()),
            createBlindPut("8"));
    assertCommitted(mixed);
    runSeconds(1);
    assertThat(client.readSnapshot(List.of(KEY)).get(KEY).getString()).isEqualTo("ada");
    assertCommitted(startCommit(client, createBlindPut("9")));

    keepNetworkWithOneCommand();

    assertThat(resolveOutcome(mixed.id())).isEqualTo(Outcome.EXPIRED);
  }

  private static Route findLatestRoute(List<SimulatedNode> nodes, long position) {
    return nodes.stream()
        .flatMap(node -> node.getStatus().getRolesList().stream())
        .map(role -> role.getConfiguration().getRoute())
        .filter(route -> Shards.containsPosition(route.getShard(), position))
        .max(Comparator.comparingLong(Route::getEpoch))
        .orElseThrow();
  }

  /** Ends the partition, and keeps all shards of the network, whose record has the value "9". */
  private void keepNetworkWithOneCommand() {
    runSeconds(2);
    removeNetworkFaults();
    runSeconds(60);
    SimulatedClient operator = cluster.addClient();
    ConflictingBranch branch =
        Iterables.find(
            operator.getNetworkStatus().findConflictingBranches(),
            candidate ->
                realNodes.stream()
                    .anyMatch(node -> candidate.holders().contains(node.getHost().getPeer())));
    RevivalReport report = operator.startKeepingRecovery(branch.getName()).awaitResult();
    assertThat(report.failures()).isEmpty();
    assertThat(report.openedShards()).hasSizeGreaterThan(1);
    runSeconds(90);
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "9");
  }

  private void backUpFoundersAndRestart() {
    startCluster(3, createSettings().withoutInvariantChecks());
    cluster.getNodes().forEach(SimulatedNode::crash);
    images = List.of(nodeA.captureDisk(), nodeB.captureDisk());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
  }

  private void growNetworkAndCommit(int nodeCount) {
    backUpFoundersAndRestart();
    cluster.addNodes(nodeCount - 3);
    cluster.waitUntilSettled();
    assertCommitted(startCommit(createCheckedPut("ada")));
    runSeconds(2);
    realNodes.addAll(cluster.getNodes());
  }

  private void startFork(SimulatedNode restoredA, SimulatedNode restoredB, int joinerCount) {
    restoredA.rollBackDisk(images.get(0));
    restoredB.rollBackDisk(images.get(1));
    forkNodes.addAll(List.of(restoredA, restoredB));
    realNodes.removeAll(forkNodes);
    cluster.setBootstrapNodes(List.copyOf(forkNodes));
    forkNodes.addAll(cluster.addNodes(joinerCount));
    forkNodes.forEach(node -> node.setClockOffset(forkClockOffset));
    cluster.setBootstrapNodes(cluster.getNodes());
    forkClient = cluster.addClient();
    List<SimulatedPeer> side = new ArrayList<>(forkNodes);
    side.add(forkClient);
    cluster.isolatePeers(side);
    restoredA.start();
    restoredB.start();
    runSeconds(120);
    assertCommitted(startCommit(forkClient, createCheckedPut("eve")));
    runSeconds(2);
  }

  private void verifyConflictAndKeepNetwork() {
    removeNetworkFaults();
    runSeconds(60);

    assertThat(cluster.getNodes()).noneMatch(ConflictScenario::isServing);
    assertThat(listArchivedValues(cluster.getNodes())).isEmpty();
    keepBranchOf(
        Iterables.find(
            realNodes,
            node ->
                node.getStatus().getRolesCount() > 0
                    && NodeState.getStoredRecord(node, KEY)
                        .getValue()
                        .toStringUtf8()
                        .equals("ada")));
    assertOneChainServes("ada");
    assertThat(forkClient.readSnapshot(List.of(KEY)).get(KEY).getString()).isEqualTo("ada");
    assertThat(listArchivedValues(forkNodes)).contains("eve");
  }

  private void sendReport(SimulatedClient sender, List<SimulatedNode> recipients) {
    ConflictReport.Builder report =
        ConflictReport.newBuilder().addConfigurations(getLatestConfiguration(nodeA));
    sendMessage(sender, recipients, Message.newBuilder().setConflictReport(report));
  }

  private static Configuration getLatestConfiguration(SimulatedNode node) {
    return node.getStatus().getRoles(0).getConfiguration();
  }
}
