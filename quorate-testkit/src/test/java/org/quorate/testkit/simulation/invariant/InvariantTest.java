package org.quorate.testkit.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quorate.api.Principal;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.FetchReply;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Repair;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteUpdate;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedNetwork;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.transport.Identity;

/** Plants one violation of each invariant. */
class InvariantTest {
  private static final ByteString ID = ByteString.copyFrom(new byte[Keys.TRANSACTION_ID_BYTES]);

  private final SimulatedNetwork network =
      new SimulatedNetwork(new EventQueue(), new Random(1), (sender, recipient, random) -> 0);
  private final SimulatedHost host = network.addHost("node-0", Identity.generate(new Random(1)));
  private final SimulatedHost other = network.addHost("node-1", Identity.generate(new Random(2)));

  @Test
  void rejectsTwoOwnerSetsInOneEpoch() {
    MessageObserver invariant = new ConfigurationInvariant();
    sendMessage(invariant, createRouteUpdate(/* epoch= */ 1, host));
    sendMessage(invariant, createRouteUpdate(/* epoch= */ 2, other));

    assertViolation("two_routes", invariant, createRouteUpdate(/* epoch= */ 1, other));
  }

  @Test
  void rejectsExclusiveLockThatBecomesShared() {
    LockInvariant invariant = new LockInvariant(host, key -> false);
    ByteString storageKey = NodeStore.Table.LOCKS.createKey(1, ID);
    ByteString shared = encodeLock(Change.newBuilder().setAdd(Change.Add.getDefaultInstance()));
    invariant.accept(storageKey, shared);
    invariant.accept(
        storageKey,
        encodeLock(Change.newBuilder().setReplace(Change.Replace.getDefaultInstance())));

    assertThatThrownBy(() -> invariant.accept(storageKey, shared))
        .hasMessageStartingWith("lock_became_shared");
  }

  private static ByteString encodeLock(Change.Builder change) {
    return Row.newBuilder().addLocks(Lock.newBuilder().setChange(change)).build().toByteString();
  }

  @Test
  void rejectsAbandonAfterQuorumAcceptedCommit() {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    sendMessage(invariant, createAccept(/* voterIndex= */ 0));
    sendMessage(invariant, createAccept(/* voterIndex= */ 2));

    assertViolation("two_decisions", invariant, createOutcome(/* attemptId= */ 1, 0));
  }

  @Test
  void permitsAbandonAfterMinorityAcceptedCommit() {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    sendMessage(invariant, createAccept(/* voterIndex= */ 0));
    sendMessage(invariant, createAccept(/* voterIndex= */ 0));
    sendMessage(invariant, createOutcome(/* attemptId= */ 1, 0));

    assertViolation("two_decisions", invariant, createAccept(/* voterIndex= */ 1));
  }

  @Test
  void rejectsAbandonOfCommitThatQuorumHasAccepted() {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    sendMessage(invariant, createAccept(/* voterIndex= */ 0));
    sendMessage(invariant, createAccept(/* voterIndex= */ 1));

    assertViolation("two_decisions", invariant, createOutcome(/* attemptId= */ 1, 0));
  }

  @Test
  void rejectsAbandonOfCarriedProposalWithoutBreak() {
    MessageObserver invariant = acceptCarriedProposal(Ballots.FIRST_RECOVERY);

    assertViolation("two_decisions", invariant, createOutcome(/* attemptId= */ 1, 0));
  }

