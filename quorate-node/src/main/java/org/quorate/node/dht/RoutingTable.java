package org.quorate.node.dht;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.PeerInfo;

/**
 * The reachable peers that this node has heard from directly: all of the {@link #NEIGHBOR_COUNT}
 * nearest, and up to {@link #BUCKET_SIZE} for each length of common prefix beyond them.
 */
final class RoutingTable {
  static final int NEIGHBOR_COUNT = 32;
  static final int BUCKET_SIZE = 8;

  private static final int MAX_FAILED_COUNT = 64;
  private static final long SUSPICION_MILLIS = 30_000;

  /** A peer, its latest state and the monotonic time of its latest message. */
  record Entry(Contact contact, NodeState state, long heardAtMillis) {
    long getMachineId() {
      return Machines.getMachineId(state.getInfo(), contact.position());
    }

    boolean isEligible() {
      return state.getInfo().getEligible();
    }

    /** Returns a number that is higher for a peer that more shards can use as an owner. */
    int getUsefulness() {
      return !isEligible() ? 0 : state.getInfo().getPlacement().getVolunteer() ? 1 : 2;
    }

    /** Returns the peer's description, with the uptime that it has at {@code nowMillis}. */
    PeerInfo getInfoAt(long nowMillis) {
      int uptimeSeconds =
          state.getInfo().getUptimeSeconds() + (int) ((nowMillis - heardAtMillis) / 1_000);
      return state.getInfo().toBuilder().setUptimeSeconds(uptimeSeconds).build();
    }
  }

  private final Environment environment;
  private final long ownPosition;

  /** Sorted by distance from {@link #ownPosition}, so each bucket is a contiguous range. */
  private final List<Entry> entries = new ArrayList<>();

  /** The distance of each of {@link #entries}, so that a search reads one array. */
  private long[] distances = new long[NEIGHBOR_COUNT];

  private final Map<Peer, Long> failureTimesByPeer = new BoundedMap<>(MAX_FAILED_COUNT);
  private long ownMachineId;
  private long changeCount;
  private long neighborChangeCount;
  private long stateChangeCount;

  RoutingTable(Environment environment, long ownPosition) {
    this.environment = environment;
    this.ownPosition = ownPosition;
    ownMachineId = ownPosition;
  }

  long getOwnPosition() {
    return ownPosition;
  }

  long getOwnMachineId() {
    return ownMachineId;
  }

  void setOwnMachineId(long machineId) {
    ownMachineId = machineId;
  }

  /** Returns whether {@code peer} is this node, or a node of its machine that is in the table. */
  boolean isOnOwnMachine(Peer peer) {
    long position = peer.computePosition();
    return position == ownPosition
        || Iterables.any(
            entries,
            entry ->
                entry.contact().position() == position && entry.getMachineId() == ownMachineId);
  }

  /** Returns the nearest entry of each other machine among those that match {@code filter}. */
  List<Entry> listOtherMachines(Predicate<Entry> filter) {
    Set<Long> machineIds = Sets.newHashSet(ownMachineId);
    List<Entry> nearest = new ArrayList<>();
    for (Entry entry : entries) {
      if (filter.test(entry) && machineIds.add(entry.getMachineId())) {
        nearest.add(entry);
      }
    }
    return nearest;
  }

  int countOtherMachines() {
    return listOtherMachines(entry -> true).size();
  }

  boolean hasOtherMachine() {
    return Iterables.any(entries, entry -> entry.getMachineId() != ownMachineId);
  }

  /** Returns all entries, nearest first, as a view. */
  List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /** Returns the nearest entries, as a view. */
  List<Entry> getNeighbors() {
    return getEntries().subList(0, Math.min(entries.size(), NEIGHBOR_COUNT));
  }

  /** Returns the distance within which the table accepts every peer. */
  long getNeighborRadius() {
    return entries.size() < NEIGHBOR_COUNT ? Shards.POSITION_LIMIT : distances[NEIGHBOR_COUNT - 1];
  }

  /** Returns how many times a peer has been added, removed or given a new address. */
  long getChangeCount() {
    return changeCount;
  }

