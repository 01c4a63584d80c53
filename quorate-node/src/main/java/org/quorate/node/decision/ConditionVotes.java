package org.quorate.node.decision;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Vote;

/** A backup's count of the votes for the highest timestamp that one attempt has offered. */
final class ConditionVotes {
  private final Map<ByteString, QuorumTally<Vote>> talliesByKey =
      new BoundedMap<>(Records.MAX_KEY_COUNT);
  private long timestamp;

  /** Counts {@code vote}, and returns whether it is a new one in a quorum. */
  boolean addVote(Vote vote, long offeredTimestamp) {
    if (offeredTimestamp < timestamp
        || !Escrow.permitsTimestamp(vote, offeredTimestamp)
        || vote.getFollowsUnreadyAppend()) {
      return false;
    }
    if (offeredTimestamp > timestamp) {
      timestamp = offeredTimestamp;
      talliesByKey.clear();
    }
    // No vote is final, because an owner's next one may have fewer claims.
    QuorumTally<Vote> tally =
        talliesByKey.computeIfAbsent(vote.getKey(), key -> new QuorumTally<>(any -> false));
    return tally.addReply(vote.getVoter(), vote) && tally.hasQuorum(any -> true);
  }

  Set<ByteString> getKeys() {
    return talliesByKey.keySet();
  }

  /** Returns whether a quorum permits {@code commitTimestamp}, and the guards hold at it. */
  boolean isMet(Proposal.Condition condition, long commitTimestamp) {
    List<Vote> quorum = findQuorum(condition.getKey(), commitTimestamp);
    return quorum != null
        && (!condition.hasClaim()
            || Escrow.permitsGrants(quorum, condition.getClaim(), claim -> true));
  }

  /** Returns the version that the update of {@code key} directly follows, or null if unknown. */
  @Nullable Long findBaseVersion(ByteString key, long commitTimestamp) {
    List<Vote> quorum = findQuorum(key, commitTimestamp);
    return quorum != null && quorum.get(0).hasBase() ? Escrow.findBaseVersion(quorum) : null;
  }

  private @Nullable List<Vote> findQuorum(ByteString key, long commitTimestamp) {
    QuorumTally<Vote> tally = talliesByKey.get(key);
    return commitTimestamp == timestamp && tally != null && tally.hasQuorum(any -> true)
        ? tally.getReplies(any -> true)
        : null;
  }
}
