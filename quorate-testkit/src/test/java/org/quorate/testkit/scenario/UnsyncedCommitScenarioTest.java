package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.NodeState.getStoredRecord;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.PageRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The owners of a record lose their unsynced writes, and the decision shard is revived. */
class UnsyncedCommitScenarioTest extends ShardedScenario {
  private static final String KEY_SUFFIX = "key";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivalAfterCrashLowersNoVersionThatWasRead(boolean isListing) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    String partition = findRemotePartition();
    String key = partition + KEY_SUFFIX;
    List<SimulatedNode> owners = cluster.getOwners(key);
    writeRecords(Map.of(key, "10"));
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    // The first read syncs the bound of the read marks, so the second needs no sync for them.
    readVersion(reader, partition, isListing);
    runSeconds(1);
    dropMessages(
        matchRecipients(decisionOwners.subList(4, 7))
            .and(Messages.COMMIT_PROTOCOL.or(Messages.OUTCOME)));
    assertCommitted(
        startCommit(
            writer, createRemoteId(writer), TransactionRequest.newBuilder().put(key, "7").build()));
    waitUntil(() -> owners.stream().allMatch(node -> getStoredRecord(node, key).getVersion() == 2));
    assertThat(readVersion(reader, partition, isListing)).isEqualTo(2);
    cluster.getClients().forEach(SimulatedClient::crash);
    decisionOwners.subList(0, 4).forEach(SimulatedNode::crash);
    owners.forEach(node -> node.rollBackDisk(node.captureDisk()));
    runSeconds(1);
    removeNetworkFaults();
    owners.forEach(SimulatedNode::start);
    runSeconds(30);

    recoverShards();

    assertThat(readVersion(addClient(), partition, isListing)).isEqualTo(2);
  }

  private String findRemotePartition() {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "item/" + index + "/~/")
        .filter(
            prefix -> Collections.disjoint(cluster.getOwners(prefix + KEY_SUFFIX), decisionOwners))
        .findFirst()
        .orElseThrow();
  }

  private static long readVersion(SimulatedClient client, String partition, boolean isListing) {
    String key = partition + KEY_SUFFIX;
    var records =
        isListing
            ? client
                .startPageRead(new PageRequest(partition, 1, null))
                .awaitResult()
                .orElseThrow()
                .records()
            : client.readSnapshot(List.of(key));
    return records.get(key).getVersion();
  }
}