  /** Like {@link #getChangeCount}, and also counts what makes a peer a better or worse owner. */
  long getOfferChangeCount() {
    return changeCount + stateChangeCount;
  }

  /** Returns a random position that shares exactly {@code bucketIndex} bits with this node. */
  long drawBucketPosition(int bucketIndex) {
    long minDistance = Shards.POSITION_LIMIT >>> (bucketIndex + 1);
    return ownPosition ^ (minDistance | (environment.random().nextLong() & (minDistance - 1)));
  }

  /** Returns how many times a neighbor has been added or removed. */
  long getNeighborChangeCount() {
    return neighborChangeCount;
  }

  /** Returns the length of the prefix that this node shares with about {@code peerCount} peers. */
  int estimateDepth(int peerCount) {
    return entries.size() < peerCount ? 0 : getBucketIndex(entries.get(peerCount - 1).contact());
  }

  /** Returns the number of entries that share exactly {@code bucketIndex} bits with this node. */
  int countBucketEntries(int bucketIndex) {
    long minDistance = Shards.POSITION_LIMIT >>> (bucketIndex + 1);
    return findIndex(2 * minDistance) - findIndex(minDistance);
  }

  /** Returns up to {@code count} entries that match {@code filter}, closest first. */
  List<Entry> findClosest(long position, int count, Predicate<Entry> filter) {
    return findClosest(position, count, Shards.POSITION_LIMIT, filter);
  }

  /** Returns up to {@code count} matching entries within {@code maxDistance}, closest first. */
  List<Entry> findClosest(long position, int count, long maxDistance, Predicate<Entry> filter) {
    List<Entry> closest = new ArrayList<>(count);
    long offset = position ^ ownPosition;
    visitInOrder(
        0,
        entries.size(),
        offset,
        index -> {
          if (closest.size() == count || (distances[index] ^ offset) > maxDistance) {
            return false;
          }
          if (filter.test(entries.get(index))) {
            closest.add(entries.get(index));
          }
          return true;
        });
    return closest;
  }

  /** Records a message from {@code contact}, and adds, updates or removes its entry. */
  void recordMessage(Contact contact, NodeState state) {
    failureTimesByPeer.remove(contact.peer());
    Entry entry = new Entry(contact, state, environment.getMonotonicMillis());
    long distance = contact.getDistance(ownPosition);
    int index = findIndex(distance);
    if (index < entries.size() && distances[index] == distance) {
      NodeState known = entries.get(index).state();
      if (known.getInfo().getIncarnation() == state.getInfo().getIncarnation()
          && known.getVersion() > state.getVersion()) {
        return;
      }
      if (state.getReachable()) {
        Contact previous = entries.get(index).contact();
        boolean hasMoved = !previous.encoded().equals(contact.encoded());
        changeCount += hasMoved ? 1 : 0;
        if (known.getInfo().getEligible() != state.getInfo().getEligible()
            || known.getInfo().getSpareFraction() != state.getInfo().getSpareFraction()) {
          stateChangeCount++;
        }
        entries.set(index, hasMoved ? entry : new Entry(previous, state, entry.heardAtMillis()));
      } else {
        removeEntry(index);
      }
    } else if (state.getReachable()) {
      insertEntry(index, entry);
    }
  }

  /** Removes {@code peer} unless it has another address or was heard after {@code sinceMillis}. */
  void recordFailure(Peer peer, long sinceMillis) {
    removeFirst(
        entry -> entry.contact().peer().equals(peer) && entry.heardAtMillis() <= sinceMillis);
    if (!containsAddress(peer.address())) {
      failureTimesByPeer.put(peer, environment.getMonotonicMillis());
    }
  }

  /** Forgets the timeouts of every key at {@code address}. */
  void clearFailures(InetSocketAddress address) {
    failureTimesByPeer.keySet().removeIf(peer -> peer.address().equals(address));
  }

  boolean containsAddress(InetSocketAddress address) {
    int addressHash = address.hashCode();
    return Iterables.any(entries, entry -> entry.contact().hasAddress(address, addressHash));
  }

