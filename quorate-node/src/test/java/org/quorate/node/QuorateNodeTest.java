package org.quorate.node;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.node.storage.FaultyEngine;
import org.quorate.node.storage.TestFiles;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** Real nodes with real stores, on loopback. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class QuorateNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<QuorateNode> nodes = new ArrayList<>();

  /** Thrown once, on the event loop of the founder, when it next sends a datagram. */
  private final AtomicReference<RuntimeException> founderFault = new AtomicReference<>();

  @TempDir private Path root;
  private Invite invite;
  private QuorateNode founder;

  @BeforeEach
  void createNetworkWithOneRecord() throws IOException {
    invite =
        QuorateNode.createNetwork(
            configureNode("founder").build(),
            Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).setSingleNode(true).build());
    founder =
        startNode(configureNode("founder").setNetworkConditions((from, to, size) -> throwFault()));
    try (LoopbackClient client = new LoopbackClient(invite)) {
      client.putValue("key", "value");
    }
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(QuorateNode::close);
  }

  @Test
  void restartKeepsIdentityPortAndRecords() throws Exception {
    founder.close();
    founder.awaitTermination();
    assertThat(founder.getStatus().getWarningsList()).containsExactly("The node is not running.");

    QuorateNode restarted = startNode(configureNode("founder"));

    assertThat(restarted.getPeer()).isEqualTo(founder.getPeer());
    assertThat(restarted.getInvite()).isEqualTo(invite);
    verifyRecord(restarted);
  }

  @Test
  void refusesToCreateOrJoinTheWrongNetwork() throws IOException {
    founder.close();
    Invite otherInvite = Invite.create(List.of(), Invite.DEFAULT_GENESIS);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuorateNode.createNetwork(configureNode("founder").build()))
        .withMessageContaining("already belongs to a network");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startNode(configureNode("empty")))
        .withMessageContaining("has no invite");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuorateNode.adopt(root.resolve("empty")))
        .withMessageContaining("has no store to adopt");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startNode(configureNode("founder").setInvite(otherInvite)))
        .withMessageContaining("but the invite is to network " + otherInvite.getNetworkId());
    Files.delete(root.resolve("founder/invite"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startNode(configureNode("founder").setInvite(otherInvite)))
        .withMessageContaining("belongs to another network");

    verifyRecord(startNode(configureNode("founder").setInvite(invite)));
  }

  @Test
  void refusesDirectoryOrPortInUse() throws IOException {
    NodeConfig.Builder second = configureNode("second").setInvite(invite);

    assertThatIOException()
        .isThrownBy(() -> startNode(configureNode("founder")))
        .withMessageContaining("founder is in use by another node");
    assertThatIOException()
        .isThrownBy(() -> startNode(second.setListenAddress(founder.getPeer().address())))
        .withMessageContaining("cannot listen on UDP port");

    assertThat(startNode(second.setListenAddress("127.0.0.1:0")).getPeer())
        .isNotEqualTo(founder.getPeer());
  }

  @Test
  void newInviteReplacesStoredBootstrapAddresses() throws IOException {
    QuorateNode second = startNode(configureNode("second").setInvite(invite));
    Invite newInvite = invite.withBootstrapAddresses(List.of(second.getPeer().formatAddress()));
    founder.close();
    startNode(configureNode("founder").setInvite(newInvite)).close();

    assertThat(startNode(configureNode("founder")).getInvite().getBootstrapAddresses())
        .containsExactly(founder.getPeer().formatAddress(), second.getPeer().formatAddress());
  }

  @Test
  void copiedStoreResumesOnlyAfterAdoption() throws Exception {
    founder.close();
    TestFiles.copyDirectory(root.resolve("founder"), root.resolve("copy"));
    // The second start finds a valid marker, and must remember the first start's verdict.
    for (int startCount = 0; startCount < 2; startCount++) {
      try (QuorateNode copy = startNode(configureNode("copy"))) {
        waitForStatus(copy, status -> status.getWarningsList().toString().contains("recover"));
        assertThat(copy.getStatus().getRoles(0).getPhase()).isEqualTo(RolePhase.ROLE_SUSPENDED);
      }
    }

    QuorateNode.adopt(root.resolve("copy"));

    verifyRecord(startNode(configureNode("copy")));
  }

  @Test
  void restartsFromItsStoreAfterBrokenInvariant() throws Exception {
    long firstIncarnation = founder.getStatus().getNode().getIncarnation();
    founderFault.set(new IllegalStateException("injected fault"));

    verifyRecord(founder);

    try (LoopbackClient client = new LoopbackClient(invite)) {
      StatusReply status = client.requestStatus(founder.getPeer());
      assertThat(status.getNode().getIncarnation()).isNotEqualTo(firstIncarnation);
      assertThat(status.getCountersMap()).containsEntry("node_restarts", 1L);
      assertThat(status.getWarningsList()).anyMatch(text -> text.contains("injected fault"));
    }
    assertThat(root.resolve("founder/damaged-1")).doesNotExist();
  }

  @Test
  void corruptStoresAreSetAsideAndRefilled() throws Exception {
    QuorateNode second = joinNetwork("second", "third").get(0);
    founderFault.set(new CorruptStoreException("injected corruption", null));
    waitForStatus(founder, status -> status.getWarningsList().toString().contains("was corrupt"));
    assertThat(root.resolve("founder/damaged-1/rows.db")).exists();
    waitForOwnership(founder, 3);
    second.close();
    TestFiles.flipBits(root.resolve("second/store/rows.db"), 0, 0xff);
    QuorateNode refilled = startNode(configureNode("second"));
    assertThat(root.resolve("second/damaged-1/rows.db")).exists();
    waitForOwnership(refilled, 3);

    waitForStatus(founder, status -> Files.notExists(root.resolve("founder/damaged-1")));
    waitForStatus(refilled, status -> Files.notExists(root.resolve("second/damaged-1")));
    assertThat(refilled.getPeer()).isEqualTo(second.getPeer());
    // Only the two refilled nodes remain.
    nodes.get(2).close();
    verifyRecord(refilled);
  }

  @Test
  void twoOwnersOfThreeRepairDamagedPagesFromEachOther() throws Exception {
    List<QuorateNode> others = joinNetwork("second", "third");
    Map<String, String> values =
        Map.of("founder", "first ".repeat(500), "second", "other ".repeat(500));
    try (LoopbackClient client = new LoopbackClient(invite)) {
      values.forEach(client::putValue);
    }
    for (String name : values.keySet()) {
      waitForStatus(
          founder,
          status ->
              TestFiles.readAllFiles(root.resolve(name + "/store/rows.db"))
                  .contains(values.get(name)));
    }
    founder.close();
    others.get(0).close();

    List<QuorateNode> repaired = new ArrayList<>();
    for (String name : values.keySet()) {
      TestFiles.flipBitsOfText(root.resolve(name + "/store/rows.db"), values.get(name));
      repaired.add(startNode(configureNode(name)));
      assertThat(root.resolve(name + "/store/damaged-pages")).exists();
    }
    for (QuorateNode node : repaired) {
      waitForOwnership(node, 3);
    }
    others.get(1).close();

    try (LoopbackClient client = new LoopbackClient(invite)) {
      values.forEach((key, value) -> assertThat(client.getValue(key)).isEqualTo(value));
    }
  }

  @Test
  void nodeWhoseStoreIsDeletedRestartsAndIsRefilled() throws Exception {
    List<QuorateNode> others = joinNetwork("second", "third");

    DurableFiles.deleteDirectory(root.resolve("founder/store"));
    try (LoopbackClient client = new LoopbackClient(invite)) {
      client.putValue("other", "value");
    }

    waitForStatus(founder, status -> status.getCountersOrThrow("node_restarts") == 1);
    waitForOwnership(founder, 3);
    others.get(0).close();
    verifyRecord(founder);
  }

  @Test
  void replacedValueLeavesTheFilesOfAnIdleOwner() throws Exception {
    try (LoopbackClient client = new LoopbackClient(invite)) {
      client.putValue("key", "confidential");
      client.putValue("key", "");
    }

    waitForStatus(
        founder,
        status -> !TestFiles.readAllFiles(root.resolve("founder/store")).contains("confidential"));
  }

  @Test
  void refusesToStartWithDamagedOrDeletedIdentity() throws IOException {
    founder.close();
    Path identity = root.resolve("founder/identity");

    Files.writeString(identity, "AB".repeat(32));
    String expectedMessage = "file named identity in " + root.resolve("founder").toRealPath();
    assertThatThrownBy(() -> startNode(configureNode("founder")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    Files.delete(identity);
    assertThatThrownBy(() -> startNode(configureNode("founder")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(identity).doesNotExist();
  }

  @Test
  void nodeWithStalledCheckpointStopsTakingRepairs() throws Exception {
    founder.close();
    FaultyEngine engine = new FaultyEngine();
    QuorateNode node = startNode(configureNode("founder").setStorageEngine(engine));
    verifyRecord(node);

    engine.fullFileName = "rows.db";
    Record.Builder record =
        Record.newBuilder().setVersion(1).setValue(ByteString.copyFrom(new byte[250_000]));
    try (LoopbackClient client = new LoopbackClient(invite)) {
      for (int index = 0;
          !node.getStatus().containsCounters("messages_dropped_disk_backlog");
          index++) {
        assertThat(index).as("the repairs of 250 kB that were sent").isLessThan(600);
        Repair.Builder repair =
            Repair.newBuilder().addRecords(record.setKey(copyFromUtf8("large " + index)));
        client.sendMessage(node.getPeer(), Message.newBuilder().setRepair(repair));
      }
    }

    engine.fullFileName = "";
    verifyRecord(node);
  }

  /** A checkpoint writes on a worker, and a page is read on the event loop. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pauseReturnsWhileDiskHangsAndKeepsDirectoryLocked(boolean blocksEventLoop) throws Exception {
    founder.close();
    FaultyEngine engine = new FaultyEngine();
    AtomicReference<Runnable> beforeSend = new AtomicReference<>(() -> {});
    QuorateNode node =
        startNode(
            configureNode("founder")
                .setStorageEngine(engine)
                .setNetworkConditions(
                    (from, to, size) -> {
                      beforeSend.get().run();
                      return 0;
                    }));
    CountDownLatch hangStarted = new CountDownLatch(1);
    CountDownLatch hangEnded = new CountDownLatch(1);
    Runnable hang =
        () -> {
          hangStarted.countDown();
          Uninterruptibles.awaitUninterruptibly(hangEnded);
        };
    try (LoopbackClient client = new LoopbackClient(invite)) {
      if (blocksEventLoop) {
        beforeSend.set(hang);
        while (hangStarted.getCount() > 0) {
          client.readSnapshot("key", /* timeoutMillis= */ 500);
        }
      } else {
        engine.beforeTransaction = hang::run;
        client.putValue("other", "value");
      }
      hangStarted.await();

      assertTimeoutPreemptively(Duration.ofSeconds(30), () -> node.pause(Duration.ofSeconds(1)));

      assertThatIOException()
          .isThrownBy(() -> startNode(configureNode("founder")))
          .withMessageContaining("founder is in use by another node");
    } finally {
      hangEnded.countDown();
    }
    node.resume();
    verifyRecord(node);
  }

  @Test
  void illegalArgumentInHandlerBecomesWarning() throws Exception {
    try (LoopbackClient client = new LoopbackClient(invite)) {
      client.sendMessage(
          founder.getPeer(), Message.newBuilder().setHandoff(Handoff.getDefaultInstance()));

      waitForStatus(
          founder, status -> status.getWarningsList().toString().contains("A HANDOFF message"));
    }
  }

  @Test
  void drainWaitsForReplacementWhereasLeaveWithConsentShrinksTheConfiguration() throws Exception {
    List<QuorateNode> others = joinNetwork("second", "third");
    assertThat(founder.drain(Duration.ofSeconds(2))).isFalse();

    assertThat(founder.leave(Duration.ofSeconds(2))).isFalse();

    assertThat(founder.leave(TIMEOUT, /* allowsLowerFaultTolerance= */ true)).isTrue();
    assertThat(TestFiles.readAllFiles(root.resolve("founder"))).doesNotContain("value");
    founder.close();

    verifyRecord(others.get(0));
  }

  @Test
  void drainHandsShardsToSpareNode() throws Exception {
    List<QuorateNode> others = joinNetwork("second", "third");
    startNode(configureNode("spare").setInvite(invite));

    assertThat(founder.drain(TIMEOUT)).isTrue();
    founder.close();
    others.get(1).close();

    verifyRecord(others.get(0));
  }

  private long throwFault() {
    RuntimeException fault = founderFault.getAndSet(null);
    if (fault != null) {
      throw fault;
    }
    return 0;
  }

  private NodeConfig.Builder configureNode(String name) {
    return TestNodes.createConfig(root.resolve(name));
  }

  private QuorateNode startNode(NodeConfig.Builder config) throws IOException {
    QuorateNode node = QuorateNode.start(config.build());
    nodes.add(node);
    return node;
  }

  /** Starts nodes, and waits until every node is an active owner. */
  private List<QuorateNode> joinNetwork(String... names) throws Exception {
    List<QuorateNode> joinedNodes = new ArrayList<>();
    for (String name : names) {
      joinedNodes.add(startNode(configureNode(name).setInvite(invite)));
    }
    for (QuorateNode node : nodes) {
      waitForOwnership(node, nodes.size());
    }
    return joinedNodes;
  }

  private static void verifyRecord(QuorateNode node) throws IOException {
    try (LoopbackClient client = new LoopbackClient(node.getInvite())) {
      assertThat(client.getValue("key")).isEqualTo("value");
    }
  }

  private static void waitForOwnership(QuorateNode node, int ownerCount)
      throws InterruptedException {
    waitForStatus(
        node,
        status ->
            status.getRolesList().stream()
                .anyMatch(
                    role ->
                        role.getPhase() == RolePhase.ROLE_ACTIVE
                            && role.getActiveOwnerCount() == ownerCount));
  }

  private static void waitForStatus(QuorateNode node, Predicate<StatusReply> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.test(node.getStatus()) && System.nanoTime() < deadlineNanos) {
      Thread.sleep(20);
    }
    assertThat(node.getStatus()).matches(condition);
  }
}
