package org.quorate.client.status;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Zones;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Placement;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.StatusReply;

/** The owners that a status has not asked, and what their co-owners' answers say about them. */
final class UnaskedOwners {
  private final Predicate<Peer> isUnasked;
  private final Map<Integer, String> zoneNamesByHash = new HashMap<>();

  UnaskedOwners(Predicate<Peer> isUnasked, Map<ByteString, NodeStatus> reachableNodes) {
    this.isUnasked = isUnasked;
    for (NodeStatus node : reachableNodes.values()) {
      StatusReply reply = node.reply();
      if (reply != null) {
        zoneNamesByHash.put(reply.getNode().getPlacement().getZoneHash(), reply.getZone());
      }
    }
  }

  boolean containsOwner(Peer owner) {
    return isUnasked.test(owner);
  }

  /**
   * Returns the configuration if all {@code roles} find every owner active and healthy, or null.
   */
  static @Nullable Configuration findHealthyConfiguration(List<StatusReply.Role> roles) {
    return !roles.isEmpty()
            && roles.stream()
                .allMatch(
                    role ->
                        role.getPhase() == RolePhase.ROLE_ACTIVE
                            && role.getAtTarget()
                            && role.getActiveOwnerCount()
                                == role.getConfiguration().getRoute().getOwnersCount())
        ? roles.get(0).getConfiguration()
        : null;
  }

  /** Returns the machine and the zone that {@code configuration} records for {@code owner}. */
  NodeStatus describeOwner(Configuration configuration, Peer owner) {
    long position = owner.computePosition();
    Placement placement = Zones.getPlacement(configuration, position);
    int zoneHash = placement.getZoneHash();
    return new NodeStatus(
        owner,
        StatusReply.newBuilder()
            .setZone(
                zoneHash == 0
                    ? ""
                    : zoneNamesByHash.getOrDefault(zoneHash, "#" + Integer.toHexString(zoneHash)))
            .setNode(
                PeerInfo.newBuilder()
                    .setPlacement(placement)
                    .setMachineId(Machines.getMachineId(configuration, position)))
            .build());
  }
}
