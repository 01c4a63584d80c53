package org.quorate.node.shard;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.Region;
import org.quorate.node.state.RowTotals;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;

/** Works out whether one active role needs a successor, and which. */
final class HandoffPlanner {

  private static final long SAMPLE_INTERVAL_MILLIS = 10_000;
  private static final int MIN_SPLIT_RECORD_COUNT = 16;
  private static final long SPLIT_REQUESTS_PER_SECOND = 4_000;

  /** A split adds load at first, so it is not worth it for a burst such as an import. */
  private static final int SPLIT_BUSY_SAMPLE_COUNT = 12;

  private static final long BUSY_REQUESTS_PER_SECOND = 1_000;
  private static final int BUSY_SPLIT_SIZE_FACTOR = 4;
  private static final long EXCLUSION_MILLIS = 20_000;
  private static final int MAX_CACHED_PEER_COUNT = 64;

  /**
   * Proposed successors, with the predecessor's watermarks.
   *
   * @param mustCopy the peers that have to finish their copy before the successors are chosen
   * @param skipped the owners that are kept only to fill the configuration
   */
  record Plan(Successors successors, Set<ByteString> mustCopy, Set<ByteString> skipped) {}

  /** Estimates for the users' records of a shard. */
  record Size(long recordCount, long byteCount) {}

  private record Located(Peer peer, long position) {}

  private final ShardContext context;
  private final Role role;
  private final long point;
  private final Map<ByteString, Located> peersByEncoding = new BoundedMap<>(MAX_CACHED_PEER_COUNT);
  private final Map<ByteString, Long> excludedUntilMillis = new BoundedMap<>(MAX_CACHED_PEER_COUNT);
  private Size size = new Size(0, 0);
  private long sampledMillis = Long.MIN_VALUE / 2;
  private long sampledRequestCount;
  private long requestsPerSecond;
  private int busySampleCount;

  HandoffPlanner(ShardContext context, Role role) {
    this.context = context;
    this.role = role;
    this.point = Shards.computePoint(role.getShard());
  }

  long getPoint() {
    return point;
  }

  /** Leaves a peer that failed to copy out of the plans for a while. */
  void excludePeer(Peer peer) {
    excludedUntilMillis.put(peer.publicKey(), context.getMonotonicMillis() + EXCLUSION_MILLIS);
  }

  /**
   * Returns the plan, or null if nothing has to change.
   *
   * @param closest eligible peers near the shard's point
   * @param isForced asks for a plan even if the owners stay the same
   */
  @Nullable Plan createPlan(List<PeerInfo> closest, boolean isForced) {
    List<OwnerSelection.Candidate> owners = describeOwners();
    List<OwnerSelection.Candidate> candidates = new ArrayList<>(owners);
    int peersInShard = 0;
    for (PeerInfo info : closest) {
      Located located = locatePeer(info.getPeer());
      peersInShard += Shards.containsPosition(role.getShard(), located.position()) ? 1 : 0;
      int ownerIndex = Configurations.findOwnerIndex(role.getOwners(), located.peer());
      if (ownerIndex >= 0 && role.views.get(ownerIndex).isFailed()) {
        // An owner that moved and lost its store knows no co-owner to tell its new address.
        context.addresses().recordAddress(role.getOwners().get(ownerIndex), located.peer());
      } else if (ownerIndex < 0 && !isExcluded(located.peer())) {
        candidates.add(
            new OwnerSelection.Candidate(
                located.peer(),
                info.getIncarnation(),
                located.position() ^ point,
                OwnerSelection.Health.LIVE,
                /* isOwner= */ false));
      }
    }
    List<OwnerSelection.Candidate> selected = OwnerSelection.selectOwners(candidates);
    boolean isHealthy =
        Iterables.all(owners, owner -> owner.health() == OwnerSelection.Health.LIVE);
    boolean isSame = selected.size() == owners.size() && selected.containsAll(owners);
    // Owners outside the shard move first. Otherwise they would inherit every descendant of it.
    boolean maySplitFirst =
        isHealthy && selected.size() == owners.size() && hasQuorumInShard(owners);
    if ((isSame || maySplitFirst) && isSplitDue(peersInShard, candidates.size())) {
      return buildPlan(owners, 2 * role.getShard(), 2 * role.getShard() + 1);
    }
    return isForced || role.isOpenRequested || !isSame || Iterables.any(owners, this::isRenamed)
        ? buildPlan(selected, role.getShard())
        : null;
  }

