package org.quorate.testkit.simulation.disk;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.runtime.Timer;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

/**
 * The store of one process. It gives exactly the guarantees of {@link Storage} and no more: a sync
 * covers only the tasks up to the last one that asked for it, and a crash keeps a random prefix of
 * the remaining tasks.
 */
public final class SimulatedStorage implements Storage {
  private static final int MAX_BACKGROUND_FLUSH_MILLIS = 4_000;

  /** A write that is not durable yet. A null value is an absent entry. */
  private record PendingWrite(
      long taskNumber,
      ByteString key,
      @Nullable ByteString oldValue,
      @Nullable ByteString newValue) {
    long getByteCount() {
      return (long) key.size() + (newValue == null ? 0 : newValue.size());
    }
  }

  private final EventQueue queue;
  private final SimulatedProcess process;
  private final Random random;
  private final LongSupplier syncLatencyMicros;
  private final NavigableMap<ByteString, ByteString> entries;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private List<Runnable> waitingCallbacks = new ArrayList<>();
  private BiConsumer<ByteString, @Nullable ByteString> durabilityListener = (key, value) -> {};
  private Runnable scanListener = () -> {};
  private BooleanSupplier corruptionCondition = () -> false;
  private Timer backgroundFlush = Timer.NONE;
  private long diskLimitBytes = Long.MAX_VALUE;
  private long entryBytes;
  private int spaceAmplification = 1;
  private @Nullable Long measuredBytes;
  private boolean backgroundFlushScheduled;
  private long backlogBytes;

  /** The number of the current task, counting only the tasks that wrote or synced. */
  private long taskNumber;

  /** The last task whose writes have to become durable; -1 if the flushes so far cover it. */
  private long requestedTaskNumber = -1;

  private boolean taskOpen;
  private boolean flushing;
  private boolean full;
  private @Nullable Runnable blockedFlush;

  /** Opens a store with the contents of {@code image} for {@code process}. */
  public SimulatedStorage(
      EventQueue queue,
      SimulatedProcess process,
      Random random,
      LongSupplier syncLatencyMicros,
      DiskImage image) {
    this.queue = queue;
    this.process = process;
    this.random = random;
    this.syncLatencyMicros = syncLatencyMicros;
    this.entries = image.copyEntries();
    entries.forEach((key, value) -> countChange(key, null, value));
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    checkIntegrity();
    return entries.get(key);
  }

