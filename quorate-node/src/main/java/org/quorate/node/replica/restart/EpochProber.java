package org.quorate.node.replica.restart;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.EpochProbe;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;

/**
 * Tells restored nodes what became of their configurations (R7). The owners of a small
 * configuration may know no other node, so its successors keep probing them.
 */
public final class EpochProber {
  /** In each interval, one owner of a configuration probes the former owners. */
  static final long INTERVAL_MILLIS = 1_500;

  private final ShardContext context;
  private final ReplicaTable replicas;
  private long probedInterval;

  public EpochProber(ShardContext context) {
    this.context = context;
    this.replicas = context.replicas();
  }

  public void handleTick() {
    long interval = context.peer().clock().getMillis() / INTERVAL_MILLIS;
    if (interval == probedInterval) {
      return;
    }
    probedInterval = interval;
    for (Replica replica : replicas.getReplicas()) {
      ShardRoute replacing = replicas.getForks().findReplacingRoute(replica);
      if (replacing != null && (!replica.isActing() || replica.isInherited())) {
        sendProbes(replica, replacing.owners());
      } else if (replica.getConfiguration().getFormerOwnersCount() > 0
          && isProber(replica, interval)) {
        // This includes current owners, because idle heartbeats are too rare for their wait.
        List<Peer> peers =
            Lists.transform(replica.getConfiguration().getFormerOwnersList(), Peer::decode);
        sendProbes(replica, peers);
      }
    }
  }

  public void handleProbe(Peer sender, EpochProbe probe) {
    RoleId id = probe.getRole();
    checkArgument(Shards.isValid(id.getShard()), "invalid shard %s", id.getShard());
    if (probe.getHasFork()) {
      answerForkedOwner(sender, id);
      return;
    }
    if (probe.getNamedIncarnation() != 0) {
      deleteForksIfNamed(probe);
      return;
    }
    Handoff handoff = replicas.findSealingHandoff(id);
    if (handoff != null) {
      context.peer().send(sender, Message.newBuilder().setHandoff(handoff));
    }
    ShardRoute route = context.peer().routes().findRoute(Shards.getStart(id.getShard()));
    RoleId known =
        route == null
            ? RoleId.newBuilder().setShard(id.getShard()).build()
            : Branches.getRoleId(route.wire());
    if (known.equals(id)) {
      if (route != null && probe.getHasQuorum()) {
        replicas.getForks().deleteForks(route.wire());
      }
      return;
    }
    if (route != null && (probe.getIsReply() || known.getEpoch() >= id.getEpoch())) {
      context.peer().send(sender, Message.newBuilder().setReplacingRoute(route.wire()));
    }
    if (!probe.getIsReply()) {
      context
          .peer()
          .send(sender, Message.newBuilder().setEpochProbe(createProbe(known).setIsReply(true)));
    }
  }

  /** Tells {@code sender} which successors in {@code handoff} a fork keeps this node out of. */
  public void reportForks(Peer sender, Handoff handoff) {
    for (Configuration successor : handoff.getSuccessors().getConfigurationsList()) {
      RoleId id = Configurations.getRoleId(successor);
      if (isBlockedByFork(id)
          && Iterables.any(Configurations.decodeOwners(successor), context::isSelf)) {
        context
            .peer()
            .send(sender, Message.newBuilder().setEpochProbe(createProbe(id).setHasFork(true)));
      }
    }
  }

  private void answerForkedOwner(Peer sender, RoleId id) {
    Replica replica = replicas.findReplica(id);
    int index = replica == null ? -1 : Configurations.findOwnerIndex(replica.getOwners(), sender);
    if (replica == null || index < 0 || !hasIntactCopy(replica)) {
      return;
    }
    EpochProbe.Builder reply =
        createProbe(id)
            .setIsReply(true)
            .setNamedIncarnation(replica.getConfiguration().getIncarnations(index))
            .setWitnessed(replica.getObservedWrites().getMarks(index));
    context.peer().send(sender, Message.newBuilder().setEpochProbe(reply));
  }

  /**
   * An owner that was absent from a chosen configuration may have joined a fork since, and that
   * configuration may have no quorum without it. If it passes both rollback checks, it has lost no
   * vote there, and takes the replica like any owner that has missed the handoff.
   */
  private void deleteForksIfNamed(EpochProbe reply) {
    RoleId id = reply.getRole();
    long named = reply.getNamedIncarnation();
    ShardRoute route = context.peer().routes().findRoute(Shards.getStart(id.getShard()));
    if (route != null
        && Branches.mayDescendFrom(route.wire(), id)
        && isBlockedByFork(id)
        && context.lineage().isTrusted(named)
        && !context.lineage().isContradicted(named, reply.getWitnessed())) {
      replicas.getForks().deleteForks(route.wire().toBuilder().setShard(id.getShard()).build());
    }
  }

  private boolean isBlockedByFork(RoleId id) {
    return replicas.getPhase(id) == RolePhase.ROLE_ABSENT
        && replicas.getForks().hasFork(id.getShard());
  }

  private boolean hasIntactCopy(Replica replica) {
    return replica.getStored().getActivated()
        && replica.getStored().getLostRegionsCount() == 0
        && !replica.isFenced()
        && context.lineage().isTrusted(replica.getNamedIncarnation())
        && !replicas.getForks().isFork(replica.getStored());
  }

  private void sendProbes(Replica replica, List<Peer> peers) {
    for (Peer peer : peers) {
      if (!context.isSelf(peer)) {
        context.peer().send(peer, Message.newBuilder().setEpochProbe(createProbe(replica.getId())));
      }
    }
  }

  private EpochProbe.Builder createProbe(RoleId id) {
    Replica replica = replicas.findReplica(id);
    return EpochProbe.newBuilder()
        .setRole(id)
        .setHasQuorum(
            replica != null
                && replica.isActive()
                && replica.countActivatedOwners() >= replica.getQuorumSize());
  }

  /** The owners that have not failed probe in rotation. */
  private static boolean isProber(Replica replica, long interval) {
    Replica.OwnerView own = replica.getViews().get(replica.getOwnerIndex());
    List<Replica.OwnerView> liveViews = new ArrayList<>(replica.getViews());
    liveViews.removeIf(view -> view != own && view.isFailed());
    return liveViews.get(LongMath.mod(interval, liveViews.size())) == own;
  }
}
