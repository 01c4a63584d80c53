package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.http.QuorateHttpClient;
import org.quorate.testcluster.TestCluster;
import org.quorate.testkit.cluster.ClusterLayout;

/** The commands against node processes that the launcher script starts on loopback. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ClusterEndToEndTest {
  private final List<Process> processes = new ArrayList<>();
  @TempDir Path directory;
  private Path launcher;
  private Path network;

  /** Installs the launcher beside a jar that only points to the test's class path. */
  @BeforeEach
  void installLauncher() throws IOException {
    network = directory.resolve("my network");
    launcher = Files.createDirectories(directory.resolve("my install/bin")).resolve("quorate");
    Files.copy(Path.of("src/main/sh/quorate"), launcher, StandardCopyOption.COPY_ATTRIBUTES);
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.MAIN_CLASS, QuorateCommand.class.getName());
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectories(directory.resolve("my install/lib")).resolve("quorate.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(ClusterEndToEndTest::stopProcess);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"})
  void startsDespiteCollectorOfEnvironment(String variable) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(launcher.toString(), "--version").redirectErrorStream(true);
    builder.environment().put(variable, "-XX:+UseG1GC");
    Process process = builder.start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void watchExitsOnSigtermWhileItsPipeIsFull() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster
          .connectClient()
          .runTransaction(transaction -> transaction.put("photo", "x".repeat(250_000)));
      ProcessBuilder builder = new ProcessBuilder(launcher.toString(), "watch", "photo");
      builder.environment().put("QUORATE_INVITE", cluster.getInvite().encode());
      Process watch = builder.start();
      try {
        assertThat(watch.getInputStream().read()).isPositive();

        // Unlike Process.destroy, this leaves the pipe open.
        watch.toHandle().destroy();

        assertThat(watch.waitFor(60, TimeUnit.SECONDS)).isTrue();
      } finally {
        watch.destroyForcibly();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientAndGatewayStageCommitsUnlessDisabled(boolean isStaged) throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      String invite = cluster.getInvite().encode();
      ProcessBuilder builder =
          new ProcessBuilder(launcher.toString(), "gateway", "--listen=127.0.0.1:0");
      if (!isStaged) {
        builder.command().add("--no-staged-commits");
      }
      builder.environment().put("QUORATE_INVITE", invite);
      Process gateway = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
      processes.add(gateway);
      URI uri = URI.create(gateway.inputReader().readLine());
      QuorateClient udp = cluster.connectClient(ClientOptions.DEFAULT.withStagedCommits(isStaged));

      try (QuorateHttpClient http = QuorateHttpClient.connect(List.of(uri), invite)) {
        for (RecordClient client : List.of(udp, http)) {
          long earlierCount = countStagedProposals(udp);
          TransactionRequest put = TransactionRequest.newBuilder().put("drill", "lent").build();

          assertThat(client.commit(client.createTransactionId(), put).isCommitted()).isTrue();
          assertThat(countStagedProposals(udp) > earlierCount).isEqualTo(isStaged);
        }
      }
    }
  }

  private static long countStagedProposals(QuorateClient client) {
    return client
        .getNetworkStatus()
        .nodes()
        .get(0)
        .reply()
        .getCountersOrDefault("staged_proposals", 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "gateway"})
  void serverExitsOnSigtermWhileItsStandardErrorIsFull(String command) throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      ProcessBuilder builder =
          new ProcessBuilder(launcher.toString(), command, "--listen=127.0.0.1:0");
      if (command.equals("node")) {
        builder.command().add("--data-directory=" + network);
      }
      builder.environment().put("QUORATE_INVITE", cluster.getInvite().encode());
      Process server = builder.start();
      processes.add(server);
      assertThat(server.errorReader().lines().filter(line -> line.contains(" network ")).findAny())
          .isPresent();
      processes.add(
          new ProcessBuilder("cat", "/dev/zero")
              .redirectOutput(new File("/proc/" + server.pid() + "/fd/2"))
              .start());
      // A pipe has 16 pages, and cat fills each one that it begins.
      while (server.getErrorStream().available() <= 15 * 4096) {
        Thread.sleep(10);
      }

      server.toHandle().destroy();

      assertThat(server.waitFor(120, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void runsClientCommandsAndReportsLostQuorum() throws Exception {
    startCluster(3, "--base-port=" + findFreePorts());
    String id = runClientCommand(ExitCodes.SUCCESS, "new-id").strip();
    String booking =
        Files.writeString(
                directory.resolve("booking.json"),
                """
                {"expect": {"drill": 1}, "put": {"drill": "booked"}, "add": {"ada": {"delta": -20}}}
                """)
            .toString();
    Path stateDirectory = directory.resolve("state");
    runClientCommand(
        ExitCodes.SUCCESS, "put", "--state-directory=" + stateDirectory, "drill", "free");
    assertThat(stateDirectory).isDirectoryContaining("glob:**/routes-*");
    runClientCommand(ExitCodes.SUCCESS, "txn", "--id", id, booking);
    runClientCommand(ExitCodes.SUCCESS, "txn", "--id", id, booking);
    assertThat(runClientCommand(ExitCodes.REFUSED, "txn", "--json", booking))
        .contains("\"reason\":\"conflict\"");
    assertThat(runClientCommand(ExitCodes.USAGE, "put", "--json", "--id", id, "other", "x"))
        .contains("\"error\":\"id_reused\"");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "time", "--json")).contains("\"time_ms\":");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "outcome", id)).startsWith("committed");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "get", "drill", "ada"))
        .isEqualTo("drill\t2\tbooked\nada\t1\t-20\n");

    String abortedId = runClientCommand(ExitCodes.SUCCESS, "new-id").strip();
    assertThat(runClientCommand(ExitCodes.REFUSED, "outcome", abortedId)).startsWith("aborted");
    runClientCommand(ExitCodes.REFUSED, "delete", "--id", abortedId, "drill");
    runClientCommand(ExitCodes.SUCCESS, "delete", "drill");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "get", "--json", "drill"))
        .isEqualTo("{\"records\":[{\"key\":\"drill\",\"version\":3,\"value\":null}]}\n");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "locate", "drill").lines())
        .filteredOn(line -> line.startsWith("owner "))
        .hasSize(3);
    assertThat(runClientCommand(ExitCodes.SUCCESS, "status", "--json"))
        .contains("\"reachable_node_count\":3", "\"shards_without_quorum\":[]");
    assertUtf8SurvivesAsciiLocale();

    for (int index : List.of(1, 2)) {
      ProcessHandle node = findNodeProcess(index);
      node.destroyForcibly();
      node.onExit().join();
    }
    assertThat(runClientCommand(ExitCodes.ERROR, "status", "--timeout=6s"))
        .contains("shard (root): no quorum; 1 of 3 owners active");
    assertThat(runClientCommand(ExitCodes.REFUSED, "put", "--timeout=4s", "drill", "free"))
        .contains("(unavailable)");
  }

  @Test
  void keepsRecordsWhenReopenedWithOtherNodeCounts() throws Exception {
    Process cluster = startCluster(1, "--base-port=" + findFreePorts());
    runClientCommand(ExitCodes.SUCCESS, "put", "drill", "booked");
    Process rival = startClusterProcess(1);
    assertThat(rival.waitFor()).isEqualTo(ExitCodes.ERROR);
    assertThat(directory.resolve("errors.log")).content().contains("in use by another process");

    ProcessHandle node = findNodeProcess(0);
    assertThat(stopProcess(cluster)).isZero();
    assertThat(node.isAlive()).isFalse();

    int basePort = findFreePorts();
    cluster = startCluster(3, "--base-port=" + basePort);
    assertThat(runClientCommand(ExitCodes.SUCCESS, "locate", "drill").lines()).hasSize(1 + 3);
    assertThat(stopProcess(cluster)).isZero();

    startCluster(1);
    assertThat(runClientCommand(ExitCodes.SUCCESS, "get", "drill")).isEqualTo("drill\t1\tbooked\n");
    assertThat(runClientCommand(ExitCodes.SUCCESS, "locate", "drill").lines()).hasSize(1 + 1);
    assertThat(InviteOption.readInvite(network.resolve("invite")).getBootstrapAddresses())
        .containsExactly("127.0.0.1:" + basePort);
  }

  private int findFreePorts() throws IOException {
    return ClusterLayout.createOnFreePorts(network, InetAddress.getLoopbackAddress(), 3).basePort();
  }

  /** The shell makes the bytes, because this JVM's own locale may be unable to pass them. */
  private void assertUtf8SurvivesAsciiLocale() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "text=$(printf 'b\\303\\274ro'); \"$0\" put $text $text && \"$0\" get $text",
            launcher.toString());
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("QUORATE_INVITE", Files.readString(network.resolve("invite")));

    byte[] output = builder.redirectErrorStream(true).start().getInputStream().readAllBytes();

    assertThat(new String(output, UTF_8)).endsWith("büro\t1\tbüro\n");
  }

  private Process startCluster(int nodeCount, String... options) throws IOException {
    Process cluster = startClusterProcess(nodeCount, options);
    String firstLine = cluster.inputReader().readLine();
    assertThat(firstLine).as(Files.readString(directory.resolve("errors.log"))).isEqualTo("ready");
    return cluster;
  }

  private Process startClusterProcess(int nodeCount, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                launcher.toString(),
                "cluster",
                "--nodes=" + nodeCount,
                "--data-directory=" + network));
    command.addAll(List.of(options));
    Process process =
        new ProcessBuilder(command)
            .redirectError(
                ProcessBuilder.Redirect.appendTo(directory.resolve("errors.log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private ProcessHandle findNodeProcess(int index) throws IOException {
    String pid = Files.readString(network.resolve("node-" + index + ".pid")).strip();
    return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
  }

  private String runClientCommand(int expectedExitCode, String... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--invite=" + network.resolve("invite")))
                .toArray(String[]::new));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result.output();
  }

  /** Sends SIGTERM and returns the exit code. */
  private static int stopProcess(Process process) {
    process.destroy();
    return process.onExit().join().exitValue();
  }
}
