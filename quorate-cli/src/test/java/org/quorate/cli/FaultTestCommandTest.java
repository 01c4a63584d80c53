package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short fault test. It needs no root access. */
@Tag("slow")
class FaultTestCommandTest {
  /** The load continues until these are certain to be positive, whatever the scheduling. */
  private static final List<String> WORKLOAD_COUNTS =
      List.of(
          "results.committed",
          "results.unknown",
          "same_id_retries",
          "checks.balance_sums",
          "clients.killed_processes",
          "settled_unprompted.aborted");

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsPromisesWhileNodeAndClientProcessesFail(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    runFaultTest(
        directory,
        "KILL_ALL_AND_LOSE_DISKS,PARTITION_SIDES,FULL_DISK_ALL,KILL_MINORITY,"
            + "PAUSE_MINORITY,RESTORE,BAD_DATAGRAMS,MEMBER_FLOOD,OUTSIDER_FLOOD",
        "node_logs.roles_resumed",
        "node_logs.stores_found_copied");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsPromisesWhileStoresAreCorruptOrRestoredInPartition(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    runFaultTest(directory, "CORRUPT,RESTORE_IN_PARTITION", "node_logs.stores_found_corrupt");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsPromisesWithSiblingsAndInRestoredExport(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    runFaultTest(
        directory,
        List.of("--nodes=3", "--siblings=3"),
        "KILL_ALL,KILL_MINORITY,PARTITION_MINORITY,RESTORE_EXPORT",
        "restore.retries");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void servesWhileZoneOrAllVolunteersAreDown(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    runFaultTest(directory, List.of("--nodes=6"), "KILL_ALL,KILL_ZONE,KILL_VOLUNTEERS");
  }

  @Test
  void rejectsClusterWithoutMinority() {
    CommandResult result = CommandResult.runCommand("fault-test", "--nodes=2");

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains("node count must be between 3 and 30, got 2");
  }

  private static void runFaultTest(Path directory, String faults, String... faultCounts) {
    runFaultTest(directory, List.of("--nodes=5"), faults, faultCounts);
  }

  private static void runFaultTest(
      Path directory, List<String> nodeArguments, String faults, String... faultCounts) {
    List<String> arguments =
        Lists.newArrayList(
            "fault-test",
            "--fault-duration=2s",
            "--faults=" + faults,
            "--data-directory=" + directory);
    arguments.addAll(nodeArguments);
    CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));

    assertThat(result.exitCode()).as(result.output() + result.errors()).isZero();
    for (String count : Iterables.concat(WORKLOAD_COUNTS, List.of(faultCounts))) {
      assertThat(result.output()).containsPattern(count + " +[1-9]");
    }
    assertThat(
            CommandResult.runCommand("check", directory.resolve("history.jsonl").toString())
                .exitCode())
        .isZero();
  }
}
