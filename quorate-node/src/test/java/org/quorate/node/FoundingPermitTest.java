package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testing.KnownBugError;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FoundingPermitTest {
  @TempDir private Path directory;
  @TempDir private Path markerDirectory;
  private Path permitFile;
  private NodeConfig config;

  @BeforeEach
  void createConfig() {
    permitFile = directory.resolve("founding");
    config = TestNodes.createConfig(directory).build();
  }

  @Test
  void restoredPermitIsInvalid() throws IOException {
    FoundingPermit permit = new FoundingPermit(directory, "boot", markerDirectory);
    permit.writePermit();
    byte[] snapshot = Files.readAllBytes(permitFile);
    assertThat(permit.takePermit()).isTrue();
    assertThat(permit.takePermit()).isFalse();

    Files.write(permitFile, snapshot);

    assertThat(permit.takePermit()).isFalse();
    permit.writePermit();
    assertThat(permit.takePermit()).isTrue();
  }

  @ExpectedToFail(value = "independent-fork-stops-shard", withExceptions = KnownBugError.class)
  @Test
  void restoredPermitIsInvalidInNewContainer(@TempDir Path newMarkerDirectory) throws IOException {
    FoundingPermit permit = new FoundingPermit(directory, "boot", markerDirectory);
    permit.writePermit();
    byte[] snapshot = Files.readAllBytes(permitFile);
    assertThat(permit.takePermit()).isTrue();

    Files.write(permitFile, snapshot);

    KnownBugError.throwIf(new FoundingPermit(directory, "boot", newMarkerDirectory).takePermit());
  }

  @Test
  void replacedPermitIsInvalid() throws IOException {
    FoundingPermit permit = new FoundingPermit(directory, "boot", markerDirectory);
    permit.writePermit();
    byte[] snapshot = Files.readAllBytes(permitFile);
    permit.writePermit();

    Files.write(permitFile, snapshot);

    assertThat(permit.takePermit()).isFalse();
  }

  @Test
  void founderTakesSurplusPermit() throws Exception {
    QuorateNode.createNetwork(config);
    try (QuorateNode node = QuorateNode.start(config)) {
      waitUntilActive(node);

      QuorateNode.permitFounding(directory);

      while (Files.exists(permitFile)) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void permitOfEarlierBootIsInvalid() throws IOException {
    new FoundingPermit(directory, "first", markerDirectory).writePermit();

    assertThat(new FoundingPermit(directory, "second", markerDirectory).takePermit()).isFalse();
    assertThat(permitFile).doesNotExist();
  }

  @Test
  void permitNeedsNeitherBootIdNorMarkerDirectory() throws IOException {
    FoundingPermit permit = new FoundingPermit(directory, "", markerDirectory.resolve("absent"));
    permit.writePermit();

    assertThat(permit.takePermit()).isTrue();
    assertThat(permit.takePermit()).isFalse();
  }

  @Test
  void founderContinuesAfterFailedStartPauseAndClose() throws Exception {
    QuorateNode.createNetwork(config);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      NodeConfig occupied =
          NodeConfig.newBuilder()
              .setDataDirectory(directory)
              .setListenAddress("127.0.0.1:" + socket.getLocalPort())
              .build();
      assertThatIOException().isThrownBy(() -> QuorateNode.start(occupied));
    }
    try (QuorateNode node = QuorateNode.start(config)) {
      waitUntilActive(node);
      assertThat(permitFile).doesNotExist();
      node.pause(Duration.ZERO);
      node.resume();
      waitUntilActive(node);
    }

    try (QuorateNode node = QuorateNode.start(config)) {
      waitUntilActive(node);
    }
  }

  @Test
  void founderWithUsedPermitWaitsForCommand() throws Exception {
    QuorateNode.createNetwork(config);
    byte[] snapshot = Files.readAllBytes(permitFile);
    try (QuorateNode node = QuorateNode.start(config)) {
      waitUntilActive(node);
    }
    Files.write(permitFile, snapshot);

    try (QuorateNode node = QuorateNode.start(config)) {
      assertThat(node.getStatus().getWarningsList()).contains(FoundingGate.MISSING_PERMIT_WARNING);
    }
    assertThat(permitFile).doesNotExist();

    try (QuorateNode node = QuorateNode.start(config)) {
      assertThat(node.getStatus().getWarningsList()).contains(FoundingGate.MISSING_PERMIT_WARNING);
      QuorateNode.permitFounding(directory);
      waitUntilActive(node);
    }
  }

  @Test
  void refusesPermitForDirectoryWithoutStore() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuorateNode.permitFounding(directory))
        .withMessageContaining("has no store");
  }

  private static void waitUntilActive(QuorateNode node) throws InterruptedException {
    while (node.getStatus().getRolesList().stream()
        .noneMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)) {
      Thread.sleep(50);
    }
  }
}
