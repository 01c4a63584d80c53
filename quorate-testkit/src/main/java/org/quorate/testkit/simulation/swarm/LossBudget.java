package org.quorate.testkit.simulation.swarm;

import static org.quorate.protocol.routing.Branches.getRoleId;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StageReply;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.protocol.wire.SuccessorRequest;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Decides which permanent losses the design promises to survive: a minority of every configuration
 * whose state is still needed, counting every incarnation that may enter its successor too.
 *
 * <p>A shrink lowers the budget, so one that no injected fault explains fails the run.
 */
final class LossBudget implements MessageObserver {
  private record Member(ByteString publicKey, long incarnation) {}

  /**
   * A configuration and the candidates for its successors.
   *
   * @param members the owners, and those of every proposed successor
   * @param readyMillis when each incarnation last reported a finished copy of the shard
   * @param copyingMillis when each incarnation last reported a running copy. Only an urgent repair
   *     proposes such a one, so its loss is counted only beside two faulty owners.
   * @param suspectedMillis when each owner was last reported to be of no use
   * @param proposedOwnerCounts the sizes of the proposed successors
   */
  private record Group(
      Configuration configuration,
      Set<Member> members,
      Map<Member, Long> readyMillis,
      Map<Member, Long> copyingMillis,
      Map<Member, Long> suspectedMillis,
      Set<Integer> proposedOwnerCounts) {}

  /** How long a plan of successors may be in use without a message, as during a pause. */
  private static final long PLAN_LIFETIME_MILLIS = 45_000;

  private final SimulatedCluster cluster;
  private final ClusterHealth health;
  private final Map<RoleId, Group> neededGroups = new LinkedHashMap<>();
  private final Set<SimulatedNode> removedNodes = new HashSet<>();

  /** The newest epoch of each shard that a majority has been seen active in. */
  private final Map<Long, Long> establishedEpochs = new HashMap<>();

  private final Set<Long> splitShards = new HashSet<>();

  private int leaveCount;
  private boolean hasSeenLeave;
  private boolean forbidsLosses;

  LossBudget(SimulatedCluster cluster, ClusterHealth health) {
    this.cluster = cluster;
    this.health = health;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    switch (message.getBodyCase()) {
      case STAGE_REQUEST -> addGroup(message.getStageRequest().getSource());
      case HEARTBEAT -> recordSuspicions(sender, message.getHeartbeat());
      case STAGE_REPLY -> recordStageReply(sender, message.getStageReply());
      case SUCCESSOR_REQUEST -> {
        SuccessorRequest request = message.getSuccessorRequest();
        for (Configuration successor : request.getSuccessors().getConfigurationsList()) {
          addCandidates(request.getRole(), listOwners(successor));
        }
      }
      case HANDOFF ->
          message.getHandoff().getSuccessors().getConfigurationsList().forEach(this::addGroup);
      default -> {}
    }
  }

  /** Returns whether {@code node} may now lose its state permanently. */
  boolean permitsLoss(SimulatedNode node) {
    readRoles();
    return permitsLossByKnownRoles(node);
  }

  /** Like {@link #permitsLoss}, but asks no node, so it may be called inside a node's task. */
  boolean permitsLossByKnownRoles(SimulatedNode node) {
    ByteString publicKey = node.getHost().getPublicKey();
    // Until a configuration has been seen, the network's creator holds the only copy.
    return !neededGroups.isEmpty()
        && !forbidsLosses
        && neededGroups.values().stream()
            .filter(
                group ->
                    listCandidates(group, node).stream()
                        .anyMatch(member -> member.publicKey().equals(publicKey)))
            .allMatch(group -> keepsMajority(group, node, leaveCount));
  }

  /** Reserves the shrinking that a leave may cause, unless past losses forbid it. */
  boolean reserveLeave() {
    readRoles();
    if (forbidsLosses
        || !neededGroups.values().stream()
            .allMatch(group -> keepsMajority(group, null, leaveCount + 1))) {
      return false;
    }
    leaveCount++;
    hasSeenLeave = true;
    return true;
  }

  /**
   * Releases the reservations of leaves and forks, which have all ended, once their plans expire.
   */
  void scheduleLeaveRelease() {
    cluster
        .getQueue()
        .scheduleMillis(
            PLAN_LIFETIME_MILLIS,
            () -> {
              leaveCount = 0;
              forbidsLosses = false;
            });
  }

