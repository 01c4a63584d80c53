package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RolePhase;

/** Three machines in this process, of which the first has one sibling. */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiblingNodeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private final List<QuorateNode> nodes = new ArrayList<>();
  @TempDir private Path root;
  private QuorateNode firstNode;
  private QuorateNode sibling;

  @BeforeEach
  void startMachines() throws Exception {
    QuorateNode.createNetwork(
        createConfig("first").build(),
        Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(1_000).build());
    firstNode = QuorateNode.start(createConfig("first").build());
    nodes.add(firstNode);
    Invite invite = firstNode.getInvite();
    sibling = firstNode.startSibling(1, createConfig("first/sibling-1").setInvite(invite).build());
    nodes.add(sibling);
    for (String name : List.of("second", "third")) {
      nodes.add(QuorateNode.start(createConfig(name).setInvite(invite).build()));
    }
    while (!hasActiveRole(firstNode) || !hasActiveRole(sibling)) {
      Thread.sleep(100);
    }
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(QuorateNode::close);
  }

  @Test
  void oneMachineDoesNotConfirmRevocation() throws IOException {
    nodes.subList(2, 4).forEach(QuorateNode::close);
    // This invite names the sibling and the first node.
    Invite invite = sibling.getInvite();

    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThatThrownBy(
              () ->
                  new CredentialIssuer(invite)
                      .revokeCredentials(client.withTimeout(TIMEOUT), "ada"))
          .hasMessageContaining("machines have stored the revocation");
    }
  }

  @Test
  void siblingKeepsShardThatNoNodeCanTakeUntilItsMachineLeaves() throws Exception {
    firstNode.drain(Duration.ZERO);
    NodeRetirement retirement =
        new NodeRetirement(
            root.resolve("first/sibling-1"),
            null,
            TIMEOUT,
            /* allowsLowerFaultTolerance= */ true,
            new PrintWriter(Writer.nullWriter()));

    assertThatThrownBy(() -> retirement.retireNode(/* machineStays= */ true))
        .isInstanceOf(IOException.class);
    assertThat(sibling.leave(TIMEOUT)).isFalse();

    firstNode.leave(Duration.ZERO, /* allowsLowerFaultTolerance= */ true);
    assertThat(sibling.leave(Duration.ofMinutes(4))).isTrue();
  }

  /**
   * Returns whether {@code node} is one of three active owners of the half that has its position.
   */
  private static boolean hasActiveRole(QuorateNode node) {
    return node.getStatus().getRolesList().stream()
        .anyMatch(
            role ->
                role.getPhase() == RolePhase.ROLE_ACTIVE
                    && role.getActiveOwnerCount() == 3
                    && Shards.containsPosition(
                        role.getConfiguration().getRoute().getShard(),
                        Peer.decode(node.getStatus().getNode().getPeer()).computePosition())
                    && role.getConfiguration().getRoute().getShard() != Shards.ROOT);
  }

  private NodeConfig.Builder createConfig(String name) {
    return TestNodes.createConfig(root.resolve(name));
  }
}
