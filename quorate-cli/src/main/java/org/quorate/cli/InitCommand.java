package org.quorate.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.quorate.api.Invite;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.wire.Genesis;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Create a network and print its invite.",
    footer = {
      "%nAnyone who has the invite can read and write every record. DIR/invite keeps a copy.",
      "%nExample:",
      "  quorate init --single-node --data-directory node-0 --listen 127.0.0.1:7000 > invite",
      "  quorate node --data-directory node-0 --listen 127.0.0.1:7000"
    })
final class InitCommand implements Callable<Integer> {
  @Mixin private NodeOptions nodeOptions;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "How long the outcome of a transaction ID stays known. Default: 7d.")
  private Duration retention = Duration.ofMillis(Invite.DEFAULT_GENESIS.getRetentionMillis());

  @Option(
      names = "--eligibility-delay",
      paramLabel = "DURATION",
      description = "How long a node is up before it may own shards. Default: 30s.")
  private Duration eligibilityDelay =
      Duration.ofMillis(Invite.DEFAULT_GENESIS.getEligibilityMillis());

  @Option(
      names = "--single-node",
      description = "Serve requests with one node. By default a new network waits for three.")
  private boolean isSingleNode;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Genesis genesis =
        Invite.DEFAULT_GENESIS.toBuilder()
            .setRetentionMillis(retention.toMillis())
            .setEligibilityMillis(eligibilityDelay.toMillis())
            .setSingleNode(isSingleNode)
            .build();
    Invite invite = QuorateNode.createNetwork(nodeOptions.createConfig().build(), genesis);
    spec.commandLine().getOut().println(invite.encode());
    return ExitCodes.SUCCESS;
  }
}
