package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Shards;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "recover",
    description = "Adopt copied stores, or revive shards whose majority is gone for good.",
    footer = {
      "%nBoth can lose committed transactions. The command says what may be lost and asks first;",
      "without a terminal and without --yes it only prints the plan.",
      "%nExample:",
      "  quorate recover --data-directory restored-network",
      "  quorate recover --invite network/invite --shard 0110"
    })
final class RecoverCommand implements Callable<Integer> {
  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Adopt the store of this stopped node, or all stores of this stopped cluster.")
  private @Nullable Path directory;

  @Option(
      names = "--keep-invites",
      description =
          "With --data-directory: mark the stores as moved or restored, and do not adopt them.")
  private boolean keepsInvites;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "With --data-directory: the new addresses of some nodes, for DIR/invite.")
  private List<String> bootstrapAddresses = List.of();

  @Option(
      names = "--generation",
      paramLabel = "N",
      description =
          "With --data-directory: a new random number, the same on every machine. One node of several needs it.")
  private @Nullable Long generation;

  @Option(names = "--keep-generation", hidden = true)
  private boolean keepsGeneration;

  @Mixin private InviteOption inviteOption;

  @Option(
      names = "--shard",
      paramLabel = "PREFIX",
      description = "Revive only this shard: binary digits, or root.")
  private @Nullable String prefix;

  @Option(
      names = "--keep",
      paramLabel = "BRANCH",
      description =
          "End a conflict: revive this branch from 'quorate status', and set the others aside.")
  private @Nullable String keptBranch;

  @Option(
      names = "--create-empty",
      description = "If no copy of a shard is left, create it empty and closed until an import.")
  private boolean createsEmpty;

  @Option(
      names = "--open",
      description = "Open the revived shards that are still closed, without waiting for an import.")
  private boolean opensShards;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "15s",
      description = "How long shards get to regain a quorum first. Default: ${DEFAULT-VALUE}.")
  private Duration waitDuration;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description = "List the commits of this period, such as the age of the backup, as in doubt.")
  private @Nullable Duration doubtPeriod;

  @Mixin private Confirmation confirmation;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        !keepsGeneration,
        "--keep-generation was removed, because a returning node could replace the adopted history. Pass --keep-invites instead, start the nodes, and run: quorate recover --invite FILE");
    PrintWriter output = spec.commandLine().getOut();
    if (directory != null) {
      for (String name :
          List.of(
              "--invite", "--shard", "--keep", "--create-empty", "--open", "--since", "--wait")) {
        checkArgument(
            !spec.commandLine().getParseResult().hasMatchedOption(name),
            "%s is for reviving shards, and cannot be combined with --data-directory",
            name);
      }

      if (keepsInvites) {
        checkArgument(
            generation == null && bootstrapAddresses.isEmpty(),
            "--keep-invites cannot be combined with --generation or --bootstrap");
        StoreAdoption.markStoresAsCopies(directory, confirmation, output);
        return ExitCodes.SUCCESS;
      }
      checkArgument(
          generation == null || generation >= 0,
          "--generation must not be negative, got %s",
          generation);
      new StoreAdoption(bootstrapAddresses, generation)
          .adoptStores(directory, confirmation, output);
      return ExitCodes.SUCCESS;
    }
    checkArgument(!keepsInvites, "--keep-invites needs --data-directory");
    checkArgument(bootstrapAddresses.isEmpty(), "--bootstrap needs --data-directory");
    checkArgument(generation == null, "--generation needs --data-directory");
    checkArgument(
        !opensShards || (prefix == null && !createsEmpty),
        "--open cannot be combined with --shard or --create-empty");
    checkArgument(
        keptBranch == null || (!opensShards && !createsEmpty && prefix == null),
        "--keep cannot be combined with --shard, --create-empty or --open");
    if (keptBranch != null) {
      checkArgument(
          keptBranch.matches("[0-9a-f]{8}"),
          "--keep must be a branch that 'quorate status' names, of 8 lowercase hexadecimal digits, got \"%s\"",
          TextForms.escapeText(keptBranch));
    }
    Long shard = prefix == null ? null : parseShard(prefix);
    ShardRevival revival =
        new ShardRevival(
            shard,
            keptBranch,
            createsEmpty,
            doubtPeriod,
            confirmation,
            output,
            spec.commandLine().getErr());
    if (opensShards) {
      revival.openShards(inviteOption.getInvite());
    } else {
      revival.reviveShards(inviteOption.getInvite(), waitDuration);
    }
    return ExitCodes.SUCCESS;
  }

  private static long parseShard(String prefix) {
    String digits = prefix.equals("root") || prefix.equals("(root)") ? "" : prefix;
    checkArgument(
        digits.matches("[01]{0," + Shards.MAX_DEPTH + "}"),
        "--shard must be root or at most %s binary digits, got \"%s\"",
        Shards.MAX_DEPTH,
        TextForms.escapeText(prefix));
    return Long.parseLong("1" + digits, 2);
  }
}
