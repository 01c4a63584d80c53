package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.client.CredentialIssuer;
import org.quorate.testkit.bench.InjectedConditions;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.profile.NetworkProfile;
import picocli.CommandLine.Option;

/** The options of {@code quorate node} that serve local clusters and benchmarks. */
final class NodeTestOptions {
  @Option(
      names = "--network-profile",
      paramLabel = "NAME_OR_FILE",
      description =
          "For tests: delay and drop outgoing datagrams as a benchmark profile says, or as the list"
              + " MIN_DELAY_MS,MAX_DELAY_MS,JITTER_MS,LOSS_FRACTION,LOSS_BURST_MS does.")
  private @Nullable String networkProfile;

  @Option(
      names = "--network-seed",
      paramLabel = "N",
      description = "Seed of the injected delay of each pair of peers. Default: 1.")
  private long networkSeed = 1;

  @Option(
      names = "--network-trigger",
      paramLabel = "FILE",
      description = "Inject delay and loss only while this file exists.")
  private @Nullable Path triggerFile;

  @Option(
      names = "--exit-on-end-of-input",
      description = "Exit at once when standard input ends, as it does when a parent process dies.")
  private boolean exitOnEndOfInput;

  @Option(
      names = "--issue-own-credential",
      description =
          "For benchmarks: run with a node's invite that is issued from the given full invite.")
  private boolean issuesOwnCredential;

  @Option(
      names = "--issue-volunteer-credential",
      description = "For tests: like --issue-own-credential, with a volunteer's invite.")
  private boolean issuesVolunteerCredential;

  /** Returns the invite to run with in place of {@code given}. */
  @Nullable Invite selectInvite(@Nullable Invite given) {
    boolean issuesCredential = issuesOwnCredential || issuesVolunteerCredential;
    checkArgument(
        given != null || !issuesCredential,
        "--issue-own-credential and --issue-volunteer-credential need --invite");
    return given != null && issuesCredential
        ? new CredentialIssuer(given)
            .createNodeInvite(
                "node-" + ProcessHandle.current().pid(),
                /* lifetime= */ null,
                /* zone= */ null,
                issuesVolunteerCredential)
        : given;
  }

  /** Returns the injected delay and loss, or null unless the command line asks for them. */
  org.quorate.transport.@Nullable NetworkConditions createConditions() {
    if (networkProfile == null) {
      checkArgument(triggerFile == null, "--network-trigger needs --network-profile");
      return null;
    }
    var model = new LinkSampler(NetworkProfile.parse(networkProfile), networkSeed);
    return triggerFile == null
        ? InjectedConditions.createPermanent(model)
        : InjectedConditions.createTriggered(model, triggerFile);
  }

  /** Starts the thread that {@code --exit-on-end-of-input} asks for. */
  void watchInput() {
    if (exitOnEndOfInput) {
      Thread thread = new Thread(NodeTestOptions::haltAtEndOfInput, "input-watcher");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read standard input", exception);
    } finally {
      Runtime.getRuntime().halt(ExitCodes.ERROR);
    }
  }
}