  /** Returns the size at the latest sample. */
  Size estimateSize() {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis - sampledMillis < SAMPLE_INTERVAL_MILLIS) {
      return size;
    }
    requestsPerSecond =
        (role.getRequestCount() - sampledRequestCount) * 1_000 / (nowMillis - sampledMillis);
    busySampleCount = requestsPerSecond > SPLIT_REQUESTS_PER_SECOND ? busySampleCount + 1 : 0;
    sampledRequestCount = role.getRequestCount();
    sampledMillis = nowMillis;
    RowTotals totals =
        context
            .rows()
            .getTable()
            .sumRegion(Region.coverShard(role.getShard()).withPeriod(Region.RECORD_PERIOD));
    size = new Size(totals.getRowCount(), totals.getByteCount());
    return size;
  }

  private boolean hasQuorumInShard(List<OwnerSelection.Candidate> owners) {
    int insideCount = 0;
    for (OwnerSelection.Candidate owner : owners) {
      insideCount += Shards.containsPosition(role.getShard(), owner.distance() ^ point) ? 1 : 0;
    }
    return insideCount >= role.getQuorumSize();
  }

  private boolean isSplitDue(int peersInShard, int candidateCount) {
    if (Shards.getDepth(role.getShard()) == Shards.MAX_DEPTH) {
      return false;
    }
    if (peersInShard > Shards.OWNER_COUNT) {
      return true;
    }
    if (estimateSize().recordCount() < MIN_SPLIT_RECORD_COUNT) {
      return false;
    }
    // Staging scans the shard and copies its changes from every owner, so it avoids busy times.
    int sizeFactor = requestsPerSecond > BUSY_REQUESTS_PER_SECOND ? BUSY_SPLIT_SIZE_FACTOR : 1;
    // A split for load helps only where the children can get different owners.
    return size.byteCount() / sizeFactor > context.genesis().getSplitBytes()
        || (busySampleCount >= SPLIT_BUSY_SAMPLE_COUNT
            && candidateCount > Shards.OWNER_COUNT
            && role.getShard() != Shards.ROOT
            && peersInShard >= 2);
  }

  private List<OwnerSelection.Candidate> describeOwners() {
    List<OwnerSelection.Candidate> owners = new ArrayList<>();
    for (int index = 0; index < role.views.size(); index++) {
      Role.OwnerView view = role.views.get(index);
      Located located = locatePeer(role.getConfiguration().getRoute().getOwners(index));
      if (index == role.getOwnerIndex()) {
        view.incarnation = context.lineage().getIncarnation();
        view.isDraining = context.availability().isDraining();
        view.isLeaving = context.availability().isLeaving();
      }
      OwnerSelection.Health health = OwnerSelection.Health.LIVE;
      if (view.isLeaving) {
        health = OwnerSelection.Health.LEAVING;
      } else if (view.isFailed()) {
        health = OwnerSelection.Health.FAILED;
      } else if (view.isDraining || isExcluded(located.peer())) {
        health = OwnerSelection.Health.DRAINING;
      }
      // A silent owner keeps its name: the last process heard may have been a copy of it.
      boolean isSilent = view.isFailed();
      owners.add(
          new OwnerSelection.Candidate(
              isSilent ? located.peer() : context.addresses().resolveAddress(located.peer()),
              isSilent ? role.getConfiguration().getIncarnations(index) : view.incarnation,
              located.position() ^ point,
              health,
              /* isOwner= */ true));
    }
    return owners;
  }

  /** Returns whether a live owner is suspended, or has a new incarnation or address. */
  private boolean isRenamed(OwnerSelection.Candidate owner) {
    int index = Configurations.findOwnerIndex(role.getOwners(), owner.peer());
    return index >= 0
        && owner.health() == OwnerSelection.Health.LIVE
        && (owner.incarnation() != role.getConfiguration().getIncarnations(index)
            || role.views.get(index).phase == RolePhase.ROLE_SUSPENDED
            || !owner.peer().equals(role.getOwners().get(index)));
  }

  private Plan buildPlan(List<OwnerSelection.Candidate> owners, long... shards) {
    Route.Builder route =
        role.route.wire().toBuilder().clearOwners().setEpoch(role.id.getEpoch() + 1);
    Configuration.Builder configuration = role.getConfiguration().toBuilder().clearIncarnations();
    configuration.setAwaitsImport(configuration.getAwaitsImport() && !role.isOpenRequested);
    Set<ByteString> mustCopy = new HashSet<>();
    Set<ByteString> skipped = new HashSet<>();
    for (OwnerSelection.Candidate owner : owners) {
      route.addOwners(owner.peer().encode());
      configuration.addIncarnations(owner.incarnation());
      // A configuration never shrinks back, so it grows only with owners that show they are live.
      boolean isGrowth =
          owners.size() > role.views.size() && owner.health() == OwnerSelection.Health.LIVE;
      // Every incarnation that is new to the configuration shows that it runs and has a copy.
      boolean isNew = !role.getConfiguration().getIncarnationsList().contains(owner.incarnation());
      if (isNew || isRenamed(owner) || isGrowth) {
        mustCopy.add(owner.peer().publicKey());
      } else if (owner.health() == OwnerSelection.Health.FAILED) {
        skipped.add(owner.peer().publicKey());
      }
    }
    Successors.Builder successors = Successors.newBuilder();
    for (long shard : shards) {
      successors.addConfigurations(configuration.setRoute(route.setShard(shard)).build());
    }
    return new Plan(successors.build(), mustCopy, skipped);
  }

  private boolean isExcluded(Peer peer) {
    return excludedUntilMillis.getOrDefault(peer.publicKey(), Long.MIN_VALUE)
        > context.getMonotonicMillis();
  }

  private Located locatePeer(ByteString encoded) {
    return peersByEncoding.computeIfAbsent(
        encoded,
        unused -> {
          Peer peer = Peer.decode(encoded);
          return new Located(peer, peer.computePosition());
        });
  }
}
