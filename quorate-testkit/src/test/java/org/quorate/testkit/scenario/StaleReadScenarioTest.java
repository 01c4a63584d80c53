package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.scenario.Messages.matchRecipients;
import static org.quorate.testkit.scenario.Messages.matchSenders;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** Snapshots and watches with a maximum staleness. */
class StaleReadScenarioTest extends MemberScenario {
  private static final Duration MAX_STALENESS = Duration.ofSeconds(4);
  private static final String OTHER_KEY = "stock/saw";

  @Test
  void readsEarlierVersionInOneRoundBesideUndecidedWrite() {
    startCluster(3);
    SimulatedClient reader = addClient();
    assertCommitted(startCommit(createBlindPut("9")));
    SimulatedClient writer = addClient();
    dropMessages(Messages.REGISTER_REQUEST.and(matchSenders(writer)));
    startCommit(writer, createBlindPut("8"));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    List<Envelope> requests = watchMessages(matchSenders(reader));

    assertThat(readStaleRecords(reader, KEY)).containsEntry(KEY, createValue(1, "10"));

    assertThat(requests).hasSize(3).allMatch(Messages.READ_REQUEST);
    auditRecords(List.of(KEY));
  }

  @Test
  void downloadsEarlierVersionOfLargeValue() {
    startCluster(3);
    String value = "x".repeat(8_192);
    writeRecords(Map.of(KEY, value));
    SimulatedClient reader = addClient();
    assertCommitted(startCommit(TransactionRequest.newBuilder().append(KEY, "y").build()));
    runSeconds(1);
    List<Envelope> largeReplies =
        watchMessages(
            matchRecipients(reader).and(matchMessage(reply -> reply.getSerializedSize() > 8_192)));

    assertThat(readStaleRecords(reader, KEY)).containsEntry(KEY, createValue(2, value));

    assertThat(largeReplies).hasSize(1);
  }

  /** B and C get version 3 of the key in place of version 1, and B has version 2 of the other. */
  @Test
  void ownersThatHaveSkippedVersionShowNoHalfTransaction() {
    startCluster(3);
    writeRecords(Map.of(OTHER_KEY, "10"));
    SimulatedClient reader = addClient();
    SimulatedClient firstWriter = addClient();
    SimulatedClient secondWriter = addClient();
    TransactionId secondId = secondWriter.createTransactionId();
    ByteString secondIdBytes = ByteString.copyFrom(secondId.toByteArray());
    MessageRule isolation =
        dropMessages(
            matchRecipients(nodeB, nodeC)
                .and(Messages.HEARTBEAT.negate())
                .and(matchSenders(reader, secondWriter).negate())
                .and(
                    matchSenders(firstWriter)
                        .and(matchRecipients(nodeB))
                        .and(Messages.LOCK_REQUEST.or(Messages.REGISTER_REQUEST))
                        .negate())
                .and(
                    matchMessage(
                        message ->
                            !message
                                .getOutcomeAnnouncement()
                                .getTransactionId()
                                .equals(secondIdBytes))));
    assertCommitted(
        startCommit(
            firstWriter,
            TransactionRequest.newBuilder().put(KEY, "7").put(OTHER_KEY, "13").build()));
    cluster.runFor(Duration.ofMillis(1_200));
    assertCommitted(startCommit(secondWriter, secondId, createBlindPut("6")));
    cluster.runFor(Duration.ofMillis(50));
    dropMessages(matchSenders(reader).and(matchRecipients(nodeA)));

    var snapshot = reader.startSnapshot(List.of(KEY, OTHER_KEY), Duration.ofSeconds(1));
    cluster.runFor(Duration.ofMillis(20));
    isolation.remove();

    assertThat(snapshot.awaitResult().orElseThrow())
        .containsEntry(KEY, createValue(3, "6"))
        .containsEntry(OTHER_KEY, createValue(2, "13"));
    auditRecords(List.of(KEY, OTHER_KEY));
  }

  @Test
  void includesOldCommitWhoseTimestampIsAheadOfClock() {
    startCluster(3);
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    TransactionId id = writer.createTransactionId();
    advanceNetworkTime(writer, Duration.ofMinutes(20).toMillis());
    assertCommitted(startCommit(writer, id, createBlindPut("9")));
    cluster.runFor(MAX_STALENESS.plusMillis(1));

    assertThat(readStaleRecords(reader, KEY)).containsEntry(KEY, createValue(2, "9"));
    verifyRecord(2, "9");
  }

