package org.quorate.node.owner;

import com.google.protobuf.ByteString;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;

/**
 * Removes the request's fingerprint from each decision that a member gets for another principal's
 * ID. The member could otherwise test guesses of that request.
 */
public final class FingerprintFilter extends ForwardingNetwork {
  private final IdScope idScope;

  /** Creates the filter of the generation {@code idScope}. */
  public FingerprintFilter(Network delegate, IdScope idScope) {
    super(delegate);
    this.idScope = idScope;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    // A member only gets replies to its own messages. A peer from a route is an anonymous owner.
    boolean isMember = peer.principal().isMember() && !peer.principal().equals(Principal.ANONYMOUS);
    super.send(peer, isMember ? filterMessage(peer, message) : message, expectedReplyBytes);
  }

  private Message filterMessage(Peer member, Message message) {
    return switch (message.getBodyCase()) {
      case OUTCOME_REPLY ->
          message.toBuilder()
              .setOutcomeReply(filterOutcome(member, message.getOutcomeReply()))
              .build();
      case OUTCOME_ANNOUNCEMENT ->
          message.toBuilder()
              .setOutcomeAnnouncement(filterOutcome(member, message.getOutcomeAnnouncement()))
              .build();
      case REGISTER_REPLY ->
          message.toBuilder()
              .setRegisterReply(filterReply(member, message.getRegisterReply()))
              .build();
      case REGISTER_COPY ->
          message.toBuilder()
              .setRegisterCopy(filterReply(member, message.getRegisterCopy()))
              .build();
      default -> message;
    };
  }

  private AttemptOutcome filterOutcome(Peer member, AttemptOutcome outcome) {
    return mustHideFingerprint(member, outcome.getTransactionId(), outcome.getDecision())
        ? outcome.toBuilder().setDecision(Records.redactDecision(outcome.getDecision())).build()
        : outcome;
  }

  private RegisterReply filterReply(Peer member, RegisterReply reply) {
    Register.Builder register = reply.getRegister().toBuilder();
    if (mustHideFingerprint(member, reply.getTransactionId(), register.getAccepted())) {
      register.setAccepted(Records.redactDecision(register.getAccepted()));
    }
    if (mustHideFingerprint(member, reply.getTransactionId(), register.getChosen())) {
      register.setChosen(Records.redactDecision(register.getChosen()));
    }
    return reply.hasRegister() ? reply.toBuilder().setRegister(register).build() : reply;
  }

  private boolean mustHideFingerprint(Peer member, ByteString transactionId, Decision decision) {
    return decision.getReceipt().getRequestFingerprint() != 0
        && (!decision.getReceipt().getAborted()
            || !decision.getReceipt().getRequirement().isEmpty())
        && !TransactionIdTag.matchesAny(
            idScope.createTags(member.principal()),
            TransactionId.fromByteArray(transactionId.toByteArray()).uuid());
  }
}
