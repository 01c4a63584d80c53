package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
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

  private record Entry(Kind kind, @Nullable String label, Path file) {}

  private final Path directory;
  private final DirectoryLock lock;
  private final Map<TransactionId, Entry> entries = new HashMap<>();

  /** Locks and loads the outbox of the network {@code networkId} in {@code stateDirectory}. */
  TransactionOutbox(Path stateDirectory, String networkId) throws IOException {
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
   * @throws UncheckedIOException if the disk fails
   */
  synchronized void storeId(TransactionId id, @Nullable String label) {
    Entry stored = entries.get(id);
    if (stored != null && stored.kind() != Kind.OTHER_NETWORK) {
      return;
    }
    int labelBytes = label == null ? 0 : Utf8.encodedLength(label);
    checkArgument(
        labelBytes <= MAX_LABEL_BYTES,
        "label has %s bytes; the limit is %s",
        labelBytes,
        MAX_LABEL_BYTES);
    checkState(
        entries.size() < MAX_ENTRY_COUNT
            || entries.size() - listOtherNetworks().size() < MAX_ENTRY_COUNT,
        "the outbox has %s transactions, which is the limit; acknowledge the finished ones",
        MAX_ENTRY_COUNT);
    // An interrupt of the calling thread would close the file's channel.
    entries.put(
        id,
        ClientConnection.waitForResult(AsyncCalls.supplyInBackground(() -> writeEntry(id, label))));
  }

  /** Records that a call has returned the final outcome of {@code id}. */
  synchronized void finishId(TransactionId id) {
    Entry entry = entries.get(id);
    if (entry != null && entry.kind() == Kind.UNLABELLED) {
      removeId(id);
    }
  }

  /** Does not sync: an entry that comes back is only reported once more. */
  synchronized void removeId(TransactionId id) {
    try {
      Entry entry = entries.get(id);
      Files.deleteIfExists(entry == null ? getFile(id) : entry.file());
      entries.remove(id);
    } catch (IOException exception) {
      LOGGER.warn("Could not remove transaction {} from the outbox: {}", id, exception.toString());
    }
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

  synchronized void close() {
    try {
      lock.close();
    } catch (IOException exception) {
      LOGGER.warn("Could not unlock {}: {}", directory, exception.toString());
    }
  }

  private Path getFile(TransactionId id) {
    return directory.resolve(id + SUFFIX);
  }

  private Entry writeEntry(TransactionId id, @Nullable String label) {
    try {
      DurableFiles.replaceFile(
          getFile(id),
          label == null ? new byte[0] : StateFileFormat.encodeFile(label.getBytes(UTF_8)));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot store transaction " + id + " in " + directory, exception);
    }
    return new Entry(label == null ? Kind.UNLABELLED : Kind.LABELLED, label, getFile(id));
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
