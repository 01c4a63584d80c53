package org.quorate.node.shard.restart;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import org.quorate.node.shard.Configurations;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.RoleTable;
import org.quorate.node.shard.ShardContext;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.FormerOwners;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.EpochProbe;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;

/**
 * Tells restored nodes what became of their configurations (R7). The owners of a small
 * configuration may know no other node, so its successors keep probing them.
 */
public final class EpochProber {
  /** In each interval, one owner of a configuration probes the former owners. */
  static final long INTERVAL_MILLIS = 1_500;

  private final ShardContext context;
  private final RoleTable roles;
  private long probedInterval;

  public EpochProber(ShardContext context) {
    this.context = context;
    this.roles = context.roles();
  }

  /**
   * Returns how long the split of {@code route} waits for probes. The nodes that make it due may be
   * those of a conflicting chain, which would yield to the longer prefix.
   */
  public static long getSplitDelayMillis(Route route) {
    return FormerOwners.isSmall(route) && route.getResumptionsCount() > 0
        ? Shards.OWNER_COUNT * INTERVAL_MILLIS
        : 0;
  }

  public void handleTick() {
    long interval = context.peer().clock().getMillis() / INTERVAL_MILLIS;
    if (interval == probedInterval) {
      return;
    }
    probedInterval = interval;
    for (Role role : roles.getRoles()) {
      ShardRoute replacing = roles.getForks().findReplacingRoute(role);
      if (replacing != null && (!role.isActing() || role.isInherited())) {
        sendProbes(role, replacing.owners());
      } else if (role.getConfiguration().getFormerOwnersCount() > 0 && isProber(role, interval)) {
        // This includes current owners, because idle heartbeats are too rare for their wait.
        List<Peer> peers =
            Lists.transform(role.getConfiguration().getFormerOwnersList(), Peer::decode);
        sendProbes(role, peers);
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
    Handoff handoff = roles.findSealingHandoff(id);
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
        roles.getForks().deleteForks(route.wire());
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
    Role role = roles.findRole(id);
    int index = role == null ? -1 : Configurations.findOwnerIndex(role.getOwners(), sender);
    if (role == null || index < 0 || !hasIntactCopy(role)) {
      return;
    }
    EpochProbe.Builder reply =
        createProbe(id)
            .setIsReply(true)
            .setNamedIncarnation(role.getConfiguration().getIncarnations(index))
            .setWitnessed(role.getWitnessed().getMarks(index));
    context.peer().send(sender, Message.newBuilder().setEpochProbe(reply));
  }

  /**
   * An owner that was absent from a chosen configuration may have joined a fork since, and that
   * configuration may have no quorum without it. If it passes both rollback checks, it has lost no
   * vote there, and takes the role like any owner that has missed the handoff.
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
      roles.getForks().deleteForks(route.wire().toBuilder().setShard(id.getShard()).build());
    }
  }

  private boolean isBlockedByFork(RoleId id) {
    return roles.getPhase(id) == RolePhase.ROLE_ABSENT && roles.getForks().hasFork(id.getShard());
  }

  private boolean hasIntactCopy(Role role) {
    return role.getStored().getActivated()
        && role.getStored().getLostRegionsCount() == 0
        && !role.isFenced()
        && context.lineage().isTrusted(role.getNamedIncarnation())
        && !roles.getForks().isFork(role.getStored());
  }

  private void sendProbes(Role role, List<Peer> peers) {
    for (Peer peer : peers) {
      if (!context.isSelf(peer)) {
        context.peer().send(peer, Message.newBuilder().setEpochProbe(createProbe(role.getId())));
      }
    }
  }

  private EpochProbe.Builder createProbe(RoleId id) {
    Role role = roles.findRole(id);
    return EpochProbe.newBuilder()
        .setRole(id)
        .setHasQuorum(
            role != null && role.isActive() && role.countActivatedOwners() >= role.getQuorumSize());
  }

  /** The owners that have not failed probe in rotation. */
  private static boolean isProber(Role role, long interval) {
    Role.OwnerView own = role.getViews().get(role.getOwnerIndex());
    List<Role.OwnerView> liveViews = new ArrayList<>(role.getViews());
    liveViews.removeIf(view -> view != own && view.isFailed());
    return liveViews.get(LongMath.mod(interval, liveViews.size())) == own;
  }
}
