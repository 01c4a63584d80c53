package org.quorate.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.testkit.bench.BenchmarkRun;
import org.quorate.testkit.bench.BenchmarkSettings;
import org.quorate.testkit.bench.ProcessTestbed;
import org.quorate.testkit.bench.RunHistory;
import org.quorate.testkit.bench.ShareOptions;
import org.quorate.testkit.bench.ShareResult;
import org.quorate.testkit.cluster.AddressRange;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.NodeLauncher;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.workload.Share;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a benchmark on real node processes. */
@Command(
    name = "bench",
    description = "Start node processes, load records, measure bookings and check the history.",
    footer = {"%nExample:", "  quorate bench --profile standard --scale 0.01 --duration 30s"})
final class BenchCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--profile",
      required = true,
      paramLabel = "NAME_OR_FILE",
      completionCandidates = ProfileNames.class,
      description = "A profile file, or one of: ${COMPLETION-CANDIDATES}.")
  private String profileName;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seed of the workload and the faults. Default: 1.")
  private long seed = 1;

  @Mixin private WorkloadOptions workload;
  @Mixin private ReportOption reportOption;

  @Option(
      names = "--invite",
      paramLabel = "FILE",
      description = "Use the network of this invite. Starts nodes only with --share or --nodes.")
  private @Nullable Path inviteFile;

  @Option(
      names = "--share",
      paramLabel = "INDEX/COUNT",
      description = "Run one machine's part of the nodes, records and clients, counted from 0.")
  private @Nullable String shareText;

  @Option(
      names = "--client-shares",
      paramLabel = "N",
      description = "Only the first N shares run clients, and the others only nodes. Default: all.")
  private @Nullable Integer clientShareCount;

  @Option(
      names = "--separate-clients",
      description = "The shares with clients run no nodes, and the others divide all among them.")
  private boolean separatesClients;

  @Option(
      names = "--resume",
      description = "Restart the nodes of a share without clients, and continue its --result.")
  private boolean resume;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Node processes on this machine. Default: its share of the profile's.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "Address that the nodes listen on. Default: the loopback address.")
  private InetAddress host = InetAddress.getLoopbackAddress();

  @Option(
      names = "--host-count",
      paramLabel = "N",
      description = "Spread the nodes over N consecutive addresses from --host. Needs --base-port.")
  private int hostCount = 1;

  @Option(
      names = "--client-host",
      paramLabel = "ADDRESS",
      description = "Address that the clients bind. Default: those of the nodes.")
  private @Nullable InetAddress clientHost;

  @Option(
      names = "--client-host-count",
      paramLabel = "N",
      description = "Spread the clients over N consecutive addresses from --client-host.")
  private int clientHostCount = 1;

  @Option(
      names = "--node-wrapper",
      paramLabel = "ARGUMENT",
      description =
          "A word of a command that gets a node's address and command line, and executes the latter. May be repeated.")
  private List<String> nodeWrapper = new ArrayList<>();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "UDP port of the first node. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Keep the nodes' stores and logs here. Default: a temporary directory.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Start the measurement at this time.")
  private @Nullable Long startSeconds;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "Keys go under bench/ID/. Default: the value of --start-at, or a random ID.")
  private @Nullable String runId;

  @Option(
      names = "--result",
      paramLabel = "FILE",
      description = "Write the raw measurements every minute and at the end, for bench-merge.")
  private @Nullable Path resultFile;

  @Option(
      names = "--client-threads",
      paramLabel = "N",
      description = "Event loops for the clients. Default: one for every four cores.")
  private int loopCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  @Option(
      names = "--node-java-option",
      paramLabel = "FLAG",
      description = "A JVM flag for the nodes. May be repeated.")
  private List<String> javaOptions = new ArrayList<>();

  @Option(
      names = "--init-argument",
      paramLabel = "ARGUMENT",
      description = "An argument for the init command that creates the network. May be repeated.")
  private List<String> initArguments = new ArrayList<>();

  @Option(
      names = "--node-argument",
      paramLabel = "ARGUMENT",
      description = "An argument for each node command. May be repeated.")
  private List<String> nodeArguments = new ArrayList<>();

  /** The built-in profiles, for the help text. */
  static final class ProfileNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Profiles.NAMES.iterator();
    }
  }

  @Override
  public Integer call() throws IOException {
    Share share = shareText == null ? Share.ALL : Share.parse(shareText);
    checkOptions(share);
    BenchmarkSettings settings = workload.createSettings(profileName, seed, selectRunId());
    checkArgument(
        !settings.profile().churn().sessions().hasOfflineNodes(),
        "profile \"%s\" has churn.sessions.online_fraction below 1, so only \"quorate simulate\" runs it",
        profileName);
    OptionalLong startMicros =
        startSeconds == null
            ? OptionalLong.empty()
            : OptionalLong.of(TimeUnit.SECONDS.toMicros(startSeconds));
    ShareOptions options =
        new ShareOptions(share, requireNonNullElse(clientShareCount, share.count()), null);
    ShareResult saved = resume ? ShareResult.readFile(requireNonNull(resultFile)) : null;
    if (saved != null) {
      // A refusal must come before the history is truncated.
      options.checkResumable(settings, saved);
    }
    try (RunDirectory directory = new RunDirectory(dataDirectory);
        RunHistory history = new RunHistory(workload.getHistoryFile(), share)) {
      Path file = resultFile;
      if (file != null) {
        // An unwritable file must fail before the run, not after it.
        new FileOutputStream(file.toFile(), resume).close();
        options =
            new ShareOptions(
                share,
                options.clientShareCount(),
                partial -> {
                  history.flush();
                  partial.writeFile(file);
                });
      }
      ShareResult result;
      try (ProcessTestbed testbed = startTestbed(settings, share, directory.getPath())) {
        directory.closeBeforeDeletion(testbed);
        BenchmarkRun run = new BenchmarkRun(settings, options, testbed, history);
        result = saved == null ? run.runPhases(startMicros) : run.resumePhases(saved);
      }
      if (resultFile != null) {
        result.writeFile(resultFile);
      }
      int exitCode =
          reportOption.printReport(history.createReport(result), spec.commandLine().getOut());
      if (exitCode == ExitCodes.SUCCESS) {
        directory.markSucceeded();
      }
      return exitCode;
    }
  }

  private void checkOptions(Share share) {
    checkArgument(
        loopCount >= 1 && loopCount <= 256,
        "--client-threads must be between 1 and 256, got %s",
        loopCount);
    checkArgument(
        hostCount == 1 || basePort != null, "--host-count %s needs --base-port", hostCount);
    checkArgument(
        clientHostCount == 1 || clientHost != null,
        "--client-host-count %s needs --client-host",
        clientHostCount);
    checkArgument(
        !resume || (resultFile != null && dataDirectory != null && basePort != null),
        "--resume needs --result, --data-directory and --base-port");
    checkArgument(
        !separatesClients
            || (inviteFile != null && clientShareCount != null && clientShareCount < share.count()),
        "--separate-clients needs --invite, and --client-shares below the share count %s",
        share.count());
    if (startSeconds != null && !resume) {
      long waitSeconds = startSeconds - Instant.now().getEpochSecond();
      checkArgument(
          waitSeconds > 0 && waitSeconds <= TimeUnit.DAYS.toSeconds(1),
          "--start-at must be within the next day, in seconds since 1970, got %s",
          startSeconds);
    }
    if (share.count() > 1) {
      checkArgument(
          runId != null || startSeconds != null,
          "--share needs --run-id or --start-at, the same on every machine");
      checkArgument(
          workload.getHistoryFile() != null && resultFile != null,
          "--share needs --history and --result");
      checkArgument(
          inviteFile != null || share.index() == 0,
          "share %s needs --invite; only share 0 may create the network",
          share);
    }
  }

  private String selectRunId() {
    if (runId != null) {
      return runId;
    }
    if (startSeconds != null) {
      return startSeconds.toString();
    }
    // A new network has no earlier run, and a fixed ID lets the seed alone determine the workload.
    return inviteFile == null && dataDirectory == null
        ? "0"
        : Long.toHexString(new SecureRandom().nextLong() >>> 24);
  }

  private ProcessTestbed startTestbed(BenchmarkSettings settings, Share share, Path directory)
      throws IOException {
    Invite invite = inviteFile == null ? null : InviteOption.readInvite(inviteFile);
    int firstIndex = separatesClients ? requireNonNull(clientShareCount) : 0;
    int defaultCount =
        (invite != null && shareText == null) || share.index() < firstIndex
            ? 0
            : new Share(share.index() - firstIndex, share.count() - firstIndex)
                .spreadCount(settings.profile().nodes().count());
    int localCount = nodeCount == null ? defaultCount : nodeCount;
    AddressRange clientHosts =
        clientHost == null ? null : new AddressRange(clientHost, clientHostCount);
    if (invite != null && localCount == 0) {
      return ProcessTestbed.connectClients(invite, clientHosts, settings, loopCount);
    }
    ClusterLayout layout =
        basePort == null
            ? ClusterLayout.createOnFreePorts(directory, host, localCount)
            : new ClusterLayout(directory, new AddressRange(host, hostCount), basePort, localCount);
    layout.checkMemory();
    return ProcessTestbed.startNodes(
        layout,
        new NodeLauncher(javaOptions, initArguments, nodeArguments, 0, nodeWrapper)
            .withCompilerFor(localCount),
        invite,
        clientHosts,
        settings,
        loopCount);
  }
}
