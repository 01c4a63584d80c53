package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.runtime.Storage;

/**
 * The generation of the network that a store belongs to. Only an adoption changes it, because the
 * replicas of one generation would conflict with the owners of another.
 */
final class StoredGeneration {
  private static final ByteString KEY = NodeStore.createMetadataKey("generation");

  private StoredGeneration() {}

  /** Returns null if {@code storage} is empty, or only an earlier release has written it. */
  static @Nullable Long findGeneration(Storage storage) {
    ByteString value = storage.get(KEY);
    return value == null ? null : Longs.fromByteArray(value.toByteArray());
  }

  static void recordGeneration(Storage storage, Invite invite) {
    storage.put(KEY, ByteString.copyFrom(Longs.toByteArray(invite.getGeneration())));
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code storage} has another generation than {@code
   * invite}.
   */
  static void checkGeneration(Storage storage, Invite invite, Path dataDirectory) {
    Long generation = findGeneration(storage);
    checkArgument(
        generation == null || generation == invite.getGeneration(),
        "the store in %s belongs to generation %s of the network, but the invite is to generation %s."
            + " Write an invite of the store's generation to the file named invite there, repeat an"
            + " interrupted \"quorate recover --data-directory\", or use an empty data directory",
        dataDirectory,
        generation,
        invite.getGeneration());
  }

  /**
   * Throws {@link IOException} unless the store in {@code directory}, whose invite is damaged or
   * missing, is empty or records a generation.
   */
  static void checkGenerationIsRecorded(
      DataDirectory directory, Invite configuredInvite, StoreOptions options) throws IOException {
    CorruptStoreException corruption = null;
    try (NodeRuntime runtime = new NodeRuntime(directory)) {
      OpenedStore store = runtime.openStore(configuredInvite, options);
      if (runtime.callOnLoop(() -> store.isEmpty() || findGeneration(store.getStorage()) != null)) {
        return;
      }
    } catch (CorruptStoreException exception) {
      corruption = exception;
    }
    throw new IOException(
        "the file named invite in "
            + directory.getPath()
            + " is damaged or missing, and the store does not name its generation. Write an invite"
            + " of the generation in which this node has run to that file, or use an empty data directory",
        corruption);
  }
}