  /** Permits no loss for now, because a fork makes it unknown which configurations are needed. */
  void forbidLosses() {
    forbidsLosses = true;
  }

  /** Returns the nodes that have the state of an owner. Asks no node. */
  List<SimulatedNode> listIntactOwners() {
    return cluster.getNodes().stream()
        .filter(
            node ->
                !isRemoved(node)
                    && neededGroups.values().stream()
                        .anyMatch(
                            group ->
                                group.configuration().getIncarnationsList().stream()
                                    .anyMatch(node::hasIntactState)))
        .toList();
  }

  /** Records that {@code node} never starts again. */
  void removeNode(SimulatedNode node) {
    removedNodes.add(node);
  }

  boolean isRemoved(SimulatedNode node) {
    return removedNodes.contains(node);
  }

  /** Returns the configurations whose state is still needed. */
  List<Configuration> getNeededConfigurations() {
    readRoles();
    return neededGroups.values().stream().map(Group::configuration).toList();
  }

  /** Returns whether {@code configuration} names {@code node} with writes that it has lost. */
  static boolean namesLostIncarnation(Configuration configuration, SimulatedNode node) {
    return listOwners(configuration).stream()
        .anyMatch(
            owner ->
                owner.publicKey().equals(node.getHost().getPublicKey())
                    && !node.hasIntactState(owner.incarnation()));
  }

