package org.quorate.testkit.scenario;

import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Predicates on the messages of each protocol step. */
final class Messages {
  static final Predicate<Envelope> FROM_NODE = envelope -> isNode(envelope.sender());
  static final Predicate<Envelope> TO_NODE = envelope -> isNode(envelope.recipient());

  static final Predicate<Envelope> READ_REQUEST = matchKind(Message.BodyCase.READ_REQUEST);
  static final Predicate<Envelope> READ_REPLY = matchKind(Message.BodyCase.READ_REPLY);
  static final Predicate<Envelope> LOCK_REQUEST = matchKind(Message.BodyCase.LOCK_REQUEST);
  static final Predicate<Envelope> VOTES =
      matchKind(Message.BodyCase.VOTES).or(matchKind(Message.BodyCase.VOTE_COPY));
  static final Predicate<Envelope> PROGRESS = matchKind(Message.BodyCase.PROGRESS);
  static final Predicate<Envelope> REGISTER_REQUEST = matchKind(Message.BodyCase.REGISTER_REQUEST);
  static final Predicate<Envelope> REGISTER_REPLY =
      matchKind(Message.BodyCase.REGISTER_REPLY).or(matchKind(Message.BodyCase.REGISTER_COPY));
  static final Predicate<Envelope> OUTCOME =
      matchKind(Message.BodyCase.OUTCOME_REPLY)
          .or(matchKind(Message.BodyCase.OUTCOME_ANNOUNCEMENT));
  static final Predicate<Envelope> OUTCOME_REQUEST = matchKind(Message.BodyCase.OUTCOME_REQUEST);
  static final Predicate<Envelope> REPAIR =
      matchKind(Message.BodyCase.REPAIR).or(matchKind(Message.BodyCase.REPAIR_HINT));
  static final Predicate<Envelope> HEARTBEAT = matchKind(Message.BodyCase.HEARTBEAT);
  static final Predicate<Envelope> LOSS_REPORT =
      matchMessage(message -> message.getRouteUpdate().hasLostShard());
  static final Predicate<Envelope> RANGE_REPLY = matchKind(Message.BodyCase.RANGE_REPLY);
  static final Predicate<Envelope> DELTA_REPLY = matchKind(Message.BodyCase.DELTA_REPLY);

  /** Without these, no configuration changes. */
  static final Predicate<Envelope> ELECTION = matchKind(Message.BodyCase.SUCCESSOR_REQUEST);

  /** Without these, a chosen configuration does not become active. */
  static final Predicate<Envelope> FINAL_MERGE =
      matchMessage(message -> message.getDeltaRequest().hasHandoff());

  static final Predicate<Envelope> BALLOT_ZERO =
      REGISTER_REQUEST.and(matchMessage(message -> message.getRegisterRequest().getBallot() == 0));

  static final Predicate<Envelope> PREPARE =
      REGISTER_REQUEST.and(matchMessage(message -> !message.getRegisterRequest().hasProposal()));

  /** Round 2 at a record owner. */
  static final Predicate<Envelope> CHANGE =
      matchMessage(
          message ->
              message.getLockRequest().getEntriesList().stream()
                  .anyMatch(LockRequest.Entry::hasChange));

  /** A recovery's delivery also names a commit timestamp, and passes as an import. */
  static final Predicate<Envelope> CONFIRMATION =
      matchMessage(
          message -> message.getLockRequest().hasCommitTimestamp() && !message.getIsImport());

  static final Predicate<Envelope> FLOOR_REQUEST =
      matchMessage(
          message ->
              message.getReadRequest().getEntriesList().stream()
                  .anyMatch(entry -> Keys.FLOOR_KEYS.contains(entry.getKey())));

  /** The promise that a decision owner sends unasked once the coordinator is silent. */
  static final Predicate<Envelope> UNASKED_PROMISE =
      matchMessage(
          message ->
              (message.hasRegisterCopy() ? message.getRegisterCopy() : message.getRegisterReply())
                      .getBallot()
                  == Ballots.FIRST_RECOVERY);

  /** Without these, owners neither recover an attempt nor abort a transaction ID. */
  static final Predicate<Envelope> RECOVERY =
      FROM_NODE.and(REGISTER_REQUEST.or(LOCK_REQUEST).or(UNASKED_PROMISE));

  /** Everything from which a node learns the outcome of an attempt that it is not recovering. */
  static final Predicate<Envelope> ANNOUNCEMENT =
      TO_NODE.and(OUTCOME.or(matchKind(Message.BodyCase.REGISTER_COPY)));

  /** Every message of the commit protocol, and read repair. */
  static final Predicate<Envelope> COMMIT_PROTOCOL =
      LOCK_REQUEST.or(VOTES).or(PROGRESS).or(REGISTER_REQUEST).or(ANNOUNCEMENT).or(REPAIR);

  /** Without these, record owners take a decision shard for lost, and break its read locks. */
  static final Predicate<Envelope> PROBE =
      FROM_NODE.and(
          matchMessage(
              message ->
                  message.getReadRequest().getEntriesList().stream()
                      .anyMatch(entry -> Keys.isReceiptKey(entry.getKey()))));

  private Messages() {}

  static Predicate<Envelope> matchMessage(Predicate<Message> predicate) {
    return envelope -> predicate.test(envelope.message());
  }

  static Predicate<Envelope> matchVote(Vote.Kind kind) {
    return matchMessage(
        message -> message.getVotes().getVotesList().stream().anyMatch(v -> v.getKind() == kind));
  }

  static Predicate<Envelope> matchBreakValue(Predicate<LockBreak> predicate) {
    return matchMessage(
        message -> predicate.test(message.getBreakRequest().getRegister().getLockBreak()));
  }

  static Predicate<Envelope> matchSenders(SimulatedPeer... senders) {
    return envelope -> containsHost(List.of(senders), envelope.sender());
  }

  static Predicate<Envelope> matchSenders(List<? extends SimulatedPeer> senders) {
    return envelope -> containsHost(senders, envelope.sender());
  }

  static Predicate<Envelope> matchRecipients(SimulatedPeer... recipients) {
    return matchRecipients(List.of(recipients));
  }

  static Predicate<Envelope> matchRecipients(List<? extends SimulatedPeer> recipients) {
    return envelope -> containsHost(recipients, envelope.recipient());
  }

  static boolean containsHost(List<? extends SimulatedPeer> peers, SimulatedHost host) {
    return peers.stream().anyMatch(peer -> peer.getHost().equals(host));
  }

  private static boolean isNode(SimulatedHost host) {
    return host.toString().startsWith("node-");
  }

  /** Matches the messages that tell how an attempt of {@code id} was decided. */
  static Predicate<Envelope> matchDecisions(TransactionId id) {
    ByteString idBytes = ByteString.copyFrom(id.toByteArray());
    return envelope ->
        List.of(
                envelope.message().getRegisterReply().getTransactionId(),
                envelope.message().getRegisterCopy().getTransactionId(),
                envelope.message().getOutcomeReply().getTransactionId(),
                envelope.message().getOutcomeAnnouncement().getTransactionId())
            .contains(idBytes);
  }
}
