package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.transport.NetworkConditions;

/** The outbox, watches and network changes of the Java client, against one embedded node. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MobileClientTest {
  private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  private final Set<Integer> blockedPorts = ConcurrentHashMap.newKeySet();
  @TempDir private Path directory;
  private QuorateNode node;

  /** Commits one transaction, and blocks in the function of a second until it is killed. */
  static final class BookingApp {
    private BookingApp() {}

    public static void main(String[] arguments) throws IOException {
      Path directory = Path.of(arguments[0]);
      QuorateClient client =
          QuorateClient.connect(
              InviteOption.readInvite(directory.resolve("node/invite")), createOptions(directory));
      client.commit(client.createTransactionId(), createPut("finished"));
      client.commit(client.createTransactionId("drill"), createPut("drill"));
      client.runTransaction(
          client.createTransactionId(),
          transaction -> {
            System.out.println("ready");
            Uninterruptibles.sleepUninterruptibly(Duration.ofMinutes(2));
          });
    }
  }

  @BeforeEach
  void startNode() throws IOException {
    NodeConfig config =
        TestNodes.createConfig(directory.resolve("node"))
            .setNetworkConditions(
                (local, remote, length) -> {
                  clientPorts.add(remote.address().getPort());
                  return blockedPorts.contains(remote.address().getPort())
                      ? NetworkConditions.DROP
                      : 0;
                })
            .build();
    QuorateNode.createSingleNodeNetwork(config);
    node = QuorateNode.start(config);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void reportsOutcomesAfterSigkillUntilAcknowledged() throws Exception {
    Process app =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                BookingApp.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(app.inputReader(UTF_8).readLine()).isEqualTo("ready");
      assertThatThrownBy(this::connectClient).hasMessageContaining("in use by another client");
    } finally {
      app.destroyForcibly().waitFor();
    }

    List<UnfinishedTransaction> unfinished;
    try (QuorateClient client = connectClient()) {
      unfinished = new ArrayList<>(client.resolveUnfinishedTransactions());
      assertThat(unfinished)
          .extracting(UnfinishedTransaction::label, UnfinishedTransaction::outcome)
          .containsExactlyInAnyOrder(
              tuple("drill", Outcome.COMMITTED), tuple(null, Outcome.ABORTED));
      client.acknowledgeTransaction(unfinished.remove(0).id());
    }
    try (QuorateClient client = connectClient()) {
      assertThat(client.resolveUnfinishedTransactions()).isEqualTo(unfinished);
    }
  }

  @Test
  void movesToNewSocketWhenAnswersStop() throws IOException {
    try (QuorateClient client = connectClient()) {
      client.getSnapshot("item");
      blockedPorts.addAll(clientPorts);

      assertThat(client.commit(client.createTransactionId(), createPut("1")))
          .isInstanceOf(TransactionResult.Committed.class);
      assertThat(clientPorts).hasSizeGreaterThan(blockedPorts.size());
    }
  }

  @Test
  void skipsToNewestSnapshotForSlowListenerAfterNetworkChange() throws Exception {
    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    Semaphore permits = new Semaphore(0);
    try (QuorateClient client = connectClient()) {
      client.watch(
          List.of("item"),
          records -> {
            versions.add(requireNonNull(records.get("item")).getVersion());
            permits.acquireUninterruptibly();
          });
      assertThat(versions.take()).isZero();
      int portCount = clientPorts.size();
      client.handleNetworkChange();
      for (int index = 0; index < 50; index++) {
        client.commit(client.createTransactionId(), createPut("v" + index));
      }
      permits.release(50);

      long firstVersion = versions.take();
      assertThat(firstVersion).isGreaterThan(1);
      for (long version = firstVersion; version < 50; ) {
        long nextVersion = versions.take();
        assertThat(nextVersion).isGreaterThan(version);
        version = nextVersion;
      }
      assertThat(clientPorts).hasSizeGreaterThan(portCount);
    }
  }

  @Test
  void printsWatchedSnapshotAsJson() {
    String invite = directory.resolve("node/invite").toString();

    assertThat(CommandResult.runCommand("watch", "--invite", invite, "--json", "--count=1", "item"))
        .isEqualTo(
            new CommandResult(
                0, "{\"records\":[{\"key\":\"item\",\"version\":0,\"value\":null}]}\n", ""));
  }

  @Test
  void commitsOverIpv6() throws IOException {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddresses.forString("::1")) != null,
        "no IPv6 loopback");
    NodeConfig config =
        NodeConfig.newBuilder()
            .setDataDirectory(directory.resolve("ipv6"))
            .setListenAddress("[::1]:0")
            .build();
    Invite invite = QuorateNode.createSingleNodeNetwork(config);
    try (QuorateNode ipv6Node = QuorateNode.start(config);
        QuorateClient client = QuorateClient.connect(invite)) {
      assertThat(client.commit(client.createTransactionId(), createPut("1")))
          .isInstanceOf(TransactionResult.Committed.class);
      assertThat(client.locate("item").owners()).containsExactly(ipv6Node.getAddress());
      assertThat(ipv6Node.getAddress().address()).startsWith("[::1]:");
    }
  }

  private QuorateClient connectClient() throws IOException {
    return QuorateClient.connect(node.getInvite(), createOptions(directory));
  }

  private static ClientOptions createOptions(Path directory) {
    return ClientOptions.DEFAULT.withStateDirectory(directory.resolve("client"));
  }

  private static TransactionRequest createPut(String value) {
    return TransactionRequest.newBuilder().put("item", value).build();
  }
}
