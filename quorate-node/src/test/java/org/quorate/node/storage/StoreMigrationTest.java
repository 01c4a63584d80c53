package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.TransactionId;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.node.storage.SqliteEngine.Connection;
import org.quorate.protocol.Keys;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.Row;

/** Opens stores of format 1. StoreFixtureTest does so for one that release 0.1.0 wrote. */
class StoreMigrationTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final ByteString KEY = copyFromUtf8("stock/drill");

  private final ManualLoop loop = new ManualLoop();
  private final SqliteEngine engine = new JdbcSqliteEngine();
  private final Random random = new Random(9);
  private final Map<ByteString, ByteString> oldRows = StorageContract.createModel();
  private final Map<ByteString, ByteString> expected = StorageContract.createModel();
  private final List<Entry> loggedEntries = new ArrayList<>();

  @TempDir private Path directory;

  @BeforeEach
  void writeFormatOneStore() throws IOException {
    for (ByteString key :
        List.of(
            NodeStore.createMetadataKey("lineage"),
            NodeStore.Table.WITNESSES.createKey(1, 2),
            NodeStore.Table.ROLES.createKey(1, 2))) {
      oldRows.put(key, StorageContract.createBytes(random, 100));
      expected.put(key, oldRows.get(key));
    }
    ByteString registerKey = NodeStore.Table.REGISTERS.createKey(3, createOutcome(0).getKey());
    Register.Builder register = Register.newBuilder().setAttemptId(3).setPromisedBallot(4);
    oldRows.put(
        registerKey,
        Row.newBuilder()
            .addRegisters(register.setAccepted(Decision.getDefaultInstance()))
            .build()
            .toByteString());
    expected.put(registerKey, oldRows.get(registerKey));
    for (int index = 0; index < 300; index++) {
      Record record =
          Record.newBuilder()
              .setKey(copyFromUtf8("key " + index))
              .setVersion(2)
              .setValue(KEY)
              .build();
      addRecord(record, record);
      Record outcome = createOutcome(index).toBuilder().setValue(ByteString.EMPTY).build();
      // Field 2 of the receipt lists the key "k".
      addRecord(outcome.toBuilder().setValue(ByteString.fromHex("12016b")).build(), outcome);
    }
    ByteString lock =
        Row.newBuilder().addLocks(Lock.newBuilder().setAttemptId(3)).build().toByteString();
    oldRows.put(NodeStore.Table.LOCKS.createKey(2, KEY), lock);
    loggedEntries.add(new Entry(NodeStore.Table.LOCKS.createKey(2, KEY), null));
    loggedEntries.add(
        new Entry(NodeStore.Table.LOCKS.createKey(3, KEY), lock, /* isInsertion= */ true));
    expected.put(RecordCodec.createLockKey(3, KEY), lock);
    writeDatabases();
  }

  @Test
  void keepsEveryTableAndTheLoggedWritesDespiteAnInterruptedMigration() throws IOException {
    Files.writeString(directory.resolve("rebuilt.db"), "left by a crash");

    for (int startCount = 0; startCount < 2; startCount++) {
      try (SqliteStorage storage = openStorage()) {
        assertThat(StorageContract.readAllEntries(storage)).isEqualTo(expected);
        assertThat(storage.isRolledBack()).isFalse();
      }
    }
    assertThat(directory.resolve("redo.db")).doesNotExist();
  }

  @Test
  void keepsTheEvidenceOfRollback() throws IOException {
    writeSequence(7);

    try (SqliteStorage storage = openStorage()) {
      assertThat(storage.isRolledBack()).isTrue();
    }
  }

  @Test
  void refusesStoreWithMissingRow() throws IOException {
    try (Connection rows = engine.openDatabase(directory.resolve("rows.db"))) {
      rows.execute("DELETE FROM entries WHERE key = (SELECT max(key) FROM entries)");
    }

    assertThatThrownBy(this::openStorage).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void newOutcomesTakeAtMostFortyBytesEach() throws IOException {
    openStorage().close();
    long initialBytes = Files.size(directory.resolve("rows.db"));

    try (SqliteStorage storage = openStorage()) {
      for (int index = 1; index <= 100_000; index++) {
        Record outcome = createOutcome(index * 700L);
        storage.put(
            RecordCodec.createStorageKey(outcome.getKey()), RecordCodec.encodeValue(outcome));
        if (index % 5_000 == 0) {
          storage.sync(() -> {});
          loop.waitUntil(() -> storage.getBacklogBytes() == 0 && !storage.isCheckpointing());
        }
      }
    }

    assertThat((Files.size(directory.resolve("rows.db")) - initialBytes) / 100_000.0)
        .isLessThanOrEqualTo(40);
  }

  private SqliteStorage openStorage() throws IOException {
    return SqliteStorage.open(directory, new StoreOptions(engine, 1, Long.MAX_VALUE), loop, loop);
  }

  private Record createOutcome(long offsetMillis) {
    long millis = START_MILLIS + offsetMillis;
    return Record.newBuilder()
        .setKey(
            Keys.getReceiptKey(
                ByteString.copyFrom(TransactionId.create(millis, random).toByteArray())))
        .setVersion(1)
        .setTimestamp(millis * 1_000 + random.nextInt(500_000, 3_000_000))
        .setWriter(random.nextLong())
        .setValue(
            Receipt.newBuilder().setRequestFingerprint(random.nextLong()).build().toByteString())
        .build();
  }

  private void addRecord(Record oldRecord, Record newRecord) {
    ByteString key = oldRecord.getKey();
    oldRows.put(
        NodeStore.Table.RECORDS.createKey(Keys.computePosition(key), key),
        oldRecord.toBuilder().clearKey().build().toByteString());
    expected.put(RecordCodec.createStorageKey(key), RecordCodec.encodeValue(newRecord));
  }

  private void writeDatabases() throws IOException {
    try (Connection rows = engine.openDatabase(directory.resolve("rows.db"));
        Connection log = engine.openDatabase(directory.resolve("redo.db"))) {
      rows.runTransaction(
          () -> {
            rows.execute(
                "CREATE TABLE entries (key BLOB PRIMARY KEY, checksum INTEGER, value BLOB) WITHOUT ROWID");
            rows.execute("CREATE TABLE large_values (key BLOB PRIMARY KEY, value BLOB)");
            long digest = 0;
            for (Map.Entry<ByteString, ByteString> row : oldRows.entrySet()) {
              byte[] key = row.getKey().toByteArray();
              byte[] value = row.getValue().toByteArray();
              long checksum = Database.computeChecksum(key.length, key, value);
              rows.execute("INSERT INTO entries VALUES (?, ?, ?)", key, checksum, value);
              digest += checksum + 1;
            }
            Checkpoint.createTable(rows);
            new Checkpoint(1, 5, digest).writeRow(rows);
          });
      byte[] batch = BatchCodec.encodeBatch(6, loggedEntries);
      byte[] segment = Arrays.copyOfRange(batch, BatchCodec.HEADER_BYTES, batch.length);
      log.execute(
          "CREATE TABLE segments (sequence INTEGER PRIMARY KEY, checksum INTEGER, entries BLOB)");
      log.execute(
          "INSERT INTO segments VALUES (6, ?, ?)", Database.computeChecksum(6, segment), segment);
    }
    writeSequence(6);
  }

  private void writeSequence(long sequence) throws IOException {
    try (SequenceFile file = new SequenceFile(directory, RedoLog.Syncer.FDATASYNC)) {
      file.writeSequence(sequence);
    }
  }
}
