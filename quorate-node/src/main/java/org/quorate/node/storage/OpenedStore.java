package org.quorate.node.storage;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A store with the result of its checks against the data directory.
 *
 * <p>The store's keys that start with the byte 0xFF are reserved for these checks.
 */
public final class OpenedStore {
  private static final ByteString NETWORK_KEY = ByteString.copyFrom(new byte[] {-1, 'n'});
  private static final ByteString MARKER_KEY = ByteString.copyFrom(new byte[] {-1, 'm'});
  private static final ByteString FILE_STATE_KEY = ByteString.copyFrom(new byte[] {-1, 'f'});
  private static final ByteString BIRTH_TIME_KEY = ByteString.copyFrom(new byte[] {-1, 'b'});
  static final ByteString DIRECTORY_BIRTH_TIME_KEY = ByteString.copyFrom(new byte[] {-1, 'd'});

  private final SqliteStorage storage;
  private final ByteString networkId;
  private final boolean authentic;
  private final boolean isInAnotherDirectory;
  private final boolean isConfirmed;
  private final String fingerprint;
  private final String fileState;
  private final long birthNanos;
  private final long directoryBirthNanos;

  OpenedStore(SqliteStorage storage, Path storeDirectory, ByteString networkId) throws IOException {
    this.storage = storage;
    this.networkId = networkId;
    ByteString recordedNetworkId = storage.get(NETWORK_KEY);
    if (recordedNetworkId != null && !recordedNetworkId.equals(networkId)) {
      throw new IllegalArgumentException(
          "the store in "
              + storeDirectory
              + " belongs to another network than the invite; use that network's invite or an"
              + " empty data directory");
    }
    StoreMarker marker = new StoreMarker(storeDirectory);
    ByteString recordedFingerprint = storage.get(MARKER_KEY);
    // The stores of earlier releases have no file state.
    ByteString recordedFileState = storage.get(FILE_STATE_KEY);
    directoryBirthNanos = marker.readDirectoryBirthNanos();
    ByteString recordedBirthTime = storage.get(DIRECTORY_BIRTH_TIME_KEY);
    isInAnotherDirectory =
        (recordedFingerprint != null
                && !marker.matchesDirectory(recordedFingerprint.toStringUtf8()))
            || (recordedBirthTime != null
                && BirthTimes.areDifferent(
                    Longs.fromByteArray(recordedBirthTime.toByteArray()), directoryBirthNanos));
    BatchFile batchFile = new BatchFile(storeDirectory);
    boolean markerValid =
        recordedFingerprint != null
            && !storage.isRolledBack()
            && !isRestoredInPlace(storage, batchFile)
            && marker.matchesFingerprint(recordedFingerprint.toStringUtf8())
            && (recordedFileState == null
                || recordedFileState.toStringUtf8().equals(marker.readFileState()));
    // The first batch of a store records a fingerprint, so a store without one is empty.
    authentic = markerValid || recordedFingerprint == null;
    // A confirmation applies until a start has recorded its marker.
    isConfirmed =
        recordedFingerprint != null
            && marker.isConfirmed()
            && !marker.matchesFingerprint(recordedFingerprint.toStringUtf8());
    if (!markerValid) {
      // From here on the check fails for every cause, until recordIdentity is durable.
      marker.replaceMarker(isConfirmed);
    }
    if (!markerValid || batchFile.isMissing()) {
      batchFile.replaceFiles(storage.getLastSequence());
    }
    fingerprint = marker.readFingerprint();
    fileState = marker.readFileState();
    birthNanos = batchFile.readBirthNanos();
    storage.setBatchFile(batchFile);
  }

  private static boolean isRestoredInPlace(SqliteStorage storage, BatchFile batchFile) {
    if (batchFile.showsOtherState(storage.getLastSequence())) {
      return true;
    }
    ByteString recorded = storage.get(BIRTH_TIME_KEY);
    if (recorded == null) {
      // The stores of earlier releases have no batch file.
      return false;
    }
    long recordedNanos = Longs.fromByteArray(recorded.toByteArray());
    long currentNanos = batchFile.readBirthNanos();
    // Without both times, nothing shows that another program has only changed owners or modes.
    return batchFile.isMissing()
        || (recordedNanos == 0 || currentNanos == 0
            ? storage.isSuspect()
            : recordedNanos != currentNanos);
  }

  /** Returns the store, which the caller closes. */
  public SqliteStorage getStorage() {
    return storage;
  }

  /** Returns whether the store has no key. Call it on the event loop. */
  public boolean isEmpty() {
    boolean[] isEmpty = {true};
    storage.scan(ByteString.EMPTY, BlockPage.KEY_LIMIT, (key, value) -> isEmpty[0] = false);
    return isEmpty[0];
  }

  /** Returns false if the store was copied, restored or rolled back. */
  public boolean isAuthentic() {
    return authentic;
  }

  /** Returns whether a store that is not authentic was copied from another directory. */
  public boolean isInAnotherDirectory() {
    return isInAnotherDirectory;
  }

  /** Returns whether {@link DataDirectory#markStoreAsCopy} has run since the store's last start. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  /**
   * Returns true if another program has changed the files. In an authentic store that is a new
   * owner or mode, or a restore that {@link BatchFile} has missed.
   */
  public boolean isSuspect() {
    return storage.isSuspect();
  }

  /**
   * Writes the network's ID and the marker's fingerprint; once they are durable, the store opens as
   * authentic. Call it on the event loop in the task of the first write, which for a store that is
   * not authentic is the task that distrusts or adopts its replicas.
   */
  public void recordIdentity() {
    storage.put(NETWORK_KEY, networkId);
    storage.put(MARKER_KEY, ByteString.copyFromUtf8(fingerprint));
    storage.put(FILE_STATE_KEY, ByteString.copyFromUtf8(fileState));
    storage.put(BIRTH_TIME_KEY, ByteString.copyFrom(Longs.toByteArray(birthNanos)));
    storage.put(
        DIRECTORY_BIRTH_TIME_KEY, ByteString.copyFrom(Longs.toByteArray(directoryBirthNanos)));
  }
}
