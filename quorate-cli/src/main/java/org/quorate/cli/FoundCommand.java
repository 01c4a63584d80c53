package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.node.QuorateNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "found",
    description = "Let a new network's first node continue after a crash or reboot.",
    footer = {
      "%nOnly for a network that has never had three owners. The node may be running.",
      "Never run it from a start script: a restored node would found the network again.",
      "%nExample:",
      "  quorate found --data-directory node-0"
    })
final class FoundCommand implements Callable<Integer> {
  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIR",
      description = "The first node's data directory.")
  private Path directory;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    QuorateNode.permitFounding(directory);
    spec.commandLine()
        .getOut()
        .printf("the node in %s may found its network once, until the next boot%n", directory);
    return ExitCodes.SUCCESS;
  }
}
