package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.runtime.KeyRange;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.StoredRows;

/** The contract of {@link Storage}. A subclass runs it against one implementation. */
public abstract class StorageContract {
  /** Above every key that a test writes, and below the reserved keys. */
  static final ByteString END_KEY = ByteString.copyFrom(new byte[] {-1});

  private static final ByteString KEY = copyFromUtf8("key");

  /** Returns the open store, which is initially empty. */
  protected abstract Storage getStorage();

  /** Runs {@code task} as one task of the store's event loop. */
  protected abstract void runTask(Runnable task);

  /** Runs the event loop until {@code condition} holds. */
  protected abstract void waitUntil(BooleanSupplier condition);

  /** Ends the store without a sync, and opens it again. */
  protected abstract void crashAndReopen();

  @Test
  public void writesAreVisibleBeforeSync() {
    runWithStorage(
        storage -> {
          assertThat(storage.get(KEY)).isNull();
          storage.put(KEY, copyFromUtf8("first"));
          assertThat(storage.get(KEY)).isEqualTo(copyFromUtf8("first"));
          storage.put(KEY, copyFromUtf8("second"));
          assertThat(storage.get(KEY)).isEqualTo(copyFromUtf8("second"));
          storage.delete(KEY);
          assertThat(storage.get(KEY)).isNull();
        });
  }

  @Test
  public void syncCoversTheRestOfItsTask() {
    List<String> events = new ArrayList<>();
    runWithStorage(
        storage -> {
          storage.sync(() -> events.add("synced"));
          storage.put(KEY, KEY);
          events.add("task ended");
        });
    waitUntil(() -> events.contains("synced"));
    crashAndReopen();

    assertThat(events).containsExactly("task ended", "synced");
    assertThat(getStorage().get(KEY)).isEqualTo(KEY);
  }

  @Test
  public void callbacksRunInOrderWithAndWithoutWrites() {
    Random random = new Random(1);
    List<Integer> completedIndexes = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      int syncIndex = index;
      runWithStorage(
          storage -> {
            if (random.nextBoolean()) {
              storage.put(KEY, copyFromUtf8("value " + syncIndex));
            }
            storage.sync(() -> completedIndexes.add(syncIndex));
          });
      int expectedCount = index + 1 - random.nextInt(4);
      waitUntil(() -> completedIndexes.size() >= expectedCount);
    }
    waitUntil(() -> completedIndexes.size() >= 300);

