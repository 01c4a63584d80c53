package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.base.MoreObjects;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalLong;
import org.quorate.api.Invite;
import org.quorate.node.replica.StartLineage;
import org.quorate.node.revocation.RevocationTable;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.SqliteEngine;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.Generations;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.RoleState;

/**
 * Adopts the store of a stopped node after its whole network was moved or restored. The node moves
 * to another generation of the invite, which cannot exchange messages with the original network.
 */
public final class Adoption {
  /**
   * The state of an adopted store.
   *
   * @param latestRevocationMillis the latest cutoff of its revocations, or 0 if it has none
   */
  public record Result(Invite invite, long latestRevocationMillis) {}

  private Adoption() {}

  /**
   * Adopts the store in {@code dataDirectory}.
   *
   * @param generation the new generation, which is the same on every machine of one copy of the
   *     network. It may be empty if the store needs no other node, and is then random.
   * @param bootstrapAddresses the invite's new addresses, or none to keep the current ones
   * @throws IllegalArgumentException if {@code generation} is empty and the store needs other
   *     nodes, or if the store has run in that generation or left it
   */
  public static Result adoptStore(
      Path dataDirectory,
      SqliteEngine engine,
      OptionalLong generation,
      List<String> bootstrapAddresses)
      throws IOException {
    checkArgument(
        DataDirectory.hasStore(dataDirectory),
        "data directory %s has no store to adopt",
        dataDirectory);
    try (DataDirectory directory = DataDirectory.lockDirectory(dataDirectory, engine);
        NodeRuntime runtime = new NodeRuntime(directory)) {
      Invite current = QuorateNode.selectInvite(directory, null);
      Invite next =
          (bootstrapAddresses.isEmpty()
                  ? current
                  : current.withBootstrapAddresses(bootstrapAddresses))
              .withGeneration(generation.orElseGet(() -> drawGeneration(current)));
      checkGeneration(
          next.getGenesis().equals(current.getGenesis()),
          dataDirectory,
          "has another layout of keys than generation " + next.getGeneration(),
          current.withGeneration(drawGeneration(current)));
      checkNewGeneration(
          next.getGeneration() != 0
              && !IdScope.fromInvite(current).earlierGenerations().contains(next.getGeneration()),
          dataDirectory,
          next);
      OpenedStore store;
      try {
        store = runtime.openStore(current, new StoreOptions(engine, Long.MAX_VALUE));
      } catch (CorruptStoreException exception) {
        checkGeneration(generation.isPresent(), dataDirectory, "is corrupt", next);
        // The node will start empty, and must not join the original network.
        directory.writeText(TextFile.INVITE, next.encode());
        throw exception;
      }
      NodeStore tables = runtime.callOnLoop(() -> new NodeStore(store.getStorage(), () -> 0));
      // An interrupted adoption has changed only the invite.
      long storeGeneration =
          runtime.callOnLoop(
              () ->
                  MoreObjects.firstNonNull(
                      StoredGeneration.findGeneration(store.getStorage()),
                      current.getGeneration()));
      // Until the node starts, an adoption can be repeated with other addresses.
      checkNewGeneration(
          next.getGeneration() != storeGeneration
              || (store.isAuthentic()
                  && runtime.callOnLoop(() -> StartLineage.isEveryStartAdopted(tables))),
          dataDirectory,
          next);
      if (!generation.isPresent()) {
        List<RoleState> replicas =
            runtime.callOnLoop(
                () ->
                    tables.loadTable(NodeStore.Table.ROLES, RoleState.parser()).stream()
                        .filter(state -> !state.getRetired())
                        .collect(toImmutableList()));

        checkGeneration(
            !replicas.isEmpty()
                && Iterables.all(
                    replicas, state -> state.getConfiguration().getRoute().getOwnersCount() == 1),
            dataDirectory,
            "belongs to a network of several nodes",
            next);
      }
      // The invite comes first, so that no adopted store is left in the original's generation.
      directory.writeText(TextFile.INVITE, next.encode());
      runtime.commitWrites(
          store,
          () -> {
            NodeStateMachine.adoptStore(store.getStorage());
            CloneGuard.clearCopyMark(store.getStorage());
            StoredGeneration.recordGeneration(store.getStorage(), next);
            store.recordIdentity();
          },
          QuorateNode.COMMIT_TIMEOUT);
      return new Result(
          next,
          runtime.callOnLoop(
              () ->
                  new RevocationTable(store.getStorage(), revocation -> false)
                      .getLatestCutoffMillis()));
    }
  }

  private static void checkGeneration(
      boolean isAdoptable, Path dataDirectory, String reason, Invite suggested) {
    checkArgument(
        isAdoptable,
        "the store in %s %s, so its adoption needs a generation that no other copy of that network"
            + " has: pass the same one on every machine, such as --generation %s. If other nodes keep running,"
            + " or the invites must stay valid, start the node and run \"quorate recover --invite FILE\" instead",
        dataDirectory,
        reason,
        suggested.getGeneration());
  }

  private static void checkNewGeneration(boolean isNew, Path dataDirectory, Invite next) {
    checkGeneration(
        isNew,
        dataDirectory,
        "has had generation " + next.getGeneration(),
        next.withGeneration(drawGeneration(next)));
  }

  /** Returns a generation that no other copy of the network of {@code invite} has. */
  public static long drawGeneration(Invite invite) {
    return Generations.drawGeneration(
        KeyLayout.fromGenesis(invite.getGenesis()), new SecureRandom());
  }
}
