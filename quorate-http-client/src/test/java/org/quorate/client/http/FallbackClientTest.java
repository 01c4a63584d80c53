package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.IncompatibleVersionException;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.UnavailableException;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.runtime.Counters;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Membership;
import org.quorate.transport.TransportOptions;
import org.quorate.transport.UdpEndpoint;

@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class FallbackClientTest extends NetworkTest {
  private static final int CUT_COUNT = 5;

  @Test
  void booksWithUdpBlockedAndReturnsToUdp() throws Exception {
    Invite member = network.exemptGateway(network.createMember("ada"));
    network.relay.setBlocked(true);
    FallbackClient client = connectClient(member, ClientOptions.DEFAULT);
    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    client.watch(
        List.of("ledger/ada"), records -> versions.add(records.get("ledger/ada").getVersion()));
    assertThat(versions.take()).isZero();

    for (int bookingCount = 1; bookingCount <= 3; bookingCount++) {
      boolean isBlocked = bookingCount != 2;
      network.relay.setBlocked(isBlocked);
      if (!isBlocked) {
        client.handleNetworkChange();
        TestNetwork.waitUntil(() -> !client.isUsingGateway());
      }

      assertThat(
              client
                  .runTransaction(transaction -> transaction.append("ledger/ada", "x"))
                  .isCommitted())
          .isTrue();
      assertThat(client.isUsingGateway()).isEqualTo(isBlocked);
      assertThat(versions.take()).isEqualTo(bookingCount);
    }
  }

  @Test
  void usesGatewayWhilePathDropsLargeDatagrams() throws Exception {
    Invite member = network.exemptGateway(network.createMember("ada"));
    String value = "x".repeat(5_000);
    TransactionFunction function = transaction -> transaction.put("calendar/drill", value);
    network.relay.setMaxDatagramBytes(1_100);
    FallbackClient client = connectClient(member, ClientOptions.DEFAULT);

    assertThat(client.runTransaction(function)).isInstanceOf(TransactionResult.Committed.class);
    client.handleNetworkChange();
    Thread.sleep(1_000);
    assertThat(client.isUsingGateway()).isTrue();

    network.relay.setMaxDatagramBytes(Integer.MAX_VALUE);
    client.handleNetworkChange();
    TestNetwork.waitUntil(() -> !client.isUsingGateway());

    network.relay.setMaxDatagramBytes(1_100);
    client.handleNetworkChange();
    assertThat(client.getRecord("calendar/drill").getString()).isEqualTo(value);
  }

  @Test
  void usesGatewayWhileOnlyLargeRepliesAreDropped() throws Exception {
    FallbackClient client =
        connectClient(network.exemptGateway(network.createMember("ada")), ClientOptions.DEFAULT);
    String value = "x".repeat(5_000);
    client.runTransaction(transaction -> transaction.put("calendar/drill", value));

    network.relay.setMaxReplyBytes(1_100);
    client.handleNetworkChange();

    assertThat(client.getRecord("calendar/drill").getString()).isEqualTo(value);
  }

  /** The other node of the invite owns nothing, and passes every probe. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesGatewayWhileOnlyPathOfOwnerDropsLargeDatagrams(boolean dropsRequests) throws Exception {
    Invite member =
        network
            .exemptGateway(network.createMember("ada"))
            .withBootstrapAddresses(List.of(network.startSecondNode(directory.resolve("second"))));
    String value = "x".repeat(50_000);
    putValue("calendar/drill", value);
    FallbackClient client = connectClient(member, ClientOptions.DEFAULT);
    client.getRecord("calendar/saw");

    if (dropsRequests) {
      network.relay.setMaxDatagramBytes(1_100);
      assertThat(client.runTransaction(transaction -> transaction.append("ledger/ada", value)))
          .isInstanceOf(TransactionResult.Committed.class);
      assertThat(readValue("ledger/ada")).isEqualTo(value);
    } else {
      network.relay.setMaxReplyBytes(1_100);
      assertThat(client.getRecord("calendar/drill").getString()).isEqualTo(value);
    }
    assertThat(client.isUsingGateway()).isTrue();
  }

  @Test
  void staysOnUdpWhileCallStallsOnWorkingPath() throws IOException {
    // A network serves no request until it has three nodes.
    NodeConfig config =
        NodeConfig.newBuilder()
            .setDataDirectory(directory.resolve("closed"))
            .setListenAddress(TestNetwork.ANY_PORT)
            .build();
    QuorateNode.createNetwork(config, Invite.DEFAULT_GENESIS);
    QuorateNode node = network.addResource(QuorateNode.start(config));
    FallbackClient client =
        connectClient(node.getInvite(), ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(11)));

    assertThatThrownBy(() -> client.getRecord("a")).isInstanceOf(UnavailableException.class);
    assertThat(client.isUsingGateway()).isFalse();
  }

  /**
   * Each client loses UDP after another number of its commit's datagrams, the proposal included.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void reportsTheOneOutcomeWhenUdpEndsInMidCommit(boolean isMember, boolean hasGivenId)
      throws Exception {
    Invite invite = network.exemptGateway(isMember ? network.createMember("ada") : network.invite);
    Set<Boolean> hasFirstExecutionCommitted = new HashSet<>();

    // Progress messages can use up a client's datagrams, so that no cut of a round follows a
    // proposal.
    for (int round = 0; round < 5 && hasFirstExecutionCommitted.size() < 2; round++) {
      network.relay.exemptClients();
      network.relay.setBlocked(false);
      hasFirstExecutionCommitted.addAll(verifyCuts(invite, hasGivenId, round * CUT_COUNT));
    }

    assertThat(hasFirstExecutionCommitted).as("cuts before and after the proposal").hasSize(2);
  }

  /**
   * Returns, for the clients that have moved to the gateway, whether their first execution
   * committed.
   */
  private Set<Boolean> verifyCuts(Invite invite, boolean hasGivenId, int firstIndex)
      throws IOException {
    Phaser readsDone =
        new Phaser(CUT_COUNT) {
          @Override
          protected boolean onAdvance(int phase, int partyCount) {
            network.relay.blockInStages();
            return true;
          }
        };
    record Booking(
        FallbackClient client,
        String key,
        AtomicInteger executionCount,
        CompletableFuture<TransactionResult> result) {}
    List<Booking> bookings = new ArrayList<>();
    for (int index = firstIndex; index < firstIndex + CUT_COUNT; index++) {
      FallbackClient client =
          connectClient(
              invite,
              ClientOptions.DEFAULT.withStateDirectory(directory.resolve("state-" + index)));
      String key = "ledger/" + index;
      AtomicInteger executionCount = new AtomicInteger();
      TransactionFunction function =
          transaction -> {
            executionCount.incrementAndGet();
            transaction.get(key);
            readsDone.arriveAndAwaitAdvance();
            transaction.append(key, "x");
          };
      bookings.add(
          new Booking(
              client,
              key,
              executionCount,
              hasGivenId
                  ? client.runTransactionAsync(client.createTransactionId(), function)
                  : client.runTransactionAsync(function)));
    }

    Set<Boolean> hasFirstExecutionCommitted = new HashSet<>();
    for (Booking booking : bookings) {
      TransactionResult result = booking.result().join();
      if (result.isCommitted() || !hasGivenId) {
        assertThat(result).isEqualTo(new TransactionResult.Committed(result.id()));
      } else {
        assertRefused(result, RefusalReason.ABORTED);
      }
      assertThat(network.operator.resolveOutcome(result.id()))
          .isEqualTo(result.isCommitted() ? Outcome.COMMITTED : Outcome.ABORTED);
      assertThat(readValue(booking.key())).isEqualTo(result.isCommitted() ? "x" : null);
      if (booking.client().isUsingGateway()) {
        hasFirstExecutionCommitted.add(result.isCommitted() && booking.executionCount().get() == 1);
      }
    }
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files).as("outbox entries").noneMatch(file -> file.toString().endsWith(".id"));
    }
    return hasFirstExecutionCommitted;
  }

  @Test
  void gatewayCommitsPortableIdButOnlyResolvesBoundId() throws IOException {
    FallbackClient client =
        connectClient(network.exemptGateway(network.invite), ClientOptions.DEFAULT);
    TransactionRequest request = TransactionRequest.newBuilder().append("ledger", "x").build();
    TransactionId boundId = client.createTransactionId();
    TransactionId portableId = client.createPortableTransactionId();
    network.relay.setBlocked(true);

    CompletableFuture<Map<String, VersionedValue>> read = client.getSnapshotAsync(List.of("a"));

    assertThat(client.commit(portableId, request))
        .isEqualTo(new TransactionResult.Committed(portableId));
    assertRefused(client.commit(boundId, request), RefusalReason.ABORTED);
    assertThat(read.join()).containsOnlyKeys("a");
    assertThat(readValue("ledger")).isEqualTo("x");
  }

  @Test
  void keepsCallOnUdpWhileNoGatewayAnswers() throws Exception {
    CountDownLatch gatewayRequests = new CountDownLatch(1);
    URI broken =
        network.startMock(
            exchange -> {
              gatewayRequests.countDown();
              exchange.sendResponseHeaders(502, -1);
            });
    FallbackClient client =
        network.addResource(FallbackClient.connect(network.invite, List.of(broken)));
    TransactionId id = client.createTransactionId();
    network.relay.setBlocked(true);

    CompletableFuture<Outcome> outcome =
        client.withTimeout(Duration.ofMinutes(1)).resolveOutcomeAsync(id);
    gatewayRequests.await();
    Thread.sleep(2_000);
    network.relay.setBlocked(false);

    assertThat(client.isUsingGateway()).isFalse();
    assertThat(outcome.join()).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void usesGatewayWhenNodesHaveAnotherWireVersion() throws IOException {

    FallbackClient client =
        connectClient(network.exemptGateway(network.createMember("ada")), ClientOptions.DEFAULT);
    client.getRecord("calendar/a");
    upgradeNode();

    assertThat(
            client
                .runTransaction(transaction -> transaction.put("calendar/a", "ada"))
                .isCommitted())
        .isTrue();
    assertThat(client.isUsingGateway()).isTrue();
  }

  @Test
  void udpClientReportsUpgradeAndRecoversFromDowngrade() throws IOException {

    QuorateClient client = network.addResource(QuorateClient.connect(network.invite));
    TransactionId withdrawnId = client.createTransactionId();
    TransactionRequest request = TransactionRequest.newBuilder().append("ledger", "x").build();
    int nodePort = upgradeNode();

    assertThat(client.runTransaction(transaction -> transaction.put("a", "1")))
        .isInstanceOf(TransactionResult.Unknown.class);
    assertThatThrownBy(() -> client.commit(withdrawnId, request))
        .isInstanceOfSatisfying(
            IncompatibleVersionException.class,
            error -> assertThat(error.getRemoteWireVersion()).isEqualTo(9));
    network.relay.replaceNodePort(nodePort);
    assertThat(client.commit(withdrawnId, request))
        .isEqualTo(new TransactionResult.Committed(withdrawnId));
  }

  /** Puts a peer of wire version 9 in the node's place, and returns the node's port. */
  private int upgradeNode() throws IOException {
    EventLoop loop = network.addResource(EventLoop.start("later-node"));
    UdpEndpoint laterNode =
        UdpEndpoint.open(
            loop,
            TestNetwork.ANY_PORT,
            Membership.createClient(network.invite),
            new Counters(),
            TransportOptions.DEFAULT.withWireVersion(9));
    laterNode.start((sender, message) -> {});
    return network.relay.replaceNodePort(laterNode.getLocalPeer().address().getPort());
  }

  private FallbackClient connectClient(Invite invite, ClientOptions options) throws IOException {
    return network.addResource(FallbackClient.connect(invite, List.of(network.gateway), options));
  }
}