    assertThat(completedIndexes).isEqualTo(IntStream.range(0, 300).boxed().toList());
  }

  @Test
  public void unsyncedWriteBecomesDurableAndLeavesTheBacklog() {
    runWithStorage(storage -> storage.put(KEY, KEY));
    assertThat(getStorage().getBacklogBytes()).isGreaterThanOrEqualTo(2L * KEY.size());

    waitUntil(() -> getStorage().getBacklogBytes() == 0);
    crashAndReopen();

    assertThat(getStorage().get(KEY)).isEqualTo(KEY);
  }

  @Test
  public void storesEmptyAndLargeEntries() {
    Random random = new Random(2);
    NavigableMap<ByteString, ByteString> expected = createModel();
    expected.put(ByteString.EMPTY, KEY);
    expected.put(KEY, ByteString.EMPTY);
    for (int index = 0; index < 4; index++) {
      expected.put(KEY.concat(createBytes(random, 600)), createBytes(random, 1_100_000));
    }
    writeAndWait(storage -> expected.forEach(storage::put));
    crashAndReopen();

    assertThat(readAllEntries(getStorage())).isEqualTo(expected);
    expected.forEach((key, value) -> assertThat(getStorage().get(key)).isEqualTo(value));
  }

  @Test
  public void readsAndScansMatchSortedMap() {
    Random random = new Random(3);
    NavigableMap<ByteString, ByteString> model = createModel();
    for (int round = 0; round < 150; round++) {
      writeAndWait(storage -> writeRandomEntries(random, 30, storage, model));
      if (round % 50 == 49) {
        crashAndReopen();
      }
      runWithStorage(
          storage -> {
            for (int index = 0; index < 20; index++) {
              ByteString key = createKey(random);
              assertThat(storage.get(key)).isEqualTo(model.get(key));
            }
            verifyScan(
                storage, model, createKey(random), createKey(random), 1 + random.nextInt(300));
            assertThat(readAllEntries(storage)).isEqualTo(model);
          });
    }
    assertThat(model).hasSizeGreaterThan(300);
  }

  @Test
  public void preloadedScanSeesWritesThatFollowThePreload() {
    Random random = new Random(5);
    NavigableMap<ByteString, ByteString> model = createModel();
    List<Boolean> matches = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      writeAndWait(
          storage -> {
            storage.preloadRanges(
                List.of(new KeyRange(ByteString.EMPTY, END_KEY)),
                random.nextInt(200_000),
                () -> matches.add(readAllEntries(storage).equals(model)));
            writeRandomEntries(random, 30, storage, model);
          });
    }
    waitUntil(() -> matches.size() == 100);

    assertThat(matches).containsOnly(true);
  }

  @Test
  public void crashKeepsTaskAlignedPrefixThatIncludesEverySyncedTask() {
    Random random = new Random(4);
    NavigableMap<ByteString, ByteString> model = createModel();
    for (int round = 0; round < 15; round++) {
      List<Map<ByteString, ByteString>> states = new ArrayList<>(List.of(new TreeMap<>(model)));
      int[] syncedIndex = {0};
      for (int taskIndex = 1; taskIndex <= 20; taskIndex++) {
        int stateIndex = taskIndex;
        boolean synced = random.nextInt(3) == 0;
        runWithStorage(
            storage -> {
              writeRandomEntries(random, 5, storage, model);
              if (synced) {
                storage.sync(() -> syncedIndex[0] = stateIndex);
              }
              writeRandomEntries(random, 5, storage, model);
            });
        states.add(new TreeMap<>(model));
        if (synced && random.nextBoolean()) {
          waitUntil(() -> syncedIndex[0] == stateIndex);
        }
      }
      crashAndReopen();

      model.clear();
      model.putAll(readAllEntries(getStorage()));
      assertThat(states.lastIndexOf(model)).isGreaterThanOrEqualTo(syncedIndex[0]);
    }
  }

  /** Runs {@code writes} in one task and waits until they are durable. */
  protected final void writeAndWait(Consumer<Storage> writes) {
    boolean[] synced = {false};
    runWithStorage(writes.andThen(storage -> storage.sync(() -> synced[0] = true)));
    waitUntil(() -> synced[0]);
  }

  static NavigableMap<ByteString, ByteString> createModel() {
    return new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  }

  static NavigableMap<ByteString, ByteString> readAllEntries(Storage storage) {
    NavigableMap<ByteString, ByteString> entries = createModel();
    storage.scan(ByteString.EMPTY, END_KEY, (key, value) -> entries.put(key, value) == null);
    return entries;
  }

  /** Applies the same random puts and deletes to {@code storage} and {@code model}. */
  static void writeRandomEntries(
      Random random, int writeCount, Storage storage, Map<ByteString, ByteString> model) {
    for (int index = 0; index < writeCount; index++) {
      ByteString key = createKey(random);
      if (random.nextInt(40) == 0) {
        ByteString end = key.substring(0, Math.min(3, key.size())).concat(createKey(random));
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        NavigableMap<ByteString, ByteString> rows = createModel();
        for (int count = random.nextInt(20); count > 0; count--) {
          rows.put(
              key.substring(0, Math.min(3, key.size())).concat(createKey(random)),
              createBytes(random, random.nextInt(40)));
        }
        rows.keySet()
            .removeIf(other -> order.compare(other, key) < 0 || order.compare(other, end) >= 0);
        storage.replaceRange(
            new KeyRange(key, end),
            StoredRows.newBuilder().addAllKeys(rows.keySet()).addAllValues(rows.values()).build());
        model
            .keySet()
            .removeIf(other -> order.compare(other, key) >= 0 && order.compare(other, end) < 0);
        model.putAll(rows);
        if (!rows.isEmpty() && random.nextBoolean()) {
          storage.delete(rows.lastKey());
          model.remove(rows.lastKey());
          storage.put(rows.firstKey(), key);
          model.put(rows.firstKey(), key);
        }
      } else if (random.nextInt(4) == 0) {
        storage.delete(key);
        model.remove(key);
      } else {
        ByteString value =
            createBytes(random, random.nextInt(random.nextInt(20) == 0 ? 6000 : 200));
        model.put(key, value);
        if (value.size() % 2 == 0 && storage.get(key) == null) {
          storage.insert(key, value);
        } else {
          storage.put(key, value);
        }
      }
    }
  }

  static ByteString createBytes(Random random, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  /** Draws from 1,364 keys that are prefixes of each other and have zero and negative bytes. */
  private static ByteString createKey(Random random) {
    byte[] alphabet = {0, 1, 127, -2};
    byte[] key = new byte[1 + Math.max(random.nextInt(5), random.nextInt(5))];
    for (int index = 0; index < key.length; index++) {
      key[index] = alphabet[random.nextInt(alphabet.length)];
    }
    return ByteString.copyFrom(key);
  }

  private static void verifyScan(
      Storage storage,
      NavigableMap<ByteString, ByteString> model,
      ByteString start,
      ByteString end,
      int limit) {
    List<Map.Entry<ByteString, ByteString>> visited = new ArrayList<>();
    storage.scan(
        start, end, (key, value) -> visited.add(Map.entry(key, value)) && visited.size() < limit);
    assertThat(visited)
        .isEqualTo(
            model.tailMap(start).entrySet().stream()
                .takeWhile(entry -> model.comparator().compare(entry.getKey(), end) < 0)
                .limit(limit)
                .toList());
  }

  private void runWithStorage(Consumer<Storage> task) {
    runTask(() -> task.accept(getStorage()));
  }
}
