package org.quorate.testkit.simulation.rules;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;
import static org.quorate.testkit.simulation.rules.OwnerFixture.NOW_MILLIS;
import static org.quorate.testkit.simulation.rules.OwnerFixture.createPeer;
import static org.quorate.testkit.simulation.rules.OwnerFixture.createPrincipal;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.node.dispatch.AccessPolicy;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.DelegationNotice;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.protocol.wire.WatchRequest;

/** Who may send which message. Each row changes one thing in a message that is admitted. */
class AccessPolicyTest {
  private static final long RETENTION_MILLIS = 60_000;
  private static final long WATERMARK_MILLIS = NOW_MILLIS - 10_000;
  private static final IdScope EARLIER_SCOPE = new IdScope("network", 0, List.of());
  private static final IdScope SCOPE = new IdScope("network", 7, List.of());
  private static final Principal ADA = createMember("ada");
  private static final Principal BOB = createMember("bob");
  private static final ByteString WRITABLE = copyFromUtf8("calendar/drill");
  private static final ByteString READABLE = copyFromUtf8("ban/ada");
  private static final ByteString UNREADABLE = copyFromUtf8("inbox/bob");
  private static final ByteString OWN_ID = createId(SCOPE, ADA, NOW_MILLIS);
  private static final ByteString OTHER_ID = createId(SCOPE, BOB, NOW_MILLIS);
  private static final long NONCE = 5;
  private static final long ATTEMPT_ID = AttemptIds.computeAttemptId(OWN_ID, NONCE);

  private static final String ADMITTED = "admitted";
  private static final String NOT_OWN_ID = "not created by this member";
  private static final String NOT_OWN_ATTEMPT = "belongs to another transaction";
  private static final String NO_READ = "right read";
  private static final String NO_WRITE = "right write";

  private final OwnerFixture owner = new OwnerFixture();
  private final AccessPolicy policy =
      new AccessPolicy(
          owner.context,
          new RowStore(
              owner.context.environment(), owner.store, owner.context.routes().getLayout()),
          SCOPE,
          RETENTION_MILLIS);

