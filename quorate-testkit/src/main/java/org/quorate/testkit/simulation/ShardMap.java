package org.quorate.testkit.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/** The newest configurations that some running node is active in, at one instant. */
public final class ShardMap {
  /**
   * One configuration and its active owners.
   *
   * @param atTarget whether no active owner sees a handoff to make
   */
  public record Entry(
      Configuration configuration, List<SimulatedNode> activeOwners, boolean atTarget) {
    /** Returns the shard, epoch and owners. */
    public Route getRoute() {
      return configuration.getRoute();
    }

    @Override
    public String toString() {
      return "shard '%s' epoch %d has %d owners, of which %s are active%s"
          .formatted(
              Shards.formatPrefix(getRoute().getShard()),
              getRoute().getEpoch(),
              getRoute().getOwnersCount(),
              activeOwners,
              atTarget ? "" : ", and is not at its target");
    }
  }

  private final NavigableMap<Long, Entry> entriesByShard = new TreeMap<>();

  private final KeyLayout layout;

  ShardMap(List<SimulatedNode> runningNodes, KeyLayout layout) {
    this.layout = layout;
    for (SimulatedNode node : runningNodes) {
      for (StatusReply.Role role : node.getStatus().getRolesList()) {
        if (role.getPhase() == RolePhase.ROLE_ACTIVE) {
          addActiveRole(node, role);
        }
      }
    }
    for (long shard : List.copyOf(entriesByShard.keySet())) {
      for (long ancestor = shard >>> 1; ancestor >= Shards.ROOT; ancestor >>>= 1) {
        entriesByShard.remove(ancestor);
      }
    }
  }

  /** Returns the entries, whose shards do not overlap. */
  public Collection<Entry> getEntries() {
    return Collections.unmodifiableCollection(entriesByShard.values());
  }

  /** Returns the routes of the entries. */
  public List<Route> listRoutes() {
    return entriesByShard.values().stream().map(Entry::getRoute).toList();
  }

  /** Returns the entry whose shard holds the wire form {@code key}, if an owner is active. */
  public Optional<Entry> findEntry(ByteString key) {
    long position = layout.computePosition(key);
    return IntStream.rangeClosed(0, Shards.MAX_DEPTH)
        .mapToObj(depth -> entriesByShard.get(Shards.getShardAt(position, depth)))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Returns whether every key has at least {@code minOwnerCount} owners, all of them active. */
  public boolean isFullyReplicated(int minOwnerCount) {
    long coveredCount = 0;
    for (Entry entry : entriesByShard.values()) {
      Route route = entry.getRoute();
      if (entry.activeOwners().size() < Math.max(minOwnerCount, route.getOwnersCount())) {
        return false;
      }
      coveredCount += Shards.getEnd(route.getShard()) - Shards.getStart(route.getShard());
    }
    return coveredCount == Shards.POSITION_LIMIT;
  }

  @Override
  public String toString() {
    return entriesByShard.values().toString();
  }

  private void addActiveRole(SimulatedNode node, StatusReply.Role role) {
    Route route = role.getConfiguration().getRoute();
    Entry known = entriesByShard.get(route.getShard());
    if (known == null || known.getRoute().getEpoch() < route.getEpoch()) {
      known = new Entry(role.getConfiguration(), List.of(), true);
    }
    if (known.getRoute().getEpoch() == route.getEpoch()) {
      List<SimulatedNode> owners = new ArrayList<>(known.activeOwners());
      owners.add(node);
      entriesByShard.put(
          route.getShard(),
          new Entry(known.configuration(), owners, known.atTarget() && role.getAtTarget()));
    }
  }
}
