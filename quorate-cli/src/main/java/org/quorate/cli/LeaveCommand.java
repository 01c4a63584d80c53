package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.DataDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "leave",
    description = "Retire a node for good, after it has handed off its shards.",
    footer = {
      "%nA running node exits once it has left. A stopped one is started for the handoffs.",
      "The siblings in DIR leave first; DIR/sibling-N retires only that one, while DIR runs.",
      "%nExample:",
      "  quorate leave --data-directory node-1"
    })
final class LeaveCommand implements Callable<Integer> {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory.")
  private Path directory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "UDP address at which to start a stopped node. Default: that of its last run.")
  private @Nullable String listenAddress;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How long to wait for each node's handoffs. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--allow-lower-fault-tolerance",
      description = "Leave even if a shard then has fewer owners, or one zone gets its majority.")
  private boolean allowsLowerFaultTolerance;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    boolean machineStays = createRetirement(directory).waitForFirstNode();
    // The first node is last, because the process that runs its siblings cannot restart without it.
    retireSiblings();
    createRetirement(directory).retireNode(machineStays);
    retireSiblings();
    List<Path> directories = new ArrayList<>(List.of(directory));
    directories.addAll(SiblingDirectories.listDirectories(directory, /* firstIndex= */ 1));
    String archives =
        directories.stream()
            .map(DataDirectory::getArchivePath)
            .filter(Files::exists)
            .map(Path::toString)
            .collect(Collectors.joining(" and "));
    String advice;
    if (!archives.isEmpty()) {
      advice = "keep " + archives + ", which has records that the network may lack";
    } else if (machineStays) {
      advice = "lower --nodes, or the next start creates a new node in " + directory;
    } else {
      advice = directory + " may be deleted";
    }
    spec.commandLine().getOut().println("retired; " + advice);
    return ExitCodes.SUCCESS;
  }

  /** Until the first node is retired, each restart of its process replaces the retired siblings. */
  private void retireSiblings() throws IOException {
    Path sibling;
    while ((sibling = SiblingDirectories.findLastUnretired(directory)) != null) {
      createRetirement(sibling).retireNode(/* machineStays= */ false);
      spec.commandLine().getErr().println("Retired " + sibling);
    }
  }

  private NodeRetirement createRetirement(Path nodeDirectory) {
    return new NodeRetirement(
        nodeDirectory,
        listenAddress,
        timeout,
        allowsLowerFaultTolerance,
        spec.commandLine().getErr());
  }
}
