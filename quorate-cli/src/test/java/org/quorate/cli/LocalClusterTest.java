package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.protocol.Peer;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.cluster.NodeLauncher;

/** Lives in this module because the nodes run its main class. */
@Tag("slow")
class LocalClusterTest {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
  private static final NodeLauncher LAUNCHER =
      new NodeLauncher(List.of(), List.of("--eligibility-delay=1s"), List.of());

  @Test
  void keepsRecordsThroughAPauseAMoveAndAReplacement(@TempDir Path directory) throws IOException {
    var layout = ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 3);
    try (LocalCluster cluster = LocalCluster.start(layout, LAUNCHER, null)) {
      cluster.waitUntilReady(READY_TIMEOUT);
      String invite = "--invite=" + layout.getInviteFile();
      cluster.pauseNode(1);
      assertThat(CommandResult.runCommand("put", invite, "calendar/drill", "booked").exitCode())
          .isZero();
      cluster.resumeNode(1);
      cluster.waitUntilReady(READY_TIMEOUT);

      Peer previousAddress = cluster.getRunningNodes().get(2);
      cluster.restartAtNewAddress(2);
      cluster.waitUntilReady(READY_TIMEOUT);
      String previousIdentity = Files.readString(layout.getNodeDirectory(0).resolve("identity"));
      cluster.replaceNode(0);
      cluster.waitUntilReady(READY_TIMEOUT);

      assertThat(cluster.getRunningNodes()).hasSize(3).doesNotContainValue(previousAddress);
      assertThat(layout.getNodeDirectory(0).resolve("identity"))
          .content()
          .isNotEqualTo(previousIdentity);
      assertThat(CommandResult.runCommand("get", invite, "calendar/drill").output())
          .contains("booked");
      cluster.killAllNodes();
    }
  }

  @Test
  void continuesAfterKillThatPrecededThreeOwners(@TempDir Path directory) throws Exception {
    var layout = ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 3);
    try (LocalCluster cluster = LocalCluster.start(layout, LAUNCHER, null)) {
      cluster.killNode(1);
      cluster.killNode(2);
      while (Files.exists(layout.getNodeDirectory(0).resolve("founding"))) {
        assertThat(cluster.describeExitedNodes()).isEmpty();
        Thread.sleep(50);
      }
      cluster.killAllNodes();
    }

    try (LocalCluster cluster = LocalCluster.start(layout, LAUNCHER, null)) {
      cluster.waitUntilReady(READY_TIMEOUT);
      cluster.killAllNodes();
    }
  }

  @Test
  void replacementOfRetiredNodeKeepsRecordsThatAreSetAside(@TempDir Path directory)
      throws IOException {
    var layout = ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 3);
    Path retired = layout.getNodeDirectory(1);
    Path archive = Files.createDirectories(retired.resolve("set-aside")).resolve("records-1.jsonl");
    Files.writeString(archive, "{}");
    Files.writeString(retired.resolve("retired"), "");
    Files.writeString(retired.resolve("identity"), "retired identity");

    try (LocalCluster cluster = LocalCluster.start(layout, LAUNCHER, null)) {
      cluster.waitUntilReady(READY_TIMEOUT);

      assertThat(archive).hasContent("{}");
      cluster.killAllNodes();
    }
  }
}
