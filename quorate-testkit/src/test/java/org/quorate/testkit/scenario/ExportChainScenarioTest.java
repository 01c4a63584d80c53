package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;

/** The changes since an export are refused if the network may have lost commits of that export. */
class ExportChainScenarioTest extends Scenario {
  private @Nullable ExportSummary latestSummary;

  @ParameterizedTest
  @CsvSource({"PT0S", "-PT10M"})
  void refusesChangesAcrossRestore(Duration clockOffset) {
    startCluster(3, createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    writeRecords(Map.of(KEY, "9"));
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    restoreCluster(images, clockOffset);

    verifyNewChain();
  }

  /** C has missed the exported commit, and its store needs no adoption. */
  @Test
  void refusesChangesAcrossRestoreWithUnadoptedProposer() {
    startCluster(3, createSettings().withoutInvariantChecks());
    long epoch = getRoute().getEpoch();
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(List.of(nodeA, nodeB), SimulatedNode::captureDisk);
    dropMessages(Messages.ELECTION.and(Messages.matchSenders(nodeA, nodeB)));
    nodeC.crash();
    writeRecords(Map.of(KEY, "9"));
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();

    images.forEach(SimulatedNode::restoreFiles);
    images.keySet().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntil(() -> getRoute().getEpoch() > epoch);
    cluster.waitUntilSettled();

    verifyNewChain();
  }

  @Test
  void refusesChangesAcrossRevival() {
    startCluster(3, createSettings().withoutInvariantChecks());
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    nodeA.crash();
    nodeB.crash();
    runSeconds(15);
    SimulatedClient operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    runSeconds(15);

    verifyNewChain();
  }

  @Test
  void refusesChangesAcrossSecondRestoreOfOneBackup() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    restoreCluster(images, Duration.ZERO);
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();

    restoreCluster(images, Duration.ofMinutes(-10));

    verifyNewChain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exportsChangesAcrossRestartOfAllNodes(boolean wasRestored) {
    startCluster(3, wasRestored ? createSettings().withoutInvariantChecks() : createSettings());
    if (wasRestored) {
      restoreCluster(Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk), Duration.ZERO);
    }
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(60);

    assertThat(exportChanges()).isNull();
  }

  @Test
  void exportsChangesSinceExportBetweenTwoRestarts() {
    startCluster(3);
    cluster.getNodes().forEach(SimulatedNode::restart);
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    assertThat(exportChanges()).isNull();

    cluster.getNodes().forEach(SimulatedNode::restart);

    assertThat(exportChanges()).isNull();
  }

  @Test
  void refusesChangesSinceExportOfLaterResumptionOfSameEpoch() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    cluster.getNodes().forEach(SimulatedNode::restart);
    runSeconds(30);
    Map<SimulatedNode, DiskImage> chosenImages =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    rollBackCluster(images);
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();

    rollBackCluster(chosenImages);

    verifyNewChain();
  }

  /** Both chains resume one epoch within seconds, and the export is the fork's first request. */
  @Test
  void refusesChangesSinceExportOfConcurrentResumption() {
    startCluster(3, createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> images =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    cluster.getNodes().forEach(SimulatedNode::restart);
    assertCommitted(startCommit(createBlindPut("9")));
    Map<SimulatedNode, DiskImage> chosenImages =
        Maps.toMap(cluster.getNodes(), SimulatedNode::captureDisk);
    long chosenMillis = cluster.getQueue().getMillis();
    images.forEach(SimulatedNode::rollBackDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    assertThat(cluster.getQueue().getMillis() - chosenMillis).isLessThan(10_000);

    rollBackCluster(chosenImages);

    verifyNewChain();
  }

  @Test
  void exportsChangesAcrossSplitsAndHandoffs() {
    startCluster(3);
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    cluster.addNodes(17);
    cluster.waitUntilSettled();
    assertThat(cluster.getShardMap().getEntries()).hasSizeGreaterThan(1);
    assertThat(exportChanges()).isNull();

    restartThroughHandoff(cluster.getOwners(KEY).get(0));

    assertThat(exportChanges()).isNull();
  }

  private void rollBackCluster(Map<SimulatedNode, DiskImage> images) {
    images.forEach(SimulatedNode::rollBackDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(30);
  }

  private void restoreCluster(Map<SimulatedNode, DiskImage> images, Duration clockOffset) {
    images.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(node -> node.setClockOffset(clockOffset));
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
    cluster.getNodes().forEach(SimulatedNode::start);
    runSeconds(60);
  }

  private void verifyNewChain() {
    assertThat(exportChanges()).contains("make a full export");
    assertThat(exportRecords(ExportOptions.DEFAULT)).isNull();
    assertThat(exportChanges()).isNull();
  }

  private @Nullable String exportChanges() {
    return exportRecords(ExportOptions.DEFAULT.withSince(requireNonNull(latestSummary)));
  }

  /** Returns the problem of a failed export, or null. */
  private @Nullable String exportRecords(ExportOptions options) {
    return cluster
        .addClient()
        .startExport(List.of(), () -> 0, options, summary -> latestSummary = summary)
        .awaitResult()
        .problem();
  }
}
