package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.InviteData;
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
      "  quorate node --data-directory node-0 --listen 127.0.0.1:7000",
      "%nTo restore a lost network, run this, start the nodes, and import the export:",
      "  quorate init --restore backup.jsonl --invite old-invite \\",
      "      --data-directory node-0 --listen 127.0.0.1:7000 > invite"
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

  @Option(
      names = "--restore",
      paramLabel = "EXPORT",
      description =
          "Create a new generation of the network of this full export. Needs its full invite. Credentials stay valid.")
  private @Nullable Path exportFile;

  @Mixin private InviteOption inviteOption;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Invite invite = exportFile == null ? createNetwork() : restoreNetwork(exportFile);
    spec.commandLine().getOut().println(invite.encode());
    return ExitCodes.SUCCESS;
  }

  private Invite createNetwork() throws IOException {
    checkArgument(
        !inviteOption.hasFile(), "--invite needs --restore; to join a network, run 'quorate node'");
    Genesis genesis =
        Invite.DEFAULT_GENESIS.toBuilder()
            .setRetentionMillis(retention.toMillis())
            .setEligibilityMillis(eligibilityDelay.toMillis())
            .setSingleNode(isSingleNode)
            .build();
    return QuorateNode.createNetwork(nodeOptions.createConfig().build(), genesis);
  }

  private Invite restoreNetwork(Path file) throws IOException {
    for (String option : List.of("--retention", "--eligibility-delay")) {
      checkArgument(
          !spec.commandLine().getParseResult().hasMatchedOption(option),
          "--restore excludes %s, because the issued invites contain the network's parameters",
          option);
    }
    InviteData.Builder data = inviteOption.getInvite().getData().toBuilder();
    if (isSingleNode) {
      // Only the first node acts on this parameter, so the issued invites need not have it.
      data.setGenesis(data.getGenesis().toBuilder().setSingleNode(true));
    }
    Invite oldInvite = Invite.fromData(data.build());
    LongAccumulator highestVersion = new LongAccumulator(Math::max, 0);
    List<ExportSummary> exports =
        ExportFile.readFullExport(
            file,
            version ->
                highestVersion.accumulate(
                    version < VersionFloors.MIN_IGNORED_VERSION ? version : 0));
    Invite invite =
        QuorateNode.restoreNetwork(
            nodeOptions.createConfig().build(), oldInvite, exports, highestVersion.get());
    PrintWriter errors = spec.commandLine().getErr();
    errors.printf(
        "Created generation %s of network %s. It is closed until 'quorate import' has finished.%n",
        invite.getGeneration(), invite.getNetworkId());
    errors.printf(
        "Start the other nodes on empty directories. Convert their invites and those of the gateways with:%n  quorate invite --invite FILE --generation %s --bootstrap %s%n",
        invite.getGeneration(), String.join(",", invite.getBootstrapAddresses()));
    errors.println(
        "While this node runs, it keeps the old nodes from resuming their shards. If this is only a test, delete the file replaced-invite in its directory.");
    errors.println(RevocationAdvice.formatExportAdvice(exports));
    return invite;
  }
}
