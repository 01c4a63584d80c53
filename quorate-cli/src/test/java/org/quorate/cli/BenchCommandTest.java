package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.testcluster.TestCluster;
import org.quorate.testkit.bench.ShareLog;
import org.quorate.testkit.bench.ShareResult;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.NodeLauncher;

@Tag("slow")
class BenchCommandTest {
  /**
   * No coordinator vanishes before its decision, so that the run need not wait for abort timers.
   */
  private static final String PROFILE =
      """
      base = "standard"
      nodes = { count = 3 }
      records = { count = 1_000 }
      clients = { count = 20 }
      load = { bookings_per_second = 10 }
      popularity = { hot_record_fraction = 0.0 }
      network = { min_delay_ms = 40, max_delay_ms = 60, jitter_ms = 5 }
      churn = { fraction_per_hour = 0.0 }
      coordinators = { partway_fraction = 0.0, after_locks_fraction = 0.0 }
      """;

  @Test
  void measuresNodeProcessesAndWritesACheckableHistory(@TempDir Path directory) throws IOException {
    Path history = directory.resolve("history.jsonl");
    CommandResult result =
        CommandResult.runCommand(
            "bench",
            "--profile=" + Files.writeString(directory.resolve("profile.toml"), PROFILE),
            "--duration=4s",
            "--warm-up=1s",
            "--client-threads=2",
            "--init-argument=--eligibility-delay=1s",
            "--data-directory=" + directory.resolve("data"),
            "--history=" + history,
            "--json");

    assertThat(result.exitCode()).as("%s", result).isZero();
    JsonNode report = new ObjectMapper().readTree(result.output());
    assertThat(report.path("node_count").asInt()).isEqualTo(3);
    assertThat(report.path("violation_count").asInt(-1)).isZero();
    assertThat(report.path("locks_left").asInt(-1)).isZero();
    assertThat(report.path("vanished_fraction").asDouble()).isPositive();
    assertThat(report.path("node_cpu_ms_per_booking").asDouble()).isPositive();
    // A commit takes at least three one-way delays, so this shows that the nodes inject theirs.
    assertThat(report.path("commit_p50_ms").asInt()).isGreaterThanOrEqualTo(3 * 40);
    assertThat(CommandResult.runCommand("check", history.toString()).exitCode()).isZero();
    assertThat(directory.resolve("data")).isDirectoryNotContaining("glob:**.pid");
  }

  @Test
  void runsAppProfileThroughPublicClients(@TempDir Path directory) throws IOException {
    String profile =
        """
        base = "app"
        records = { count = 1_000 }
        clients = { count = 5 }
        load = { bookings_per_second = 20 }
        network = { min_delay_ms = 40, max_delay_ms = 40, jitter_ms = 0 }
        churn = { fraction_per_hour = 0.0 }
        coordinators = { vanish_fraction = 0.0 }
        app = { declares_writes = true, slow_ms = 100 }
        """;
    try (TestCluster cluster = TestCluster.start(3)) {
      CommandResult result =
          CommandResult.runCommand(
              "bench",
              "--profile=" + Files.writeString(directory.resolve("profile.toml"), profile),
              "--invite="
                  + Files.writeString(directory.resolve("invite"), cluster.getInvite().encode()),
              "--duration=2s",
              "--warm-up=1s",
              "--client-threads=1",
              "--json");

      assertThat(result.exitCode()).as("%s", result).isZero();
      JsonNode report = new ObjectMapper().readTree(result.output());
      assertThat(report.at("/results/committed").asInt()).isPositive();
      assertThat(report.path("checked_transaction_count").asInt()).isPositive();
      assertThat(report.path("phone_bytes_per_booking").asDouble()).isPositive();
      assertThat(report.path("attempts_per_booking").isNull()).isTrue();
      // Each of the two rounds has the clients' injected delay.
      assertThat(report.path("booking_p50_ms").asInt()).isGreaterThanOrEqualTo(2 * 40);
    }
  }

