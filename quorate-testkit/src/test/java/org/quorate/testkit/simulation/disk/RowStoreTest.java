package org.quorate.testkit.simulation.disk;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.PinnedRows;
import org.quorate.node.state.RecordCodec;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowStore;
import org.quorate.node.state.RowTotals;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

class RowStoreTest {
  private static final long PERIOD_MILLIS = 1 << 22;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final ByteString KEY = copyFromUtf8("member/ada@example.org");
  private static final ByteString HASHED_KEY = Keys.hashKey(KEY);
  private static final Region EVERYTHING = Region.coverShard(Shards.ROOT);

  private final Random random = new Random(1);
  private final EventQueue queue = new EventQueue();
  private final SimulatedProcess process = new SimulatedProcess(queue, () -> 0, 0);
  private final SimulatedStorage storage =
      new SimulatedStorage(queue, process, random, () -> 1_000, DiskImage.EMPTY);
  private RowStore rows = openRows();

  @Test
  void totalsAndPartsMatchScanAfterWritesDeletionsAndRestarts() {
    List<ByteString> keys = new ArrayList<>();
    for (int index = 0; index < 1_500; index++) {
      keys.add(
          index % 2 == 0
              ? copyFromUtf8("key " + index)
              : createReceiptKey(random.nextLong(2 * PERIOD_MILLIS)));
    }
    for (int step = 1; step <= 12_000; step++) {
      ByteString key = keys.get(random.nextInt(keys.size()));
      if (random.nextInt(12_000) < step - 4_000) {
        rows.deleteRow(key);
      } else {
        rows.mergeRecord(
            Keys.isReceiptKey(key)
                ? createOutcome(key)
                : createRecord(
                    key, step, "v".repeat(random.nextInt(step % 100 == 0 ? 40_000 : 400))));
      }
      if (step % 700 == 0) {
        ByteString receiptKey = keys.get(1 + 2 * random.nextInt(keys.size() / 2));
        rows.installRecord(rows.getRow(receiptKey), createOutcome(receiptKey));
        long shard = Shards.getShardAt(Keys.computePosition(receiptKey), random.nextInt(4));
        Region period = Region.coverShard(shard).withPeriod(RecordCodec.getPeriod(receiptKey));
        int keptCount = scanRegion(EVERYTHING).size() - scanRegion(period).size();
        rows.deleteOutcomes(period);
        assertThat(rows.getRow(receiptKey).getRecord().getVersion()).isZero();
        assertThat(scanRegion(EVERYTHING)).hasSize(keptCount);
        verifyRegion(EVERYTHING);
      }
      if (step % 2_500 == 0) {
        rows = openRows();
      }
      if (step % 20 == 0) {
        long start = random.nextLong(Shards.POSITION_LIMIT);
        verifyRegion(
            new Region(
                random.nextInt(2),
                Region.PERIOD_LIMIT,
                start,
                random.nextLong(start, Shards.POSITION_LIMIT)));
        verifyRegion(EVERYTHING.withPeriod(Region.RECORD_PERIOD));
      }
    }
  }

  @Test
  void findsEveryOutcomeThatWasWrittenLoadedOrCopied() {
    List<Record> outcomes = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      outcomes.add(createOutcome(createReceiptKey(random.nextLong(2 * PERIOD_MILLIS))));
      assertThat(rows.mergeRecord(outcomes.get(index))).isTrue();
    }

    Predicate<Record> isFound =
        outcome -> rows.getRow(outcome.getKey()).getRecord().equals(outcome);
    assertThat(outcomes).allMatch(isFound);
    rows = openRows();
    assertThat(outcomes).allMatch(isFound);

