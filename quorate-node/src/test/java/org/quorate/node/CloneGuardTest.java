package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Invite;
import org.quorate.node.replica.StartLineage;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.TestFiles;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testing.KnownBugError;

/** A copy of a node's directory that starts at another address, without an adoption. */
@Timeout(120)
class CloneGuardTest {
  private final List<QuorateNode> nodes = new ArrayList<>();
  @TempDir Path root;
  private Invite invite;

  @BeforeEach
  void copyNodeOfRunningNetwork() throws Exception {
    invite = QuorateNode.createSingleNodeNetwork(configureNode("founder").build());
    startNode("founder");
    try (QuorateNode original = startNode("original")) {
      waitForStatus(original, status -> status.getRoutingEntryCount() > 0);
    }
    Process copy =
        new ProcessBuilder("sh", "-c", "cp -a original copy && rm copy/port")
            .directory(root.toFile())
            .start();
    assertThat(copy.waitFor()).isZero();
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(QuorateNode::close);
  }

  @Test
  void confirmedCopyJoinsOnlyAtStartAtWhichOriginalIsStopped() throws Exception {
    confirmCopy("copy");
    QuorateNode original = startNode("original");
    assertThat(joinsNetwork("copy")).isFalse();
    assertThat(joinsNetwork("copy")).isFalse();

    original.close();

    assertThat(joinsNetwork("copy")).isTrue();
  }

  @Test
  void copyOfStoppedNodeStaysOutOfRunningNetworkUntilConfirmed() throws Exception {
    assertThat(joinsNetwork("copy")).isFalse();
    assertThat(joinsNetwork("copy")).isFalse();
    Files.delete(root.resolve("copy/store/marker"));
    assertThat(joinsNetwork("copy")).isFalse();

    confirmCopy("copy");

    assertThat(joinsNetwork("copy")).isTrue();
  }

  @Test
  void confirmationDoesNotApplyToFurtherCopy() throws Exception {
    confirmCopy("copy");
    TestFiles.copyDirectory(root.resolve("copy"), root.resolve("second-copy"));

    assertThat(joinsNetwork("second-copy")).isFalse();
  }

  @Test
  void storeThatIsDamagedInPlaceJoinsFromNewAddress() throws Exception {
    Files.delete(root.resolve("original/store/marker"));
    Files.delete(root.resolve("original/port"));

    assertThat(joinsNetwork("original")).isTrue();
  }

  /** Without birth times, a copy with an equal inode number differs only in its location. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithEqualInodeOnOtherHardwareStaysOutUntilConfirmed(boolean hasOtherLocation)
      throws Exception {
    Path directory = root.resolve("original");
    long location = StoreLocation.computeHash(directory);
    long serialHash = StoreLocation.hashSerialNumbers(directory, Path.of("/sys"));
    assumeTrue(hasOtherLocation || serialHash != 0, "no serial number is readable");
    writeStore(
        "original",
        storage ->
            StartLineage.recordLocation(
                storage,
                hasOtherLocation ? ~location : location,
                hasOtherLocation ? serialHash : ~serialHash));
    Files.delete(directory.resolve("store/marker"));
    Files.delete(directory.resolve("port"));

    assertThat(joinsNetwork("original")).isFalse();
    assertThat(joinsNetwork("original")).isFalse();
    confirmCopy("original");
    assertThat(joinsNetwork("original")).isTrue();
  }

  @Test
  void copyAtAddressOfStoppedOriginalStaysOutUntilConfirmed() throws Exception {
    Files.copy(root.resolve("original/port"), root.resolve("copy/port"));
    assertThat(joinsAtAddressOfOriginal()).isFalse();

    confirmCopy("copy");
    assertThat(joinsAtAddressOfOriginal()).isTrue();
  }

  @Test
  void backupThatReplacesDirectoryJoinsAtItsAddress() throws Exception {
    Files.move(root.resolve("original"), root.resolve("backup"));
    TestFiles.copyDirectory(root.resolve("backup"), root.resolve("original"));

    boolean hasJoined = joinsNetwork("original");

    assumeTrue(Files.mismatch(root.resolve("original/port"), root.resolve("backup/port")) < 0);
    assertThat(hasJoined).isTrue();
  }

  /** The node sees what it would after a restore of its lost directory, which must rejoin. */
  @Test
  @ExpectedToFail(value = "copy-reaches-original", withExceptions = KnownBugError.class)
  void copyAtAddressOfStoppedOriginalOnOtherMachineStaysOut() throws Exception {
    Files.copy(root.resolve("original/port"), root.resolve("copy/port"));
    Files.delete(root.resolve("original/identity"));

    KnownBugError.throwIf(joinsAtAddressOfOriginal());
  }