  /** Returns whether {@code peer} timed out recently and has been silent since. */
  boolean isSuspected(Peer peer) {
    Long failedAtMillis = failureTimesByPeer.get(peer);
    return failedAtMillis != null
        && environment.getMonotonicMillis() - failedAtMillis < SUSPICION_MILLIS;
  }

  /** Returns the peers that timed out most recently, however long ago. */
  List<Peer> getFailedPeers() {
    return new ArrayList<>(failureTimesByPeer.keySet());
  }

  /**
   * Visits the indexes in [{@code start}, {@code end}) by ascending distance XOR {@code offset},
   * and returns false once {@code visitor} has. A sorted range is a binary trie: its entries differ
   * first in the highest bit in which its two ends differ.
   */
  private boolean visitInOrder(int start, int end, long offset, IntPredicate visitor) {
    if (end - start <= 1) {
      return start == end || visitor.test(start);
    }
    long bit = Long.highestOneBit(distances[start] ^ distances[end - 1]);
    int middle = findIndex(distances[end - 1] & -bit);
    return (offset & bit) == 0
        ? visitInOrder(start, middle, offset, visitor) && visitInOrder(middle, end, offset, visitor)
        : visitInOrder(middle, end, offset, visitor)
            && visitInOrder(start, middle, offset, visitor);
  }

  private void insertEntry(int index, Entry entry) {
    distances = Longs.ensureCapacity(distances, entries.size() + 1, NEIGHBOR_COUNT);
    System.arraycopy(distances, index, distances, index + 1, entries.size() - index);
    distances[index] = entry.contact().getDistance(ownPosition);
    entries.add(index, entry);
    // The entry that needs a slot in a bucket is the new one, or the neighbor that it displaced.
    int evictedIndex = chooseEviction(Math.max(index, NEIGHBOR_COUNT));
    if (evictedIndex >= 0) {
      deleteEntry(evictedIndex);
    }
    if (evictedIndex != index) {
      recordChange(index);
      // One address has one key, so another entry with this address belongs to a former process.
      Contact added = entry.contact();
      removeFirst(
          other ->
              other.contact().position() != added.position()
                  && other.contact().hasAddress(added.peer().address(), added.addressHash()));
    }
  }

  /** Returns the index to evict if the bucket of {@code surplusIndex} is overfull, or -1. */
  private int chooseEviction(int surplusIndex) {
    if (surplusIndex >= entries.size()) {
      return -1;
    }
    Entry surplus = entries.get(surplusIndex);
    long minDistance = Long.highestOneBit(distances[surplusIndex]);
    int startIndex = findIndex(minDistance);
    int endIndex = findIndex(2 * minDistance);
    if (endIndex - startIndex <= BUCKET_SIZE) {
      return -1;
    }
    // Older entries stay, because uptime predicts uptime, unless they are less useful.
    for (int index = Math.max(startIndex, NEIGHBOR_COUNT); index < endIndex; index++) {
      if (surplus.getUsefulness() > entries.get(index).getUsefulness()) {
        return index;
      }
    }
    return surplusIndex;
  }

  private void removeFirst(Predicate<Entry> filter) {
    int index = Iterables.indexOf(entries, filter::test);
    if (index >= 0) {
      removeEntry(index);
    }
  }

  private void removeEntry(int index) {
    deleteEntry(index);
    recordChange(index);
  }

  private void deleteEntry(int index) {
    entries.remove(index);
    System.arraycopy(distances, index + 1, distances, index, entries.size() - index);
  }

  private void recordChange(int index) {
    changeCount++;
    if (index < NEIGHBOR_COUNT) {
      neighborChangeCount++;
    }
  }

  /** Returns the index of the first entry that is at least {@code distance} away. */
  private int findIndex(long distance) {
    int index = Arrays.binarySearch(distances, 0, entries.size(), distance);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the number of leading bits that {@code contact} shares with this node. */
  int getBucketIndex(Contact contact) {
    return Long.numberOfLeadingZeros(contact.getDistance(ownPosition))
        - (Long.SIZE - Shards.POSITION_BITS);
  }
}
