package org.quorate.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import picocli.CommandLine.Command;

/** The training run whose loaded classes the launcher has the JVM archive at exit. */
@Command(
    name = "archive-classes",
    description = "Shorten the start-up of this installation. Run again after a Java upgrade.",
    footer = {
      "%nExample:",
      "  quorate archive-classes    # Writes lib/quorate.jsa in the installation."
    })
final class ArchiveClassesCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    Logs.setNodeLevel(Level.WARNING);
    Path directory = Files.createTempDirectory("quorate-archive-");
    try {
      NodeConfig config =
          NodeConfig.newBuilder()
              .setDataDirectory(directory)
              .setListenAddress("127.0.0.1:0")
              .build();
      QuorateNode.createSingleNodeNetwork(config);
      try (QuorateNode node = QuorateNode.start(config)) {
        runClientCommands(directory, node);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return ExitCodes.SUCCESS;
  }

  private static void runClientCommands(Path directory, QuorateNode node) throws IOException {
    Path inviteFile =
        Files.writeString(directory.resolve("client-invite"), node.getInvite().encode());
    Path transactionFile =
        Files.writeString(directory.resolve("transaction.json"), "{\"put\": {\"key\": \"value\"}}");
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    for (List<String> command :
        List.of(
            List.of("txn", transactionFile.toString()),
            List.of("get", "key"),
            List.of("locate", "key"))) {
      // The exit code is irrelevant: a command that fails only loads fewer classes.
      QuorateCommand.executeCommand(
          discarded,
          discarded,
          command.get(0),
          command.get(1),
          "--invite=" + inviteFile,
          "--timeout=5s",
          "--json");
    }
  }
}