  @Test
  void includesOldCommitThatOwnersApplyAfterTheirHistoryHasExpired() {
    startCluster(3);
    SimulatedClient reader = addClient();
    SimulatedClient writer = addClient();
    TransactionId id = writer.createTransactionId();
    advanceNetworkTime(writer, Duration.ofMinutes(20).toMillis());
    MessageRule outcomes =
        dropMessages(
            matchSenders(nodeA, nodeB, nodeC)
                .and(matchRecipients(nodeA, nodeB, nodeC))
                .and(Messages.HEARTBEAT.negate())
                .or(matchMessage(Message::hasOutcomeAnnouncement)));
    assertCommitted(startCommit(writer, id, createBlindPut("9")));
    runSeconds(10);
    // Any write evicts the expired entries.
    assertCommitted(startCommit(TransactionRequest.newBuilder().put(OTHER_KEY, "1").build()));
    awaitLocks(KEY, 1, nodeA, nodeB, nodeC);
    outcomes.remove();
    awaitLocks(KEY, 0, nodeA, nodeB, nodeC);

    var snapshot = reader.startSnapshot(List.of(KEY), Duration.ofSeconds(9));

    assertThat(snapshot.awaitResult().orElseThrow()).containsEntry(KEY, createValue(2, "9"));
    verifyRecord(2, "9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "snapshot", "function", "watch", "export", "outcome"})
  void includesWhatItsClientHasObserved(String kind) {
    startCluster(3);
    SimulatedClient reader = addClient();
    SimulatedClient writer = kind.equals("commit") ? reader : addClient();
    TransactionId id = writer.createTransactionId();
    advanceNetworkTime(writer, 5_000);
    assertCommitted(startCommit(writer, id, createBlindPut("9")));
    switch (kind) {
      case "snapshot" -> reader.readSnapshot(List.of(KEY));
      case "function" ->
          startTransaction(
                  reader,
                  transaction ->
                      transaction.read(List.of(KEY), records -> transaction.cancel(), () -> {}))
              .awaitResult();
      case "watch" -> {
        List<Map<String, VersionedValue>> events = new ArrayList<>();
        reader.startWatch(List.of(KEY), events::add);
        waitUntil(() -> !events.isEmpty());
      }
      case "export" -> reader.startExport(List.of(KEY), () -> 0).awaitResult();
      case "outcome" -> reader.startPeekOutcome(id).awaitResult();
      default -> {}
    }

    assertThat(readStaleRecords(reader, KEY)).containsEntry(KEY, createValue(2, "9"));
    verifyRecord(2, "9");
  }

  @Test
  void includesListedVersion() {
    startCluster(3);
    SimulatedClient reader = addClient();
    String key = "stock/~/saw";
    assertCommitted(startCommit(TransactionRequest.newBuilder().put(key, "1").build()));
    reader.startPageRead(new PageRequest("stock/~/", 10, null)).awaitResult();

    assertThat(readStaleRecords(reader, key)).containsEntry(key, createValue(1, "1"));
  }

  @Test
  void includesMembersDelegatedCommitAndLaterMissesThatOfOther() {
    startLendingCluster(3);
    SimulatedClient member = addMember("ada");
    assertCommitted(startCommit(member, createPayment(5, 5).build()));

    long version = requireNonNull(readStaleRecords(member, DEPOSIT).get(DEPOSIT)).getVersion();
    assertThat(version).isEqualTo(2);

    cluster.runFor(MAX_STALENESS);
    assertCommitted(startCommit(TransactionRequest.newBuilder().put(DEPOSIT, "0").build()));
    assertThat(requireNonNull(readStaleRecords(member, DEPOSIT).get(DEPOSIT)).getVersion())
        .isEqualTo(version);
    cluster.checkHistory();
  }

  @Test
  void memberSumsMostStripes() {
    startCluster(3);
    List<String> keys =
        IntStream.range(0, Limits.MAX_STALE_RECORD_COUNT).mapToObj(index -> "f/" + index).toList();
    writeRecords(Map.of("f/0", "1", "f/1023", "2"));
    SimulatedClient member = cluster.addClient(createMember("ada", "read:f/*"));

    assertThat(member.startSnapshot(keys, MAX_STALENESS).awaitResult().orElseThrow())
        .hasSameSizeAs(keys)
        .containsEntry("f/1023", createValue(1, "2"));
  }

  @Test
  void snapshotsAndWatchOfBusyAccountDeferNoWriter() {
    startCluster(3);
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    List<Long> versions = new ArrayList<>();
    addClient()
        .startWatch(
            List.of(KEY),
            MAX_STALENESS,
            records -> versions.add(requireNonNull(records.get(KEY)).getVersion()),
            state -> {});
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    cluster.getNetwork().setLinkModel(links.withLoss(0.02));
    List<Call> calls = new ArrayList<>();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> snapshots = new ArrayList<>();

    for (int index = 0; index < 200; index++) {
      calls.add(startCommit(writer, TransactionRequest.newBuilder().add(KEY, 1, 0, 1_000).build()));
      if (index % 10 == 0) {
        snapshots.add(reader.startSnapshot(List.of(KEY), MAX_STALENESS));
      }
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(versions).hasSizeGreaterThan(2);
    calls.forEach(Scenario::assertCommitted);
    assertThat(snapshots).allSatisfy(snapshot -> assertThat(snapshot.awaitResult()).isPresent());
    waitUntil(() -> versions.contains(201L));
    assertThat(cluster.sumCounters())
        .containsKey("reads_from_history")
        .doesNotContainKeys("read_barriers", "read_validations");
    verifyRecord(201, "210");
  }

  private static Map<String, VersionedValue> readStaleRecords(SimulatedClient reader, String key) {
    return reader.startSnapshot(List.of(key), MAX_STALENESS).awaitResult().orElseThrow();
  }
}
