package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.Peer;

class GatewayStatusTest {
  @TempDir Path directory;

  @Test
  void listsOnlyTheInviteAddressThatDoesNotAnswer() throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        DatagramSocket silentSocket = new DatagramSocket(TestGateway.LOOPBACK)) {
      String silentAddress =
          Peer.formatAddress((InetSocketAddress) silentSocket.getLocalSocketAddress());
      List<String> addresses = new ArrayList<>(node.getInvite().getBootstrapAddresses());
      addresses.add(silentAddress);
      try (TestGateway gateway =
          new TestGateway(node.getInvite().withBootstrapAddresses(addresses))) {
        TestGateway.waitUntil(
            () -> {
              JsonNode status = gateway.sendGet("/v1/status").parseJson();
              if (!status.required("available").asBoolean()) {
                return false;
              }
              assertThat(status.required("unreachable_invite_addresses"))
                  .extracting(JsonNode::asText)
                  .containsExactly(silentAddress);
              return true;
            });
      }
    }
  }

  @Test
  @Tag("slow")
  @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @SuppressWarnings("try") // Closing the node early is the fault.
  void asksDepartedNodeOnceNoOwnerAnswers() throws Exception {
    try (QuorateNode founder = TestGateway.startNode(directory.resolve("founder"));
        QuorateNode successor =
            QuorateNode.start(
                NodeConfig.newBuilder()
                    .setDataDirectory(directory.resolve("successor"))
                    .setListenAddress(TestGateway.LOOPBACK)
                    .setInvite(founder.getInvite())
                    .build());
        TestGateway gateway =
            new TestGateway(
                founder
                    .getInvite()
                    .withBootstrapAddresses(List.of(successor.getAddress().address())))) {
      TestGateway.waitUntil(() -> fetchStatus(gateway).path("reachable_node_count").asInt() == 2);
      assertThat(founder.drain(Duration.ofSeconds(120))).isTrue();
      TestGateway.waitUntil(
          () ->
              fetchStatus(gateway)
                  .at("/shards/0/owners")
                  .toString()
                  .contains(successor.getAddress().id()));

      successor.close();

      TestGateway.waitUntil(
          () -> {
            JsonNode status = fetchStatus(gateway);
            return !status.path("available").asBoolean()
                && status.path("reachable_node_count").asInt() == 1;
          });
    }
  }

  @Test
  @Tag("slow")
  @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @SuppressWarnings("try") // Closing the node early is the fault.
  void pollOfMemberFollowsReplacementOfEveryKnownNode() throws Exception {
    try (QuorateNode founder = TestGateway.startNode(directory.resolve("founder"));
        QuorateClient client =
            QuorateClient.connect(
                new CredentialIssuer(founder.getInvite())
                    .createMemberInvite("app", List.of(Permission.parse("read:item/*")), null));
        StatusMonitor monitor = new StatusMonitor(client)) {
      client.getRecord("item/drill");
      try (QuorateNode successor =
          QuorateNode.start(
              NodeConfig.newBuilder()
                  .setDataDirectory(directory.resolve("successor"))
                  .setListenAddress(TestGateway.LOOPBACK)
                  .setInvite(founder.getInvite())
                  .build())) {
        assertThat(founder.drain(Duration.ofSeconds(120))).isTrue();

        monitor.pollStatus();
        founder.close();

        assertThat(client.locate("item/drill").owners()).containsExactly(successor.getAddress());
      }
    }
  }

  private static JsonNode fetchStatus(TestGateway gateway) throws Exception {
    return gateway.sendGet("/v1/status").parseJson();
  }

  @Test
  @SuppressWarnings("try") // Closing the node early is the fault.
  void tellsUnrecordedOutcomeFromMissingQuorum() throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = new TestGateway(node.getInvite())) {
      String target = "/v1/transactions/" + gateway.client.createTransactionId();
      assertThat(gateway.sendGet(target).parseJson().has("reason")).isFalse();

      node.close();
      TestGateway.Reply reply = gateway.sendGet(target + "?timeout_ms=200");

      assertThat(reply.getField("/outcome")).isEqualTo("unknown");
      assertThat(reply.getField("/reason")).isEqualTo("unavailable");
    }
  }
}
