package org.quorate.node.replica;

import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Sibling;

/**
 * Identifies the nodes that fail together. A machine runs one node and any number of its
 * <em>siblings</em>. Its ID is the position of that first node, so only a sibling states one.
 */
public final class Machines {
  private Machines() {}

  /** Returns the machine ID of {@code node}, which has {@code position}. */
  public static long getMachineId(PeerInfo node, long position) {
    return node.getMachineId() == 0 ? position : node.getMachineId();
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
