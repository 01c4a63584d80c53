package org.quorate.node.replica.handoff;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Zones;
import org.quorate.protocol.wire.Placement;

/**
 * A current owner of a shard, or an eligible peer.
 *
 * @param machineId see {@link org.quorate.protocol.Machines}
 * @param distance from the shard's point
 * @param isNearDiskLimit see {@link org.quorate.node.replica.Availability#isNearDiskLimit}
 */
record Candidate(
    Peer peer,
    long incarnation,
    long machineId,
    Placement placement,
    long distance,
    Health health,
    boolean isOwner,
    long uptimeMillis,
    Room room,
    boolean isNearDiskLimit) {
  /** The state of a prospective owner. Of the current owners, the last kinds are replaced first. */
  enum Health {
    LIVE,
    /** Asks to be replaced, and serves until then. */
    DRAINING,
    /** Drains in order to retire, and stays if its loss would lower the fault tolerance. */
    LEAVING,
    /**
     * Elects successors, but takes no write: it exceeds its disk limit, or no client reaches it.
     */
    UNWRITABLE,
    FAILED,
    /** Retires, with its operator's consent to a lower fault tolerance. */
    LEAVING_UNCONDITIONALLY
  }

  /** Whether a peer can carry the load of the shard. The last kinds are replaced first. */
  enum Room {
    AVAILABLE,
    /** Would exceed its share with this shard, but by less than the owners that are full. */
    LESS_FULL,
    /** Owns its share without this shard, or is saturated. */
    FULL,
    /** An owner that has become ineligible because of its processor's speed. */
    SLOW
  }

  boolean isFull() {
    return room != Room.AVAILABLE;
  }

  boolean isSlow() {
    return room == Room.SLOW;
  }

  boolean isLive() {
    return health == Health.LIVE;
  }

  /** Returns whether the peer asks to be replaced, and may stay an owner if none can replace it. */
  boolean isDraining() {
    return health == Health.DRAINING || health == Health.LEAVING || health == Health.UNWRITABLE;
  }

  boolean isLeaving() {
    return health == Health.LEAVING || health == Health.LEAVING_UNCONDITIONALLY;
  }

  boolean isVolunteer() {
    return placement.getVolunteer();
  }

  boolean hasNamedZone() {
    return Zones.isNamed(placement);
  }

  long getZoneId() {
    return Zones.getZoneId(placement, peer);
  }

  /** Returns whether this peer or one of its siblings is among {@code others}. */
  boolean sharesMachine(Iterable<Candidate> others) {
    return Iterables.any(others, other -> other.machineId == machineId);
  }

  Candidate withRoom(Room value) {
    return new Candidate(
        peer,
        incarnation,
        machineId,
        placement,
        distance,
        health,
        isOwner,
        uptimeMillis,
        value,
        isNearDiskLimit);
  }

  static int countMachines(Iterable<Candidate> peers) {
    return Sets.newHashSet(Iterables.transform(peers, Candidate::machineId)).size();
  }
}
