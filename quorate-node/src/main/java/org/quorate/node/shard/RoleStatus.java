package org.quorate.node.shard;

import com.google.common.collect.Iterables;
import java.util.Map;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.shard.handoff.HandoffDriver;
import org.quorate.node.shard.handoff.SplitRule;
import org.quorate.node.shard.restart.RoleResumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.StatusReply;

/** Describes this node's roles, and the warnings about them, in a status reply. */
record RoleStatus(ShardContext context, RoleResumer resumer, Map<RoleId, HandoffDriver> drivers) {
  /** A quitting node stays this long, to learn whether a co-owner is quitting too. */
  private static final long QUIT_NOTICE_MILLIS = 1_000;

  void describeRoles(StatusReply.Builder status) {
    Peer self = context.roles().getSelf();
    for (PeerInfo neighbor :
        context
            .directory()
            .getClosestEligiblePeers(self.computePosition(), PeerDirectory.LOOKUP_SIZE)) {
      if (!context.isSelf(Peer.decode(neighbor.getPeer()))) {
        status.addNeighbors(neighbor.getPeer());
      }
    }
    boolean requiresAdoption = false;
    for (Role role : context.roles().getRoles()) {
      StatusReply.Role.Builder description =
          StatusReply.Role.newBuilder()
              .setConfiguration(role.getConfiguration())
              .setPhase(role.getPhase())
              .setActivated(role.getStored().getActivated())
              .setMayHaveDiverged(context.roles().getForks().mayHaveDivergedRows(role))
              .setUnwritable(!context.availability().isWritable())
              .setLacksOutcomes(role.getMissingOutcomes() != null)
              .setReplaceable(isReplaceable(role))
              .addAllFences(role.getStored().getFencesList())
              .setActiveOwnerCount(role.countActivatedOwners());
      if (role.getStored().hasOrigin() && !role.getStored().getActivated()) {
        description.addAdjacentRoutes(role.getStored().getOrigin().getPredecessor().getRoute());
      }
      for (Configuration successor : role.getStored().getSuccessors().getConfigurationsList()) {
        description.addAdjacentRoutes(successor.getRoute());
      }
      if (role.isFenced() && !context.roles().getFences().isReplacedByRevival(role.getId())) {
        status.addWarnings(
            "A revival has stopped "
                + role
                + " here. If \"quorate recover --invite FILE\" was interrupted and"
                + " the shard has no quorum, run it again.");
      }
      addClosureWarning(role, status);
      if (role.getStored().getLostRegionsCount() > 0) {
        status.addWarnings(
            "Damage to the store has removed rows of "
                + role
                + ", so this node does not vote there until a majority of the"
                + " owners has supplied them. If an owner is gone for good, or too few can supply them,"
                + " revive the shard with \"quorate recover --invite FILE\".");
      }
      HandoffDriver driver = drivers.get(role.getId());
      if (driver != null) {
        SplitRule.Size size = driver.estimateSize();
        description
            .setAtTarget(driver.isAtTarget())
            .setWaitReason(driver.describeWait())
            .setRecordCount(size.recordCount())
            .setRecordBytes(size.byteCount());
      }
      status.addRoles(description);
      requiresAdoption |= resumer.requiresAdoption(role);
    }
    if (requiresAdoption) {
      status.addWarnings(
          "This store was copied, restored or damaged, so it does not vote. If the whole network was"
              + " moved or restored, stop every node and run \"quorate recover --data-directory DIR"
              + " --generation N\" on each, with one new random N. If other nodes keep running, or the"
              + " invites must stay valid, run \"quorate recover --invite FILE\" instead.");
    }
    context
        .roles()
        .getConflicts()
        .listRivals()
        .forEach(rival -> status.addRivalRoutes(rival.getRoute()));
  }