  @Test
  void mergesAShareWithoutClients(@TempDir Path directory) throws IOException {
    Path profile = Files.writeString(directory.resolve("profile.toml"), PROFILE);
    int basePort =
        ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 4).basePort();
    Path invite = directory.resolve("data-0/invite");
    CompletableFuture<CommandResult> first =
        CompletableFuture.supplyAsync(
            () ->
                runShare(
                    profile, 0, basePort, "--nodes=3", "--init-argument=--eligibility-delay=1s"),
            task -> new Thread(task).start());
    while (!Files.exists(invite) && !first.isDone()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    CommandResult second = runShare(profile, 1, basePort + 3, "--nodes=1", "--invite=" + invite);
    assertThat(first.join().exitCode()).as("%s", first.join()).isZero();
    assertThat(second.exitCode()).as("%s", second).isZero();
    assertThat(runShare(profile, 0, basePort, "--resume").errors())
        .contains("share 0/2 cannot resume");

    JsonNode report = mergeShares(directory, "partition");

    assertThat(report.at("/minutes/0/decision_record_count").asInt()).isPositive();
    assertThat(report.at("/minutes/0/disk_bytes").asLong()).isPositive();
    assertThat(report.at("/machine_faults/0/had_clients").asBoolean(true)).isFalse();
    assertThat(report.path("node_count").asInt()).isEqualTo(4);

    Path malformed = Files.writeString(directory.resolve("malformed"), "not a history\n");
    CommandResult rejected = runMerge(directory, malformed);
    assertThat(rejected.exitCode()).as("%s", rejected).isEqualTo(ExitCodes.USAGE);
    assertThat(rejected.errors()).contains(malformed.toString(), "expected the header");
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void countsNodesOnceAndFollowsOutageInAShareWithoutNodes(@TempDir Path directory)
      throws IOException {
    String outage =
        """
        [repair]
        outages = [
          { kind = "kill", fraction = 0.0, node_count = 1, start_seconds = 4, duration_seconds = 2 },
        ]
        """;
    Path profile = Files.writeString(directory.resolve("outage.toml"), PROFILE + outage);
    int port =
        ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 3).basePort();
    CommandResult init =
        CommandResult.runCommand(
            "init",
            "--eligibility-delay=1s",
            "--data-directory=" + directory.resolve("data-1/node-0"),
            "--listen=127.0.0.1:" + port);
    String invite = "--invite=" + Files.writeString(directory.resolve("invite"), init.output());
    CompletableFuture<CommandResult> clients =
        CompletableFuture.supplyAsync(
            () -> runShare(profile, 0, port, invite, "--separate-clients"),
            task -> new Thread(task).start());
    CommandResult nodes = runShare(profile, 1, port, invite, "--separate-clients");
    assertThat(nodes.exitCode()).as("%s", nodes).isZero();
    assertThat(clients.join().exitCode()).as("%s", clients.join()).isZero();

    Path table = directory.resolve("table.md");
    CommandResult merged =
        runMerge(directory, directory.resolve("history-1"), "--json", "--time-table=" + table);

    assertThat(merged.exitCode()).as("%s", merged).isZero();
    JsonNode report = new ObjectMapper().readTree(merged.output());
    assertThat(report.path("node_count").asInt()).isEqualTo(3);
    assertThat(report.at("/outages/0/node_count").asInt()).isOne();
    assertThat(report.at("/outages/0/with_quorum/result_count").asInt()).isPositive();
    assertThat(report.path("node_counters_per_booking"))
        .isNotEmpty()
        .allMatch(count -> count.asDouble() > 0);
    assertThat(readStartMicros(directory.resolve("result-0")))
        .isEqualTo(readStartMicros(directory.resolve("result-1")));
    assertThat(Files.readString(table))
        .contains("**A booking**", "Nodes join", "Share 0, clients", "`batch_wait`", "`sync`");
  }

