package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.protocol.files.DirectoryLock.LostLockException;

/** A process in another container has taken the lock of a node, and has named itself in it. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LockTakeoverTest {
  private static final String RIVAL_RECORD = "1 pid:[1]\n";

  @TempDir private Path directory;

  @Test
  void nodeAnswersNoReadAndStopsForGood() throws Exception {
    NodeConfig config = TestNodes.createConfig(directory).build();
    Invite invite = QuorateNode.createSingleNodeNetwork(config);
    try (QuorateNode node = QuorateNode.start(config);
        LoopbackClient client = new LoopbackClient(invite)) {
      client.putValue("key", "value");
      assertThat(client.getValue("key")).isEqualTo("value");

      Files.writeString(directory.resolve("lock"), RIVAL_RECORD);

      assertThat(client.readSnapshot("key", /* timeoutMillis= */ 1_000)).isNull();
      node.awaitTermination();
      assertThatThrownBy(node.getRetirement()::join).hasCauseInstanceOf(LostLockException.class);
      assertThat(directory.resolve("lock")).hasContent(RIVAL_RECORD);
    }
  }
}
