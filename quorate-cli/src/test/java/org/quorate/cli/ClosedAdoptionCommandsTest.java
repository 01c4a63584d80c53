package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.quorate.client.status.NetworkStatus;
import org.quorate.node.QuorateNode;
import org.quorate.node.state.LatestCommits;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.SqliteStorage;
import org.quorate.node.storage.StoreOptions;
import org.quorate.transport.EventLoop;

/** The recover command on an adoption whose comparison has found a half applied commit. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ClosedAdoptionCommandsTest extends EmbeddedNetwork {
  private static final int NODE_COUNT = 12;

  @Test
  void recoverNamesOpenOptionWhichWarnsOfHalfAppliedTransactions() throws Exception {
    startNetwork(NODE_COUNT);
    adoptCopiesFromDifferentTimes();
    String inviteOption = "--invite=" + root.resolve("invite");

    CommandResult recovery = runCommand(ExitCodes.ERROR, "recover", inviteOption, "--yes");
    assertThat(recovery.output()).doesNotContain("nothing to revive");
    assertThat(recovery.errors()).contains("stay closed", "recover --invite FILE --open");

    assertThat(runCommand(ExitCodes.ERROR, "recover", inviteOption, "--open").output())
        .contains("will serve their half applied transactions");
    assertThat(getStatus().isAvailable()).isFalse();

    runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--open", "--yes");
    assertThat(runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--yes").output())
        .contains("nothing to revive");
  }

  @Test
  void importOfEmptyExportOpensNoAdoptedShard() throws Exception {
    startNetwork(NODE_COUNT);
    String inviteOption = "--invite=" + root.resolve("invite");
    Path export = root.resolve("export.jsonl");
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, export.toString());
    List<String> lines = Files.readAllLines(export);
    String lastLine =
        Iterables.getLast(lines).replaceFirst("\"record_count\":[0-9]+", "\"record_count\":0");
    Files.write(export, List.of(lines.get(0), lastLine));
    adoptCopiesFromDifferentTimes();

    runCommand(ExitCodes.SUCCESS, "import", inviteOption, export.toString());

    assertThat(getStatus().findClosedConfigurations()).isNotEmpty();
  }

  private void adoptCopiesFromDifferentTimes() throws IOException {
    List<Integer> ports = nodes.stream().map(QuorateNode::getListenPort).toList();
    closeNodes();
    nodes.clear();
    Path directory = root.resolve("network");
    for (int index = 0; index < NODE_COUNT; index++) {
      addCommitWithoutReceipt(directory.resolve("node-" + index + "/store"));
    }
    Files.copy(root.resolve("invite"), directory.resolve("invite"));
    runCommand(ExitCodes.SUCCESS, "recover", "--data-directory=" + directory, "--yes");
    invite = InviteOption.readInvite(directory.resolve("invite"));
    Files.writeString(root.resolve("invite"), invite.encode());
    for (int index = 0; index < NODE_COUNT; index++) {
      nodes.add(startNode(directory.resolve("node-" + index), ports.get(index)));
    }
    waitUntil(
        () -> {
          NetworkStatus status = getStatus();
          return status.isAtTarget()
              && TextForms.formatStatus(status).contains("from different times");
        });
  }

  private static void addCommitWithoutReceipt(Path storeDirectory) throws IOException {
    EventLoop loop = EventLoop.start("offline-store");
    StoreOptions options = new StoreOptions(new JdbcSqliteEngine(), Long.MAX_VALUE);
    try (SqliteStorage storage = SqliteStorage.open(storeDirectory, options, loop, loop::execute);
        loop) {
      CompletableFuture<Void> sync = new CompletableFuture<>();
      loop.execute(
          () -> {
            new LatestCommits(new NodeStore(storage, () -> 0))
                .addCommit(/* receiptPosition= */ 0, System.currentTimeMillis() * 1_000);
            storage.sync(() -> sync.complete(null));
          });
      sync.join();
    }
  }
}
