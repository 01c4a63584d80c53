package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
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
import org.quorate.protocol.wire.RoleState;

/**
 * Adopts the store of a stopped node after its whole network was moved or restored. The node moves
 * to another generation of the invite, which cannot exchange messages with the original network.
 */
public final class Adoption {
  /** The generation before the latest adoption. */
  private static final ByteString ORIGINAL_GENERATION_KEY =
      NodeStore.createMetadataKey("original-generation");

  private Adoption() {}

  /**
   * Adopts the store in {@code dataDirectory}, and returns the invite that it now has.
   *
   * @param generation the new generation. If empty, it is derived from the current one and {@code
   *     bootstrapAddresses}, so that all machines agree. A repeated call derives it again if it has
   *     addresses, and otherwise keeps it. So does a call that only accepts the loss of damaged
   *     rows.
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
              .withGeneration(
                  generation.orElse(deriveGeneration(current.getGeneration(), bootstrapAddresses)));
      OpenedStore store;
      try {
        store = runtime.openStore(current, new StoreOptions(engine, Long.MAX_VALUE));
      } catch (CorruptStoreException exception) {
        // The node will start empty, and must not join the original network.
        directory.writeText(TextFile.INVITE, next.encode());
        throw exception;
      }
      NodeStore tables = runtime.callOnLoop(() -> new NodeStore(store.getStorage(), () -> 0));
      boolean isRepeated =
          store.isAuthentic()
              && runtime.callOnLoop(() -> StartLineage.isAwaitingAdoptedStart(tables));
      long originalGeneration =
          isRepeated
              ? runtime.callOnLoop(() -> tables.getNumber(ORIGINAL_GENERATION_KEY))
              : current.getGeneration();
      // A damaged store that is no copy belongs to a network whose other nodes keep running.
      boolean keepsGeneration =
          bootstrapAddresses.isEmpty()
              && (isRepeated
                  || (store.isAuthentic() && runtime.callOnLoop(() -> hasLostRegions(tables))));
      next =
          next.withGeneration(
              generation.orElse(
                  keepsGeneration
                      ? current.getGeneration()
                      : deriveGeneration(originalGeneration, bootstrapAddresses)));
      // The invite comes first, so that no adopted store is left in the original's generation.
      directory.writeText(TextFile.INVITE, next.encode());
      runtime.commitWrites(
          store,
          () -> {
            NodeStateMachine.adoptStore(store.getStorage());
            tables.putNumber(ORIGINAL_GENERATION_KEY, originalGeneration);
            store.recordIdentity();
          },
          QuorateNode.COMMIT_TIMEOUT);
      return next;
    }
  }

  private static boolean hasLostRegions(NodeStore tables) {
    return tables.loadTable(NodeStore.Table.ROLES, RoleState.parser()).stream()
        .anyMatch(state -> !state.getRetired() && state.getLostRegionsCount() > 0);
  }

  private static long deriveGeneration(long originalGeneration, List<String> bootstrapAddresses) {
    String input = originalGeneration + " " + new TreeSet<>(bootstrapAddresses);
    return Hashing.sha256().hashString(input, UTF_8).asLong() >>> 1;
  }
}
