package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.gateway.TestGateway.LOOPBACK;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;

/** Two copies of one store have committed different values under the same version. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ForkedWatchTest {
  @Test
  void sendsChosenValueThatHasVersionOfFork(@TempDir Path directory) throws Exception {
    Path data = directory.resolve("node");
    Path store = data.resolve("store");
    Path fork = directory.resolve("fork");
    Path chosen = directory.resolve("chosen");
    Invite invite;
    InetSocketAddress address;
    try (QuorateNode node = TestGateway.startNode(data);
        QuorateClient client = QuorateClient.connect(node.getInvite())) {
      invite = node.getInvite();
      address = new InetSocketAddress(LOOPBACK.getAddress(), node.getListenPort());
      putValue(node, "initial");
      copyStore(store, fork);
      // An import ends the copied epoch without a resumption, so the copy is the fork.
      client.importRecords(
          Map.of("saw", new VersionedValue(1, new byte[1])).entrySet().iterator(), counts -> {});
    }
    try (QuorateNode node = startNode(data, address)) {
      putValue(node, "chosen");
      waitForHandoff(node);
    }
    copyStore(store, chosen);
    copyStore(fork, store);

    try (QuorateNode forkNode = startNode(data, address);
        TestGateway gateway = new TestGateway(invite)) {
      putValue(forkNode, "fork");
      Iterator<String> events =
          gateway.openWatch("key=drill").filter(line -> line.startsWith("data:")).iterator();
      assertThat(events.next()).contains("\"version\":2,\"value\":\"fork\"");
      forkNode.close();
      copyStore(chosen, store);

      try (QuorateNode node = startNode(data, address)) {
        assertThat(events.next()).contains("\"version\":2,\"value\":\"chosen\"");
      }
    }
  }

  private static QuorateNode startNode(Path directory, InetSocketAddress address)
      throws IOException {
    return QuorateNode.start(
        NodeConfig.newBuilder().setDataDirectory(directory).setListenAddress(address).build());
  }

  private static boolean isBatchFile(Path file) {
    return file.getFileName().toString().startsWith("batch-");
  }

  private static void waitForHandoff(QuorateNode node) throws Exception {
    TestGateway.waitUntil(
        () ->
            node.getStatus().getRolesList().stream()
                .anyMatch(role -> role.getConfiguration().getRoute().getResumptionsCount() > 0));
  }

  private static void putValue(QuorateNode node, String value) throws IOException {
    try (QuorateClient client = QuorateClient.connect(node.getInvite())) {
      TransactionRequest request = TransactionRequest.newBuilder().put("drill", value).build();
      assertThat(client.commit(client.createTransactionId(), request))
          .isInstanceOf(TransactionResult.Committed.class);
    }
  }

  /**
   * Keeps the marker, the batch file and the inode of {@code sequence}, as a volume snapshot does,
   * so that the only owner resumes.
   */
  private static void copyStore(Path source, Path target) throws IOException {
    for (Path file : MoreFiles.listFiles(Files.createDirectories(target))) {
      if (isBatchFile(file)) {
        Files.move(file, target.resolve("batch-0"));
      } else if (!file.endsWith("marker") && !file.endsWith("sequence")) {
        Files.delete(file);
      }
    }
    for (Path file : MoreFiles.listFiles(source)) {
      if (!file.endsWith("marker") && !isBatchFile(file)) {
        Files.write(target.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    }
  }
}
