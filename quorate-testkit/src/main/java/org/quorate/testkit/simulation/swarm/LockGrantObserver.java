package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/** Collects the IDs that the owners must settle unprompted, from the locks that they grant. */
final class LockGrantObserver implements MessageObserver {
  private record LockId(long attemptId, ByteString key) {}

  private record NodeProcess(SimulatedHost host, int startCount) {
    NodeProcess(SimulatedHost host) {
      this(host, host.getStartCount());
    }
  }

  private record Grant(long attemptId, Reply reply) {}

  private final EventQueue queue;
  private final RollbackObserver rollbacks;
  private final SetMultimap<NodeProcess, Grant> grantsByGranter = HashMultimap.create();
  private final SetMultimap<NodeProcess, Long> releasesByRecipient = HashMultimap.create();
  private final QuorumCollector<LockId> grants = new QuorumCollector<>();
  private final Map<Long, ByteString> idsByAttempt = new HashMap<>();

  /** When each quorum locked an ID's receipt. A delegate locks that of its member's ID too. */
  private final Table<ByteString, Reply, Long> receiptQuorums = HashBasedTable.create();

  private final Set<Grant> recordQuorums = new HashSet<>();

  /** The attempts whose locks may have ended without a write at a quorum of decision owners. */
  private final Set<Long> releasedAttempts = new HashSet<>();

  /** The aborts that an owner's timer has started. */
  private final Set<Long> unpromptedAttempts = new HashSet<>();

  /** The IDs for which some node has granted a lock to an attempt outside unpromptedAttempts. */
  private final Set<ByteString> idsWithCallLock = new HashSet<>();

  LockGrantObserver(EventQueue queue, RollbackObserver rollbacks) {
    this.queue = queue;
    this.rollbacks = rollbacks;
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    switch (message.getBodyCase()) {
      case LOCK_REQUEST -> recordRequest(message.getLockRequest());
      case VOTES -> recordVotes(new NodeProcess(sender), message.getVotes());
      case OUTCOME_ANNOUNCEMENT -> {
        if (isRelease(sender, message)) {
          releasedAttempts.add(message.getOutcomeAnnouncement().getAttemptId());
        }
      }
      default -> {}
    }
  }

  @Override
  public void observeDelivery(Envelope envelope) {
    if (isRelease(envelope.sender(), envelope.message())) {
      releasesByRecipient.put(
          new NodeProcess(envelope.recipient()),
          envelope.message().getOutcomeAnnouncement().getAttemptId());
    }
  }

  /**
   * Returns the IDs whose receipt a quorum has locked, those with an unreleased lock from a quorum,
   * and those with a lock from the current process of one of {@code runningNodes} that no release
   * has reached. Each has the grants that it is listed for.
   */
  SetMultimap<ByteString, Reply> getAcknowledgedIds(List<SimulatedNode> runningNodes) {
    List<Grant> unreleased = new ArrayList<>(recordQuorums);
    unreleased.removeIf(grant -> releasedAttempts.contains(grant.attemptId()));
    for (SimulatedNode node : runningNodes) {
      NodeProcess process = new NodeProcess(node.getHost());
      unreleased.addAll(
          Sets.filter(
              grantsByGranter.get(process),
              grant -> !releasesByRecipient.containsEntry(process, grant.attemptId())));
    }
    SetMultimap<ByteString, Reply> ids = HashMultimap.create();
    receiptQuorums.rowMap().forEach((id, quorums) -> ids.putAll(id, quorums.keySet()));
    for (Grant grant : unreleased) {
      ByteString id = idsByAttempt.get(grant.attemptId());
      if (id != null) {
        ids.put(id, grant.reply());
      }
    }
    return ids;
  }

  /** Returns whether a quorum has locked the receipt of {@code id}. */
  boolean hasReceiptLock(ByteString id) {
    return receiptQuorums.containsRow(id);
  }

  /**
   * Returns when a quorum first locked the receipt of {@code id}, if only unprompted aborts have
   * had a lock for it. Otherwise returns 0. Requires {@link #hasReceiptLock}.
   */
  long findUnpromptedLockMillis(ByteString id) {
    return idsWithCallLock.contains(id) ? 0 : Collections.min(receiptQuorums.row(id).values());
  }

  /**
   * Returns 0 unless a fork, which must have stopped, has locked the receipt of {@code id}.
   * Otherwise returns when the chosen chain first locked it, or infinity.
   */
  long findChosenLockMillis(ByteString id) {
    Map<Reply, Long> millisByQuorum = receiptQuorums.row(id);
    Map<Reply, Long> chosen =
        Maps.filterKeys(millisByQuorum, quorum -> !rollbacks.areAllForked(List.of(quorum)));
    return chosen.size() == millisByQuorum.size()
        ? 0
        : chosen.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  private static boolean isRelease(SimulatedHost sender, Message message) {
    return sender.isOutboundOnly()
        && message.hasOutcomeAnnouncement()
        && !Records.isCommit(message.getOutcomeAnnouncement().getDecision());
  }

  private void recordRequest(LockRequest request) {
    idsByAttempt.put(request.getAttemptId(), request.getTransactionId());
    if (request.getUnprompted()) {
      unpromptedAttempts.add(request.getAttemptId());
    }
  }

  private void recordCallLock(long attemptId, ByteString key) {
    ByteString id =
        Keys.isReceiptKey(key) ? Keys.getTransactionId(key) : idsByAttempt.get(attemptId);
    if (id != null && !unpromptedAttempts.contains(attemptId)) {
      idsWithCallLock.add(id);
    }
  }

  private void recordVotes(NodeProcess sender, Votes votes) {
    long attemptId = votes.getAttemptId();
    for (Vote vote : votes.getVotesList()) {
      if (vote.getKind() == Vote.Kind.GRANTED) {
        recordCallLock(attemptId, vote.getKey());
        Reply reply = rollbacks.addReply(vote.getVoter());
        grantsByGranter.put(sender, new Grant(attemptId, reply));
        LockId lock = new LockId(attemptId, vote.getKey());
        grants.addReply(lock, reply);
        for (Reply quorum : grants.getQuorums().get(lock)) {
          if (Keys.isReceiptKey(vote.getKey())) {
            receiptQuorums
                .row(Keys.getTransactionId(vote.getKey()))
                .putIfAbsent(quorum, queue.getMillis());
          } else {
            recordQuorums.add(new Grant(attemptId, quorum));
          }
        }
      }
    }
  }
}