  private boolean joinsAtAddressOfOriginal() throws Exception {
    boolean hasJoined = joinsNetwork("copy");
    // Another process may have taken the port.
    assumeTrue(Files.mismatch(root.resolve("original/port"), root.resolve("copy/port")) < 0);
    return hasJoined;
  }

  /** Containers can share a local address. The store has the public one, which does not answer. */
  @Test
  void copyAtLocalAddressOfOriginalStaysOutBehindNat() throws Exception {
    Peer local = startNode("original").getPeer();
    nodes.get(nodes.size() - 1).close();
    recordAddress("original", new Peer(local.publicKey(), new InetSocketAddress("127.0.0.1", 1)));
    TestFiles.copyDirectory(root.resolve("original"), root.resolve("second"));

    assertThat(joinsNetwork("second")).isFalse();
  }

  /** Unlike that copy, this one reaches its peer from the public address that its store has. */
  @Test
  @ExpectedToFail(
      value = "replaced-disk-behind-nat-stays-out",
      withExceptions = KnownBugError.class)
  void copyAtPublicAddressOfOriginalJoinsBehindNat() throws Exception {
    try (NatRelay nat = new NatRelay()) {
      NodeConfig.Builder peer = configureNode("peer").setAdvertiseAddress(nat.getPeerAddress());
      invite = QuorateNode.createSingleNodeNetwork(peer.build());
      nodes.add(QuorateNode.start(peer.setInvite(invite).build()));
      String peerPort = Files.readString(root.resolve("peer/port")).strip();
      nat.start(new InetSocketAddress("127.0.0.1", Integer.parseInt(peerPort)));
      ByteString publicKey;
      try (QuorateNode node = startNode("home")) {
        waitForStatus(node, status -> status.getRoutingEntryCount() > 0);
        publicKey = node.getPeer().publicKey();
      }
      recordAddress("home", new Peer(publicKey, nat.getPublicAddress()));
      Files.move(root.resolve("home"), root.resolve("backup"));
      TestFiles.copyDirectory(root.resolve("backup"), root.resolve("home"));

      KnownBugError.throwIf(!joinsNetwork("home"));
    }
  }

  private void recordAddress(String name, Peer learned) throws Exception {
    ByteString value = PeerInfo.newBuilder().setPeer(learned.encode()).build().toByteString();
    writeStore(name, storage -> storage.put(CloneGuard.ADDRESS_KEY, value));
  }

  private void writeStore(String name, Consumer<Storage> writer) throws Exception {
    try (DataDirectory directory = DataDirectory.lockDirectory(root.resolve(name));
        NodeRuntime runtime = new NodeRuntime(directory)) {
      OpenedStore store = runtime.openStore(invite, configureNode(name).build().storeOptions);
      runtime.commitWrites(
          store, () -> writer.accept(store.getStorage()), QuorateNode.COMMIT_TIMEOUT);
    }
  }

  private void confirmCopy(String name) throws IOException {
    try (DataDirectory directory = DataDirectory.lockDirectory(root.resolve(name))) {
      directory.markStoreAsCopy();
    }
  }

  private static boolean isWaiting(StatusReply status) {
    return status.getWarningsList().toString().contains("--keep-invites");
  }

  private boolean joinsNetwork(String name) throws Exception {
    try (QuorateNode node = startNode(name)) {
      waitForStatus(node, status -> status.getRoutingEntryCount() > 0 || isWaiting(status));
      return node.getStatus().getRoutingEntryCount() > 0;
    }
  }

  private QuorateNode startNode(String name) throws IOException {
    QuorateNode node = QuorateNode.start(configureNode(name).setInvite(invite).build());
    nodes.add(node);
    return node;
  }

  private NodeConfig.Builder configureNode(String name) {
    return TestNodes.createConfig(root.resolve(name));
  }

  private static void waitForStatus(QuorateNode node, Predicate<StatusReply> condition)
      throws InterruptedException {
    while (!condition.test(node.getStatus())) {
      TimeUnit.MILLISECONDS.sleep(20);
    }
  }
}
