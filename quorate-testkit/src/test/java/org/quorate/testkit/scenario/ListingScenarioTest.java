package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** A page of a partition is one snapshot, and a listing has each lasting key once. */
class ListingScenarioTest extends Scenario {
  private static final String PARTITION = "item/elm/~/";
  private static final String OLD_KEY = PARTITION + "old";
  private static final String NEW_KEY = PARTITION + "new";
  private static final PageRequest FIRST_PAGE = new PageRequest(PARTITION, 1_000, null);
  private static final TransactionRequest MOVE =
      TransactionRequest.newBuilder()
          .delete(OLD_KEY)
          .expect(NEW_KEY, 0)
          .put(NEW_KEY, "drill")
          .build();
  private static final Predicate<Envelope> LIST_REQUEST =
      Messages.matchMessage(Message::hasListRequest);

  private static final Predicate<Envelope> DOWNLOAD =
      Messages.matchMessage(
          message -> message.getListRequest().getDetail() == ListRequest.Detail.VALUES);

  @ParameterizedTest
  @ValueSource(strings = {"none", "handoff", "restart"})
  void insertCommitsAboveEarlierPage(String fault) {
    startPartition();
    SimulatedClient reader = addClient();
    advanceNetworkTime(reader, 3_600_000);
    List<Envelope> requests = watchMessages(LIST_REQUEST);
    assertThat(readPage(reader, FIRST_PAGE).records()).containsOnlyKeys(OLD_KEY);
    long timestamp = requests.get(0).message().getListRequest().getTimestamp();

    if (fault.equals("handoff")) {
      replaceAllNodes();
    } else if (fault.equals("restart")) {
      cluster.getNodes().forEach(SimulatedNode::restart);
      waitUntil(cluster::isSettled);
    }
    writeRecords(Map.of(NEW_KEY, "saw"));

    assertThat(NodeState.getStoredRecord(cluster.getOwners(NEW_KEY).get(0), NEW_KEY).getTimestamp())
        .isGreaterThan(timestamp);
  }

