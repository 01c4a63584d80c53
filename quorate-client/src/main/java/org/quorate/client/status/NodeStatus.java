package org.quorate.client.status;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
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

  /** Returns the conditions that the node's operator should know about. */
  public List<String> getWarnings() {
    if (problem != null) {
      return ImmutableList.of(problem);
    }
    return reply == null ? ImmutableList.of() : reply.getWarningsList();
  }

  /** Returns the node's roles, in every phase; none if it did not answer. */
  public List<StatusReply.Role> getRoles() {
    return reply == null ? ImmutableList.of() : reply.getRolesList();
  }
}