  private void addClosureWarning(Role role, StatusReply.Builder status) {
    if (context.roles().getForks().isFork(role.getStored())) {
      status.addWarnings(
          "Restored nodes forked "
              + role
              + " from the network, or an adoption has replaced it, so it is stopped here. Its records are set aside once the"
              + " network's own configuration has a quorum.");
    } else if (context.roles().getConflicts().isStopped(role)) {
      status.addWarnings(
          "This node has branch "
              + Branches.formatBranch(role.getRoute().wire())
              + " of "
              + role
              + ", which conflicts with another one, so it keeps its records and does not vote. Choose a branch with"
              + " \"quorate recover --invite FILE --keep BRANCH\".");
    } else if (resumer.mayHaveRivalQuorum(role)
        && role.countActivatedOwners() < role.getQuorumSize()) {
      status.addWarnings(
          "This node may be a clone, because its address and its volume or machine have changed, so it does not vote in "
              + role
              + " until more owners answer. If they are gone and no other copy of it runs, revive the shard with"
              + " \"quorate recover --invite FILE\".");
    } else if (resumer.isDeferredByReport(role)) {
      status.addWarnings(
          "A client or node has named a later epoch than "
              + role
              + ", so this store is outdated and does not vote there. Start the later owners. If they are"
              + " gone, or the whole network was restored, revive the shard with \"quorate recover --invite FILE\".");
    } else if (awaitsEveryOwner(role)) {
      status.addWarnings(
          (context.lineage().isAdopted(role.getNamedIncarnation())
                  ? "This store was adopted"
                  : "The files of this store were restored, or their owner or mode was changed")
              + ", so it does not vote in "
              + role
              + " until every owner answers. Start the missing owners. If they are gone, revive the"
              + " shard with \"quorate recover --invite FILE\".");
    } else if (role.getConfiguration().getAwaitsOwners() && !role.getStored().hasSuccessors()) {
      status.addWarnings(
          "This network serves no request until it has three owners. " + describeMissingOwners());
    } else if (role.getConfiguration().hasPendingRevival() && !role.getStored().hasSuccessors()) {
      status.addWarnings(
          "The revival of "
              + role
              + " has not finished, so the shard is closed. Unless \"quorate recover --invite FILE\" is running, run it again.");
    } else if (role.getConfiguration().getAwaitsImport() && !role.getStored().hasSuccessors()) {
      status.addWarnings(
          "After a restore or a revival with no copy, "
              + role
              + " awaits an import. Import a full export, or run \"quorate recover --invite FILE --open\".");
    }
  }

  private String describeMissingOwners() {
    int peerCount = context.directory().countRoutingEntries();
    if (peerCount >= 2) {
      return "Enough nodes are running, and each may become an owner once it has been reachable for "
          + context.genesis().getEligibilityMillis() / 1_000
          + " s.";
    }
    return (peerCount == 0 ? "Start two more nodes" : "Start one more node")
        + ", or create a network with \"quorate init --single-node\".";
  }

  private boolean awaitsEveryOwner(Role role) {
    return !role.isActing()
        && !role.isFenced()
        && context.lineage().isTrusted(role.getNamedIncarnation())
        && context.lineage().needsEveryOwner(role.getNamedIncarnation())
        && role.countActivatedOwners() < role.getQuorumSize()
        && Iterables.any(role.getViews(), Role.OwnerView::isFailed);
  }

  private boolean isReplaceable(Role role) {
    HandoffDriver driver = drivers.get(role.getId());
    if (driver != null
        && context.availability().isQuitting()
        && context.availability().getDrainingMillis() >= QUIT_NOTICE_MILLIS
        && driver.canSpareQuittingOwner()) {
      return false;
    }
    return (role.getStored().hasSuccessors() || role.countActivatedOwners() >= role.getQuorumSize())
        && Iterables.any(
            context
                .directory()
                .getClosestEligiblePeers(
                    Shards.computePoint(role.getShard()), Shards.OWNER_COUNT + 1),
            info ->
                Configurations.findOwnerIndex(role.getOwners(), Peer.decode(info.getPeer())) < 0);
  }
}
