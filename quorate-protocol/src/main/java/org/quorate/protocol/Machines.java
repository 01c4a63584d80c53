package org.quorate.protocol;

import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Sibling;

/**
 * Identifies the nodes that fail together. A machine runs one node and any number of its
 * <em>siblings</em>. Its ID is the position of that first node, so only a sibling states one.
 *
 * <p>Siblings share a disk, a clock and a firewall, so every rule that needs independent nodes
 * counts machine IDs.
 */
public final class Machines {
  private Machines() {}

  /** Returns the machine ID of {@code node}, which has {@code position}. */
  public static long getMachineId(PeerInfo node, long position) {
    return getMachineId(node.getMachineId(), position);
  }

  /** Returns the machine ID of the node that has {@code position} and states {@code statedId}. */
  public static long getMachineId(long statedId, long position) {
    return statedId == 0 ? position : statedId;
  }

  /** Like the other overload, but computes the position with a hash. */
  public static long getMachineId(PeerInfo node) {
    return getMachineId(node, Peer.decode(node.getPeer()).computePosition());
  }

  /** Returns the machine ID of the owner that has {@code position}. */
  public static long getMachineId(Configuration configuration, long position) {
    for (Sibling sibling : configuration.getSiblingsList()) {
      if (sibling.getPosition() == position) {
        return sibling.getMachineId();
      }
    }
    return position;
  }
}
