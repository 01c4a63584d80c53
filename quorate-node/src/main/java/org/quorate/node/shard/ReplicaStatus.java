package org.quorate.node.shard;

import com.google.common.collect.Iterables;
import java.util.Map;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.handoff.HandoffDriver;
import org.quorate.node.replica.handoff.SplitRule;
import org.quorate.node.replica.restart.FoundingGate;
import org.quorate.node.replica.restart.ReplicaResumer;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.StatusReply;

/** Describes this node's replicas, and the warnings about them, in a status reply. */
record ReplicaStatus(
    ShardContext context, ReplicaResumer resumer, Map<RoleId, HandoffDriver> drivers) {
  /** A quitting node stays this long, to learn whether a co-owner is quitting too. */
  private static final long QUIT_NOTICE_MILLIS = 1_000;

  void describeReplicas(StatusReply.Builder status) {
    Peer self = context.replicas().getSelf();
    for (PeerInfo neighbor :
        context
            .directory()
            .getClosestEligiblePeers(self.computePosition(), PeerDirectory.LOOKUP_SIZE)) {
      if (!context.isSelf(Peer.decode(neighbor.getPeer()))) {
        status.addNeighbors(neighbor.getPeer());
      }
    }
    boolean requiresAdoption = false;
    for (Replica replica : context.replicas().getReplicas()) {
      StatusReply.Role.Builder description =
          StatusReply.Role.newBuilder()
              .setConfiguration(replica.getConfiguration())
              .setPhase(replica.getPhase())
              .setActivated(replica.getStored().getActivated())
              .setMayHaveDiverged(context.replicas().getForks().mayHaveDivergedRows(replica))
              .setAdopted(context.lineage().isAdopted(replica.getNamedIncarnation()))
              .setUnwritable(!context.availability().isWritable())
              .setLacksOutcomes(replica.getMissingOutcomes() != null)
              .setReplaceable(isReplaceable(replica))
              .addAllFences(replica.getStored().getFencesList())
              .setActiveOwnerCount(replica.countActivatedOwners());
      if (replica.getStored().hasOrigin() && !replica.getStored().getActivated()) {
        description.addAdjacentRoutes(replica.getStored().getOrigin().getPredecessor().getRoute());
      }
      for (Configuration successor : replica.getStored().getSuccessors().getConfigurationsList()) {
        description.addAdjacentRoutes(successor.getRoute());
      }
      if (replica.isFenced()
          && !context.replicas().getFences().isReplacedByRevival(replica.getId())) {
        status.addWarnings(
            "A revival has stopped "
                + replica
                + " here. If \"quorate recover --invite FILE\" was interrupted and"
                + " the shard has no quorum, run it again.");
      }
      addClosureWarning(replica, status);
      for (String address : resumer.listSlowOwners(replica)) {
        status.addWarnings(
            "The resumption of "
                + replica
                + " waits for the rows of "
                + address
                + ". Stopping that node ends the wait, and is safe unless another owner has returned"
                + " from a volume snapshot.");
      }
      if (replica.getStored().getLostRegionsCount() > 0) {
        status.addWarnings(
            "Damage to the store has removed rows of "
                + replica
                + ", so this node does not vote there until a majority of the"
                + " owners has supplied them. If an owner is gone for good, or too few can supply them,"
                + " revive the shard with \"quorate recover --invite FILE\".");
      }
      HandoffDriver driver = drivers.get(replica.getId());
      if (driver != null) {
        SplitRule.Size size = driver.estimateSize();
        description
            .setAtTarget(driver.isAtTarget())
            .setWaitReason(driver.describeWait())
            .setRecordCount(size.recordCount())
            .setRecordBytes(size.byteCount());
      }
      status.addRoles(description);
      requiresAdoption |= resumer.requiresAdoption(replica);
    }
    if (requiresAdoption) {
      status.addWarnings(
          "This store was copied, restored or damaged, so it does not vote. If the whole network was"
              + " moved or restored, stop every node and run \"quorate recover --data-directory DIR"
              + " --generation N\" on each, with one new random N. If other nodes keep running, or the"
              + " invites must stay valid, run \"quorate recover --invite FILE\" instead.");
    }
    context
        .replicas()
        .getConflicts()
        .listRivals()
        .forEach(rival -> status.addRivalRoutes(rival.getRoute()));
  }

  private void addClosureWarning(Replica replica, StatusReply.Builder status) {
    if (context.replicas().getForks().isFork(replica.getStored())) {
      status.addWarnings(
          "Restored nodes forked "
              + replica
              + " from the network, or an adoption has replaced it, so it is stopped here. Its records are set aside once the"
              + " network's own configuration has a quorum.");
    } else if (context.replicas().getConflicts().isStopped(replica)) {
      status.addWarnings(
          "This node has branch "
              + Branches.formatBranch(replica.getRoute().wire())
              + " of "
              + replica
              + ", which conflicts with another one, so it keeps its records and does not vote. Choose a branch with"
              + " \"quorate recover --invite FILE --keep BRANCH\".");
    } else if (resumer.mayHaveRivalQuorum(replica)
        && replica.countActivatedOwners() < replica.getQuorumSize()) {
      status.addWarnings(
          "This node may be a clone, because its address and its volume or machine have changed, so it does not vote in "
              + replica
              + " until more owners answer. If they are gone and no other copy of it runs, revive the shard with"
              + " \"quorate recover --invite FILE\".");
    } else if (resumer.isDeferredByReport(replica)) {
      status.addWarnings(
          "A client or node has named a later epoch than "
              + replica
              + ", so this store is outdated and does not vote there. Start the later owners. If they are"
              + " gone, or the whole network was restored, revive the shard with \"quorate recover --invite FILE\".");
    } else if (awaitsEveryOwner(replica)) {
      status.addWarnings(
          (context.lineage().isAdopted(replica.getNamedIncarnation())
                  ? "This store was adopted"
                  : "The files of this store were restored, or their owner or mode was changed")
              + ", so it does not vote in "
              + replica
              + " until every owner answers. Start the missing owners. If they are gone, revive the"
              + " shard with \"quorate recover --invite FILE\".");
    } else if (resumer.getFoundingGate().lacksPermit(replica)) {
      status.addWarnings(FoundingGate.MISSING_PERMIT_WARNING);
    } else if (replica.getConfiguration().getAwaitsOwners()
        && !replica.getStored().hasSuccessors()) {
      status.addWarnings(
          "This network serves no request until it has three owners. " + describeMissingOwners());
    } else if (replica.getConfiguration().hasPendingRevival()
        && !replica.getStored().hasSuccessors()) {
      status.addWarnings(
          "The revival of "
              + replica
              + " has not finished, so the shard is closed. Unless \"quorate recover --invite FILE\" is running, run it again.");
    } else if (replica.getConfiguration().getAwaitsImport()
        && !replica.getStored().hasSuccessors()) {
      status.addWarnings(
          "After a restore or a revival with no copy, "
              + replica
              + " awaits an import. Import a full export, or run \"quorate recover --invite FILE --open\".");
    }
  }

  private String describeMissingOwners() {
    int peerCount = context.directory().countOtherMachines();
    if (peerCount >= 2) {
      return "At least two of them must not be volunteers. Each node may become an owner once it has been reachable for "
          + context.genesis().getEligibilityMillis() / 1_000
          + " s.";
    }
    return (peerCount == 0 ? "Start two more nodes" : "Start one more node")
        + ", or create a network with \"quorate init --single-node\".";
  }

  private boolean awaitsEveryOwner(Replica replica) {
    return !replica.isActing()
        && !replica.isFenced()
        && context.lineage().isTrusted(replica.getNamedIncarnation())
        && context.lineage().needsEveryOwner(replica.getNamedIncarnation())
        && replica.countActivatedOwners() < replica.getQuorumSize()
        && Iterables.any(replica.getViews(), Replica.OwnerView::isFailed);
  }

  private boolean isReplaceable(Replica replica) {
    HandoffDriver driver = drivers.get(replica.getId());
    if (driver != null
        && context.availability().isQuitting()
        && context.availability().getDrainingMillis() >= QUIT_NOTICE_MILLIS
        && driver.canSpareQuittingOwner()) {
      return false;
    }
    return (replica.getStored().hasSuccessors()
            || replica.countActivatedOwners() >= replica.getQuorumSize())
        && Iterables.any(
            context
                .directory()
                .getClosestEligiblePeers(
                    Shards.computePoint(replica.getShard()), PeerDirectory.LOOKUP_SIZE),
            info -> canReplaceSelf(info, replica));
  }

  private boolean canReplaceSelf(PeerInfo info, Replica replica) {
    Peer peer = Peer.decode(info.getPeer());
    long machineId = Machines.getMachineId(info, peer.computePosition());
    return !context.isSelf(peer)
        && Iterables.all(
            replica.getOwners(),
            owner ->
                context.isSelf(owner)
                    || Machines.getMachineId(replica.getConfiguration(), owner.computePosition())
                        != machineId);
  }
}
