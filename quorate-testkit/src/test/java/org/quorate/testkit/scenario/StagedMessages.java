package org.quorate.testkit.scenario;

import static org.quorate.testkit.scenario.Messages.matchMessage;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.util.function.Predicate;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.network.Envelope;

/** Predicates on the messages of a staged commit. */
final class StagedMessages {
  static final Predicate<Envelope> VOTE_COPY = matchKind(Message.BodyCase.VOTE_COPY);
  static final Predicate<Envelope> REGISTER_COPY = matchKind(Message.BodyCase.REGISTER_COPY);
  static final Predicate<Envelope> BREAK_REQUEST = matchKind(Message.BodyCase.BREAK_REQUEST);

  /** Without these, a recovery learns nothing from the owners of the keys. */
  static final Predicate<Envelope> WRITE_CHECK = matchKind(Message.BodyCase.STAGED_WRITE_REQUEST);

  static final Predicate<Envelope> STAGED_ACCEPT =
      matchMessage(message -> StagedProof.isStagedAccept(message.getRegisterReply()));

  static final Predicate<Envelope> RENUNCIATION =
      matchMessage(message -> message.getOutcomeRequest().hasRenunciation());

  static final Predicate<Envelope> COMMIT_OUTCOME =
      matchMessage(
          message ->
              Records.commitsTransaction(message.getOutcomeAnnouncement().getDecision())
                  || Records.commitsTransaction(message.getOutcomeReply().getDecision()));

  private StagedMessages() {}
}
