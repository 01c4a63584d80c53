package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.NetworkStatus;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Shards;

/** The base of tests that run commands against embedded nodes with real stores, on loopback. */
abstract class EmbeddedNetwork {
  final List<QuorateNode> nodes = new ArrayList<>();
  final Map<String, String> records = new TreeMap<>();
  @TempDir Path root;
  Invite invite;

  @AfterEach
  void closeNodes() {
    nodes.forEach(QuorateNode::close);
  }

  void startNetwork(int nodeCount) throws IOException {
    startNetwork(nodeCount, /* eligibilityMillis= */ 0);
  }

  void startNetwork(int nodeCount, long eligibilityMillis) throws IOException {
    invite =
        QuorateNode.createNetwork(
            configureNode(root.resolve("network/node-0"), 0).build(),
            Invite.DEFAULT_GENESIS.toBuilder()
                .setEligibilityMillis(eligibilityMillis)
                .setSingleNode(nodeCount < 3)
                .build());
    Files.writeString(root.resolve("invite"), invite.encode());
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(startNode(root.resolve("network/node-" + index), 0));
    }
    waitForTargetOwners(nodeCount);
    writeRecords("initial");
  }

  void startCopies(Path directory, int nodeCount, int basePort) throws IOException {
    nodes.clear();
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(startNode(directory.resolve("node-" + index), basePort + index));
    }
  }

  QuorateNode startNode(Path directory, int port) throws IOException {
    return QuorateNode.start(configureNode(directory, port).setInvite(invite).build());
  }

  /** With {@code port} 0, the node keeps one reserved port across its restarts. */
  static NodeConfig.Builder configureNode(Path directory, int port) {
    return TestNodes.createConfig(directory).setListenAddress("127.0.0.1:" + port);
  }

  String getDirectoryOption(int index) {
    return "--data-directory=" + root.resolve("network/node-" + index);
  }

  NetworkStatus getStatus() {
    try (QuorateClient client = QuorateClient.connect(invite)) {
      return client.withTimeout(Duration.ofSeconds(4)).getNetworkStatus();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void waitForTargetOwners(int nodeCount) {
    int ownerCount = Math.min(Shards.OWNER_COUNT, (nodeCount - 1) | 1);
    waitUntil(
        () -> {
          NetworkStatus status = getStatus();
          return status.isAtTarget()
              && nodes.stream().allMatch(node -> node.getStatus().getNode().getEligible())
              && status.shards().stream().allMatch(shard -> shard.activeOwnerCount() == ownerCount);
        });
  }

  void writeRecords(String prefix) throws IOException {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (int index = 0; index < 16; index++) {
      records.put(prefix + "/" + index, "value " + index);
      request.put(prefix + "/" + index, "value " + index);
    }
    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThat(client.commit(client.createTransactionId(), request.build()))
          .isInstanceOf(TransactionResult.Committed.class);
    }
  }

  long countRecords(String prefix) throws IOException {
    List<String> keys = IntStream.range(0, 16).mapToObj(index -> prefix + "/" + index).toList();
    try (QuorateClient client = QuorateClient.connect(invite)) {
      return client.getSnapshot(keys).values().stream().filter(VersionedValue::isPresent).count();
    }
  }

  void verifyRecords() throws IOException {
    try (QuorateClient client = QuorateClient.connect(invite)) {
      Map<String, VersionedValue> snapshot = client.getSnapshot(records.keySet());
      records.forEach((key, value) -> assertThat(snapshot.get(key).getString()).isEqualTo(value));
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("time until the condition holds").isLessThan(deadlineNanos);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
    }
  }

  static CommandResult runCommand(int expectedExitCode, String... arguments) {
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result;
  }
}
