package org.quorate.client.status;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Machines;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Zones;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * One node's view of itself.
 *
 * @param reply the node's answer, or null if it did not answer
 * @param problem why peers cannot reach the node, as it has told its neighbors, or null
 */
public record NodeStatus(Peer peer, @Nullable StatusReply reply, @Nullable String problem) {
  /** Creates the status of a node that has reported no problem to its neighbors. */
  public NodeStatus(Peer peer, @Nullable StatusReply reply) {
    this(peer, reply, null);
  }

  /** Returns whether the node answered. */
  public boolean isReachable() {
    return reply != null;
  }

  /** Returns whether the node answered and may own shards. */
  public boolean isEligible() {
    return reply != null && reply.getNode().getEligible();
  }

  /** Returns whether the node leaves its shards to peers with much faster processors. */
  boolean isIneligibleForSpeed() {
    return reply != null && reply.getIneligibleForSpeed();
  }

  /** Returns whether the node is eligible, or waits for the end of its eligibility delay. */
  public boolean isOrBecomesEligible() {
    return isEligible() || (reply != null && reply.getEligibilityWaitMillis() > 0);
  }

  /** Returns a number that a node shares with its siblings, if it answered. */
  public long getMachineId() {
    return Machines.getMachineId(
        reply == null ? 0 : reply.getNode().getMachineId(), peer.computePosition());
  }

  /** Returns whether the node answered, and its operator or its credential names its zone. */
  public boolean hasNamedZone() {
    return reply != null && !reply.getZone().isEmpty();
  }

  /**
   * Returns the name of the node's zone if {@link #hasNamedZone}, and otherwise its address prefix.
   */
  public String getZone() {
    return hasNamedZone() ? requireNonNull(reply).getZone() : Zones.formatAddressZone(peer);
  }

  /** Returns whether the node answered and has the credential of a volunteer. */
  public boolean isVolunteer() {
    return reply != null && reply.getNode().getPlacement().getVolunteer();
  }

  /** Returns the conditions that the node's operator should know about. */
  public List<String> getWarnings() {
    if (problem != null) {
      return ImmutableList.of(problem);
    }
    return reply == null ? ImmutableList.of() : reply.getWarningsList();
  }

  /** Returns the routes of the node's copies, and of the revivals that have merged them. */
  public List<Route> listHeldRoutes() {
    List<Route> routes = new ArrayList<>();
    if (reply != null) {
      for (StatusReply.Role role : Iterables.concat(getRoles(), reply.getFormerRolesList())) {
        routes.add(role.getConfiguration().getRoute());
        for (Fence fence : Iterables.filter(role.getFencesList(), Fence::getMerged)) {
          routes.add(fence.getRoute());
        }
      }
    }
    return routes;
  }

  /** Returns the routes that the node has stored because they conflict with one of its own. */
  public List<Route> getRivalRoutes() {
    return reply == null ? ImmutableList.of() : reply.getRivalRoutesList();
  }

  /** Returns the node's roles, in every phase; none if it did not answer. */
  public List<StatusReply.Role> getRoles() {
    return reply == null ? ImmutableList.of() : reply.getRolesList();
  }
}
