package org.quorate.node.shard.restart;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
import org.quorate.node.shard.copy.RecoveryPull;
import org.quorate.node.state.Region;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.RowRegion;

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
  private final List<RoleState> mergedStates = new ArrayList<>();
  private long intactMajorityMillis = Long.MAX_VALUE;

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
              role.getId(),
              state -> finishPull(ownerIndex, state));
      pullsByOwnerIndex.put(ownerIndex, pull);
      pull.start();
    }
    return mergedOwners.get(ownerIndex);
  }

  /**
   * Returns whether each region that this store has lost is merged from a majority of owners that
   * have it intact. Such a majority includes another voter of each commit that this node voted on.
   *
   * <p>A suspect or adopted store may have lost any row, and needs every owner. One that returned
   * later could hold higher versions, which a merge would put over the commits made since the
   * resumption.
   */
  boolean hasRepairedLostRegions() {
    if (context.lineage().needsEveryOwner(role.getNamedIncarnation()) && !hasMergedAllOwners()) {
      return false;
    }
    for (RowRegion encoded : role.getStored().getLostRegionsList()) {
      Region lost = Region.decode(encoded);
      long intactCount =
          mergedStates.stream()
              .filter(
                  state ->
                      state.getLostRegionsList().stream()
                          .map(Region::decode)
                          .noneMatch(lost::overlaps))
              .count();
      if (intactCount < role.getQuorumSize()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns since when this owner and the merged ones with no sign of loss are a majority, or
   * infinity.
   */
  long getIntactMajorityMillis() {
    return intactMajorityMillis;
  }

  private boolean hasMergedAllOwners() {
    return IntStream.range(0, role.getViews().size())
        .allMatch(
            index ->
                index == role.getOwnerIndex() || mergedOwners.get(index) || isRoleAbsent(index));
  }

  /** Returns whether a later incarnation of the owner answers, and its store lacks the role. */
  private boolean isRoleAbsent(int ownerIndex) {
    Role.OwnerView view = role.getViews().get(ownerIndex);
    return view.phase == RolePhase.ROLE_ABSENT
        && view.incarnation != role.getConfiguration().getIncarnations(ownerIndex);
  }

  void close() {
    pullsByOwnerIndex.values().forEach(RecoveryPull::close);
  }

  private void finishPull(int ownerIndex, @Nullable RoleState source) {
    pullsByOwnerIndex.remove(ownerIndex);
    if (source == null || role.getStored().getRetired()) {
      return;
    }
    RoleState.Builder merged =
        role.getStored().toBuilder()
            .setReportedEpoch(
                Math.max(role.getStored().getReportedEpoch(), source.getReportedEpoch()))
            .setPromisedBallot(
                Math.max(role.getStored().getPromisedBallot(), source.getPromisedBallot()));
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
    mergedStates.add(source);
    if (1 + mergedStates.stream().filter(state -> state.getLostRegionsCount() == 0).count()
        >= role.getQuorumSize()) {
      intactMajorityMillis = Math.min(intactMajorityMillis, context.getMonotonicMillis());
    }
    onMerged.run();
  }
}
