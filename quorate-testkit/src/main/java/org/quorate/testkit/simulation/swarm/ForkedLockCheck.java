package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;
import org.quorate.testkit.simulation.invariant.QuorumCounter;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks that the chosen chain commits no attempt with a key that only its own fork has locked
 * (R7). The history would show that as a lost commit, which a fork's known issue excuses.
 */
final class ForkedLockCheck implements MessageObserver {
  private record LockId(long attemptId, ByteString key) {}

  /** A quorum of {@code role}, whose first reply has {@code replyIndex}. */
  private record Quorum(RoleId role, long replyIndex) {}

  /** The replies of {@code role} about one lock or one attempt. */
  private record Poll(Object subject, RoleId role) {}

  private final QuorumCounter<Poll> replies = new QuorumCounter<>();
  private final Map<Poll, Long> startIndexes = new HashMap<>();
  private final Map<RoleId, Long> firstReplyIndexes = new HashMap<>();
  private final Map<LockId, Map<RoleId, Quorum>> grantQuorums = new LinkedHashMap<>();
  private final Map<Long, Map<RoleId, Quorum>> commitQuorums = new HashMap<>();
  private long replyCount;

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    // A member's client may forge replies.
    if (sender.isOutboundOnly()) {
      return;
    }
    for (Vote vote : message.getVotes().getVotesList()) {
      if (vote.getKind() == Vote.Kind.GRANTED) {
        LockId lock = new LockId(message.getVotes().getAttemptId(), vote.getKey());
        addReply(grantQuorums, lock, vote.getVoter());
      }
    }
    RegisterReply reply = message.getRegisterReply();
    if (reply.getKind() == RegisterReply.Kind.ACCEPTED
        && Records.isCommit(reply.getRegister().getAccepted())) {
      addReply(commitQuorums, reply.getAttemptId(), reply.getVoter());
    }
  }

  /** Throws {@link SimulationFailure} unless the rule holds for the chain of {@code chosen}. */
  void checkCommits(List<Route> chosen) {
    grantQuorums.forEach(
        (lock, grants) -> {
          for (Quorum commit : commitQuorums.getOrDefault(lock.attemptId(), Map.of()).values()) {
            if (!isForked(commit, chosen)
                && Iterables.all(
                    grants.values(),
                    grant -> overlaps(grant.role(), commit.role()) && isForked(grant, chosen))) {
              throw new SimulationFailure(
                  "forked_lock_committed",
                  "the chosen chain has committed attempt %d, whose lock on %s is from a fork"
                      .formatted(lock.attemptId(), lock.key().toStringUtf8()));
            }
          }
        });
  }

  private <S> void addReply(Map<S, Map<RoleId, Quorum>> quorums, S subject, Voter voter) {
    RoleId role =
        RoleId.newBuilder()
            .setShard(voter.getShard())
            .setEpoch(voter.getEpoch())
            .setBranch(voter.getBranch())
            .build();
    firstReplyIndexes.putIfAbsent(role, ++replyCount);
    Poll poll = new Poll(subject, role);
    long startIndex = startIndexes.computeIfAbsent(poll, unused -> replyCount);
    if (replies.addVote(poll, voter)) {
      quorums
          .computeIfAbsent(subject, unused -> new HashMap<>())
          .putIfAbsent(role, new Quorum(role, startIndex));
    }
  }

  /**
   * Each quorum of a chosen configuration has an owner that was sealed before a later one replied.
   */
  private boolean isForked(Quorum quorum, List<Route> chosen) {
    return !isChosen(quorum.role(), chosen)
        || Iterables.any(
            firstReplyIndexes.entrySet(),
            first ->
                first.getValue() < quorum.replyIndex()
                    && first.getKey().getEpoch() > quorum.role().getEpoch()
                    && overlaps(first.getKey(), quorum.role())
                    && isChosen(first.getKey(), chosen));
  }

  private static boolean isChosen(RoleId role, List<Route> chosen) {
    return Iterables.any(
        chosen,
        route ->
            Shards.overlaps(route.getShard(), role.getShard())
                && Branches.mayDescendFrom(route, role));
  }

  private static boolean overlaps(RoleId first, RoleId second) {
    return Shards.overlaps(first.getShard(), second.getShard());
  }
}
