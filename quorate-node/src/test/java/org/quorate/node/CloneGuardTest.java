package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Invite;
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
  void copyJoinsOnlyAtStartAtWhichOriginalIsStopped() throws Exception {
    QuorateNode original = startNode("original");
    assertThat(joinsNetwork("copy")).isFalse();
    assertThat(joinsNetwork("copy")).isFalse();

    original.close();

    assertThat(joinsNetwork("copy")).isTrue();
  }

  /** Such a copy looks like a node that was restored on a new machine, which has to rejoin. */
  @Test
  @ExpectedToFail(value = "copy-reaches-original", withExceptions = KnownBugError.class)
  void copyOfStoppedNodeStaysOutOfRunningNetwork() throws Exception {
    KnownBugError.throwIf(joinsNetwork("copy"));
  }

  private boolean joinsNetwork(String name) throws Exception {
    try (QuorateNode node = startNode(name)) {
      waitForStatus(
          node,
          status ->
              status.getRoutingEntryCount() > 0
                  || status.getWarningsList().toString().contains("copy of the running node"));
      return node.getStatus().getRoutingEntryCount() > 0;
    }
  }

  private QuorateNode startNode(String name) throws IOException {
    QuorateNode node = QuorateNode.start(configureNode(name).setInvite(invite).build());
    nodes.add(node);
    return node;
  }

  private NodeConfig.Builder configureNode(String name) {
    return NodeConfig.newBuilder()
        .setDataDirectory(root.resolve(name))
        .setListenAddress("127.0.0.1:0");
  }

  private static void waitForStatus(QuorateNode node, Predicate<StatusReply> condition)
      throws InterruptedException {
    while (!condition.test(node.getStatus())) {
      TimeUnit.MILLISECONDS.sleep(20);
    }
  }
}