  static Stream<Arguments> listMemberRules() {
    ByteString fullInviteId = createId(SCOPE, Principal.ADMINISTRATOR, NOW_MILLIS);
    ByteString expiredId = createId(SCOPE, Principal.ADMINISTRATOR, WATERMARK_MILLIS - 1);
    long lastMillis = NOW_MILLIS + RETENTION_MILLIS;
    long maxVersion = MemberRights.MAX_LOCKED_VERSION;
    return Stream.of(
        argumentSet("read", createRead(READABLE), ADMITTED),
        argumentSet("read without the right", createRead(READABLE, UNREADABLE), NO_READ),
        argumentSet("read of the floor", createRead(Keys.FLOOR_KEYS.get(0)), ADMITTED),
        argumentSet("read of the most keys", createLargeRead(Limits.MAX_RECORD_COUNT), ADMITTED),
        argumentSet("read of more keys", createLargeRead(Limits.MAX_RECORD_COUNT + 1), "too many"),
        argumentSet("own receipt", createReceiptRead(OWN_ID, 1), ADMITTED),
        argumentSet("another member's receipt", createReceiptRead(OTHER_ID, 0), NOT_OWN_ID),
        argumentSet(
            "own receipt of an earlier generation",
            createReceiptRead(createId(EARLIER_SCOPE, ADA, NOW_MILLIS), 1),
            ADMITTED),
        argumentSet("a full invite's receipt", createReceiptRead(fullInviteId, 0), ADMITTED),
        argumentSet("that receipt in a snapshot", createReceiptRead(fullInviteId, 1), NOT_OWN_ID),
        argumentSet("an expired one in a snapshot", createReceiptRead(expiredId, 1), ADMITTED),
        argumentSet("listing", createListing("calendar/drill"), ADMITTED),
        argumentSet("listing without the right", createListing("inbox/bob"), "whole partition"),
        argumentSet("watch", createWatch(READABLE), ADMITTED),
        argumentSet("watch without the right", createWatch(UNREADABLE), NO_READ),
        argumentSet("upload", createOffer(WRITABLE, 0), ADMITTED),
        argumentSet("upload without the right", createOffer(READABLE, 0), NO_WRITE),
        argumentSet(
            "ID at the latest date", createNotice(createId(SCOPE, ADA, lastMillis)), ADMITTED),
        argumentSet("later ID", createNotice(createId(SCOPE, ADA, lastMillis + 1)), "retention"),
        argumentSet("notice of another's ID", createNotice(OTHER_ID), NOT_OWN_ID),
        argumentSet("lock", createLock(lock -> lock), ADMITTED),
        argumentSet(
            "lock with another's ID",
            createLock(lock -> lock.setTransactionId(OTHER_ID)),
            NOT_OWN_ID),
        argumentSet(
            "lock with another attempt", createLock(lock -> lock.setAttemptId(1)), NOT_OWN_ATTEMPT),
        argumentSet(
            "lock as a delegate",
            createLock(lock -> lock.setMemberTransactionId(OWN_ID)),
            "delegates"),
        argumentSet(
            "lock of its receipt",
            createEntry(entry -> entry.setKey(Keys.getReceiptKey(OWN_ID))),
            ADMITTED),
        argumentSet(
            "lock of a read-only key", createEntry(entry -> entry.setKey(READABLE)), NO_WRITE),
        argumentSet(
            "lock of a write-only key", createEntry(entry -> entry.setKey(UNREADABLE)), NO_READ),
        argumentSet(
            "lock in the mode WRITE",
            createEntry(entry -> entry.setMode(LockRequest.Mode.WRITE)),
            "mode WRITE"),
        argumentSet("highest version", createReplace(maxVersion, 0), ADMITTED),
        argumentSet("higher version", createReplace(maxVersion + 1, 0), "choose a version"),
        argumentSet("negative version", createReplace(-1, 0), "choose a version"),
        argumentSet("new version", createReplace(1, 2), "choose a version"),
        argumentSet(
            "proposal",
            createProposal(0, proposal -> proposal.addConditionKeys(WRITABLE)),
            ADMITTED),
        argumentSet(
            "recovery ballot",
            createProposal(Ballots.FIRST_RECOVERY, proposal -> proposal),
            "recovery ballots"),
        argumentSet(
            "proposal of ABANDON",
            createProposal(
                0, proposal -> proposal.setDecision(Decision.newBuilder().setAbandon(true))),
            "proposes only"),
        argumentSet(
            "condition on a read-only key",
            createProposal(0, proposal -> proposal.addConditionKeys(READABLE)),
            NO_WRITE),
        argumentSet(
            "proposal with its receipt", createWrite(Keys.getReceiptKey(OWN_ID), 1), ADMITTED),
        argumentSet(
            "proposal with a large receipt",
            createWrite(Keys.getReceiptKey(OWN_ID), 1_000),
            "malformed"),
        argumentSet("proposal with a record", createWrite(WRITABLE, 1), "only its own receipt"),
        argumentSet("outcome", createOutcome(OWN_ID, WRITABLE), ADMITTED),
        argumentSet("outcome of another's ID", createOutcome(OTHER_ID, WRITABLE), NOT_OWN_ID),
        argumentSet(
            "outcome for another's receipt",
            createOutcome(OWN_ID, Keys.getReceiptKey(OTHER_ID)),
            NO_WRITE),
        argumentSet("query of another's outcome", createQuery(OTHER_ID, false), ADMITTED),
        argumentSet("recovery of its attempt", createQuery(OWN_ID, true), ADMITTED),
        argumentSet("recovery of another's attempt", createQuery(OTHER_ID, true), NOT_OWN_ID));
  }

  @ParameterizedTest
  @MethodSource("listMemberRules")
  void followsRuleForMember(Message message, String expectedAnswer) {
    owner
        .context
        .routes()
        .addRoute(
            Route.newBuilder()
                .setShard(Shards.ROOT)
                .setEpoch(1)
                .setImportWatermarkMillis(WATERMARK_MILLIS)
                .addOwners(createPeer(2, ADA).encode())
                .build());

    assertThat(getAnswer(ADA, message)).contains(expectedAnswer);
    assertThat(getAnswer(Principal.ADMINISTRATOR, message)).isEqualTo(ADMITTED);
  }

