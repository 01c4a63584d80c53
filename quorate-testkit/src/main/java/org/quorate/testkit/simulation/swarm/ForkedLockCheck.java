package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/**
 * Checks that the chosen chain commits no attempt with a key that only its own fork has locked, and
 * serves no record that was written under such a lock (R7). The history would show that as a lost
 * commit, which a fork's known issue excuses.
 */
final class ForkedLockCheck implements MessageObserver {
  private record LockId(long attemptId, ByteString key) {}

  private final ReplyOrder order = new ReplyOrder();
  private final QuorumCollector<LockId> grants = new QuorumCollector<>();
  private final QuorumCollector<Long> commits = new QuorumCollector<>();

  /** The first reply of each role with the record that a lock's attempt has written. */
  private final Table<LockId, RoleId, Reply> servedRecords = HashBasedTable.create();

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    // A member's client may forge replies.
    if (sender.isOutboundOnly()) {
      return;
    }
    for (Vote vote : message.getVotes().getVotesList()) {
      if (vote.getKind() == Vote.Kind.GRANTED) {
        LockId lock = new LockId(message.getVotes().getAttemptId(), vote.getKey());
        grants.addReply(lock, order.addReply(vote.getVoter()));
        addServedRecord(vote.getKey(), vote.getRecord(), vote.getVoter());
      }
    }
    for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
      addServedRecord(entry.getRecord().getKey(), entry.getRecord(), entry.getVoter());
    }
    RegisterReply reply = message.getRegisterReply();
    if (reply.getKind() == RegisterReply.Kind.ACCEPTED
        && Records.isCommit(reply.getRegister().getAccepted())) {
      commits.addReply(reply.getAttemptId(), order.addReply(reply.getVoter()));
    }
  }

  private void addServedRecord(ByteString key, Record record, Voter voter) {
    if (record.getWriter() != 0) {
      Reply reply = order.addReply(voter);
      servedRecords.row(new LockId(record.getWriter(), key)).putIfAbsent(reply.role(), reply);
    }
  }

  /** Throws {@link SimulationFailure} unless the rule holds for the chain of {@code chosen}. */
  void checkCommits(List<Route> chosen) {
    for (LockId lock : grants.getQuorums().keySet()) {
      for (Reply commit : commits.getQuorums().get(lock.attemptId())) {
        if (reliesOnFork(commit, lock, chosen)) {
          throw new SimulationFailure(
              "forked_lock_committed",
              "the chosen chain has committed attempt %d, whose lock on %s is from a fork"
                  .formatted(lock.attemptId(), lock.key().toStringUtf8()));
        }
      }
      for (Reply reply : servedRecords.row(lock).values()) {
        if (reliesOnFork(reply, lock, chosen)) {
          throw new SimulationFailure(
              "forked_record_served",
              "epoch %d of the chosen chain has served the record %s that attempt %d wrote on a fork"
                  .formatted(reply.role().getEpoch(), lock.key().toStringUtf8(), lock.attemptId()));
        }
      }
    }
  }

  /**
   * Returns whether the chosen chain sent {@code reply}, and only its forks granted {@code lock}.
   */
  private boolean reliesOnFork(Reply reply, LockId lock, List<Route> chosen) {
    return !order.isForked(reply, chosen)
        && Iterables.all(
            grants.getQuorums().get(lock),
            grant ->
                Shards.overlaps(grant.role().getShard(), reply.role().getShard())
                    && order.isForked(grant, chosen));
  }
}
