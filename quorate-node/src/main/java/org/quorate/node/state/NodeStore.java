package org.quorate.node.state;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.StoredRows;

/**
 * The tables of a node's store, and its write sequence number (R7).
 *
 * <p>The first byte of a storage key names its table. The DHT uses the byte {@code 'd'}.
 */
public final class NodeStore {
  /** A table and the first byte of its keys. */
  public enum Table {
    /** Hashed key to Record. See {@link RecordCodec}. */
    RECORDS('r'),
    /** Period, position and transaction ID to a packed receipt. */
    OUTCOMES('c'),
    /** Attempt ID and a record's storage key to a Row with one lock. */
    LOCKS('l'),
    /** Attempt ID and receipt key to a Row with one register. */
    REGISTERS('g'),
    /** Attempt ID to the OutcomeRequest for an ID that may be known to this node alone. */
    UNREPORTED_IDS('i'),
    /** Ring and slot to AppliedCommit. See {@link AppliedCommits}. */
    APPLIED_COMMITS('k'),
    /** Shard and epoch to RoleState. */
    ROLES('o'),
    /** Shard and epoch to ObservedWriteSequences. */
    WITNESSES('w'),
    /** Image ID, position and key to the Row that an export has pinned. */
    PINNED_ROWS('p'),
    /** Name to a single value. */
    METADATA('m');

    private final byte prefix;

    Table(char prefix) {
      this.prefix = (byte) prefix;
    }

    /** Returns the storage key made of {@code number} and {@code suffix}. */
    public ByteString createKey(long number, ByteString suffix) {
      byte[] key = new byte[1 + Long.BYTES + suffix.size()];
      key[0] = prefix;
      System.arraycopy(Longs.toByteArray(number), 0, key, 1, Long.BYTES);
      suffix.copyTo(key, 1 + Long.BYTES);
      return UnsafeByteOperations.unsafeWrap(key);
    }

    /** Returns whether {@code storageKey} belongs to this table. */
    public boolean containsKey(ByteString storageKey) {
      return !storageKey.isEmpty() && storageKey.byteAt(0) == prefix;
    }

    ByteString getEndKey() {
      return ByteString.copyFrom(new byte[] {(byte) (prefix + 1)});
    }

    /** Returns the storage key made of two numbers. */
    public ByteString createKey(long first, long second) {
      return createKey(first, ByteString.copyFrom(Longs.toByteArray(second)));
    }
  }

  private static final ByteString SEQUENCE_KEY = createMetadataKey("sequence");

  private final Storage storage;
  private final LongSupplier monotonicClock;
  private final Deque<Long> syncStartMillis = new ArrayDeque<>();
  private DurationHistogram syncDurations = new DurationHistogram();
  private long sequence;
  private long syncedSequence;
  private long changeCount;

  /** Wraps {@code storage} and reads its write sequence number. */
  public NodeStore(Storage storage, LongSupplier monotonicClock) {
    this.storage = storage;
    this.monotonicClock = monotonicClock;
    sequence = getNumber(SEQUENCE_KEY);
    syncedSequence = sequence;
  }

  /** Returns the key of the single value {@code name}. */
  public static ByteString createMetadataKey(String name) {
    return Table.METADATA.createKey(0, ByteString.copyFromUtf8(name));
  }

  /** Returns the number that a key from {@link Table#createKey} starts with. */
  public static long getKeyNumber(ByteString storageKey) {
    long number = 0;
    for (int index = 1; index <= Long.BYTES; index++) {
      number = number << Byte.SIZE | (storageKey.byteAt(index) & 0xff);
    }
    return number;
  }

  /** Returns what follows the number in a key from {@link Table#createKey}. */
  public static ByteString getKeySuffix(ByteString storageKey) {
    return storageKey.substring(1 + Long.BYTES);
  }

