package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.util.concurrent.MoreExecutors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.files.DirectoryLock;
import org.quorate.protocol.files.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable IDs of transactions whose outcome the application may not know. Thread-safe.
 *
 * <p>Each ID is the name of one file, which holds the label and its checksum and appears by an
 * atomic rename. Damage to the content therefore loses a label, never an ID.
 */
final class TransactionOutbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionOutbox.class);
  private static final int MAX_ENTRY_COUNT = 4_096;
  private static final int MAX_LABEL_BYTES = 4_096;
  private static final String SUFFIX = ".id";

  private enum Kind {
    /** Removed as soon as a call has returned its final result. */
    UNLABELLED,
    LABELLED,
    /** Left by an earlier client. */
    RECOVERED,
    /** Left by a client of another network, whose records may have been imported into this one. */
    OTHER_NETWORK
  }

  private interface DiskTask {
    void run() throws IOException;
  }

  /**
   * The entry's {@code file} is durable once {@code write} has completed.
   *
   * @param callCount the calls that have stored the ID, or are waiting to
   */
  private record Entry(
      Kind kind,
      @Nullable String label,
      Path file,
      CompletableFuture<?> write,
      AtomicInteger callCount) {
    Entry(Kind kind, @Nullable String label, Path file) {
      this(kind, label, file, CompletableFuture.completedFuture(null), new AtomicInteger(1));
    }
  }

  /**
   * Runs the writes in order, off the callers' threads: a disk may hang, and an interrupt would
   * close a file's channel. Queued removals count as entries, which bounds the queue.
   */
  private final Executor diskTasks;

  private final AtomicInteger removalCount = new AtomicInteger();
  private final Path directory;
  private final DirectoryLock lock;
  private final Map<TransactionId, Entry> entries = new HashMap<>();

  /** Locks and loads the outbox of the network {@code networkId} in {@code stateDirectory}. */
  static TransactionOutbox openOutbox(
      Path stateDirectory, String networkId, Executor workers, long timeoutMillis)
      throws IOException {
    CompletableFuture<TransactionOutbox> opening =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return new TransactionOutbox(stateDirectory, networkId, workers);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            },
            workers);
    try {
      DiskWait.waitForDisk(opening, timeoutMillis, stateDirectory);
      return opening.join();
    } catch (IOException exception) {
      var unused = opening.thenAccept(outbox -> outbox.close(0));
      throw exception;
    }
  }

  private TransactionOutbox(Path stateDirectory, String networkId, Executor workers)
      throws IOException {
    diskTasks = MoreExecutors.newSequentialExecutor(workers);
    directory = stateDirectory.resolve("outbox-" + networkId);
    DurableFiles.createDirectory(directory);
    DirectoryLock acquired = DirectoryLock.tryLockDirectory(directory);
    if (acquired == null) {
      throw new IOException("state directory " + stateDirectory + " is in use by another client");
    }
    lock = acquired;
    try (DirectoryStream<Path> outboxes = Files.newDirectoryStream(stateDirectory, "outbox-*")) {
      for (Path other : outboxes) {
        if (!other.equals(directory) && Files.isDirectory(other) && Files.isReadable(other)) {
          loadDirectory(other, Kind.OTHER_NETWORK);
        }
      }
      loadDirectory(directory, Kind.RECOVERED);
    } catch (IOException | RuntimeException exception) {
      lock.close();
      throw exception;
    }
  }

  /**
   * Returns once {@code id} is durable. An ID that is already stored keeps its label.
   *
   * @throws IllegalStateException if the outbox is full
   * @throws UncheckedIOException if the disk fails, or does not answer within {@code timeoutMillis}
   */
  void storeId(TransactionId id, @Nullable String label, long timeoutMillis) {
    Entry entry = addEntry(id, label);
    try {
      DiskWait.waitForDisk(entry.write(), timeoutMillis, directory);
    } catch (IOException exception) {
      abandonEntry(id, entry);
      throw new UncheckedIOException(
          "cannot store transaction " + id + " in " + directory + ": " + exception, exception);
    }
  }

  private synchronized Entry addEntry(TransactionId id, @Nullable String label) {
    Entry stored = entries.get(id);
    if (stored != null && stored.kind() != Kind.OTHER_NETWORK) {
      stored.callCount().incrementAndGet();
      return stored;
    }
    int labelBytes = label == null ? 0 : Utf8.encodedLength(label);
    checkArgument(
        labelBytes <= MAX_LABEL_BYTES,
        "label has %s bytes; the limit is %s",
        labelBytes,
        MAX_LABEL_BYTES);
    int entryCount = entries.size() + removalCount.get();
    checkState(
        entryCount < MAX_ENTRY_COUNT || entryCount - listOtherNetworks().size() < MAX_ENTRY_COUNT,
        "the outbox has %s transactions, which is the limit; acknowledge the finished ones",
        MAX_ENTRY_COUNT);
    Entry entry =
        new Entry(
            label == null ? Kind.UNLABELLED : Kind.LABELLED,
            label,
            getFile(id),
            CompletableFuture.runAsync(() -> writeEntry(id, label), diskTasks),
            new AtomicInteger(1));
    entries.put(id, entry);
    return entry;
  }

  /** Removes an entry that was not written in time, unless another call still waits for it. */
  private synchronized void abandonEntry(TransactionId id, Entry entry) {
    if (entry.callCount().decrementAndGet() == 0 && entry.equals(entries.get(id))) {
      var unused = startRemoval(id);
    }
  }

  /** Records that a call was rejected. Another call of {@code id} may still have no outcome. */
  void releaseId(TransactionId id, long timeoutMillis) {
    Entry entry = findEntry(id);
    if (entry != null && entry.callCount().decrementAndGet() == 0) {
      finishId(id, timeoutMillis);
    }
  }

  /** Records that a call has returned the final outcome of {@code id}. */
  void finishId(TransactionId id, long timeoutMillis) {
    Entry entry = findEntry(id);
    if (entry != null && entry.kind() == Kind.UNLABELLED) {
      removeId(id, timeoutMillis);
    }
  }

  private synchronized @Nullable Entry findEntry(TransactionId id) {
    return entries.get(id);
  }

  /** Does not sync: an entry that comes back is only reported once more. */
  void removeId(TransactionId id, long timeoutMillis) {
    try {
      DiskWait.waitForDisk(startRemoval(id), timeoutMillis, directory);
    } catch (IOException exception) {
      LOGGER.warn("Could not remove transaction {} from the outbox: {}", id, exception.toString());
    }
  }

  private synchronized CompletableFuture<?> startRemoval(TransactionId id) {
    Entry entry = entries.remove(id);
    if (entry == null) {
      return CompletableFuture.completedFuture(null);
    }
    removalCount.incrementAndGet();
    return CompletableFuture.runAsync(
        () -> {
          removalCount.decrementAndGet();
          runDiskTask(() -> Files.deleteIfExists(entry.file()));
        },
        diskTasks);
  }

  /** Returns what earlier clients have left, oldest first, with unknown outcomes. */
  List<UnfinishedTransaction> listRecovered() {
    return listEntries(Kind.RECOVERED);
  }

  /** Like {@link #listRecovered}, for the other networks that have used the state directory. */
  List<UnfinishedTransaction> listOtherNetworks() {
    return listEntries(Kind.OTHER_NETWORK);
  }

  private synchronized List<UnfinishedTransaction> listEntries(Kind kind) {
    List<UnfinishedTransaction> recovered = new ArrayList<>();
    entries.forEach(
        (id, entry) -> {
          if (entry.kind() == kind) {
            recovered.add(new UnfinishedTransaction(id, entry.label(), Outcome.UNKNOWN));
          }
        });
    recovered.sort(Comparator.comparing(transaction -> transaction.id().toString()));
    return recovered;
  }

  /**
   * Unlocks the directory after the writes in progress, which may outlast {@code timeoutMillis}.
   */
  void close(long timeoutMillis) {
    try {
      DiskWait.waitForDisk(
          CompletableFuture.runAsync(() -> runDiskTask(lock::close), diskTasks),
          timeoutMillis,
          directory);
    } catch (IOException exception) {
      LOGGER.warn("Could not unlock {}: {}", directory, exception.toString());
    }
  }

  private Path getFile(TransactionId id) {
    return directory.resolve(id + SUFFIX);
  }

  private void writeEntry(TransactionId id, @Nullable String label) {
    byte[] content =
        label == null ? new byte[0] : StateFileFormat.encodeFile(label.getBytes(UTF_8));
    runDiskTask(() -> DurableFiles.replaceFile(getFile(id), content));
  }

  private static void runDiskTask(DiskTask task) {
    try {
      task.run();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void loadDirectory(Path outboxDirectory, Kind kind) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(outboxDirectory)) {
      for (Path file : files) {
        loadFile(file, kind);
      }
    }
  }

  private void loadFile(Path file, Kind kind) throws IOException {
    String name = file.getFileName().toString();
    if (name.endsWith(SUFFIX + ".tmp") && kind == Kind.RECOVERED) {
      // Its write never completed, so the ID was never used.
      Files.delete(file);
    } else if (name.endsWith(SUFFIX)) {
      try {
        TransactionId id = TransactionId.parse(name.substring(0, name.length() - SUFFIX.length()));
        entries.put(id, new Entry(kind, null, file));
        if (Files.size(file) > 0) {
          byte[] label = StateFileFormat.decodeFile(Files.readAllBytes(file));
          entries.put(id, new Entry(kind, new String(label, UTF_8), file));
        }
      } catch (IOException | IllegalArgumentException exception) {
        LOGGER.warn("Ignored the content of the outbox file {}: {}", file, exception.toString());
      }
    }
  }
}
