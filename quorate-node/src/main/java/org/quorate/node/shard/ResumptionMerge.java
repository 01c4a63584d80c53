package org.quorate.node.shard;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RoleState;

/**
 * Merges the state of each answering co-owner into a suspended role (R7). If this store has lost a
 * vote that no peer witnessed, another member of that vote's quorum supplies it.
 */
final class ResumptionMerge {
  private final ShardContext context;
  private final Role role;
  private final Runnable onMerged;
  private final BitSet mergedOwners = new BitSet();
  private final Map<Integer, RecoveryPull> pullsByOwnerIndex = new TreeMap<>();

  ResumptionMerge(ShardContext context, Role role, Runnable onMerged) {
    this.context = context;
    this.role = role;
    this.onMerged = onMerged;
  }

  /** Returns whether the owner at {@code ownerIndex} is merged, and otherwise pulls from it. */
  boolean pollOwner(int ownerIndex) {
    if (!mergedOwners.get(ownerIndex) && !pullsByOwnerIndex.containsKey(ownerIndex)) {
      RecoveryPull pull =
          new RecoveryPull(
              context,
              role.getOwners().get(ownerIndex),
              role.id,
              state -> finishPull(ownerIndex, state));
      pullsByOwnerIndex.put(ownerIndex, pull);
      pull.start();
    }
    return mergedOwners.get(ownerIndex);
  }

  void close() {
    pullsByOwnerIndex.values().forEach(RecoveryPull::close);
  }

  private void finishPull(int ownerIndex, @Nullable RoleState source) {
    pullsByOwnerIndex.remove(ownerIndex);
    if (source == null || role.state.getRetired()) {
      return;
    }
    RoleState.Builder merged =
        role.state.toBuilder()
            .setPromisedBallot(
                Math.max(role.state.getPromisedBallot(), source.getPromisedBallot()));
    if (source.hasAccepted() && source.getAcceptedBallot() > merged.getAcceptedBallot()) {
      merged.setAcceptedBallot(source.getAcceptedBallot()).setAccepted(source.getAccepted());
    }
    context.roles().updateState(role, merged);
    if (source.hasSuccessors()) {
      context
          .roles()
          .learnHandoff(
              Handoff.newBuilder()
                  .setPredecessor(role.getConfiguration())
                  .setSuccessors(source.getSuccessors())
                  .build());
    }
    mergedOwners.set(ownerIndex);
    onMerged.run();
  }
}
