package org.quorate.testcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.api.HashedKeys;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.transport.PortReservation;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TestClusterTest {
  @Test
  void locatesHashedKeyInShardOfItsKey() throws Exception {
    try (TestCluster cluster = TestCluster.start(10)) {
      QuorateClient client = cluster.connectClient();
      List<String> keys = IntStream.range(0, 32).mapToObj(index -> "key-" + index).toList();
      while (keys.stream().anyMatch(key -> client.locate(key).shard().isEmpty())) {
        TimeUnit.MILLISECONDS.sleep(200);
      }

      for (String key : keys) {
        String shard = client.locate(key).shard();
        // The shard may split again.
        assertThat(client.locate(HashedKeys.hashKey(key, cluster.getInvite())).shard())
            .startsWith(shard.substring(0, 1));
      }
    }
  }

  @Test
  void servesWithMajorityAndKeepsRecordsAcrossRestarts() throws IOException {
    try (TestCluster cluster = TestCluster.start(3)) {
      QuorateClient client = cluster.connectClient();
      assertThat(client.locate("log").owners()).hasSize(3);
      appendText(client, "a");

      cluster.stopNode(0);
      appendText(client, "b");
      cluster.stopNode(1);
      assertThatExceptionOfType(UnavailableException.class)
          .isThrownBy(() -> client.withTimeout(Duration.ofSeconds(1)).getSnapshot("log"));

      for (int index = 0; index < 3; index++) {
        cluster.restartNode(index);
      }
      cluster.waitUntilReady();
      assertThat(client.getRecord("log").getString()).isEqualTo("ab");
    }
  }

  @Test
  void reservesPortOfStoppedNode() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      int port =
          HostAndPort.fromString(cluster.getInvite().getBootstrapAddresses().get(0)).getPort();
      cluster.stopNode(0);

      try (PortReservation other =
          PortReservation.reservePorts(InetAddress.getLoopbackAddress(), port, 1)) {
        assertThat(other.getFirstPort()).isGreaterThan(port);
      }
      assertThat(port).as("below the ephemeral ports").isLessThan(32_768);
    }
  }

  @Test
  void blocksUdpOnlyForClientsOfApp() throws IOException {
    try (TestCluster cluster = TestCluster.start(3);
        QuorateClient appClient = QuorateClient.connect(cluster.getInvite())) {
      appendText(appClient, "a");

      cluster.setUdpBlocked(true);
      cluster.restartNode(0);
      cluster.waitUntilReady();
      appendText(cluster.connectClient(), "b");
      assertThatExceptionOfType(UnavailableException.class)
          .isThrownBy(() -> appClient.withTimeout(Duration.ofSeconds(1)).getSnapshot("log"));

      cluster.setUdpBlocked(false);
      assertThat(appClient.getRecord("log").getString()).isEqualTo("ab");
    }
  }

  @Test
  void keepsRecordsInEachNewGeneration() throws IOException {
    try (TestCluster cluster = TestCluster.start(3)) {
      for (String text : List.of("a", "b")) {
        long generation = cluster.getInvite().getGeneration();
        appendText(cluster.connectClient(), text);
        cluster.restoreNetwork();
        assertThat(cluster.getInvite().getGeneration()).isNotEqualTo(generation);
      }
      assertThat(cluster.connectClient().getRecord("log").getString()).isEqualTo("ab");
    }
  }

  @Test
  void closesItsClients() throws IOException {
    TestCluster cluster = TestCluster.start(1);
    QuorateClient client = cluster.connectClient();
    appendText(client, "a");

    cluster.close();

    assertThatIllegalStateException().isThrownBy(() -> client.getRecord("log"));
    assertThatIllegalStateException().isThrownBy(() -> cluster.restartNode(0));
  }

  @Test
  void rejectsNodeCountOutOfRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TestCluster.start(0))
        .withMessage("nodeCount must be between 1 and 64, got 0");
  }

  private static void appendText(QuorateClient client, String text) {
    assertThat(
            client.runTransaction(
                client.createTransactionId(), transaction -> transaction.append("log", text)))
        .matches(result -> result.isCommitted());
  }
}
