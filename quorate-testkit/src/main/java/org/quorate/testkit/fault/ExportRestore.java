package org.quorate.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.quorate.client.QuorateClient;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.cluster.NodeLauncher;

/** Exports the network under load, and restores that export on a new node, as an operator does. */
final class ExportRestore {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);

  private final RunLog log;
  private final Bank bank;
  private final ClusterLayout original;

  ExportRestore(RunLog log, Bank bank, ClusterLayout original) {
    this.log = log;
    this.bank = bank;
    this.original = original;
  }

  /** Checks the restored network, and stops it. The original runs on. */
  void restoreExport() throws IOException {
    Path directory = Files.createTempDirectory(original.directory(), "restored-");
    ClusterLayout layout = ClusterLayout.createOnFreePorts(directory, original.hosts().first(), 1);
    String export = directory.resolve("export.jsonl").toString();
    String originalInvite = "--invite=" + original.getInviteFile();
    List<Transfer> acknowledged = bank.listAcknowledgedTransfers();
    repeatCommand("export", originalInvite, export);
    SystemCommands.runCommand(
        createCommand(
            "init",
            "--restore=" + export,
            originalInvite,
            "--single-node",
            "--data-directory=" + layout.getNodeDirectory(0),
            "--listen=127.0.0.1:" + layout.basePort()));
    Files.copy(layout.getNodeDirectory(0).resolve("invite"), layout.getInviteFile());
    try (LocalCluster restored = LocalCluster.start(layout, NodeLauncher.DEFAULT, null)) {
      repeatCommand("import", "--invite=" + layout.getInviteFile(), export);
      try (QuorateClient client = QuorateClient.connect(restored.getInvite())) {
        bank.checkRestoredRecords(client.withTimeout(STEP_TIMEOUT), acknowledged);
      }
      restored.describeExitedNodes().forEach(log::addViolation);
    }
  }

  /** Both commands may time out on a busy machine, and are then repeated. */
  private void repeatCommand(String... arguments) throws IOException {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    while (true) {
      try {
        SystemCommands.runCommand(createCommand(arguments));
        return;
      } catch (IOException exception) {
        log.addCount("restore.repeated_commands", 1);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw exception;
        }
      }
    }
  }

  private static String[] createCommand(String... arguments) {
    return NodeLauncher.DEFAULT.createCommand(List.of(arguments)).command().toArray(String[]::new);
  }
}