  private static long readStartMicros(Path resultFile) throws IOException {
    return ShareResult.readFile(resultFile).logs().get(0).startMicros();
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void resumesAShareThatWasKilledWithItsNode(@TempDir Path directory) throws Exception {
    Path profile = Files.writeString(directory.resolve("profile.toml"), PROFILE);
    int port =
        ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 1).basePort();
    // These nodes outlive both shares, so the barriers are readable however late share 1 resumes.
    try (TestCluster cluster = TestCluster.start(3)) {
      String invite =
          "--invite="
              + Files.writeString(directory.resolve("invite"), cluster.getInvite().encode());
      CompletableFuture<CommandResult> clients =
          CompletableFuture.supplyAsync(
              () -> runShare(profile, 0, port, invite, "--nodes=0"),
              task -> new Thread(task).start());
      runUntilFirstResult(
          createShareArguments(profile, 1, port, invite, "--nodes=1"),
          directory.resolve("result-1"));

      CommandResult resumed = runShare(profile, 1, port, invite, "--nodes=1", "--resume");

      assertThat(resumed.exitCode()).as("%s", resumed).isZero();
      assertThat(clients.join().exitCode()).as("%s", clients.join()).isZero();
    }
    JsonNode report = mergeShares(directory, "power-loss");
    assertThat(report.path("errors")).isEmpty();
    assertThat(report.path("original_node_count").asInt()).isEqualTo(1);
    assertThat(ShareResult.readFile(directory.resolve("result-1")).logs().get(0).samples())
        .extracting(ShareLog.Sample::second)
        .startsWith(0)
        .endsWith(3);
  }

  /** Runs a share as a process, and kills it and its nodes once it has saved {@code resultFile}. */
  private static void runUntilFirstResult(String[] arguments, Path resultFile) throws Exception {
    Path logFile = resultFile.resolveSibling("share.log");
    Process share =
        NodeLauncher.DEFAULT
            .createCommand(List.of(arguments))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      while (resultFile.toFile().length() == 0) {
        assertThat(share.isAlive()).as(Files.readString(logFile)).isTrue();
        Thread.sleep(50);
      }
    } finally {
      List<ProcessHandle> nodes = share.descendants().toList();
      share.destroyForcibly().waitFor();
      nodes.forEach(ProcessHandle::destroyForcibly);
      nodes.forEach(node -> node.onExit().join());
    }
  }

  private static CommandResult runMerge(Path directory, Path secondHistory, String... options) {
    String[] arguments = {
      "bench-merge",
      "--result=" + directory.resolve("result-0"),
      "--result=" + directory.resolve("result-1"),
      "--history=" + directory.resolve("history-0"),
      "--history=" + secondHistory
    };
    return CommandResult.runCommand(ObjectArrays.concat(arguments, options, String.class));
  }

  /** Returns the report of both shares, which has no violation, with a fault of share 1. */
  private static JsonNode mergeShares(Path directory, String faultName) throws IOException {
    CommandResult merged =
        runMerge(
            directory, directory.resolve("history-1"), "--fault=" + faultName + ":1:1:2", "--json");
    assertThat(merged.exitCode()).as("%s", merged).isZero();
    JsonNode report = new ObjectMapper().readTree(merged.output());
    assertThat(report.path("violation_count").asInt(-1)).isZero();
    return report;
  }

  private static CommandResult runShare(
      Path profile, int index, int basePort, String... extraArguments) {
    return CommandResult.runCommand(createShareArguments(profile, index, basePort, extraArguments));
  }

  private static String[] createShareArguments(
      Path profile, int index, int basePort, String... extraArguments) {
    String[] arguments = {
      "bench",
      "--profile=" + profile,
      "--warm-up=1s",
      "--client-threads=1",
      "--run-id=test",
      "--share=" + index + "/2",
      "--client-shares=1",
      "--base-port=" + basePort,
      "--data-directory=" + profile.resolveSibling("data-" + index),
      "--history=" + profile.resolveSibling("history-" + index),
      "--result=" + profile.resolveSibling("result-" + index),
      "--duration=" + (profile.endsWith("outage.toml") ? "8s" : "3s")
    };
    return ObjectArrays.concat(arguments, extraArguments, String.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --scale=0                 | scale must be in (0, 100], got 0
          --duration=10ms           | duration must be between 1 s and 1 day
          --share=2/2               | share index must be in [0, 2), got 2
          --share=1/2               | --share needs --run-id or --start-at
          --start-at=5              | --start-at must be within the next day
          --client-shares=2         | client share count must be between 1 and 1, got 2
          --separate-clients        | --separate-clients needs --invite, and --client-shares
          --resume                  | --resume needs --result
          --run-id=a/b              | run ID must be
          --scale=5                 | node count must be between 1 and 2000
          """)
  void rejectsABadOptionBeforeStartingAnyNode(String option, String expectedMessage) {
    CommandResult result = CommandResult.runCommand("bench", "--profile=standard", option);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains(expectedMessage);
  }
}
