package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnavailableException;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.LocalCluster;
import org.quorate.testkit.cluster.NodeLauncher;

/** Three node processes get SIGKILL, and the usual tools change their files (R7). */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class RestoredFilesProcessTest {
  private static final String KEY = "drill";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** Exceeds the wait for a silent owner. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(20);

  @TempDir private Path root;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            ClusterLayout.createOnFreePorts(root, InetAddress.getLoopbackAddress(), 3),
            new NodeLauncher(List.of(), List.of("--eligibility-delay=2s"), List.of()),
            null);
    cluster.waitUntilReady(TIMEOUT);
    writeValue("free");
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a ../backup/. .",
        "tar -C ../backup -c . | tar -x",
        "rsync -a --inplace ../backup/ .",
        "rsync -a ../backup/ ."
      })
  void restoredVoterServesNothingUntilOtherVoterReturns(String restoreCommand) throws Exception {
    cluster.killNode(2);
    cluster.pauseNode(0);
    runShell(0, "cp -a . ../backup");
    cluster.resumeNode(0);
    // rsync skips a file whose modification time is in the same second.
    TimeUnit.SECONDS.sleep(1);
    writeValue("ada");
    killAllNodes();

    runShell(0, restoreCommand);
    startNodes(0, 2);

    assertThat(pollValue(OUTAGE_DURATION)).isEmpty();
    startNodes(1);
    assertThat(pollValue(TIMEOUT)).hasValue("ada");
  }

  @Test
  void servesNothingAfterRestoreInPlaceOfEveryOwner() throws Exception {
    killAllNodes();
    for (int index = 0; index < 3; index++) {
      runShell(index, "cp -a . ../backup-" + index);
    }
    startNodes(0, 1, 2);
    cluster.waitUntilReady(TIMEOUT);
    writeValue("ada");
    killAllNodes();

    for (int index = 0; index < 3; index++) {
      runShell(index, "rsync -a --inplace --delete ../backup-" + index + "/ .");
    }
    startNodes(0, 1, 2);

    assertThat(pollValue(OUTAGE_DURATION)).isEmpty();
  }

  @Test
  void servesAfterChownOfEveryOwnerAndThenAfterPowerCutWithLostOwner() throws Exception {
    killAllNodes();
    runShell(0, "chown -R $(id -u) ..");
    startNodes(0, 1, 2);
    cluster.waitUntilReady(TIMEOUT);
    writeValue("ada");

    killAllNodes();
    startNodes(0, 2);

    assertThat(pollValue(TIMEOUT)).hasValue("ada");
  }

  /** Also waits, because a change within a second of the last write leaves no evidence. */
  private void killAllNodes() throws Exception {
    cluster.killAllNodes();
    TimeUnit.MILLISECONDS.sleep(1_100);
  }

  private void startNodes(int... indexes) throws IOException {
    for (int index : indexes) {
      cluster.restartNode(index);
    }
  }

  private void writeValue(String value) throws IOException {
    try (QuorateClient client = QuorateClient.connect(cluster.getInvite())) {
      TransactionRequest request = TransactionRequest.newBuilder().put(KEY, value).build();
      assertThat(client.commit(client.createTransactionId(), request))
          .isInstanceOf(TransactionResult.Committed.class);
    }
  }

  /** Returns the first value that a read gets, or nothing if each fails for {@code duration}. */
  private Optional<String> pollValue(Duration duration) throws IOException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (true) {
      try (QuorateClient client = QuorateClient.connect(cluster.getInvite())) {
        return Optional.of(client.getSnapshot(KEY).get(KEY).getString());
      } catch (UnavailableException exception) {
        if (System.nanoTime() > deadlineNanos) {
          return Optional.empty();
        }
      }
    }
  }

  private void runShell(int nodeIndex, String command) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", command)
            .directory(cluster.getLayout().getNodeDirectory(nodeIndex).toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(process.getInputStream()).hasContent("");
    assertThat(process.waitFor()).isZero();
  }
}
