package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Voter;

/** Numbers the replies of owners, which tells a fork from the predecessor whose name it has. */
final class ReplyOrder {
  /** The reply with {@code replyIndex}, from {@code voter} in {@code role}. */
  record Reply(RoleId role, Voter voter, long replyIndex) {}

  private final Map<RoleId, Long> firstReplyIndexes = new HashMap<>();
  private long replyCount;

  /** Records that {@code voter} replies now. */
  Reply addReply(Voter voter) {
    RoleId role =
        RoleId.newBuilder()
            .setShard(voter.getShard())
            .setEpoch(voter.getEpoch())
            .setBranch(voter.getBranch())
            .build();
    firstReplyIndexes.putIfAbsent(role, ++replyCount);
    return new Reply(role, voter, replyCount);
  }

  long getReplyCount() {
    return replyCount;
  }

  /**
   * Returns whether a quorum that starts with {@code reply} is outside the chain of {@code chosen}.
   * Each quorum of a chosen configuration has an owner that was sealed before a later one replied.
   */
  boolean isForked(Reply reply, List<Route> chosen) {
    return !isChosen(reply.role(), chosen)
        || Iterables.any(
            firstReplyIndexes.entrySet(),
            first ->
                first.getValue() < reply.replyIndex()
                    && first.getKey().getEpoch() > reply.role().getEpoch()
                    && Shards.overlaps(first.getKey().getShard(), reply.role().getShard())
                    && isChosen(first.getKey(), chosen));
  }

  /** A revived route follows every chain of an earlier generation, so it identifies none. */
  private static boolean isChosen(RoleId role, List<Route> chosen) {
    return Iterables.any(
        chosen,
        route ->
            Shards.overlaps(route.getShard(), role.getShard())
                && Epochs.getGeneration(route.getEpoch()) == Epochs.getGeneration(role.getEpoch())
                && Branches.mayDescendFrom(route, role));
  }
}