  /** A new kind of message is forbidden to members until it is added here. */
  @Test
  void forbidsOnlyListedKindsToEachPrincipal() throws Exception {
    Set<Message.BodyCase> memberKinds = EnumSet.noneOf(Message.BodyCase.class);
    Set<Message.BodyCase> kindsForbiddenToNodes = EnumSet.noneOf(Message.BodyCase.class);
    for (Message.BodyCase kind : EnumSet.complementOf(EnumSet.of(Message.BodyCase.BODY_NOT_SET))) {
      Message message = createEmptyMessage(kind);
      assertThat(getAnswer(Principal.ADMINISTRATOR, message)).isEqualTo(ADMITTED);
      if (!getAnswer(createPrincipal(Principal.Kind.NODE), message).equals(ADMITTED)) {
        kindsForbiddenToNodes.add(kind);
      }
      try {
        if (!getAnswer(ADA, message).equals("a member may not send " + kind)) {
          memberKinds.add(kind);
        }
      } catch (IllegalArgumentException emptyTransactionId) {
        memberKinds.add(kind);
      }
    }

    assertThat(memberKinds)
        .map(Enum::name)
        .containsExactlyInAnyOrder(
            "ROUTE_REQUEST",
            "ADMISSION_REQUEST",
            "DELEGATION_REQUEST",
            "DELEGATION_NOTICE",
            "READ_REQUEST",
            "LIST_REQUEST",
            "REPAIR_HINT",
            "WATCH_REQUEST",
            "BARRIER_REQUEST",
            "VALUE_OFFER",
            "LOCK_REQUEST",
            "PROGRESS",
            "REGISTER_REQUEST",
            "OUTCOME_REQUEST",
            "OUTCOME_ANNOUNCEMENT");
    assertThat(kindsForbiddenToNodes)
        .map(Enum::name)
        .containsExactlyInAnyOrder(
            "SCAN_REQUEST",
            "LIST_REQUEST",
            "CHANGE_REQUEST",
            "WATCH_REQUEST",
            "COMMIT_LIST_REQUEST",
            "PIN_REQUEST");
  }

  static Stream<Arguments> listRepeatedAttempts() {
    ByteString secondId = createId(SCOPE, ADA, NOW_MILLIS + 1);
    // The cache has 1,021 slots.
    long attemptIdOfSameSlot = ATTEMPT_ID - Long.signum(ATTEMPT_ID) * 1_021L;
    return Stream.of(
        argumentSet("same", ADA, createLock(lock -> lock), ADMITTED),
        argumentSet("other member", BOB, createLock(lock -> lock), NOT_OWN_ID),
        argumentSet(
            "other ID", ADA, createLock(lock -> lock.setTransactionId(secondId)), NOT_OWN_ATTEMPT),
        argumentSet(
            "other nonce",
            ADA,
            createLock(lock -> lock.setAttemptNonce(NONCE + 1)),
            NOT_OWN_ATTEMPT),
        argumentSet(
            "other attempt",
            ADA,
            createLock(lock -> lock.setAttemptId(attemptIdOfSameSlot)),
            NOT_OWN_ATTEMPT));
  }

  @ParameterizedTest
  @MethodSource("listRepeatedAttempts")
  void trustsVerifiedAttemptOnlyWithSameInputs(
      Principal sender, Message message, String expectedAnswer) {
    assertThat(getAnswer(ADA, createLock(lock -> lock))).isEqualTo(ADMITTED);

    assertThat(getAnswer(sender, message)).contains(expectedAnswer);
  }

  @Test
  void limitsUnsettledIdsOfEachMember() {
    Stream<Message> notices =
        IntStream.range(0, 9_000)
            .mapToObj(index -> createNotice(createId(SCOPE, ADA, NOW_MILLIS - index)));

    // No ID reaches the store, so the one sweep that is due releases the first 4,096.
    assertThat(countAdmitted(notices)).isEqualTo(2 * 4_096);
    assertThat(getAnswer(BOB, createNotice(OTHER_ID))).isEqualTo(ADMITTED);
  }

  @Test
  void limitsUploadedBytesOfEachMember() {
    Stream<Message> offers =
        IntStream.range(0, 9_000).mapToObj(index -> createOffer(WRITABLE, index));

    assertThat(countAdmitted(offers)).isEqualTo((4 << 20) / LargeValues.MAX_INLINE_BYTES);
    assertThat(getAnswer(BOB, createOffer(WRITABLE, 0))).isEqualTo(ADMITTED);
  }

  private long countAdmitted(Stream<Message> messages) {
    return messages.filter(message -> policy.admitMessage(createPeer(1, ADA), message)).count();
  }

  /** Returns {@link #ADMITTED}, or the detail of the refusal that the sender gets. */
  private String getAnswer(Principal sender, Message message) {
    owner.sentMessages.clear();
    boolean isAdmitted = policy.admitMessage(createPeer(1, sender), message);
    assertThat(owner.sentMessages).hasSize(isAdmitted ? 0 : 1);
    return isAdmitted ? ADMITTED : owner.sentMessages.get(0).getForbidden().getDetail();
  }

  private static Principal createMember(String subject) {
    return Principal.createMember(
        subject,
        Stream.of("read,write:calendar/*", "read:ban/*", "write:inbox/*")
            .map(Permission::parse)
            .toList());
  }

  private static ByteString createId(IdScope scope, Principal creator, long epochMillis) {
    TransactionId id =
        new TransactionId(scope.createTags(creator).get(0).drawUuid(epochMillis, new Random(1)));
    return ByteString.copyFrom(id.toByteArray());
  }

  private static Message createEmptyMessage(Message.BodyCase kind) throws Exception {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeBytes(kind.getNumber(), ByteString.EMPTY);
    output.flush();
    return Message.parseFrom(bytes.toByteString());
  }

