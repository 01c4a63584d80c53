package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.READ_REQUEST;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message.BodyCase;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedClient.ExportResult;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.transport.TransportCounters;

/** Values that travel to or from one owner only. */
@Tag("slow")
final class LargeValueScenarioTest extends Scenario {
  private static final long ONE_MEGABIT_BYTES = 125_000;
  private static final int PHOTO_COUNT = 40;
  private static final String LARGE_VALUE = createLargeValue(KEY, 200_000);

  @ParameterizedTest
  @ValueSource(ints = {4, Limits.MAX_RECORD_COUNT})
  void uploadsLargestTransactionOnceOverSlowUplink(int keyCount) {
    startDatagramCluster();
    SimulatedClient client = addClient();
    client.getHost().limitUplink(ONE_MEGABIT_BYTES);
    Map<String, String> values =
        createValues(keyCount, Limits.MAX_TRANSACTION_BYTES / keyCount - 2);
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    values.forEach(request::put);

    assertCommitted(startCommit(client, request.build()));

    assertThat(client.getCounters().getCounts().get(TransportCounters.BYTES_SENT))
        .isLessThan(2L * Limits.MAX_TRANSACTION_BYTES);
    verifyRecords(Maps.transformValues(values, value -> createValue(1, value)));
  }

  /** The minimum windows of the connections to 7 owners together exceed these uplinks. */
  @ParameterizedTest
  @ValueSource(ints = {200, 167})
  void commitsLargestTransactionOverCongestedUplink(int kilobitsPerSecond) {
    Call call = startSlowUpload(ONE_MEGABIT_BYTES * kilobitsPerSecond / 1_000);

    assertCommitted(call);
    assertThat(call.client().getCounters().getCounts().get(TransportCounters.BYTES_SENT))
        .isLessThan(2L * Limits.MAX_TRANSACTION_BYTES);
  }

  @Test
  @ExpectedToFail(value = "upload-congests-slow-uplink", withExceptions = KnownBugError.class)
  void commitsLargestTransactionOverUplinkOf32Kilobits() {
    Call call = startSlowUpload(4_000);

    KnownBugError.throwIf(
        isRefused(call, RefusalReason.ABORTED) || isRefused(call, RefusalReason.UNAVAILABLE));
    assertCommitted(call);
  }

  @Test
  void uploadsMediumValueOnce() {
    startDatagramCluster();
    SimulatedClient client = addClient();
    client.getHost().limitUplink(2 * ONE_MEGABIT_BYTES);
    String value = createLargeValue(KEY, 48 * 1_024);

    assertCommitted(startCommit(client, createBlindPut(value)));

    assertThat(client.getCounters().getCounts().get(TransportCounters.BYTES_SENT))
        .isLessThan(3L * value.length());
    verifyRecord(2, value);
  }

