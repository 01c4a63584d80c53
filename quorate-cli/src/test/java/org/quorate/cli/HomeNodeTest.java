package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.net.InetAddresses;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.IncompatibleVersionException;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.SqliteEngine;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testcluster.TestCluster;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;
import org.quorate.transport.UdpEndpoint;

/** What an embedded node and its clients need on members' own machines. */
@Tag("slow")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HomeNodeTest {
  @TempDir private Path directory;

  @Test
  void pausedNodeReleasesItsSocketAndOwnsShardAgainAfterResuming() throws Exception {
    try (TestCluster cluster = TestCluster.start(4);
        QuorateNode node =
            QuorateNode.start(createConfig().setInvite(cluster.getInvite()).build())) {
      QuorateClient client = cluster.connectClient();
      Peer peer = Peer.decode(node.getStatus().getNode().getPeer());
      waitUntilOwner(node);

      node.pause(Duration.ofSeconds(10));
      node.pause(Duration.ZERO);

      assertThat(node.getStatus().getWarningsList()).containsExactly("The node is paused.");
      new DatagramSocket(peer.address()).close();
      assertThat(client.runTransaction(transaction -> transaction.put("a", "1")).isCommitted())
          .isTrue();
      node.resume();
      waitUntilOwner(node);
      assertThat(node.getAddress()).isEqualTo(peer.toNodeAddress());
      node.pause(Duration.ZERO);
    }
  }

  @Test
  void resumeEndsPauseThatIsStillHandingOff() throws Exception {
    try (TestCluster cluster = TestCluster.start(3);
        QuorateNode node =
            QuorateNode.start(createConfig().setInvite(cluster.getInvite()).build())) {
      FutureTask<Void> pause =
          new FutureTask<>(
              () -> {
                node.pause(Duration.ofSeconds(60));
                return null;
              });
      Thread pausingThread = new Thread(pause);
      pausingThread.start();
      while (pausingThread.getState() != Thread.State.TIMED_WAITING && !pause.isDone()) {
        Thread.onSpinWait();
      }

      node.resume();
      pause.get();

      assertThat(node.getStatus().getWarningsList()).doesNotContain("The node is paused.");
    }
  }

  @Test
  void pausesNodeThatCannotRestart() throws Exception {
    NodeConfig config = createConfig().build();
    QuorateNode.createNetwork(config);
    AtomicBoolean isFailing = new AtomicBoolean();
    CountDownLatch failedStart = new CountDownLatch(1);
    SqliteEngine engine =
        Reflection.newProxy(
            SqliteEngine.class,
            (proxy, method, arguments) -> {
              if (isFailing.get()) {
                failedStart.countDown();
                throw new IllegalStateException("the disk is gone");
              }
              return method.invoke(new JdbcSqliteEngine(), arguments);
            });
    try (QuorateNode node = QuorateNode.start(createConfig().setStorageEngine(engine).build())) {
      node.pause(Duration.ZERO);
      isFailing.set(true);
      node.resume();
      failedStart.await();

      assertTimeoutPreemptively(Duration.ofSeconds(60), () -> node.pause(Duration.ZERO));

      assertThat(node.getStatus().getWarningsList()).contains("The node is paused.");
    }
  }

  @Test
  void repeatsInterruptedCreationButNeverReplacesUsedStore() throws IOException {
    NodeConfig config = createConfig().build();
    NodeConfig failingConfig =
        createConfig()
            .setStorageEngine(
                Reflection.newProxy(
                    SqliteEngine.class,
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("tryLockDirectory")) {
                        return method.invoke(new JdbcSqliteEngine(), arguments);
                      }
                      throw new IllegalStateException("interrupted");
                    }))
            .build();
    assertThatThrownBy(() -> QuorateNode.createNetwork(failingConfig))
        .hasMessageContaining("interrupted");

    assertThatThrownBy(() -> QuorateNode.start(config)).hasMessageContaining("run init again");
    QuorateNode.createNetwork(config);
    QuorateNode.start(config).close();

    Files.delete(directory.resolve("invite"));
    assertThatThrownBy(() -> QuorateNode.createNetwork(config))
        .hasMessageContaining("already belongs");
  }

  @Test
  void bothSidesNameBothWireVersionsAndClientUsesItsLocalAddress() throws IOException {
    Invite invite = Invite.create(List.of(), Invite.DEFAULT_GENESIS);
    ClientOptions options =
        ClientOptions.DEFAULT
            .withTimeout(Duration.ofSeconds(10))
            .withLocalAddress(InetAddresses.forString("127.0.0.7"));
    try (EventLoop loop = EventLoop.start("newer-node");
        UdpEndpoint newerNode =
            UdpEndpoint.open(
                loop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Membership.createClient(invite),
                new Counters(),
                TransportOptions.DEFAULT.withWireVersion(8));
        QuorateClient client =
            QuorateClient.connect(
                invite.withBootstrapAddresses(List.of(newerNode.getLocalPeer().formatAddress())),
                options)) {
      newerNode.start((sender, message) -> {});
      String expected =
          "uses wire version 8, and this process uses version 7: upgrade this process";

      assertThatThrownBy(() -> client.getRecord("a")).hasMessageContaining(expected);
      assertThatThrownBy(() -> client.runTransaction(transaction -> transaction.put("a", "1")))
          .isInstanceOf(IncompatibleVersionException.class)
          .hasMessageContaining(expected);
      assertThat(newerNode.findVersionMismatch())
          .contains("127.0.0.7:", "version 7, and this process uses version 8: upgrade that peer");
    }
  }

  private NodeConfig.Builder createConfig() {
    return TestNodes.createConfig(directory);
  }

  private static void waitUntilOwner(QuorateNode node) throws InterruptedException {
    while (node.getStatus().getRolesList().stream()
        .noneMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)) {
      Thread.sleep(100);
    }
  }
}
