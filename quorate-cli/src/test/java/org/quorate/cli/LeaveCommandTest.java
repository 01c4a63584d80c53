package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;

/** The only node of a network leaves, after its store has moved to {@code damaged-1}. */
@Tag("slow")
class LeaveCommandTest {
  @TempDir Path directory;
  private NodeConfig config;

  @BeforeEach
  void damageStore() throws IOException {
    config = TestNodes.createConfig(directory).build();
    QuorateNode.createNetwork(
        config, Invite.DEFAULT_GENESIS.toBuilder().setSingleNode(true).build());
    QuorateNode.start(config).close();
    Files.write(directory.resolve("store/rows.db"), new byte[] {'X'}, StandardOpenOption.WRITE);
  }

  @Test
  void refusesLastNodeWithDamagedStore() {
    CommandResult result = runLeave();

    assertThat(result.errors()).contains("the last node of a network cannot leave");
    assertThat(directory.resolve("damaged-1/rows.db")).exists();
  }

  @Test
  void retiredNodeSetsUnrepairedStoreAside() throws Exception {
    try (QuorateNode node = QuorateNode.start(config)) {
      assertThat(node.leave(Duration.ofMinutes(1))).isTrue();
    }

    Path archive = directory.resolve("set-aside");
    assertThat(runLeave().output()).contains("keep " + archive).doesNotContain("may be deleted");
    try (Stream<Path> files = Files.walk(archive)) {
      assertThat(files).anyMatch(file -> file.endsWith("damaged-1/rows.db"));
    }
  }

  private CommandResult runLeave() {
    return CommandResult.runCommand("leave", "--data-directory=" + directory);
  }
}
