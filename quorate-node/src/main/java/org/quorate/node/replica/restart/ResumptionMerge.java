package org.quorate.node.replica.restart;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.node.sync.RecoveryPull;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.RowRegion;

/**
 * Merges the state of each answering co-owner into a suspended replica (R7). If this store has lost
 * a vote that no peer witnessed, another member of that vote's quorum supplies it.
 */
final class ResumptionMerge {
  private final ShardContext context;
  private final Replica replica;
  private final Runnable onMerged;
  private final BitSet mergedOwners = new BitSet();
  private final Map<Integer, RecoveryPull> pullsByOwnerIndex = new TreeMap<>();
  private final List<RoleState> mergedStates = new ArrayList<>();

  ResumptionMerge(ShardContext context, Replica replica, Runnable onMerged) {
    this.context = context;
    this.replica = replica;
    this.onMerged = onMerged;
  }

  /** Pulls from the owner at {@code ownerIndex}, unless it is merged or a pull is running. */
  void startPull(int ownerIndex) {
    if (!mergedOwners.get(ownerIndex) && !pullsByOwnerIndex.containsKey(ownerIndex)) {
      RecoveryPull pull =
          new RecoveryPull(
              context,
              replica.getOwners().get(ownerIndex),
              replica.getId(),
              state -> finishPull(ownerIndex, state));
      pullsByOwnerIndex.put(ownerIndex, pull);
      pull.start();
    }
  }

  /**
   * Returns whether a pull is running. Its source answers, however slowly and even if its
   * heartbeats are lost, and may have the only copy of a commit.
   */
  boolean isPulling() {
    return !pullsByOwnerIndex.isEmpty();
  }

  /** Returns the addresses of the owners whose pulls are running. */
  List<String> listPendingAddresses() {
    return Lists.transform(
        ImmutableList.copyOf(pullsByOwnerIndex.keySet()),
        index ->
            context.addresses().resolveAddress(replica.getOwners().get(index)).formatAddress());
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
    if (context.lineage().needsEveryOwner(replica.getNamedIncarnation()) && !hasMergedAllOwners()) {
      return false;
    }
    for (RowRegion encoded : replica.getStored().getLostRegionsList()) {
      Region lost = Region.decode(encoded);
      long intactCount =
          mergedStates.stream()
              .filter(
                  state ->
                      state.getLostRegionsList().stream()
                          .map(Region::decode)
                          .noneMatch(lost::overlaps))
              .count();
      if (intactCount < replica.getQuorumSize()) {
        return false;
      }
    }
    return true;
  }

  private boolean hasMergedAllOwners() {
    return IntStream.range(0, replica.getViews().size())
        .allMatch(
            index ->
                index == replica.getOwnerIndex()
                    || mergedOwners.get(index)
                    || isReplicaAbsent(index));
  }

  /** Returns whether a later incarnation of the owner answers, and its store lacks the replica. */
  private boolean isReplicaAbsent(int ownerIndex) {
    Replica.OwnerView view = replica.getViews().get(ownerIndex);
    return view.phase == RolePhase.ROLE_ABSENT
        && view.incarnation != replica.getConfiguration().getIncarnations(ownerIndex);
  }

  void close() {
    pullsByOwnerIndex.values().forEach(RecoveryPull::close);
  }

  private void finishPull(int ownerIndex, @Nullable RoleState source) {
    pullsByOwnerIndex.remove(ownerIndex);
    if (source == null || replica.getStored().getRetired()) {
      return;
    }
    RoleState.Builder merged =
        replica.getStored().toBuilder()
            .setReportedEpoch(
                Math.max(replica.getStored().getReportedEpoch(), source.getReportedEpoch()))
            .setPromisedBallot(
                Math.max(replica.getStored().getPromisedBallot(), source.getPromisedBallot()));
    if (source.hasAccepted() && source.getAcceptedBallot() > merged.getAcceptedBallot()) {
      merged.setAcceptedBallot(source.getAcceptedBallot()).setAccepted(source.getAccepted());
    }
    context.replicas().updateState(replica, merged);
    if (source.hasSuccessors()) {
      context
          .replicas()
          .learnHandoff(
              Handoff.newBuilder()
                  .setPredecessor(replica.getConfiguration())
                  .setSuccessors(source.getSuccessors())
                  .build());
    }
    mergedOwners.set(ownerIndex);
    mergedStates.add(source);
    onMerged.run();
  }
}