  private void readRoles() {
    Map<RoleId, Set<ByteString>> activeKeys = new HashMap<>();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      for (StatusReply.Role role : node.getStatus().getRolesList()) {
        Route route = role.getConfiguration().getRoute();
        addGroup(role.getConfiguration());
        if (role.getPhase() == RolePhase.ROLE_ACTIVE) {
          Set<ByteString> keys =
              activeKeys.computeIfAbsent(getRoleId(route), unused -> new HashSet<>());
          keys.add(node.getHost().getPublicKey());
          if (keys.size() >= Shards.getQuorumSize(route.getOwnersCount())) {
            markEstablished(route);
          }
        }
      }
    }
    neededGroups.keySet().removeIf(role -> isSuperseded(role.getShard(), role.getEpoch()));
  }

  private void markEstablished(Route route) {
    establishedEpochs.merge(route.getShard(), route.getEpoch(), Math::max);
    for (long ancestor = route.getShard() >>> 1; ancestor >= Shards.ROOT; ancestor >>>= 1) {
      splitShards.add(ancestor);
    }
  }

  private boolean isSuperseded(long shard, long epoch) {
    return establishedEpochs.getOrDefault(shard, -1L) > epoch
        || (splitShards.contains(shard)
            && isSuperseded(2 * shard, -1)
            && isSuperseded(2 * shard + 1, -1));
  }

  private boolean keepsMajority(Group group, @Nullable SimulatedNode victim, int shrinkCount) {
    int ownerCount = computeLowestOwnerCount(group, shrinkCount);
    Set<ByteString> lostKeys = new HashSet<>();
    // A clone that has staged may replace the owner with its key, although that owner is intact.
    for (Member member : listCandidates(group, victim)) {
      if (!hasIntactState(member, victim)) {
        lostKeys.add(member.publicKey());
      }
    }
    return 2 * lostKeys.size() < ownerCount;
  }

  /** A shrink that drops an intact owner, because it is cut off, leaves room for fewer losses. */
  private int computeLowestOwnerCount(Group group, int shrinkCount) {
    long oldestMillis = cluster.getQueue().getMillis() - PLAN_LIFETIME_MILLIS;
    int ownerCount = group.configuration().getRoute().getOwnersCount();
    boolean mayShrink =
        ownerCount > 3
            && group.suspectedMillis().entrySet().stream()
                .anyMatch(
                    entry ->
                        entry.getValue() >= oldestMillis && hasIntactState(entry.getKey(), null))
            && countFaultyOwners(group, null) > 0;
    return group.proposedOwnerCounts().stream()
        .reduce(Math.max(1, ownerCount - 2 * shrinkCount - (mayShrink ? 2 : 0)), Math::min);
  }

  private void recordSuspicions(SimulatedHost sender, Heartbeat heartbeat) {
    for (Heartbeat.Entry entry : heartbeat.getEntriesList()) {
      Group group =
          entry.getSuspectedOwners() != 0 || heartbeat.getDiskFailing()
              ? neededGroups.get(entry.getRole())
              : null;
      if (group == null) {
        continue;
      }
      List<Member> owners = listOwners(group.configuration());
      for (int index = 0; index < owners.size(); index++) {
        Member owner = owners.get(index);
        if ((entry.getSuspectedOwners() & (1 << index)) != 0
            || (heartbeat.getDiskFailing() && owner.publicKey().equals(sender.getPublicKey()))) {
          group.suspectedMillis().put(owner, cluster.getQueue().getMillis());
        }
      }
    }
  }

  private Set<Member> listCandidates(Group group, @Nullable SimulatedNode victim) {
    Set<Member> candidates = Sets.union(group.members(), listRecentMembers(group.readyMillis()));
    Set<Member> copying = listRecentMembers(group.copyingMillis());
    return !candidates.containsAll(copying) && countFaultyOwners(group, victim) >= 2
        ? Sets.union(candidates, copying)
        : candidates;
  }

  private Set<Member> listRecentMembers(Map<Member, Long> reportMillis) {
    long oldestMillis = cluster.getQueue().getMillis() - PLAN_LIFETIME_MILLIS;
    return Maps.filterValues(reportMillis, millis -> millis >= oldestMillis).keySet();
  }

  private boolean hasIntactState(Member member, @Nullable SimulatedNode victim) {
    return cluster.getNodes().stream()
        .anyMatch(
            node ->
                node.hasIntactState(member.incarnation())
                    && !node.equals(victim)
                    && !isRemoved(node));
  }

  private Group addGroup(Configuration configuration) {
    return neededGroups.computeIfAbsent(
        getRoleId(configuration.getRoute()),
        unused ->
            new Group(
                configuration,
                new HashSet<>(listOwners(configuration)),
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new HashSet<>()));
  }

  private void recordStageReply(SimulatedHost sender, StageReply reply) {
    Group group = neededGroups.get(reply.getSource());
    if (group != null && (reply.getReady() || reply.getIsCopying())) {
      (reply.getReady() ? group.readyMillis() : group.copyingMillis())
          .put(
              new Member(sender.getPublicKey(), reply.getIncarnation()),
              cluster.getQueue().getMillis());
    }
  }

  private void addCandidates(RoleId role, List<Member> candidates) {
    Group group = neededGroups.get(role);
    if (group != null) {
      group.members().addAll(candidates);
      if (group.proposedOwnerCounts().add(candidates.size())) {
        checkShrink(group, candidates.size());
      }
    }
  }

  /** R4: a configuration shrinks only for a departed owner, and below 3 only for a leave. */
  private void checkShrink(Group group, int successorOwnerCount) {
    Route route = group.configuration().getRoute();
    if (successorOwnerCount < route.getOwnersCount()
        && (countFaultyOwners(group, null) == 0 || (successorOwnerCount < 3 && !hasSeenLeave))) {
      throw new SimulationFailure(
          "unjustified_shrink",
          "shard '%s' epoch %d is to shrink from %d to %d owners, which no fault explains"
              .formatted(
                  Shards.formatPrefix(route.getShard()),
                  route.getEpoch(),
                  route.getOwnersCount(),
                  successorOwnerCount));
    }
  }

  private long countFaultyOwners(Group group, @Nullable SimulatedNode victim) {
    return group.configuration().getIncarnationsList().stream()
        .filter(
            incarnation ->
                cluster.getNodes().stream()
                    .noneMatch(
                        node ->
                            node.hasIntactState(incarnation)
                                && !node.equals(victim)
                                && !health.hasRecentFault(node, PLAN_LIFETIME_MILLIS)))
        .count();
  }

  private static List<Member> listOwners(Configuration configuration) {
    return Streams.zip(
            configuration.getRoute().getOwnersList().stream(),
            configuration.getIncarnationsList().stream(),
            (owner, incarnation) -> new Member(Peer.decode(owner).publicKey(), incarnation))
        .toList();
  }
}