  @ParameterizedTest
  @ValueSource(ints = {40_000, 200_000})
  void writesAndReadsEveryValueWhileMinorityLosesHalfOfItsDatagrams(int valueBytes) {
    startDatagramCluster();
    SimulatedClient client = addClient();
    List<SimulatedHost> lossyHosts = List.of(nodeA.getHost(), nodeB.getHost(), nodeC.getHost());
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(150));
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                links
                    .withLoss(
                        lossyHosts.contains(sender) || lossyHosts.contains(recipient) ? 0.5 : 0.02)
                    .sampleDelayMicros(sender, recipient, random));

    createValues(20, valueBytes)
        .forEach(
            (key, value) -> {
              assertCommitted(
                  startCommit(client, TransactionRequest.newBuilder().put(key, value).build()));
              runSeconds(5);
              assertThat(client.readSnapshot(List.of(key)).containsValue(createValue(1, value)))
                  .isTrue();
            });
  }

  /** A source at this rate delivers one value in time, and would deliver all of them too late. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsManyValuesWhileOwnersThatAnswerFirstAreSlow(int slowCount) {
    startDatagramCluster();
    Map<String, String> values = createValues(8, 250_000);
    values.forEach((key, value) -> cluster.writeRecords(Map.of(key, value)));
    runSeconds(5);
    SimulatedClient client = addClient();
    List<SimulatedHost> slowHosts =
        cluster.getNodes().stream().limit(slowCount).map(SimulatedNode::getHost).toList();
    slowHosts.forEach(host -> host.limitUplink(60_000));
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                slowHosts.contains(sender) || slowHosts.contains(recipient) ? 10_000 : 100_000);

    Optional<Map<String, VersionedValue>> snapshot =
        client.startSnapshot(List.copyOf(values.keySet())).awaitResult();

    assertThat(snapshot.isPresent()).as("the read has succeeded").isTrue();
    assertThat(
            snapshot
                .orElseThrow()
                .equals(Maps.transformValues(values, value -> createValue(1, value))))
        .isTrue();
  }

  @Test
  void downloadsEachValueOfLargestSnapshotOnce() {
    startDatagramCluster();
    Map<String, String> values = createValues(Limits.MAX_RECORD_COUNT, Limits.MAX_VALUE_BYTES - 2);
    List<String> keys = List.copyOf(values.keySet());
    Lists.partition(keys, 4)
        .forEach(part -> cluster.writeRecords(Maps.filterKeys(values, part::contains)));
    SimulatedClient client = addClient();

    Map<String, VersionedValue> snapshot = client.readSnapshot(keys);

    // On a failure, isEqualTo would print every value.
    assertThat(snapshot.equals(Maps.transformValues(values, value -> createValue(1, value))))
        .isTrue();
    assertThat(client.getCounters().getCounts().get(TransportCounters.BYTES_RECEIVED))
        .isLessThan(2L * Limits.MAX_RECORD_COUNT * Limits.MAX_VALUE_BYTES);
    assertThat(client.getCounters().getCounts())
        .doesNotContainKey(TransportCounters.MESSAGES_OVERFLOW);
  }

  @Test
  void waitsForDownloadThatOutlastsStallLimit() {
    startDatagramCluster();
    writeRecords(Map.of(KEY, LARGE_VALUE));
    cluster.getNodes().forEach(node -> node.getHost().limitUplink(20_000));

    verifyRecord(2, LARGE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(longs = {30_000, ONE_MEGABIT_BYTES})
  void exportsPagesThatWaitLongerThanTimeoutForSlowUplink(long bytesPerSecond) {
    startSlowCluster(bytesPerSecond);

    ExportResult result = addClient().startExport(List.of(), () -> 0).awaitResult();

    assertThat(result.problem()).isNull();
    assertThat(result.records()).hasSize(PHOTO_COUNT + 1);
  }

  @Test
  void failsSlowExportWhenMajorityStops() {
    startSlowCluster(30_000);
    PendingResult<ExportResult> export = addClient().startExport(List.of(), () -> 0);
    runSeconds(15);
    cluster.getNodes().subList(0, 4).forEach(SimulatedNode::crash);

    assertThat(export.awaitResult().problem()).contains("no majority of its owners answered");
  }

  @Test
  void copiesShardOverSlowUplinks() {
    startSlowCluster(30_000);

    nodeA.wipeDisk();
    nodeA.start();
    cluster.waitUntilSettled();

    assertThat(cluster.getOwners(KEY)).hasSize(7).contains(nodeA);
    verifyRecord(1, "10");
  }

  @Test
  void uploadsAgainWhenHolderCrashesBeforeDistributingValue() {
    startCluster(7);
    Call call = startCommit(createBlindPut(LARGE_VALUE));

    Envelope piece = awaitMessage(matchKind(BodyCase.VALUE_OFFER).and(FROM_NODE));
    dropMessages(matchSenders(findNode(piece.sender())));
    findNode(piece.sender()).crash();

    assertCommitted(call);
    verifyRecord(2, LARGE_VALUE);
  }

  /** A function may hold the locks for 1.2 s on these links, and an upload for 2.4 s. */
  @ParameterizedTest
  @CsvSource({"2200, 1", "2600, 2"})
  void keepsLocksDuringUploadUpToLimit(int delayMillis, long expectedAttemptCount) {
    startCluster(3);
    writeRecords(Map.of(KEY, LARGE_VALUE));
    SimulatedClient client = addClient();
    client.readSnapshot(List.of("other"));
    MessageRule transfer = holdMessages(matchKind(BodyCase.VALUE_OFFER));
    Call call =
        startTransaction(
            client,
            transaction ->
                transaction.read(
                    List.of(KEY),
                    records -> transaction.commit(createBlindPut(LARGE_VALUE + "new")),
                    () -> {}));
    awaitMatches(transfer, 1);

    cluster.runFor(Duration.ofMillis(delayMillis));
    transfer.release();

    assertCommitted(call);
    assertThat(client.getCounters().getCounts()).containsEntry("attempts", expectedAttemptCount);
    verifyRecord(3, LARGE_VALUE + "new");
  }

  @Test
  void grantsNoLockWithoutValue() {
    startCluster(3);
    MessageRule heldLocks = holdMessages(matchKind(BodyCase.LOCK_REQUEST));
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofSeconds(90));
    Call call = startCommit(client, createCheckedPut(LARGE_VALUE));
    awaitMatches(heldLocks, 3);
    client.pause();
    runSeconds(45);

    heldLocks.release();
    runSeconds(2);

    assertThat(cluster.getNodes()).allMatch(node -> NodeState.countStoredLocks(node, KEY) == 0);
    client.resume();
    assertRefused(call, RefusalReason.UNAVAILABLE);
    verifyRecord(1, "10");
  }

  @Test
  void downloadsFromAnotherOwnerWhenSourceCrashes() {
    startCluster(7);
    writeRecords(Map.of(KEY, LARGE_VALUE));
    SimulatedClient client = addClient();
    PendingResult<?> read = client.startSnapshot(List.of(KEY));

    findNode(awaitMessage(matchDownloads(client)).recipient()).crash();

    assertThat(read.awaitResult()).isEqualTo(Optional.of(Map.of(KEY, createValue(2, LARGE_VALUE))));
  }

  @Test
  void rereadsRecordThatChangesBeforeItsDownload() {
    startCluster(3);
    writeRecords(Map.of(KEY, LARGE_VALUE, "other", "old"));
    SimulatedClient client = addClient();
    MessageRule heldDownloads = holdMessages(matchDownloads(client));
    PendingResult<?> read = client.startSnapshot(List.of(KEY, "other"));
    awaitMatches(heldDownloads, 1);
    writeRecords(Map.of(KEY, LARGE_VALUE + "new", "other", "new"));

    heldDownloads.release();

    assertThat(read.awaitResult())
        .isEqualTo(
            Optional.of(
                Map.of(KEY, createValue(3, LARGE_VALUE + "new"), "other", createValue(2, "new"))));
  }

  @Test
  void handsOffRowWhoseMergedLocksExceedLargestMessage() {
    startCluster(3);
    ByteString transactionId = ByteString.copyFrom(addClient().createTransactionId().toByteArray());
    ByteString key = ByteString.copyFromUtf8(KEY);
    int lockCount = Network.MAX_MESSAGE_BYTES / LARGE_VALUE.length() + 2;
    dropMessages(matchKind(BodyCase.OUTCOME_REQUEST));
    for (long attemptId = 1; attemptId <= lockCount; attemptId++) {
      Lock.Builder lock =
          Lock.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(attemptId)
              .setMaxTimestamp(1)
              .setChange(Change.newBuilder().setAppend(ByteString.copyFromUtf8(LARGE_VALUE)));
      Row row = Row.newBuilder().setRecord(Record.newBuilder().setKey(key)).addLocks(lock).build();
      for (SimulatedNode node : List.of(nodeA, nodeB)) {
        node.getStorage().put(RecordCodec.createLockKey(attemptId, key), row.toByteString());
        node.getStorage().sync(() -> {});
      }
    }
    runSeconds(1);

    restartThroughHandoff(nodeA);
    restartThroughHandoff(nodeB);
    nodeC.wipeDisk();
    nodeC.start();

    awaitLocks(KEY, lockCount, nodeC);
    verifyRecord(1, "10");
  }

  private Call startSlowUpload(long bytesPerSecond) {
    startDatagramCluster();
    SimulatedClient client = addClient();
    client.getHost().limitUplink(bytesPerSecond);
    client.setTimeout(Duration.ofMinutes(10));
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    createValues(4, Limits.MAX_VALUE_BYTES - 2).forEach(request::put);
    return startCommit(client, request.build());
  }

  /** The values differ in size, and the transport sends the shorter pages first. */
  private void startSlowCluster(long bytesPerSecond) {
    startDatagramCluster();
    for (int index = 0; index < PHOTO_COUNT; index++) {
      String key = "photo/" + index;
      cluster.writeRecords(Map.of(key, createLargeValue(key, 50_000 + 4_000 * index)));
    }
    runSeconds(5);
    cluster.getNodes().forEach(node -> node.getHost().limitUplink(bytesPerSecond));
  }

  private void startDatagramCluster() {
    startCluster(7, createSettings().withDatagrams(new DatagramSettings(1_280, 12_500_000)));
    cluster
        .getNetwork()
        .setLinkModel(
            LinkModel.createUniform(Duration.ofMillis(100), Duration.ofMillis(150)).withLoss(0.02));
  }

  private static Predicate<Envelope> matchDownloads(SimulatedClient client) {
    return READ_REQUEST
        .and(matchSenders(client))
        .and(
            matchMessage(
                message ->
                    message.getReadRequest().getTimestamp() == 0
                        && !message.getReadRequest().getOmitValues()));
  }

  private static Map<String, String> createValues(int keyCount, int valueBytes) {
    return Maps.toMap(
        IntStream.range(0, keyCount).mapToObj(Integer::toString).toList(),
        key -> createLargeValue(key, valueBytes));
  }

  private static String createLargeValue(String key, int valueBytes) {
    return key + ".".repeat(valueBytes - key.length());
  }
}