  private static Message createRead(ByteString... keys) {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    Stream.of(keys).forEach(key -> request.addEntries(ReadRequest.Entry.newBuilder().setKey(key)));
    return Message.newBuilder().setReadRequest(request).build();
  }

  private static Message createLargeRead(int keyCount) {
    return createRead(Stream.generate(() -> READABLE).limit(keyCount).toArray(ByteString[]::new));
  }

  private static Message createReceiptRead(ByteString transactionId, long timestamp) {
    ReadRequest request = createRead(Keys.getReceiptKey(transactionId)).getReadRequest();
    return Message.newBuilder().setReadRequest(request.toBuilder().setTimestamp(timestamp)).build();
  }

  private static Message createListing(String partition) {
    return Message.newBuilder()
        .setListRequest(ListRequest.newBuilder().setPartition(copyFromUtf8(partition)))
        .build();
  }

  private static Message createWatch(ByteString key) {
    return Message.newBuilder()
        .setWatchRequest(
            WatchRequest.newBuilder().addEntries(WatchRequest.Entry.newBuilder().setKey(key)))
        .build();
  }

  private static Message createOffer(ByteString key, int valueNumber) {
    ValueOffer.Entry.Builder entry =
        ValueOffer.Entry.newBuilder().setKey(key).setDigest(copyFromUtf8("digest " + valueNumber));
    return Message.newBuilder().setValueOffer(ValueOffer.newBuilder().addEntries(entry)).build();
  }

  private static Message createNotice(ByteString transactionId) {
    return Message.newBuilder()
        .setDelegationNotice(DelegationNotice.newBuilder().setTransactionId(transactionId))
        .build();
  }

  private static Message createLock(UnaryOperator<LockRequest.Builder> edit) {
    LockRequest.Builder request =
        LockRequest.newBuilder()
            .setTransactionId(OWN_ID)
            .setAttemptId(ATTEMPT_ID)
            .setAttemptNonce(NONCE)
            .addEntries(LockRequest.Entry.newBuilder().setKey(WRITABLE));
    return Message.newBuilder().setLockRequest(edit.apply(request)).build();
  }

  private static Message createEntry(UnaryOperator<LockRequest.Entry.Builder> edit) {
    return createLock(lock -> lock.addEntries(edit.apply(lock.getEntries(0).toBuilder())));
  }

  private static Message createReplace(long expectedVersion, long newVersion) {
    Change.Replace.Builder replace =
        Change.Replace.newBuilder().setExpectedVersion(expectedVersion).setNewVersion(newVersion);
    return createEntry(entry -> entry.setChange(Change.newBuilder().setReplace(replace)));
  }

  private static Message createProposal(long ballot, UnaryOperator<Proposal.Builder> edit) {
    Proposal.Builder proposal =
        Proposal.newBuilder().setDecision(Decision.newBuilder().setCommitTimestamp(1));
    RegisterRequest.Builder request =
        RegisterRequest.newBuilder()
            .setTransactionId(OWN_ID)
            .setAttemptId(ATTEMPT_ID)
            .setAttemptNonce(NONCE)
            .setBallot(ballot)
            .setProposal(edit.apply(proposal));
    return Message.newBuilder().setRegisterRequest(request).build();
  }

  private static Message createWrite(ByteString key, int valueBytes) {
    Change.Replace.Builder replace =
        Change.Replace.newBuilder().setValue(ByteString.copyFrom(new byte[valueBytes]));
    KeyChange.Builder write =
        KeyChange.newBuilder().setKey(key).setChange(Change.newBuilder().setReplace(replace));
    return createProposal(0, proposal -> proposal.addWrites(write));
  }

  private static Message createOutcome(ByteString transactionId, ByteString key) {
    AttemptOutcome.Builder outcome =
        AttemptOutcome.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(ATTEMPT_ID)
            .setAttemptNonce(NONCE)
            .setDecision(Decision.newBuilder().setAbandon(true))
            .addEntries(AttemptOutcome.Entry.newBuilder().setKey(Keys.getReceiptKey(transactionId)))
            .addEntries(AttemptOutcome.Entry.newBuilder().setKey(key));
    return Message.newBuilder().setOutcomeAnnouncement(outcome).build();
  }

  private static Message createQuery(ByteString transactionId, boolean startsRecovery) {
    OutcomeRequest.Builder request =
        OutcomeRequest.newBuilder()
            .setTransactionId(transactionId)
            .setAttemptId(ATTEMPT_ID)
            .setAttemptNonce(NONCE)
            .setStartsRecovery(startsRecovery);
    return Message.newBuilder().setOutcomeRequest(request).build();
  }
}
