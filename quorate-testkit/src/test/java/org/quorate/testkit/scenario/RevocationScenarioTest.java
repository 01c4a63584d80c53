package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.CredentialRejection.Cause;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.RevocationNotice;
import org.quorate.protocol.wire.RevocationReply;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedInvites;

class RevocationScenarioTest extends Scenario {
  private static final long ISSUED_MILLIS = SimulatedHost.START_EPOCH_MILLIS;
  private static final long CUTOFF_MILLIS = ISSUED_MILLIS + 1_000;
  private static final int REVOCATION_BOUND_SECONDS = 60;

  @Test
  void reachesEveryNodeOverLossyLinksAndSparesLaterCredential() {
    startCluster(60);
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300)));
    Random random = cluster.createRandom();
    dropMessages(envelope -> envelope.message().hasRevocationNotice() && random.nextInt(5) == 0);

    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(REVOCATION_BOUND_SECONDS);

    assertThat(collectRejections(createMember("ada", CUTOFF_MILLIS)))
        .hasSize(60)
        .containsOnly(Cause.REVOKED);
    assertThat(collectRejections(createMember("ada", CUTOFF_MILLIS + 1))).isEmpty();
    assertThat(collectRejections(createMember("bo", ISSUED_MILLIS))).isEmpty();
  }

  @Test
  void thousandsOfRevocationsReachOfflineNodeAndSurviveRestart() {
    startCluster(3);
    nodeC.crash();
    cluster.isolatePeers(List.of(nodeB));
    revokeSubjects(nodeA, IntStream.range(0, 2_500).mapToObj(index -> "member-" + index).toList());
    runSeconds(1);

    nodeA.restart();
    nodeC.start();
    removeNetworkFaults();
    runSeconds(REVOCATION_BOUND_SECONDS);
    cluster.getNodes().forEach(SimulatedNode::restart);

    assertThat(cluster.sumCounters()).containsEntry("revocations_stored", 7_500L);
    assertThat(collectRejections(createMember("member-2499", ISSUED_MILLIS))).hasSize(3);
    List<Envelope> pulls = watchMessages(envelope -> envelope.message().hasRevocationRequest());
    runSeconds(REVOCATION_BOUND_SECONDS);
    assertThat(pulls).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "postdated-credential-survives-revocation",
      withExceptions = KnownBugError.class)
  void revocationEndsUnusedCredentialFromIssuerWithFastClock() {
    startCluster(3);
    Principal member = createMember("ada", nodeA.getHost().getWallClockMillis() + 50_000);

    Revocation revocation =
        SimulatedInvites.ISSUER.signRevocation("ada", nodeA.getHost().getWallClockMillis());
    assertThat(sendNotice(cluster.addClient(), nodeA, List.of(revocation)).getProblem()).isEmpty();
    runSeconds(REVOCATION_BOUND_SECONDS);

    assertThat(collectRejections(createMember("ada", ISSUED_MILLIS))).hasSize(3);
    List<Cause> rejections = collectRejections(member);
    KnownBugError.throwIf(rejections.isEmpty());
    assertThat(rejections).hasSize(3).containsOnly(Cause.REVOKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodeSendsNoRecordToRevokedMember(boolean isRestarted) {
    startCluster(3);
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    member.readSnapshot(List.of(KEY));
    cluster.isolatePeers(List.of(nodeC));
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(isRestarted ? 2 : REVOCATION_BOUND_SECONDS);
    removeNetworkFaults();
    dropMessages(
        Messages.matchMessage(
            message -> message.hasRevocationRequest() || message.hasRevocationNotice()));
    if (isRestarted) {
      nodeC.restart();
    }
    runSeconds(20);
    List<Envelope> replies =
        watchMessages(Messages.READ_REPLY.and(Messages.matchRecipients(member)));

    assertUnreadable(member);

    assertThat(replies).isEmpty();
  }

  /** Four machines return together, and hear from each other before any other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodesServeNoRevokedMemberAfterMergingEachOther(boolean isRestarted) {
    startCluster(12);
    List<SimulatedNode> returning = List.copyOf(cluster.getNodes().subList(8, 12));
    returning.forEach(isRestarted ? SimulatedNode::crash : SimulatedNode::pause);
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(REVOCATION_BOUND_SECONDS);
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    List<Envelope> replies = watchMessages(Messages.matchRecipients(member));
    SimulatedNode[] others = cluster.getNodes().subList(0, 8).toArray(SimulatedNode[]::new);
    dropMessages(Messages.matchSenders(others));

    returning.forEach(isRestarted ? SimulatedNode::start : SimulatedNode::resume);
    for (int index = 0; index < 8; index++) {
      sendRouteRequests(member, returning);
      cluster.runFor(Duration.ofMillis(500));
    }

    assertThat(replies).isEmpty();
    removeNetworkFaults();
    waitUntil(
        () -> {
          sendRouteRequests(member, returning);
          cluster.runFor(Duration.ofMillis(500));
          return replies.stream().map(Envelope::sender).distinct().count() >= returning.size();
        });
    assertThat(replies).allMatch(envelope -> envelope.message().hasCredentialRejection());
  }

  /** Two of four machines confirm the revocation, and the other two catch up from each other. */
  @Test
  void returningHalfOfSmallNetworkServesNoRevokedMember() {
    startCluster(4);
    List<SimulatedNode> returning = List.of(nodeB, nodeC);
    returning.forEach(SimulatedNode::crash);
    SimulatedNode[] others = cluster.getRunningNodes().toArray(SimulatedNode[]::new);
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(REVOCATION_BOUND_SECONDS);
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    List<Envelope> replies = watchMessages(Messages.matchRecipients(member));
    dropMessages(Messages.matchSenders(others));

    returning.forEach(SimulatedNode::start);
    for (int index = 0; index < 8; index++) {
      sendRouteRequests(member, returning);
      cluster.runFor(Duration.ofMillis(500));
    }

    assertThat(replies).isEmpty();
  }

  /** Each returning owner was cut off from every other node, and all links heal at once. */
  @ParameterizedTest
  @ValueSource(ints = {4, 8})
  void healedOwnersServeNoRevokedMember(int nodeCount) {
    startCluster(nodeCount);
    List<SimulatedNode> owners = cluster.getOwners(KEY);
    List<SimulatedNode> returning = List.copyOf(owners.subList(0, owners.size() / 2 + 1));
    returning.forEach(node -> cluster.isolatePeers(List.of(node)));
    revokeSubjects(owners.get(owners.size() - 1), List.of("ada"));
    runSeconds(REVOCATION_BOUND_SECONDS + 5);
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));

    removeNetworkFaults();
    List<Envelope> replies = watchMessages(Messages.matchRecipients(member));
    for (int index = 0; index < 10 * REVOCATION_BOUND_SECONDS; index++) {
      sendRouteRequests(member, returning);
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(replies).isNotEmpty();
    assertThat(replies.stream().filter(envelope -> envelope.message().hasRouteUpdate()).count())
        .isZero();
  }

  @Test
  void servesValidMemberAfterRestartOfAllNodesOfLargeNetworkWithLostMinority() {
    startCluster(9);
    List<SimulatedNode> lostOwners = List.copyOf(cluster.getOwners(KEY).subList(0, 3));
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().stream()
        .filter(node -> !lostOwners.contains(node))
        .forEach(SimulatedNode::start);
    runSeconds(SETTLE_BOUND.toSeconds());

    SimulatedClient member = cluster.addClient(createMember("bo", ISSUED_MILLIS));

    assertThat(member.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
  }

  private static void sendRouteRequests(SimulatedClient client, List<SimulatedNode> nodes) {
    Message.Builder request =
        Message.newBuilder().setRequestId(1).setRouteRequest(RouteRequest.getDefaultInstance());
    client.execute(
        () ->
            nodes.forEach(
                node -> client.getSession().getContext().send(node.getHost().getPeer(), request)));
  }

  @Test
  @Tag("slow")
  void idleSiblingsKeepServingMembers() {
    cluster = SimulatedCluster.startNodes(1, createSettings());
    cluster.addMachine(16);
    cluster.addMachine(16);
    runSeconds(600);

    for (int index = 0; index < 30; index++) {
      assertThat(collectRejections(createMember("ada", ISSUED_MILLIS))).isEmpty();
      runSeconds(20);
    }

    assertThat(cluster.sumCounters()).doesNotContainKey("credential_rejections");
  }

  /** An overloaded node keeps a dead peer in its table, and sends every exchange to that peer. */
  @Test
  void overloadedOwnersKeepServingMembersAfterCrashOfPeer() {
    startCluster(3);
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    member.readSnapshot(List.of(KEY));
    runSeconds(60);
    cluster.setCpuSlowdowns(List.of(300.0));
    cluster.getNodes().forEach(node -> node.getHost().setQueueDelay(Duration.ofMillis(200)));
    IntStream.range(0, 16).forEach(index -> startReadLoop(addClient()));
    runSeconds(5);
    nodeC.crash();
    // A lookup that happens to reach the other node would also renew the digest.
    dropMessages(
        Messages.matchMessage(message -> message.getFindPeersRequest().getMaxPeerCount() > 0));
    List<Envelope> catchUpReplies =
        watchMessages(
            Messages.matchMessage(message -> message.getFindPeersReply().getIsCatchingUp()));

    // A node pings at the first exchange, at most 15 s apart, at which its digest is 16 s old.
    for (int period = 0; period < 3; period++) {
      List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasFindPeersReply));
      for (int index = 0; index < 20; index++) {
        member.startSnapshot(List.of(KEY));
        runSeconds(2);
      }
      assertThat(replies)
          .extracting(Envelope::recipient)
          .contains(nodeA.getHost(), nodeB.getHost());
    }

    assertThat(catchUpReplies).isEmpty();
  }

  private static void startReadLoop(SimulatedClient client) {
    client.startSnapshot(List.of(KEY)).addCallback(records -> startReadLoop(client));
  }

  /** Only B has the revocation, and the lost owner is the one that the revoker reached. */
  @Test
  void servesValidMemberAfterRestartOfAllNodesWithLostMinority() {
    startCluster(3);
    nodeC.crash();
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(2);
    nodeA.crash();
    nodeB.restart();
    nodeC.start();
    runSeconds(SETTLE_BOUND.toSeconds());

    SimulatedClient member = cluster.addClient(createMember("bo", ISSUED_MILLIS));

    assertThat(member.readSnapshot(List.of(KEY))).containsEntry(KEY, createValue(1, "10"));
    assertThat(collectRejections(createMember("ada", ISSUED_MILLIS)))
        .containsExactly(Cause.REVOKED, Cause.REVOKED);
  }

  /** The client has been served by the other nodes since they stored the revocation. */
  @Test
  @ExpectedToFail(value = "revoked-node-deceives-clients", withExceptions = KnownBugError.class)
  void clientIgnoresReplyFromRevokedNode() {
    startCluster(3);
    SimulatedClient revokedNode = cluster.addClient(createNode(ISSUED_MILLIS));
    revokeSubjects(nodeA, List.of("laptop"));
    runSeconds(REVOCATION_BOUND_SECONDS);
    assertThat(collectRejections(createNode(ISSUED_MILLIS))).hasSize(3).containsOnly(Cause.REVOKED);
    SimulatedClient client = addClient();
    client.getHost().setOutboundOnly(false);
    List<Message> replies = new ArrayList<>();
    long requestId =
        client.getSession().getRequester().registerHandler((sender, reply) -> replies.add(reply));

    revokedNode
        .getSession()
        .getContext()
        .send(client.getHost().getPeer(), Message.newBuilder().setRequestId(requestId));
    runSeconds(1);

    KnownBugError.throwIf(!replies.isEmpty());
  }

  @Test
  void ignoresRevocationWithoutAuthoritySignature() {
    startCluster(3);
    Revocation genuine = SimulatedInvites.ISSUER.signRevocation("bo", CUTOFF_MILLIS);

    RevocationReply reply =
        sendNotice(
            cluster.addClient(),
            nodeA,
            List.of(genuine.toBuilder().setSubjectHash(Credentials.hashSubject("ada")).build()));

    assertThat(reply.getProblem()).contains("not signed");
    assertThat(collectRejections(createMember("ada", ISSUED_MILLIS))).isEmpty();
  }

  @Test
  void replayedEarlierRevocationRestoresNoCredential() {
    startCluster(3);
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(1);

    sendNotice(
        cluster.addClient(), nodeA, List.of(SimulatedInvites.ISSUER.signRevocation("ada", 1)));

    assertThat(collectRejections(createMember("ada", ISSUED_MILLIS))).hasSize(3);
  }

  @Test
  void revokedWatcherGetsRejectionsInPlaceOfChanges() {
    startCluster(3);
    SimulatedClient watcher = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    List<Map<String, VersionedValue>> snapshots = new ArrayList<>();
    watcher.startWatch(List.of(KEY), snapshots::add);
    runSeconds(2);
    revokeSubjects(nodeA, List.of("ada"));
    runSeconds(1);
    List<Envelope> received =
        watchMessages(envelope -> envelope.recipient().equals(watcher.getHost()));

    writeRecords(Map.of(KEY, "9"));

    assertThat(snapshots).hasSize(1);
    assertThat(received)
        .isNotEmpty()
        .allMatch(envelope -> envelope.message().hasCredentialRejection());
  }

  @Test
  void validityFollowsNetworkTimeAndNotOneNodesClock() {
    startCluster(5);
    nodeA.setClockOffset(Duration.ofDays(2));
    runSeconds(30);
    long nowMillis = nodeB.getHost().getWallClockMillis();
    Principal expiring =
        new Principal(Principal.Kind.MEMBER, "ada", List.of(), nowMillis, nowMillis + 10_000, 0);

    assertThat(collectRejections(expiring)).isEmpty();
    assertThat(collectRejections(createMember("bo", nowMillis + 3_600_000)))
        .hasSize(5)
        .containsOnly(Cause.NOT_YET_VALID);
    runSeconds(10);
    assertThat(collectRejections(expiring)).hasSize(5).containsOnly(Cause.EXPIRED);
  }

  @Test
  void revokedNodeThatKeepsRunningLosesItsShardsUntilItHasNewCredential() {
    startCluster(4, createSettings().withDatagrams(new DatagramSettings(1_500, 10_000_000)));
    nodeA.getHost().setPrincipal(createNode(ISSUED_MILLIS));
    nodeA.restart();
    runSeconds(10);
    assertThat(cluster.getOwners(KEY)).contains(nodeA);

    revokeSubjects(nodeB, List.of("laptop"));
    runSeconds(REVOCATION_BOUND_SECONDS);

    assertThat(cluster.getOwners(KEY)).hasSize(3).doesNotContain(nodeA);
    nodeA.getHost().setPrincipal(createNode(CUTOFF_MILLIS + 1));
    nodeA.restart();
    cluster.addNode();
    cluster.waitUntilSettled();
    assertThat(cluster.getOwners(KEY)).contains(nodeA);
    verifyRecord(1, "10");
  }

  @Test
  void nodesThatAreRevokedTogetherAllStop() {
    startCluster(3);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().setPrincipal(createNode(ISSUED_MILLIS));
      node.restart();
    }
    runSeconds(10);

    cluster.getNodes().forEach(node -> revokeSubjects(node, List.of("laptop")));
    runSeconds(REVOCATION_BOUND_SECONDS);

    assertThat(cluster.getNodes()).allMatch(node -> node.getOwnRejection() == Cause.REVOKED);
  }

  @Test
  void clientIgnoresReplyFromMember() {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient member = cluster.addClient(createMember("ada", ISSUED_MILLIS));
    client.getHost().setOutboundOnly(false);
    List<Message> replies = new ArrayList<>();
    long requestId =
        client.getSession().getRequester().registerHandler((sender, reply) -> replies.add(reply));

    for (SimulatedClient sender : List.of(member, cluster.addClient())) {
      sender.execute(
          () ->
              sender
                  .getSession()
                  .getContext()
                  .send(client.getHost().getPeer(), Message.newBuilder().setRequestId(requestId)));
    }
    runSeconds(1);

    assertThat(replies).hasSize(1);
  }

  private static Principal createMember(String subject, long issuedMillis) {
    return new Principal(
        Principal.Kind.MEMBER,
        subject,
        List.of(Permission.parse("read:*")),
        issuedMillis,
        Principal.NO_EXPIRY,
        0);
  }

  private static Principal createNode(long issuedMillis) {
    return new Principal(
        Principal.Kind.NODE, "laptop", List.of(), issuedMillis, Principal.NO_EXPIRY, 0);
  }

  private void revokeSubjects(SimulatedNode node, List<String> subjects) {
    SimulatedClient operator = cluster.addClient();
    for (List<String> batch : Lists.partition(subjects, 10)) {
      List<Revocation> revocations =
          Lists.transform(
              batch, subject -> SimulatedInvites.ISSUER.signRevocation(subject, CUTOFF_MILLIS));
      assertThat(sendNotice(operator, node, revocations).getProblem()).isEmpty();
    }
  }

  private RevocationReply sendNotice(
      SimulatedClient sender, SimulatedNode node, List<Revocation> revocations) {
    Message.Builder notice =
        Message.newBuilder()
            .setRevocationNotice(RevocationNotice.newBuilder().addAllRevocations(revocations));
    return callNodes(sender, List.of(node), notice).get(0).getRevocationReply();
  }

  /** Returns the cause from each node that rejects a route request of {@code principal}. */
  private List<Cause> collectRejections(Principal principal) {
    Message.Builder request =
        Message.newBuilder().setRouteRequest(RouteRequest.getDefaultInstance());
    return callNodes(cluster.addClient(principal), cluster.getRunningNodes(), request).stream()
        .filter(Message::hasCredentialRejection)
        .map(reply -> reply.getCredentialRejection().getCause())
        .toList();
  }

  private List<Message> callNodes(
      SimulatedClient client, List<SimulatedNode> nodes, Message.Builder request) {
    List<Envelope> replies =
        watchMessages(envelope -> envelope.recipient().equals(client.getHost()));
    client.execute(
        () ->
            nodes.forEach(
                node ->
                    client
                        .getSession()
                        .getContext()
                        .send(node.getHost().getPeer(), request.setRequestId(1))));
    waitUntil(() -> replies.size() == nodes.size());
    return replies.stream().map(Envelope::message).toList();
  }
}