    List<List<StoredRecord>> blocks =
        rows.getTable().listPeriods(EVERYTHING).stream().map(this::scanRegion).toList();
    rows.getTable().listPeriods(EVERYTHING).forEach(openRows()::deleteOutcomes);
    rows = openRows();
    blocks.forEach(block -> assertThat(rows.mergeOutcomes(block)).isEqualTo(block.size()));
    assertThat(outcomes).allMatch(isFound);
  }

  @Test
  void everyReceiptSurvivesItsStoredForm() {
    for (int index = 0; index < 2_000; index++) {
      byte[] id = new byte[Keys.TRANSACTION_ID_BYTES];
      random.nextBytes(id);
      Record outcome =
          createOutcome(Keys.getReceiptKey(ByteString.copyFrom(id))).toBuilder()
              .setTimestamp(random.nextLong(Records.TIMESTAMP_LIMIT) >>> random.nextInt(8))
              .setValue(
                  Receipt.newBuilder()
                      .setAborted(random.nextBoolean())
                      .setRequestFingerprint(random.nextInt(3))
                      .build()
                      .toByteString())
              .build();

      assertThat(
              RecordCodec.decodeRecord(
                  RecordCodec.createStorageKey(outcome.getKey()), RecordCodec.encodeValue(outcome)))
          .isEqualTo(outcome);
    }
  }

  @Test
  void deletionRemovesValueFromStoreDespitePin() {
    rows.mergeRecord(createRecord(KEY, 1, "confidential"));
    PinnedRows.Pin pin = new PinnedRows.Pin(1, Shards.ROOT, 1);
    rows.getPinnedRows().putPin(1, pin, 1_000);

    rows.mergeRecord(createRecord(HASHED_KEY, 2, "").toBuilder().clearValue().build());

    storage
        .getVisibleEntries()
        .forEach(
            (key, value) ->
                assertThat(key.concat(value).toString(ISO_8859_1))
                    .doesNotContain("confidential", "example"));
    assertThat(openRows().getRow(KEY).getRecord().getVersion()).isEqualTo(2);
    assertThat(rows.getPinnedRows().readPage(pin, 0, Shards.POSITION_LIMIT).rows())
        .extracting(Row::getRecord)
        .containsExactly(createRecord(KEY, 1, "confidential"));
  }

  @Test
  void textAndHashedKeyShareLocksAndRecord() {
    LiveRow textRow = rows.getRow(KEY);
    Change deletion =
        Change.newBuilder().setReplace(Change.Replace.newBuilder().setDelete(true)).build();
    Lock lock = Lock.newBuilder().setAttemptId(7).setChange(deletion).build();

    mergeLock(HASHED_KEY, lock);

    assertThat(textRow.getLocks()).containsExactly(RecordLock.decode(lock));
    assertThat(rows.getPendingRows(0, Shards.POSITION_LIMIT)).containsExactly(textRow);

    rows.installRecord(
        rows.getRow(HASHED_KEY), Record.newBuilder().setKey(HASHED_KEY).setVersion(3).build());

    assertThat(textRow.getRecord())
        .isEqualTo(Record.newBuilder().setKey(KEY).setVersion(3).build());
    assertThat(openRows().getRow(KEY).getLocks()).isEmpty();
  }

  @Test
  void valueMergedUnderHashedKeyGetsItsTextLater() {
    rows.mergeRecord(createRecord(HASHED_KEY, 1, "value"));
    rows.mergeRecord(createRecord(KEY, 1, "value"));

    assertThat(scanRegion(EVERYTHING))
        .extracting(StoredRecord::parseRecord)
        .containsExactly(createRecord(KEY, 1, "value"));
  }

  @Test
  void timestampBoundSurvivesLossOfMetadata() {
    rows.mergeRecord(createRecord(KEY, 5, "value"));
    storage.delete(NodeStore.createMetadataKey("commit-bound"));

    assertThat(openRows().getPinnedRows().getHighestRecordTimestamp()).isEqualTo(5);
  }

  private void verifyRegion(Region region) {
    List<StoredRecord> expected =
        scanRegion(EVERYTHING.withPeriods(region.startPeriod(), region.endPeriod()));
    expected.removeIf(
        row -> row.getPosition() < region.start() || row.getPosition() >= region.end());
    RowTotals totals = rows.getTable().sumRegion(region);
    assertThat(totals.getRowCount()).isEqualTo(expected.size());
    assertThat(totals.getDigest())
        .isEqualTo(expected.stream().mapToLong(StoredRecord::computeDigest).sum());
    assertThat(
            rows.getTable().splitRegion(region).stream()
                .flatMap(part -> scanRegion(part).stream())
                .toList())
        .isEqualTo(expected);
  }

  @Test
  void holdsBoundedBytesOfLargeValuesWithinOneTask() {
    List<Record> records = new ArrayList<>();
    List<WeakReference<ByteString>> loadedValues = new ArrayList<>();
    for (int index = 0; index < 128; index++) {
      records.add(createRecord(copyFromUtf8("photo/" + index), 1, index + ".".repeat(250_000)));
      rows.mergeRecord(records.get(index));
    }
    rows = openRows();

    for (Record record : records) {
      LiveRow row = rows.getRow(record.getKey());
      mergeLock(record.getKey(), Lock.newBuilder().setAttemptId(1).build());
      loadedValues.add(new WeakReference<>(row.getRecord().getValue()));
    }

    int reloadCount = 0;
    for (int index = records.size() - 1; index >= 0; index--) {
      Record record = rows.getRow(records.get(index).getKey()).getRecord();
      assertThat(record.equals(records.get(index))).isTrue();
      reloadCount += loadedValues.get(index).refersTo(record.getValue()) ? 0 : 1;
    }
    assertThat((records.size() - reloadCount) * 250_000).isLessThan(8 << 20);
    assertThat(openRows().getLockTable().getByteCount())
        .isEqualTo(rows.getLockTable().getByteCount());
  }

  private List<StoredRecord> scanRegion(Region region) {
    List<StoredRecord> found = new ArrayList<>();
    rows.getTable().scanRegion(region, found::add);
    return found;
  }

  private void mergeLock(ByteString key, Lock lock) {
    rows.mergeRow(
        Row.newBuilder().setRecord(Record.newBuilder().setKey(key)).addLocks(lock).build());
  }

  private RowStore openRows() {
    return new RowStore(
        new Environment(process, new UnusedNetwork(), random, new Counters()),
        new NodeStore(storage, () -> 0),
        KeyLayout.PARTITIONED);
  }

  private ByteString createReceiptKey(long offsetMillis) {
    return Keys.getReceiptKey(
        ByteString.copyFrom(
            TransactionId.create(START_MILLIS + offsetMillis, random).toByteArray()));
  }

  private Record createOutcome(ByteString key) {
    return createRecord(key, 1, "").toBuilder().setWriter(random.nextLong()).build();
  }

  private static Record createRecord(ByteString key, long version, String value) {
    return Record.newBuilder()
        .setKey(key)
        .setVersion(version)
        .setTimestamp(version)
        .setValue(copyFromUtf8(value))
        .build();
  }

  static final class UnusedNetwork implements Network {
    @Override
    public void send(Peer peer, Message message, int expectedReplyBytes) {
      throw new UnsupportedOperationException("a store sends nothing");
    }

    @Override
    public void sendFromFreshPort(Peer peer, Message message) {
      send(peer, message);
    }
  }
}