  @Test
  void ownerAnswersOnlyOnceMarkIsDurable() {
    startPartition();
    SimulatedClient reader = addClient();
    advanceNetworkTime(reader, 3_600_000);
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofSeconds(1)));
    List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasListReply));

    PendingResult<Optional<RecordPage>> page = reader.startPageRead(FIRST_PAGE);
    cluster.runFor(Duration.ofMillis(400));

    assertThat(replies).isEmpty();
    assertThat(page.awaitResult()).isPresent();
  }

  @Test
  void pageShowsBothOrNeitherOfDeleteAndInsert() {
    Set<Set<String>> results = new HashSet<>();
    for (int delayMillis = -30; delayMillis <= 60; delayMillis += 6) {
      startPartition();
      SimulatedClient reader = addClient();
      SimulatedClient writer = addClient();
      TransactionId id = writer.createTransactionId();
      cluster.getQueue().scheduleMillis(30, () -> writer.startCommit(id, MOVE));
      cluster.runFor(Duration.ofMillis(30 + delayMillis));
      results.add(readPage(reader, FIRST_PAGE).records().keySet());
      runSeconds(1);
      auditRecords(List.of(OLD_KEY, NEW_KEY));
    }
    assertThat(results).isEqualTo(Set.of(Set.of(OLD_KEY), Set.of(NEW_KEY)));
  }

  @Test
  void pageHasCommitThatIsOnlyLocks() {
    startPartition();
    dropMessages(
        Messages.TO_NODE.and(Messages.OUTCOME.or(Messages.VOTES).or(Messages.REGISTER_REPLY)));
    assertCommitted(
        startCommit(TransactionRequest.newBuilder().delete(OLD_KEY).put(NEW_KEY, "drill").build()));
    SimulatedClient reader = addClient();
    assertThat(cluster.getNodes())
        .allMatch(node -> NodeState.getStoredRecord(node, NEW_KEY).getVersion() == 0);

    PendingResult<Optional<RecordPage>> page = reader.startPageRead(FIRST_PAGE);
    cluster.runFor(Duration.ofMillis(200));
    removeNetworkFaults();

    assertThat(page.awaitResult().orElseThrow().records()).containsOnlyKeys(NEW_KEY);
  }

  @Test
  void readerWithSlowClockGetsFreshPage() {
    startPartition();
    SimulatedClient reader = addClient();
    advanceNetworkTime(reader, -3_000);
    dropMessages(
        Messages.TO_NODE.and(Messages.OUTCOME.or(Messages.VOTES).or(Messages.REGISTER_REPLY)));
    assertCommitted(startCommit(TransactionRequest.newBuilder().put(NEW_KEY, "saw").build()));

    PendingResult<Optional<RecordPage>> page = reader.startPageRead(FIRST_PAGE);
    cluster.runFor(Duration.ofMillis(200));
    removeNetworkFaults();

    assertThat(page.awaitResult().orElseThrow().records()).containsOnlyKeys(OLD_KEY, NEW_KEY);
  }

  @Test
  void correctsRowsOfStaleSource() {
    startPartition();
    writeRecords(Map.of(PARTITION + "saw", "free"));
    SimulatedClient reader = addClient();
    dropMessages(Messages.matchRecipients(nodeC).and(LIST_REQUEST.or(Messages.HEARTBEAT).negate()));
    assertCommitted(startCommit(MOVE));
    cluster.writeRecords(Map.of(PARTITION + "saw", "lent"));
    runSeconds(2);
    holdMessages(LIST_REQUEST.and(Messages.matchRecipients(nodeA, nodeB)))
        .setDelayMillis(() -> 100);
    List<Envelope> downloads = watchMessages(DOWNLOAD);

    assertThat(readPage(reader, FIRST_PAGE).records())
        .isEqualTo(
            Map.of(NEW_KEY, createValue(1, "drill"), PARTITION + "saw", createValue(2, "lent")));
    assertThat(downloads).singleElement().matches(Messages.matchRecipients(nodeC));
    assertThat(NodeState.getStoredRecord(nodeC, OLD_KEY).hasValue()).isTrue();
  }

  @Test
  void replacesSourceThatHasStopped() {
    startPartition();
    SimulatedClient reader = addClient();
    List<Envelope> downloads =
        watchMessages(
            Messages.matchMessage(message -> message.getListReply().getRecordsCount() > 0));
    readPage(reader, FIRST_PAGE);

    findNode(downloads.get(0).sender()).crash();

    assertThat(readPage(reader, FIRST_PAGE).records()).containsOnlyKeys(OLD_KEY);
  }

  @Test
  void asksOnlyOwnerAgainAfterItsRedirect() {
    cluster =
        SimulatedCluster.startNodes(
            1, createSettings().withGenesis(genesis -> genesis.setSingleNode(true)));
    writeRecords(Map.of(OLD_KEY, "drill"));
    SimulatedClient reader = addClient();
    readPage(reader, FIRST_PAGE);
    cluster.getNodes().get(0).restart();
    runSeconds(30);
    holdMessages(DOWNLOAD).setDelayMillis(() -> 100);

    assertThat(readPage(reader, FIRST_PAGE).records()).containsOnlyKeys(OLD_KEY);
  }

  @Test
  void pageHasCommitAfterPreviousPage() {
    startCluster(3);
    writeItems(3, "free");
    SimulatedClient reader = addClient();
    String cursor = readPage(reader, new PageRequest(PARTITION, 1, null)).cursor();
    cursor = readPage(reader, new PageRequest(PARTITION, 1, cursor)).cursor();
    runSeconds(1);
    writeItems(3, "lent");

    assertThat(readPage(reader, new PageRequest(PARTITION, 1, cursor)).records().values())
        .containsExactly(createValue(2, "lent"));
  }

  /** A gateway has a client for each caller, and a budget only for the pages that they ask for. */
  @Test
  void downloadsOnlyRequestedPages() {
    startCluster(3);
    writeItems(3, "free");
    SimulatedClient reader = addClient();
    List<Envelope> downloads = watchMessages(DOWNLOAD);

    String cursor = readPage(reader, new PageRequest(PARTITION, 1, null)).cursor();
    readPage(reader, new PageRequest(PARTITION, 1, cursor));
    runSeconds(10);

    assertThat(downloads).hasSize(2);
  }

  @Test
  void cursorSurvivesSplitOfPartition() {
    startCluster(3, createSettings().withGenesis(genesis -> genesis.setSplitBytes(40_000)));
    List<String> keys = writeItems(40, "small");
    SimulatedClient reader = addClient();
    RecordPage first = readPage(reader, new PageRequest(PARTITION, 3, null));

    writeItems(40, "x".repeat(1_500));
    assertThat(
            cluster.pollUntil(
                () -> countShards(keys) > 1, Duration.ofSeconds(1), Duration.ofMinutes(30)))
        .isTrue();
    List<RecordPage> pages = readPages(reader, new PageRequest(PARTITION, 1_000, first.cursor()));

    assertThat(pages).hasSizeGreaterThan(1);
    assertThat(Iterables.concat(first.records().keySet(), listKeys(pages)))
        .containsExactlyInAnyOrderElementsOf(keys);
    auditRecords(keys);
  }

  @Test
  void oversizedPartitionSplitsWithinFiveMinutesWithSevenOwners() {
    startClusterWithShortRetention(9);

    verifyOversizedPartitionSplits();
  }

  @Test
  void oversizedPartitionSplitsWithinFiveMinutesWithThreeOwners() {
    startClusterWithShortRetention(3);

    verifyOversizedPartitionSplits();
  }

  @Test
  void keysWithOnePositionPassPageBoundaryHandoffResumptionAndExport() {
    List<String> keys = findCollidingKeys();
    startCluster(3);
    writeRecords(Map.of(keys.get(0), "first", "photo", "p".repeat(20_000)));
    writeRecords(Map.of(keys.get(0), "second"));
    nodeC.crash();
    writeRecords(Map.of(keys.get(1), "missed"));
    cluster.getNodes().forEach(SimulatedNode::restart);
    waitUntil(() -> NodeState.getStoredRecord(nodeC, keys.get(1)).getVersion() == 1);
    waitUntil(cluster::isSettled);
    replaceAllNodes();

    List<RecordPage> pages = readPages(addClient(), new PageRequest(PARTITION, 1, null));

    assertThat(pages).hasSize(2);
    assertThat(listKeys(pages)).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(addClient().startExport(keys, () -> 0).awaitResult().records().keySet())
        .containsAll(keys);
    verifyRecords(
        Map.of(keys.get(0), createValue(2, "second"), keys.get(1), createValue(1, "missed")));
  }

  @Test
  void listsPartitionWhoseKeysKeepChanging() {
    startCluster(3);
    List<String> keys = writeItems(60, "0");
    SimulatedClient writer = addClient();
    SimulatedClient reader = addClient();
    holdMessages(Messages.matchSenders(reader)).setDelayMillis(() -> 150);
    for (int index = 0; index < 2_000; index++) {
      TransactionRequest request =
          TransactionRequest.newBuilder().add(keys.get(index % 3), 1, 0, Long.MAX_VALUE).build();
      cluster
          .getQueue()
          .scheduleMillis(
              10L * index, () -> writer.startCommit(writer.createPortableTransactionId(), request));
    }
    long endMillis = cluster.getQueue().getMillis() + 20_000;
    runSeconds(1);

    assertThat(listKeys(readPages(reader, FIRST_PAGE))).containsExactlyInAnyOrderElementsOf(keys);

    assertThat(cluster.getQueue().getMillis()).as("the end of the writes").isLessThan(endMillis);
    runSeconds(20);
    auditRecords(keys);
  }

  @Test
  void pageOmitsOtherPartitionInItsRange() {
    Map<Long, String> partitionsByStart = new HashMap<>();
    String own = "";
    String other = null;
    for (int index = 0; other == null; index++) {
      own = index + "/~/";
      other = partitionsByStart.put(Partitions.computeStart(Keys.encodeKey(own)), own);
    }
    startCluster(3);
    writeRecords(Map.of(own + "a", "own"));
    for (int index = 0; index < 8; index++) {
      writeRecords(Map.of(other + index, "x".repeat(Limits.MAX_VALUE_BYTES)));
    }

    List<RecordPage> pages = readPages(addClient(), new PageRequest(own, 1_000, null));

    assertThat(listKeys(pages)).containsExactly(own + "a");
    assertThat(pages).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"read:item/elm/~/", "read:item/elm/~/o*", "write:item/*", "read:item/oak/*"})
  void ownersRefuseMemberThatCannotReadWholePartition(String permission) {
    startPartition();
    DishonestClient member =
        new DishonestClient(
            cluster,
            Principal.createMember("ada", List.of(Permission.parse(permission))),
            List.of());

    member.sendMessage(
        Message.newBuilder()
            .setListRequest(FIRST_PAGE.encode().setDetail(ListRequest.Detail.VALUES)));
    runSeconds(1);

    assertThat(member.getReceivedMessages())
        .hasSize(3)
        .allMatch(reply -> reply.message().hasForbidden());
  }

  @Test
  void memberWithManyConcurrentPagesIsDelayed() {
    startPartition();
    SimulatedClient member =
        cluster.addClient(Principal.createMember("ada", List.of(Permission.parse("read:item/*"))));
    readPage(member, FIRST_PAGE);
    // The requests wait for a sync once the lease of the read marks has ended.
    runSeconds(20);

    List<PendingResult<Optional<RecordPage>>> pages =
        Stream.generate(() -> member.startPageRead(FIRST_PAGE)).limit(40).toList();
    cluster.getNodes().forEach(node -> node.setSyncLatency(Duration.ofMillis(50)));

    assertThat(pages).allMatch(page -> page.awaitResult().isPresent());
    assertThat(cluster.sumCounters()).containsKey("member_quotas_exceeded");
  }

  @Test
  void ownerScansOnceForRetransmittedDownload() {
    startCluster(3);
    writeItems(40, "x".repeat(1_000));
    SimulatedClient reader = addClient();
    Predicate<Envelope> isPage = sent -> sent.message().getListReply().getRecordsCount() > 0;
    MessageRule pages = holdMessages(isPage);
    List<Envelope> downloads = watchMessages(DOWNLOAD);

    var page = reader.startPageRead(FIRST_PAGE);
    runSeconds(3);
    pages.release();

    assertThat(page.awaitResult().orElseThrow().records()).hasSize(40);
    assertThat(downloads).hasSizeGreaterThan(3);
    assertThat(cluster.getNodes()).allMatch(node -> NodeState.getCount(node, "list_pages") <= 1);
  }

  private void startPartition() {
    startCluster(3);
    writeRecords(Map.of(OLD_KEY, "drill"));
  }

  private void startClusterWithShortRetention(int nodeCount) {
    startCluster(
        nodeCount,
        createSettings()
            .withGenesis(genesis -> genesis.setSplitBytes(40_000).setRetentionMillis(60_000)));
  }

  private void verifyOversizedPartitionSplits() {
    List<String> keys = writeItems(40, "x".repeat(1_500));
    cluster.pollUntil(() -> countShards(keys) > 1, Duration.ofSeconds(1), Duration.ofMinutes(5));
    assertThat(countShards(keys))
        .as("shards of the partition, among %d", cluster.getShardMap().getEntries().size())
        .isGreaterThan(1);
  }

  private List<String> writeItems(int itemCount, String value) {
    List<String> keys = IntStream.range(0, itemCount).mapToObj(index -> PARTITION + index).toList();
    writeRecords(Maps.toMap(keys, key -> value));
    return keys;
  }

  private long countShards(List<String> keys) {
    ShardMap shards = cluster.getShardMap();
    return keys.stream()
        .flatMap(key -> shards.findEntry(Keys.encodeKey(key)).stream())
        .distinct()
        .count();
  }

  private static List<String> findCollidingKeys() {
    Map<Long, Integer> indexesByPosition = new HashMap<>();
    for (int index = 0; ; index++) {
      Integer other =
          indexesByPosition.put(
              KeyLayout.PARTITIONED.computePosition(Keys.encodeKey(PARTITION + index)), index);
      if (other != null) {
        return List.of(PARTITION + other, PARTITION + index);
      }
    }
  }

  private static RecordPage readPage(SimulatedClient reader, PageRequest request) {
    return reader.startPageRead(request).awaitResult().orElseThrow();
  }

  private static List<RecordPage> readPages(SimulatedClient reader, PageRequest first) {
    List<RecordPage> pages = new ArrayList<>(List.of(readPage(reader, first)));
    while (Iterables.getLast(pages).cursor() != null) {
      pages.add(
          readPage(
              reader,
              new PageRequest(
                  first.partition(), first.limit(), Iterables.getLast(pages).cursor())));
    }
    return pages;
  }

  private static List<String> listKeys(List<RecordPage> pages) {
    return pages.stream().flatMap(page -> page.records().keySet().stream()).toList();
  }
}
