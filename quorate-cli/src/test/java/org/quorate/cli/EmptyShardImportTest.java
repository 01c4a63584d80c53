package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.status.NetworkStatus;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ReviveReply;

/** Imports into shards that a revival has created empty without the floors of their lost route. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class EmptyShardImportTest extends EmbeddedNetwork {
  private static final String KEY = "initial/0";

  /** From before the first revival. */
  private Path firstExport;

  /** From after the first revival. */
  private Path secondExport;

  @BeforeEach
  void exportBeforeAndAfterRevival() throws IOException {
    startNetwork(3);
    firstExport = exportRecords("first.jsonl");
    createEmptyShard();
    importRecords(firstExport);
    putValue("second");
    secondExport = exportRecords("second.jsonl");
  }

  @Test
  void olderExportRaisesVersionAfterEmptyShardsWithoutKnownRoute() throws IOException {
    createEmptyShard();
    importRecords(secondExport);
    putValue("later");
    long lostVersion = readRecord().getVersion();

    importRecords(selectRecords(secondExport));
    assertThat(readRecord().getString()).isEqualTo("later");

    createEmptyShard();
    importRecords(firstExport);
    assertThat(readRecord().getVersion()).isGreaterThan(lostVersion);
  }

  @Test
  void laterExportReplacesRecordThatWasImportedWithoutFloors() throws IOException {
    putValue("third");
    Path thirdExport = exportRecords("third.jsonl");
    createEmptyShard();

    importRecords(selectRecords(secondExport));
    importRecords(thirdExport);

    assertThat(readRecord().getString()).isEqualTo("third");
  }

  private void createEmptyShard() throws IOException {
    QuorateNode spare = startNode(root.resolve("network/node-" + nodes.size()), 0);
    invite = invite.withBootstrapAddresses(List.of("127.0.0.1:" + spare.getListenPort()));
    Files.writeString(root.resolve("invite"), invite.encode());
    List<QuorateNode> owners = List.copyOf(nodes);
    nodes.add(spare);
    // The spare node looks up the route for this client.
    readRecord();
    owners.parallelStream().forEach(QuorateNode::close);
    waitUntil(this::mergeShardWithoutFloors);
    runCommand(ExitCodes.SUCCESS, "recover", getInviteOption(), "--wait=0s", "--yes");
  }

  private boolean mergeShardWithoutFloors() {
    NetworkStatus status = getStatus();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(status, /* createsEmpty= */ true));
    Configuration.Builder configuration = plan.configuration().toBuilder();
    configuration.setRoute(
        configuration.getRoute().toBuilder().clearVersionFloor().clearEarlierVersionFloors());
    RevivalPlan planWithoutFloors =
        new RevivalPlan(
            configuration.build(),
            plan.lostRoute(),
            plan.missingOwners(),
            plan.survivors(),
            plan.divergedPeers(),
            plan.hasOnlyFormerOwners(),
            plan.isNetworkKnown());
    try (QuorateClient client = QuorateClient.connect(invite)) {
      return client
          .getOperatorCalls()
          .reviveShards(status, List.of(planWithoutFloors))
          .contains(ReviveReply.Result.DONE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path exportRecords(String fileName) {
    Path file = root.resolve(fileName);
    runCommand(ExitCodes.SUCCESS, "export", getInviteOption(), file.toString());
    return file;
  }

  private void importRecords(Path file) {
    runCommand(
        ExitCodes.SUCCESS, "import", getInviteOption(), "--overwrite-older", file.toString());
  }

  /** Returns a file with the records of {@code export}, and without its first and last line. */
  private Path selectRecords(Path export) throws IOException {
    List<String> lines = Files.readAllLines(export);
    return Files.write(root.resolve("selection.jsonl"), lines.subList(1, lines.size() - 1));
  }

  private void putValue(String value) {
    runCommand(ExitCodes.SUCCESS, "put", getInviteOption(), KEY, value);
  }

  private VersionedValue readRecord() throws IOException {
    try (QuorateClient client = QuorateClient.connect(invite)) {
      return client.getRecord(KEY);
    }
  }

  private String getInviteOption() {
    return "--invite=" + root.resolve("invite");
  }
}