  @Test
  void permitsAbandonOfCarriedProposalAfterBreak() {
    MessageObserver invariant = acceptCarriedProposal(Ballots.FIRST_RECOVERY);
    sendMessage(invariant, createChosenBreak());

    assertThatCode(() -> sendMessage(invariant, createOutcome(/* attemptId= */ 1, 0)))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsAbandonOfLaterRecoveryProposalAfterBreak() {
    MessageObserver invariant = acceptCarriedProposal(Ballots.FIRST_RECOVERY + 1);
    sendMessage(invariant, createChosenBreak());

    assertViolation("two_decisions", invariant, createOutcome(/* attemptId= */ 1, 0));
  }

  @Test
  void rejectsTwoCommittedAttemptsOfOneId() {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    sendMessage(invariant, createOutcome(/* attemptId= */ 1, 5));

    assertViolation("two_commits", invariant, createOutcome(/* attemptId= */ 2, 5));
  }

  @Test
  void rejectsTwoValuesOfOneVersion() {
    MessageObserver invariant = new VersionInvariant(key -> false);
    sendMessage(invariant, createRepair(/* version= */ 1, "a"));
    sendMessage(invariant, createRepair(/* version= */ 2, "b"));

    assertViolation("two_values", invariant, createRepair(/* version= */ 1, "b"));
  }

  @Test
  void checksRecordsInGrantsAndFetchReplies() {
    MessageObserver invariant = new VersionInvariant(key -> false);
    sendMessage(invariant, createRepair(/* version= */ 1, "a"));
    Record rival = createRepair(/* version= */ 1, "b").getRepair().getRecords(0);

    assertViolation(
        "two_values",
        invariant,
        Message.newBuilder()
            .setVotes(Votes.newBuilder().addVotes(Vote.newBuilder().setRecord(rival))));
    assertViolation(
        "two_values",
        invariant,
        Message.newBuilder().setFetchReply(FetchReply.newBuilder().addRecords(rival)));
  }

  @Test
  void permitsReceiptWithoutFingerprintOnlyInMemberReadWithoutTimestamp() {
    MessageObserver invariant = new VersionInvariant(key -> false);
    Peer member = other.getPeer().withPrincipal(Principal.createMember("alice", List.of()));
    Peer administrator = other.getPeer().withPrincipal(Principal.ADMINISTRATOR);
    Receipt redacted = Receipt.getDefaultInstance();
    Receipt full = redacted.toBuilder().setRequestFingerprint(7).build();
    sendMessage(invariant, createReceiptReply(full));

    invariant.observeSend(host, member, createReceiptReply(redacted).build());

    assertThatThrownBy(
            () -> invariant.observeSend(host, administrator, createReceiptReply(redacted).build()))
        .hasMessageStartingWith("two_values: ");
    Message rival = createReceiptReply(Receipt.newBuilder().setAborted(true).build()).build();
    assertThatThrownBy(() -> invariant.observeSend(host, member, rival))
        .hasMessageStartingWith("two_values: ");
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setTimestamp(5)
            .addEntries(ReadRequest.Entry.newBuilder().setKey(Keys.getReceiptKey(ID)));
    invariant.observeSend(
        other, host.getPeer(), Message.newBuilder().setReadRequest(request).build());
    assertThatThrownBy(
            () -> invariant.observeSend(host, member, createReceiptReply(redacted).build()))
        .hasMessageStartingWith("two_values: ");
  }

  @Test
  void checksCopiesOfGrantsAndAccepts() {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    Message.Builder acceptCopy =
        Message.newBuilder().setRegisterCopy(createAccept(/* voterIndex= */ 1).getRegisterReply());
    sendMessage(invariant, createAccept(/* voterIndex= */ 0));
    sendMessage(invariant, acceptCopy);

    assertViolation("two_decisions", invariant, createOutcome(/* attemptId= */ 1, 0));
    assertViolation("unsynced_reply", new DurabilityInvariant(), acceptCopy);
    assertViolation(
        "unsynced_reply",
        new DurabilityInvariant(),
        Message.newBuilder()
            .setVoteCopy(
                Votes.newBuilder().addVotes(Vote.newBuilder().setKind(Vote.Kind.GRANTED))));
  }

  @Test
  void rejectsAcceptBeforeItsWriteIsDurable() {
    DurabilityInvariant invariant = new DurabilityInvariant();
    BiConsumer<ByteString, @Nullable ByteString> durableWrites = invariant.watchStore(host);
    Message.Builder accept = createAccept(/* voterIndex= */ 0);
    assertViolation("unsynced_reply", invariant, accept);

    Register.Builder register = accept.getRegisterReply().getRegister().toBuilder().setAttemptId(1);
    durableWrites.accept(
        NodeStore.Table.REGISTERS.createKey(1, Keys.getReceiptKey(ID)),
        Row.newBuilder().addRegisters(register).build().toByteString());

    assertThatCode(() -> sendMessage(invariant, accept)).doesNotThrowAnyException();
  }

  /** Returns an invariant that has seen a quorum accept a COMMIT with a revocable write. */
  private MessageObserver acceptCarriedProposal(long ballot) {
    MessageObserver invariant = new DecisionInvariant(key -> false);
    Proposal.Builder proposal =
        Proposal.newBuilder()
            .setDecision(Decision.newBuilder().setCommitTimestamp(5))
            .addWrites(KeyChange.newBuilder().setKey(Keys.getReceiptKey(ID)))
            .addWrites(KeyChange.newBuilder().setKey(Keys.encodeKey("key")));
    RegisterRequest.Builder request =
        RegisterRequest.newBuilder().setTransactionId(ID).setAttemptId(1).setBallot(ballot);
    sendMessage(invariant, Message.newBuilder().setRegisterRequest(request.setProposal(proposal)));
    for (int voterIndex = 0; voterIndex < 2; voterIndex++) {
      RegisterReply.Builder accept = createAccept(voterIndex).getRegisterReply().toBuilder();
      sendMessage(invariant, Message.newBuilder().setRegisterReply(accept.setBallot(ballot)));
    }
    return invariant;
  }

  private static Message.Builder createChosenBreak() {
    Register.Builder register =
        Register.newBuilder()
            .setAttemptId(1)
            .setLockBreak(LockBreak.newBuilder().setBrokenVersion(1).setChosen(true));
    return Message.newBuilder().setBreakRequest(BreakRequest.newBuilder().setRegister(register));
  }

  private void sendMessage(MessageObserver invariant, Message.Builder message) {
    invariant.observeSend(host, other.getPeer(), message.build());
  }

  private void assertViolation(String kind, MessageObserver invariant, Message.Builder message) {
    assertThatThrownBy(() -> sendMessage(invariant, message)).hasMessageStartingWith(kind + ": ");
  }

  private static Message.Builder createRouteUpdate(long epoch, SimulatedHost owner) {
    Route.Builder route =
        Route.newBuilder()
            .setShard(Shards.ROOT)
            .setEpoch(epoch)
            .addOwners(owner.getPeer().encode());
    return Message.newBuilder().setRouteUpdate(RouteUpdate.newBuilder().addRoutes(route));
  }

  private static Message.Builder createAccept(int voterIndex) {
    return Message.newBuilder()
        .setRegisterReply(
            RegisterReply.newBuilder()
                .setTransactionId(ID)
                .setAttemptId(1)
                .setKind(RegisterReply.Kind.ACCEPTED)
                .setVoter(Voter.newBuilder().setIndex(voterIndex).setCount(3))
                .setRegister(
                    Register.newBuilder()
                        .setAccepted(Decision.newBuilder().setCommitTimestamp(5))));
  }

  private static Message.Builder createOutcome(long attemptId, long commitTimestamp) {
    return Message.newBuilder()
        .setOutcomeAnnouncement(
            AttemptOutcome.newBuilder()
                .setTransactionId(ID)
                .setAttemptId(attemptId)
                .setDecision(Decision.newBuilder().setCommitTimestamp(commitTimestamp)));
  }

  private static Message.Builder createReceiptReply(Receipt receipt) {
    Record.Builder record =
        Record.newBuilder()
            .setKey(Keys.getReceiptKey(ID))
            .setVersion(1)
            .setValue(receipt.toByteString());
    return Message.newBuilder()
        .setReadReply(
            ReadReply.newBuilder().addEntries(ReadReply.Entry.newBuilder().setRecord(record)));
  }

  private static Message.Builder createRepair(long version, String value) {
    Record.Builder record =
        Record.newBuilder().setVersion(version).setValue(ByteString.copyFromUtf8(value));
    return Message.newBuilder().setRepair(Repair.newBuilder().addRecords(record));
  }
}
