package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.quorate.api.Invite;
import org.quorate.node.shard.restart.StartLineage;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.SqliteEngine;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.runtime.CorruptStoreException;

/**
 * Adopts the store of a stopped node after its whole network was moved or restored. The node moves
 * to another generation of the invite, which cannot exchange messages with the original network.
 */
public final class Adoption {

  private Adoption() {}

  /**
   * Adopts the store in {@code dataDirectory}, and returns the invite that it now has.
   *
   * @param generation the new generation. If empty, it is derived from the current one and {@code
   *     bootstrapAddresses}, so that all machines agree, and a repeated call keeps it.
   * @param bootstrapAddresses the invite's new addresses, or none to keep the current ones
   */
  public static Invite adoptStore(
      Path dataDirectory,
      SqliteEngine engine,
      OptionalLong generation,
      List<String> bootstrapAddresses)
      throws IOException {
    checkArgument(
        DataDirectory.hasStore(dataDirectory),
        "data directory %s has no store to adopt",
        dataDirectory);
    try (DataDirectory directory = DataDirectory.lockDirectory(dataDirectory);
        NodeRuntime runtime = new NodeRuntime(directory)) {
      Invite current = QuorateNode.selectInvite(directory, null);
      Invite next =
          (bootstrapAddresses.isEmpty()
                  ? current
                  : current.withBootstrapAddresses(bootstrapAddresses))
              .withGeneration(generation.orElse(deriveGeneration(current, bootstrapAddresses)));
      OpenedStore store;
      try {
        store = runtime.openStore(current, new StoreOptions(engine, Long.MAX_VALUE));
      } catch (CorruptStoreException exception) {
        // The node will start empty, and must not join the original network.
        directory.writeText(TextFile.INVITE, next.encode());
        throw exception;
      }
      if (runtime.callOnLoop(
          () -> StartLineage.isAwaitingAdoptedStart(new NodeStore(store.getStorage(), () -> 0)))) {
        next = next.withGeneration(generation.orElse(current.getGeneration()));
      }
      // The invite comes first, so that no adopted store is left in the original's generation.
      directory.writeText(TextFile.INVITE, next.encode());
      runtime.commitWrites(
          store,
          () -> {
            NodeStateMachine.adoptStore(store.getStorage());
            store.recordIdentity();
          },
          QuorateNode.COMMIT_TIMEOUT);
      return next;
    }
  }

  private static long deriveGeneration(Invite current, List<String> bootstrapAddresses) {
    String input = current.getGeneration() + " " + new TreeSet<>(bootstrapAddresses);
    return Hashing.sha256().hashString(input, UTF_8).asLong() >>> 1;
  }
}
