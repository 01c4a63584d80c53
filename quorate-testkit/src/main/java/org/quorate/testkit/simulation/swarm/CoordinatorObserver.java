package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.EventQueue;

/** Collects the keys of each transaction ID, and the times of its coordinators' last messages. */
final class CoordinatorObserver implements MessageObserver {
  private final EventQueue queue;
  private final LockGrantObserver lockGrants;
  private final SetMultimap<ByteString, ByteString> keysById = HashMultimap.create();
  private final Map<ByteString, Long> messageMillisById = new HashMap<>();
  private final Map<Long, Long> messageMillisByAttempt = new HashMap<>();
  private final Map<ByteString, ByteString> memberIdsByDelegateId = new HashMap<>();

  /** When each delegate last sent a lock request for a member's ID, or one of them arrived. */
  private final Table<ByteString, SimulatedHost, Long> delegateMessageMillis =
      HashBasedTable.create();

  CoordinatorObserver(EventQueue queue, LockGrantObserver lockGrants) {
    this.queue = queue;
    this.lockGrants = lockGrants;
  }

  /** Returns the member's ID that {@code request} names, or whose receipt it delivers. */
  static Optional<ByteString> findMemberId(LockRequest request) {
    if (!request.getMemberTransactionId().isEmpty()) {
      return Optional.of(request.getMemberTransactionId());
    }
    for (LockRequest.Entry entry : request.getEntriesList()) {
      if (Keys.isReceiptKey(entry.getKey())
          && !Keys.isReceiptOf(entry.getKey(), request.getTransactionId())) {
        return Optional.of(Keys.getTransactionId(entry.getKey()));
      }
    }
    return Optional.empty();
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    recordMessage(sender, message);
  }

  /** A message that the network has delayed counts from its delivery. */
  @Override
  public void observeDelivery(Envelope envelope) {
    recordMessage(envelope.sender(), envelope.message());
  }

  /** Returns the member's ID if {@code id} is that of its delegate, and otherwise {@code id}. */
  private ByteString getClientId(ByteString id) {
    return memberIdsByDelegateId.getOrDefault(id, id);
  }

  /** Returns the receipts and records of {@code id}, and of its member's ID or its delegates. */
  Set<ByteString> listKeys(ByteString id) {
    return Sets.union(keysById.get(getClientId(id)), Set.of(Keys.getReceiptKey(id)));
  }

  /** Returns the time of a client's last message about {@code id}, or 0. */
  long getLastMessageMillis(ByteString id) {
    return messageMillisById.getOrDefault(id, 0L);
  }

  /** Returns the time of a client's last message about {@code attemptId}, or 0. */
  long getLastAttemptMessageMillis(long attemptId) {
    return messageMillisByAttempt.getOrDefault(attemptId, 0L);
  }

  /** Returns the delegates of {@code id}, each with the time of its last lock request. */
  Map<SimulatedHost, Long> getDelegateMessageMillis(ByteString id) {
    return delegateMessageMillis.row(id);
  }

  private void recordMessage(SimulatedHost sender, Message message) {
    if (message.hasLockRequest()) {
      recordKeys(sender, message.getLockRequest());
    }
    if (!sender.isOutboundOnly()) {
      return;
    }
    switch (message.getBodyCase()) {
      case LOCK_REQUEST ->
          recordActivity(
              message.getLockRequest().getTransactionId(), message.getLockRequest().getAttemptId());
      case PROGRESS ->
          recordActivity(
              message.getProgress().getTransactionId(), message.getProgress().getAttemptId());
      case REGISTER_REQUEST ->
          recordActivity(
              message.getRegisterRequest().getTransactionId(),
              message.getRegisterRequest().getAttemptId());
      case DELEGATION_REQUEST ->
          messageMillisById.put(
              message.getDelegationRequest().getTransactionId(), queue.getMillis());
      case DELEGATION_NOTICE ->
          messageMillisById.put(
              message.getDelegationNotice().getTransactionId(), queue.getMillis());
      case OUTCOME_ANNOUNCEMENT -> {
        // A release may be the first message that a node receives. It postpones no running bound.
        ByteString id = message.getOutcomeAnnouncement().getTransactionId();
        if (!lockGrants.hasReceiptLock(id)) {
          messageMillisById.put(id, queue.getMillis());
        }
      }
      default -> {}
    }
  }

  private void recordActivity(ByteString id, long attemptId) {
    messageMillisById.put(id, queue.getMillis());
    messageMillisByAttempt.put(attemptId, queue.getMillis());
  }

  private void recordKeys(SimulatedHost sender, LockRequest request) {
    ByteString ownId = request.getTransactionId();
    if (!sender.isOutboundOnly() && !memberIdsByDelegateId.containsKey(ownId)) {
      findMemberId(request)
          .ifPresent(
              memberId -> {
                keysById.putAll(memberId, listKeys(ownId));
                memberIdsByDelegateId.put(ownId, memberId);
                delegateMessageMillis.put(memberId, sender, queue.getMillis());
              });
    }
    ByteString id = getClientId(ownId);
    request.getEntriesList().forEach(entry -> keysById.put(id, entry.getKey()));
    if (!id.equals(ownId) && delegateMessageMillis.contains(id, sender)) {
      delegateMessageMillis.put(id, sender, queue.getMillis());
    }
  }
}
