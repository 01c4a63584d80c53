package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.protocol.wire.CredentialRejection.Cause;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Credentials expire by a time on which a majority of nodes agrees, and by no other. */
final class CredentialExpiryScenarioTest extends Scenario {
  private static final long ISSUED_MILLIS = SimulatedHost.START_EPOCH_MILLIS;
  private static final Duration LIFETIME = Duration.ofDays(30);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nodeThatStartsAloneWithWrongClockRejoinsAndStopsNobody(int secretNumber) {
    startCluster(3);
    restartNodes(cluster.getNodes(), LIFETIME);
    runSeconds(10);
    nodeC.getHost().setPrincipal(createPrincipal(Principal.Kind.NODE, LIFETIME, secretNumber));
    restartAlone(nodeC, Duration.ofDays(60));

    removeNetworkFaults();
    runSeconds(30);

    assertThat(cluster.getNodes()).allMatch(node -> node.getOwnRejection() == null);
    nodeA.crash();
    assertCommitted(startCommit(createCheckedPut("9")));
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void nodeWithoutAgreementRejectsNoMemberByItsClock(int offsetDays) {
    startCluster(3);
    restartAlone(nodeC, Duration.ofDays(offsetDays));
    SimulatedClient member = addMember(LIFETIME);

    assertThat(requestRoutes(member, nodeC)).isEmpty();

    removeNetworkFaults();
    runSeconds(30);
    assertThat(requestRoutes(member, nodeC)).singleElement().matches(Message::hasRouteUpdate);
  }

  @Test
  void nodeWithoutAgreementServesNoExpiredMember() {
    startCluster(3);
    restartAlone(nodeC, Duration.ZERO);

    assertThat(requestRoutes(addMember(Duration.ofMillis(1)), nodeC))
        .noneMatch(Message::hasRouteUpdate);
  }

  /** The median of two clocks is the earlier one. */
  @Test
  void majorityWithOneSlowClockServesNoExpiredMember() {
    startCluster(3);
    runSeconds(180);
    SimulatedClient member = addMember(Duration.ofSeconds(180));
    cluster.getNodes().forEach(SimulatedNode::crash);
    nodeC.setClockOffset(Duration.ofMinutes(-3));
    nodeB.start();
    nodeC.start();
    runSeconds(30);

    assertThat(requestRoutes(member, nodeB)).isEmpty();
    assertThat(requestRoutes(member, nodeC)).isEmpty();
  }

  @Test
  void nodesThatExpireTogetherAllStop() {
    startCluster(3);
    restartNodes(
        cluster.getNodes(),
        Duration.ofMillis(nodeA.getHost().getWallClockMillis() - ISSUED_MILLIS).plusSeconds(20));
    runSeconds(15);
    assertThat(cluster.getNodes()).allMatch(node -> node.getOwnRejection() == null);

    runSeconds(10);

    assertThat(cluster.getNodes()).allMatch(node -> node.getOwnRejection() == Cause.EXPIRED);
  }

  @Test
  void nodeThatStartsWithExpiredCredentialStops() {
    startCluster(3);

    restartNodes(List.of(nodeC), Duration.ofMillis(1));
    runSeconds(10);

    assertThat(nodeC.getOwnRejection()).isEqualTo(Cause.EXPIRED);
    assertThat(List.of(nodeA, nodeB)).allMatch(node -> node.getOwnRejection() == null);
  }

  @Test
  void nodeWarnsInLastWeekOfItsCredential() {
    startCluster(3);
    nodeB.getHost().setPrincipal(createPrincipal(Principal.Kind.NODE, Duration.ofDays(8), 0));
    nodeC.getHost().setPrincipal(createPrincipal(Principal.Kind.NODE, Duration.ofDays(6), 0));

    restartThroughHandoff(nodeB);
    restartThroughHandoff(nodeC);

    assertThat(nodeB.getStatus().getWarningsList()).isEmpty();
    assertThat(nodeC.getStatus().getWarningsList())
        .singleElement()
        .asString()
        .contains("credential expires in 143 h");
  }

  private static Principal createPrincipal(
      Principal.Kind kind, Duration lifetime, int secretNumber) {
    return new Principal(
        kind,
        "holder",
        kind == Principal.Kind.MEMBER ? List.of(Permission.parse("read:*")) : List.of(),
        ISSUED_MILLIS,
        ISSUED_MILLIS + lifetime.toMillis(),
        secretNumber);
  }

  private SimulatedClient addMember(Duration lifetime) {
    return cluster.addClient(createPrincipal(Principal.Kind.MEMBER, lifetime, 0));
  }

  private static void restartNodes(List<SimulatedNode> nodes, Duration lifetime) {
    for (SimulatedNode node : nodes) {
      node.getHost().setPrincipal(createPrincipal(Principal.Kind.NODE, lifetime, 0));
      node.restart();
    }
  }

  private void restartAlone(SimulatedNode node, Duration clockOffset) {
    cluster.blockLinks(
        List.of(node), cluster.getNodes().stream().filter(other -> other != node).toList());
    node.crash();
    node.setClockOffset(clockOffset);
    node.start();
    runSeconds(10);
  }

  private List<Message> requestRoutes(SimulatedClient client, SimulatedNode node) {
    List<Envelope> replies =
        watchMessages(
            envelope ->
                envelope.sender() == node.getHost() && envelope.recipient() == client.getHost());
    Message.Builder request =
        Message.newBuilder().setRequestId(1).setRouteRequest(RouteRequest.getDefaultInstance());
    client.execute(() -> client.getSession().getContext().send(node.getHost().getPeer(), request));
    runSeconds(2);
    return replies.stream().map(Envelope::message).toList();
  }
}
