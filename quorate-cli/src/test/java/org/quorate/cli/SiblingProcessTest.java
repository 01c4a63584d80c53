package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.ShardStatus;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.NodeLauncher;

/** {@code quorate node --nodes N} on the directory of a single-node network. */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiblingProcessTest {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final List<String> KEYS =
      IntStream.range(0, 32).mapToObj(index -> "key/" + index).toList();

  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path root;
  private Path directory;
  private int basePort;

  @BeforeEach
  void createNetwork() throws IOException {
    directory = root.resolve("machine");
    basePort =
        ClusterLayout.createOnFreePorts(root, InetAddress.getLoopbackAddress(), 3).basePort();
    verifySuccess(
        "init",
        "--single-node",
        "--eligibility-delay=1s",
        "--data-directory=" + directory,
        "--listen=127.0.0.1:" + basePort);
  }

  @AfterEach
  void killProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void keepsRecordsThroughGrowthCrashAdoptionAndLeave() throws Exception {
    Process single = startNodes(1);
    writeValues();
    stopProcess(single);

    Process grown = startNodes(2);
    verifyRecords(/* ownerCount= */ 2);
    grown.destroyForcibly().waitFor();

    Process restarted = startNodes(2);
    verifyRecords(/* ownerCount= */ 2);
    stopProcess(restarted);

    directory = copyDirectory(root.resolve("backup"));
    verifySuccess("recover", "--yes", "--data-directory=" + directory);
    Process adopted = startNodes(2);
    verifyRecords(/* ownerCount= */ 2);

    startOtherMachine();
    verifySuccess("leave", "--data-directory=" + directory);
    assertThat(adopted.waitFor()).isZero();
    assertThat(directory.resolve("sibling-1/retired")).exists();
    verifyValuesAtOtherMachine();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TERM", "HUP"})
  void signalWhileSiblingsStartKeepsFoundingPermit(String signalName) throws Exception {
    directory = root.resolve("founder");
    verifySuccess("init", "--data-directory=" + directory, "--listen=127.0.0.1:" + basePort);
    Process process =
        NodeLauncher.DEFAULT
            .createCommand(List.of(formatArguments(3)))
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("founder.log").toFile())
            .start();
    processes.add(process);
    while (Files.exists(directory.resolve("founding")) && process.isAlive()) {
      Thread.sleep(1);
    }

    new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + process.pid()).start().waitFor();

    assertThat(process.waitFor()).isZero();
    assertThat(directory.resolve("founding")).exists();
  }

  @Test
  void lowersNodeCountOnlyAfterSiblingHasLeft() throws Exception {
    Process first = startNodes(2);
    waitForOwners(2);

    CommandResult refusal = runCommand(formatArguments(1));
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.errors())
        .contains("quorate leave --data-directory " + directory.resolve("sibling-1"));

    verifySuccess("leave", "--data-directory=" + directory.resolve("sibling-1"));
    waitForOwners(1);
    stopProcess(first);
    Process second = startNodes(1);
    waitForOwners(1);
    stopProcess(second);
    startNodes(2);
    waitForOwners(2);
  }

  @Test
  void leaveRetiresSiblingThatRestartHasReplaced() throws Exception {
    Process first = startNodes(2);
    waitForOwners(2);
    writeValues();
    startOtherMachine();
    Writer errors =
        new StringWriter() {
          private boolean hasRestarted;

          @Override
          public void write(String text, int offset, int length) {
            super.write(text, offset, length);
            if (!hasRestarted && text.startsWith("Retired")) {
              hasRestarted = true;
              first.destroyForcibly().onExit().join();
              assertDoesNotThrow(() -> startNodes(2));
              assertThat(directory.resolve("sibling-1/store")).exists();
            }
          }
        };

    int exitCode =
        QuorateCommand.executeCommand(
            new PrintWriter(Writer.nullWriter()),
            new PrintWriter(errors),
            "leave",
            "--data-directory=" + directory);

    assertThat(exitCode).as("%s", errors).isZero();
    assertThat(errors.toString().lines()).filteredOn(line -> line.startsWith("Retired")).hasSize(2);
    assertThat(directory.resolve("sibling-1/store")).doesNotExist();
    verifyValuesAtOtherMachine();
  }

  @Test
  void siblingsLeaveAfterFirstNodeHasRetired() throws Exception {
    Process process = startNodes(2);
    waitForOwners(2);
    writeValues();
    startOtherMachine();

    new NodeRetirement(
            directory,
            null,
            Duration.ofMinutes(4),
            /* allowsLowerFaultTolerance= */ false,
            new PrintWriter(Writer.nullWriter()))
        .retireNode(/* machineStays= */ false);

    assertThat(process.waitFor()).isZero();
    assertThat(directory.resolve("sibling-1/retired")).exists();
    verifyValuesAtOtherMachine();
  }

  /** The records take more than a third of the limit. */
  @Test
  void raisesNodeCountUnderDiskLimit() throws Exception {
    Process single = startProcess(ObjectArrays.concat(formatArguments(1), "--disk-limit=14M"));
    try (QuorateClient client = connectClient()) {
      for (int index = 0; index < 80; index++) {
        String key = "photo/" + index;
        assertThat(
                client
                    .runTransaction(transaction -> transaction.put(key, "x".repeat(65_536)))
                    .isCommitted())
            .isTrue();
      }
    }
    stopProcess(single);

    startProcess(ObjectArrays.concat(formatArguments(3), "--disk-limit=14M"));

    waitForOwners(3);
    writeValues();
  }

  @Test
  void refusesLeaveOfSiblingWhileFirstNodeIsStopped() throws Exception {
    stopProcess(startNodes(2));

    CommandResult refusal =
        runCommand("leave", "--timeout=2s", "--data-directory=" + directory.resolve("sibling-1"));

    assertThat(refusal.errors()).contains("Run that node with its previous --nodes");
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(directory.resolve("sibling-1/retired")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLeaveOfCopiedSiblingWhileOriginalRuns(boolean hasHardLinks) throws Exception {
    startNodes(2);
    waitForOwners(2);
    Path copy = root.resolve("copy");
    for (String name : List.of("", "sibling-1")) {
      Path target = Files.createDirectories(copy.resolve(name));
      try (Stream<Path> files = Files.list(directory.resolve(name))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Path duplicate = target.resolve(file.getFileName());
          if (hasHardLinks) {
            Files.createLink(duplicate, file);
          } else {
            Files.copy(file, duplicate);
          }
        }
      }
    }

    CommandResult refusal =
        runCommand("leave", "--timeout=60s", "--data-directory=" + copy.resolve("sibling-1"));

    assertThat(directory.resolve("sibling-1/retired")).doesNotExist();
    assertThat(refusal.errors()).contains("is a copy");
    assertThat(refusal.exitCode()).isNotZero();
  }

  /** The node has the heap of one of 8 siblings under -Xmx512m. */
  @Test
  @ExpectedToFail(
      value = "checked-appends-exceed-lock-limits",
      withExceptions = KnownBugError.class)
  void commitsCheckedAppendsWithinLimitOnSmallHeap() throws Exception {
    startProcess(new NodeLauncher(List.of("-Xmx64m"), List.of(), List.of()), formatArguments(1));
    try (QuorateClient connected = connectClient()) {
      QuorateClient client = connected.withTimeout(Duration.ofMinutes(2));
      TransactionRequest.Builder appends = TransactionRequest.newBuilder();
      for (String key : KEYS) {
        assertThat(
                client
                    .runTransaction(transaction -> transaction.put(key, key + "x".repeat(250_000)))
                    .isCommitted())
            .isTrue();
        appends.expect(key, 1).append(key, "y");
      }

      TransactionResult result = client.commit(client.createTransactionId(), appends.build());

      KnownBugError.throwIf(
          result instanceof TransactionResult.Refused refused
              && refused.reason() == RefusalReason.UNAVAILABLE);
      assertThat(result).isInstanceOf(TransactionResult.Committed.class);
    }
  }

  @Test
  void rejectsNodeCountOutOfRange() {
    assertThat(runCommand(formatArguments(0)).errors()).contains("from 1 to 16, got 0");
    assertThat(runCommand(formatArguments(17)).errors()).contains("from 1 to 16, got 17");
  }

  @Test
  void offsetsEveryPortButZero() {
    assertThat(NodeOptions.offsetPorts("192.0.2.1:7000,[2001:db8::7]:7100,example.org:0", 3))
        .isEqualTo("192.0.2.1:7003,[2001:db8::7]:7103,example.org:0");
  }

  private String[] formatArguments(int nodeCount) {
    return new String[] {
      "node",
      "--nodes=" + nodeCount,
      "--data-directory=" + directory,
      "--listen=127.0.0.1:" + basePort
    };
  }

  private Process startNodes(int nodeCount) throws IOException {
    return startProcess(formatArguments(nodeCount));
  }

  private Process startProcess(String... arguments) throws IOException {
    return startProcess(NodeLauncher.DEFAULT, arguments);
  }

  /** Returns once the nodes of the process have started. */
  private Process startProcess(NodeLauncher launcher, String... arguments) throws IOException {
    ProcessBuilder builder = launcher.createCommand(List.of(arguments));
    builder.command().add("--exit-on-end-of-input");
    Path log = root.resolve(processes.size() + ".log");
    Process process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    processes.add(process);
    while (!Files.readString(log).contains("Started node")) {
      assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return process;
  }

  private static void stopProcess(Process process) throws InterruptedException {
    process.toHandle().destroy();
    assertThat(process.waitFor()).isZero();
  }

  private static void verifySuccess(String... arguments) {
    CommandResult result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private void startOtherMachine() throws IOException {
    startProcess(
        "node",
        "--data-directory=" + root.resolve("other"),
        "--listen=127.0.0.1:" + (basePort + 2),
        "--invite=" + directory.resolve("invite"));
    try (QuorateClient client = connectClient()) {
      while (client.getNetworkStatus().nodes().stream()
          .noneMatch(
              node -> node.isEligible() && node.peer().address().getPort() == basePort + 2)) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private void verifyValuesAtOtherMachine() throws IOException {
    try (QuorateClient client =
        QuorateClient.connect(
            InviteOption.readInvite(root.resolve("other/invite"))
                .withBootstrapAddresses(List.of("127.0.0.1:" + (basePort + 2))))) {
      verifyValues(client);
    }
  }

  private void writeValues() throws IOException {
    try (QuorateClient client = connectClient()) {
      assertThat(
              client
                  .runTransaction(transaction -> KEYS.forEach(key -> transaction.put(key, key)))
                  .isCommitted())
          .isTrue();
    }
  }

  private void verifyRecords(int ownerCount) throws IOException {
    waitForOwners(ownerCount);
    try (QuorateClient client = connectClient()) {
      verifyValues(client);
    }
  }

  private static void verifyValues(QuorateClient client) {
    var snapshot = client.getSnapshot(KEYS);
    assertThat(KEYS).allMatch(key -> key.equals(snapshot.get(key).getString()));
  }

  private void waitForOwners(int ownerCount) throws IOException {
    try (QuorateClient client = connectClient()) {
      List<ShardStatus> shards;
      do {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        shards = client.getNetworkStatus().shards();
      } while (!shards.stream().allMatch(ShardStatus::isAtTarget)
          || shards.stream().map(shard -> shard.route().owners()).distinct().count() != ownerCount);
    }
  }

  private QuorateClient connectClient() throws IOException {
    return QuorateClient.connect(InviteOption.readInvite(directory.resolve("invite")));
  }

  private Path copyDirectory(Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(directory.relativize(path)));
      }
    }
    return target;
  }
}