  @Override
  public void scan(ByteString start, ByteString end, BiPredicate<ByteString, ByteString> visitor) {
    checkIntegrity();
    if (ByteString.unsignedLexicographicalComparator().compare(start, end) >= 0) {
      return;
    }
    for (Map.Entry<ByteString, ByteString> entry : entries.subMap(start, end).entrySet()) {
      scanListener.run();
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void put(ByteString key, ByteString value) {
    addPendingWrite(new PendingWrite(taskNumber, key, entries.put(key, value), value));
  }

  @Override
  public void delete(ByteString key) {
    addPendingWrite(new PendingWrite(taskNumber, key, entries.remove(key), null));
  }

  @Override
  public void sync(Runnable callback) {
    waitingCallbacks.add(callback);
    requestedTaskNumber = taskNumber;
    openTask();
  }

  /** Sets the size of the keys and values above which {@link #exceedsDiskLimit} holds. */
  public void setDiskLimitBytes(long diskLimitBytes) {
    this.diskLimitBytes = diskLimitBytes;
  }

  @Override
  public boolean hasRoomFor(long byteCount) {
    return byteCount <= diskLimitBytes - getUsedBytes();
  }

  /** Makes each byte of a key or value take {@code factor} bytes, as partly filled pages do. */
  public void setSpaceAmplification(int factor) {
    spaceAmplification = factor;
  }

  /** While {@code isDeferred}, {@link #getUsedBytes} is constant, as between two checkpoints. */
  public void setMeasurementDeferred(boolean isDeferred) {
    measuredBytes = isDeferred ? getUsedBytes() : null;
  }

  @Override
  public long getUsedBytes() {
    return measuredBytes == null ? entryBytes * spaceAmplification : measuredBytes;
  }

  @Override
  public long getUnmeasuredBytes() {
    return Math.max(0, entryBytes * spaceAmplification - getUsedBytes());
  }

  @Override
  public long getBacklogBytes() {
    return backlogBytes;
  }

  /** Adds an entry as if it had been on the disk from the start. */
  public void installEntry(ByteString key, ByteString value) {
    countChange(key, entries.put(key, value), value);
    durabilityListener.accept(key, value);
  }

  /** While {@code full}, no write becomes durable and no sync completes. */
  public void setFull(boolean full) {
    this.full = full;
    if (!full && blockedFlush != null) {
      queue.scheduleMicros(syncLatencyMicros.getAsLong(), blockedFlush);
      blockedFlush = null;
    }
  }

  /** Makes a task's read at which {@code condition} holds throw {@link CorruptStoreException}. */
  public void failReadsWhen(BooleanSupplier condition) {
    corruptionCondition = condition;
  }

  /** Passes each write to {@code listener}, in order, when it becomes durable. */
  public void setDurabilityListener(BiConsumer<ByteString, @Nullable ByteString> listener) {
    durabilityListener = listener;
  }

  /** Runs {@code listener} for each entry that a scan visits. */
  public void setScanListener(Runnable listener) {
    scanListener = listener;
  }

  /** Returns the entries that reads see, with no integrity check. */
  public NavigableMap<ByteString, ByteString> getVisibleEntries() {
    return Collections.unmodifiableNavigableMap(entries);
  }

  /** Returns what a power cut now would certainly keep. */
  public DiskImage captureDurableImage() {
    return captureImageBefore(0);
  }

  /** Returns what a sync now would make durable. */
  public DiskImage captureSyncedImage() {
    return captureImageBefore(Long.MAX_VALUE);
  }

  /** Returns one of the images that a power cut now may leave. */
  public DiskImage captureCrashImage() {
    if (full || pendingWrites.isEmpty() || random.nextBoolean()) {
      return captureDurableImage();
    }
    return captureImageBefore(
        random.nextLong(pendingWrites.element().taskNumber(), taskNumber + 1));
  }

  private DiskImage captureImageBefore(long firstLostTaskNumber) {
    NavigableMap<ByteString, ByteString> copy = new TreeMap<>(entries);
    for (Iterator<PendingWrite> writes = pendingWrites.descendingIterator(); writes.hasNext(); ) {
      PendingWrite write = writes.next();
      if (write.taskNumber() >= firstLostTaskNumber) {
        copy.compute(write.key(), (key, value) -> write.oldValue());
      }
    }
    return new DiskImage(copy);
  }

  private void checkIntegrity() {
    if (process.isInsideTask() && corruptionCondition.getAsBoolean()) {
      throw new CorruptStoreException("simulated checksum mismatch", null);
    }
  }

  private void countChange(
      ByteString key, @Nullable ByteString oldValue, @Nullable ByteString newValue) {
    entryBytes -= oldValue == null ? 0 : key.size() + oldValue.size();
    entryBytes += newValue == null ? 0 : key.size() + newValue.size();
  }

  private void addPendingWrite(PendingWrite write) {
    countChange(write.key(), write.oldValue(), write.newValue());
    pendingWrites.add(write);
    backlogBytes += write.getByteCount();
    openTask();
  }

  private void openTask() {
    if (!taskOpen) {
      taskOpen = true;
      process.runAtTaskEnd(this::closeTask);
    }
  }

  private void closeTask() {
    taskOpen = false;
    taskNumber++;
    startFlush();
  }

  private void startFlush() {
    if (flushing || taskOpen) {
      return;
    }
    if (requestedTaskNumber < 0) {
      scheduleBackgroundFlush();
      return;
    }
    long lastTaskNumber = requestedTaskNumber;
    List<Runnable> callbacks = waitingCallbacks;
    requestedTaskNumber = -1;
    waitingCallbacks = new ArrayList<>();
    flushing = true;
    backgroundFlush.cancel();
    backgroundFlushScheduled = false;
    queue.scheduleMicros(
        hasPendingWrite(lastTaskNumber) ? syncLatencyMicros.getAsLong() : 0,
        () -> finishFlush(lastTaskNumber, callbacks));
  }

  private void scheduleBackgroundFlush() {
    if (!backgroundFlushScheduled && !pendingWrites.isEmpty()) {
      backgroundFlushScheduled = true;
      backgroundFlush =
          process.schedule(random.nextInt(MAX_BACKGROUND_FLUSH_MILLIS), () -> sync(() -> {}));
    }
  }

  private void finishFlush(long lastTaskNumber, List<Runnable> callbacks) {
    if (!process.isAlive()) {
      return;
    }
    if (full) {
      blockedFlush = () -> finishFlush(lastTaskNumber, callbacks);
      return;
    }
    while (hasPendingWrite(lastTaskNumber)) {
      PendingWrite write = pendingWrites.remove();
      backlogBytes -= write.getByteCount();
      durabilityListener.accept(write.key(), write.newValue());
    }
    flushing = false;
    startFlush();
    process.execute(() -> callbacks.forEach(Runnable::run));
  }

  private boolean hasPendingWrite(long lastTaskNumber) {
    return !pendingWrites.isEmpty() && pendingWrites.element().taskNumber() <= lastTaskNumber;
  }
}