  /** Parses a stored value. */
  public static <T> T parseValue(Parser<T> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException exception) {
      throw new CorruptStoreException("a stored value does not parse", exception);
    }
  }

  /** Returns the message under {@code key}; the default instance if there is none. */
  public <T> T getMessage(ByteString key, Parser<T> parser) {
    ByteString value = storage.get(key);
    return parseValue(parser, value == null ? ByteString.EMPTY : value);
  }

  /** Returns every message of {@code table}, which must be small. */
  public <T> List<T> loadTable(Table table, Parser<T> parser) {
    List<T> messages = new ArrayList<>();
    storage.scan(
        ByteString.copyFrom(new byte[] {table.prefix}),
        table.getEndKey(),
        (key, value) -> messages.add(parseValue(parser, value)));
    return messages;
  }

  /** Visits the entries of {@code table} whose number is in [{@code start}, {@code end}). */
  public void scanTable(
      Table table, long start, long end, BiPredicate<ByteString, ByteString> visitor) {
    storage.scan(
        table.createKey(start, ByteString.EMPTY), table.createKey(end, ByteString.EMPTY), visitor);
  }

  /** Visits the entries whose storage key is in [{@code start}, {@code end}). */
  void scanKeys(ByteString start, ByteString end, BiPredicate<ByteString, ByteString> visitor) {
    storage.scan(start, end, visitor);
  }

  @Nullable ByteString getValue(ByteString key) {
    return storage.get(key);
  }

  void putValue(ByteString key, ByteString value) {
    countChange(key);
    storage.put(key, value);
  }

  public void putMessage(ByteString key, MessageLite message) {
    putValue(key, message.toByteString());
  }

  /**
   * Writes a short-lived {@code value}; {@code isAbsent} says that the store does not hold {@code
   * key}.
   */
  public void putTransientValue(ByteString key, ByteString value, boolean isAbsent) {
    if (isAbsent) {
      countChange(key);
      storage.insert(key, value);
    } else {
      putValue(key, value);
    }
  }

  /** Returns the number under {@code key}, or 0. */
  public long getNumber(ByteString key) {
    ByteString value = storage.get(key);
    return value == null ? 0 : Longs.fromByteArray(value.toByteArray());
  }

  public void putNumber(ByteString key, long number) {
    storage.put(key, UnsafeByteOperations.unsafeWrap(Longs.toByteArray(number)));
  }

  public void delete(ByteString key) {
    countChange(key);
    storage.delete(key);
  }

  void replaceRange(KeyRange range, StoredRows rows) {
    countChange(range.start());
    storage.replaceRange(range, rows);
  }

  /** Returns how many writes there were to rows and replicas. Metadata is valid by itself. */
  public long getChangeCount() {
    return changeCount;
  }

  private void countChange(ByteString key) {
    changeCount += Table.METADATA.containsKey(key) ? 0 : 1;
  }

  void preloadRanges(List<KeyRange> ranges, long maxBytes, Runnable callback) {
    storage.preloadRanges(ranges, maxBytes, callback);
  }

  /** Raises the write sequence number, and runs {@code callback} once all writes are durable. */
  public void sync(Runnable callback) {
    long number = ++sequence;
    putNumber(SEQUENCE_KEY, number);
    syncStartMillis.add(monotonicClock.getAsLong());
    storage.sync(
        () -> {
          syncDurations.addSample(monotonicClock.getAsLong() - syncStartMillis.remove());
          syncedSequence = number;
          callback.run();
        });
  }

  public void setSyncDurations(DurationHistogram syncDurations) {
    this.syncDurations = syncDurations;
  }

  /** Returns the lowest write sequence number whose sync covers all writes so far. */
  public long getNextSequence() {
    return sequence + 1;
  }

  /** Returns the highest write sequence number that is durable. */
  public long getSyncedSequence() {
    return syncedSequence;
  }

  /** Returns how long the oldest outstanding sync has taken, or 0. */
  public long getSyncDelayMillis() {
    Long startMillis = syncStartMillis.peek();
    return startMillis == null ? 0 : monotonicClock.getAsLong() - startMillis;
  }

  /** Returns whether the store is larger than its operator allows. */
  public boolean exceedsDiskLimit() {
    return storage.exceedsDiskLimit();
  }

  /** Returns whether the store can grow by {@code byteCount} within its operator's limit. */
  public boolean hasRoomFor(long byteCount) {
    return storage.hasRoomFor(byteCount);
  }

  /** See {@link Storage#reserveRoom}. */
  public boolean reserveRoom(long byteCount) {
    return storage.reserveRoom(byteCount);
  }

  /** Returns whether the store stays within its limit once its latest writes are measured. */
  public boolean hasRoomForUnmeasuredWrites() {
    return storage.hasRoomFor(storage.getUnmeasuredBytes());
  }

  /** See {@link Storage#getUsedBytes}. */
  public long getUsedBytes() {
    return storage.getUsedBytes();
  }

  /** Returns whether so much is waiting for the disk that new work has to be refused. */
  public boolean isBacklogged() {
    return syncStartMillis.size() > 16_384 || storage.isBacklogged();
  }
}
