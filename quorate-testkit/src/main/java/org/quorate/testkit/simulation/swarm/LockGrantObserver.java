package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Collections2;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.KeyLayout;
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
import org.quorate.testkit.simulation.network.MessageTracer;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/** Collects the IDs that the owners must settle unprompted, from the locks that they grant. */
final class LockGrantObserver implements MessageObserver {
  /** A lock that one node has granted to a call or a delegate. */
  record NodeGrant(SimulatedHost host, long attemptId, ByteString key, Reply reply) {
    @Override
    public String toString() {
      return "%s to attempt %d by %s".formatted(MessageTracer.formatKey(key), attemptId, host);
    }
  }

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

  /** A delegate's lock on its own receipt counts as one on its member's. */
  private final Map<Long, ByteString> memberIdsByAttempt = new HashMap<>();

  /** The aborts that an owner's timer has started. */
  private final Set<Long> unpromptedAttempts = new HashSet<>();

  /** The IDs whose receipt a quorum has locked for an attempt outside unpromptedAttempts. */
  private final Set<ByteString> idsWithCallQuorum = new HashSet<>();

  /** The grants that their node's process has sent, or whose lock it has found in its store. */
  private final ListMultimap<ByteString, NodeGrant> knownGrantsById = ArrayListMultimap.create();

  private Set<NodeProcess> runningProcesses = Set.of();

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

  /** Forgets the grants of each restarted node that no longer stores their lock. */
  void updateGranters(List<SimulatedNode> runningNodes) {
    for (SimulatedNode node : runningNodes) {
      NodeProcess process = new NodeProcess(node.getHost());
      if (!runningProcesses.contains(process)) {
        Map<ByteString, ByteString> entries = node.getStorage().getVisibleEntries();
        knownGrantsById
            .values()
            .removeIf(
                grant ->
                    grant.host().equals(node.getHost())
                        && !grantsByGranter.containsEntry(
                            process, new Grant(grant.attemptId(), grant.reply()))
                        && !entries.containsKey(
                            NodeStore.Table.LOCKS.createKey(
                                grant.attemptId(),
                                RecordCodec.createStorageKey(grant.key(), KeyLayout.PARTITIONED))));
      }
    }
    runningProcesses =
        Set.copyOf(Lists.transform(runningNodes, node -> new NodeProcess(node.getHost())));
  }

  /** Returns the grants for {@code id} of the nodes that {@link #updateGranters} last got. */
  Collection<NodeGrant> listKnownGrants(ByteString id) {
    return Collections2.filter(
        knownGrantsById.get(id), grant -> runningProcesses.contains(new NodeProcess(grant.host())));
  }

  /** Returns whether a fork, which must have stopped, has sent all of {@code nodeGrants}. */
  boolean areAllForked(List<NodeGrant> nodeGrants) {
    return rollbacks.areAllForked(Lists.transform(nodeGrants, NodeGrant::reply));
  }

  /** Like {@link #hasReceiptLock}, but ignores the locks of unprompted aborts. */
  boolean hasCallQuorum(ByteString id) {
    return idsWithCallQuorum.contains(id);
  }

  /** Returns whether a quorum has locked the receipt of {@code id}. */
  boolean hasReceiptLock(ByteString id) {
    return receiptQuorums.containsRow(id);
  }

  /**
   * Returns when a quorum first locked the receipt of {@code id}, if only unprompted aborts have
   * had such a quorum. Otherwise returns 0. Requires {@link #hasReceiptLock}.
   */
  long findUnpromptedLockMillis(ByteString id) {
    return hasCallQuorum(id) ? 0 : Collections.min(receiptQuorums.row(id).values());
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
    CoordinatorObserver.findMemberId(request)
        .ifPresent(memberId -> memberIdsByAttempt.put(request.getAttemptId(), memberId));
    if (request.getUnprompted()) {
      unpromptedAttempts.add(request.getAttemptId());
    }
  }

  private void recordCallLock(NodeGrant grant) {
    ByteString id =
        Keys.isReceiptKey(grant.key())
            ? Keys.getTransactionId(grant.key())
            : idsByAttempt.get(grant.attemptId());
    if (id != null && !unpromptedAttempts.contains(grant.attemptId())) {
      knownGrantsById.put(id, grant);
    }
  }

  private void recordVotes(NodeProcess sender, Votes votes) {
    long attemptId = votes.getAttemptId();
    for (Vote vote : votes.getVotesList()) {
      if (vote.getKind() == Vote.Kind.GRANTED) {
        Reply reply = rollbacks.addReply(vote.getVoter());
        recordCallLock(new NodeGrant(sender.host(), attemptId, vote.getKey(), reply));
        grantsByGranter.put(sender, new Grant(attemptId, reply));
        LockId lock = new LockId(attemptId, vote.getKey());
        grants.addReply(lock, reply);
        for (Reply quorum : grants.getQuorums().get(lock)) {
          if (Keys.isReceiptKey(vote.getKey())) {
            ByteString id =
                memberIdsByAttempt.getOrDefault(attemptId, Keys.getTransactionId(vote.getKey()));
            receiptQuorums.row(id).putIfAbsent(quorum, queue.getMillis());
            if (!unpromptedAttempts.contains(attemptId)) {
              idsWithCallQuorum.add(id);
            }
          } else {
            recordQuorums.add(new Grant(attemptId, quorum));
          }
        }
      }
    }
  }
}
