package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "invite",
    description =
        "Print an invite to the same network with other bootstrap addresses or generation.",
    footer = {
      "%nA new client or node needs one running node among these addresses.",
      "%nExample:",
      "  quorate invite --invite invite --bootstrap a.example.org:7000,b.example.org:7000"
    })
final class InviteCommand implements Callable<Integer> {
  @Mixin private InviteOption inviteOption;

  @Option(
      names = "--bootstrap",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The addresses of up to 64 nodes.")
  private List<String> bootstrapAddresses = List.of();

  @Option(
      names = "--generation",
      paramLabel = "N",
      description =
          "The generation that init --restore or an adoption printed. The credential stays valid.")
  private @Nullable Long generation;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        !bootstrapAddresses.isEmpty() || generation != null,
        "pass --bootstrap, --generation or both");
    Invite invite = inviteOption.getInvite();
    if (!bootstrapAddresses.isEmpty()) {
      invite = invite.withBootstrapAddresses(bootstrapAddresses);
    }
    if (generation != null) {
      checkArgument(generation >= 0, "--generation must not be negative, got %s", generation);
      invite = invite.withGeneration(generation);
    }
    spec.commandLine().getOut().println(invite.encode());
    return ExitCodes.SUCCESS;
  }
}
