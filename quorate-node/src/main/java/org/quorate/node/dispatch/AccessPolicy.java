package org.quorate.node.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.Right;
import org.quorate.api.TransactionId;
import org.quorate.node.decision.DecisionOwner;
import org.quorate.node.owner.AttemptKey;
import org.quorate.node.owner.MemberQuota;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.AttemptIds;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Forbidden;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Progress;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.protocol.wire.WatchRequest;

/**
 * Decides who may send which message. Nodes and administrators are trusted. A member may send only
 * the kinds that {@link #checkMessage} lists, and so no reply, vote, repair or handoff.
 *
 * <p>Invariant: an admitted message of a member changes only the rows of keys that it may read and
 * write, and the decision records of its own IDs. No other transaction's outcome depends on those.
 */
public final class AccessPolicy {
  private static final int MAX_UNSETTLED_ATTEMPT_COUNT = 4_096;
  private static final int MAX_UPLOAD_BYTES = 4 << 20;
  private static final long UPLOAD_CHARGE_MILLIS = 2_000;
  private static final int MAX_PROPOSAL_BYTES = 64 * 1_024;
  private static final int MAX_RECEIPT_BYTES = 23 + Character.BYTES * Limits.MAX_RECORD_COUNT;
  private static final int MAX_SUBJECT_COUNT = 512;
  private static final int VERIFIED_ATTEMPT_SLOT_COUNT = 1_021;

  /** The inputs with which {@link #checkOwnAttempt} has verified both hashes. */
  private record VerifiedAttempt(
      String subject, ByteString transactionId, long attemptId, long nonce) {}

  private record Piece(ByteString digest, int index) {}

  /** Ends the check of a message that is not allowed. */
  private static final class DeniedException extends Exception {
    private static final long serialVersionUID = 1;

    DeniedException(String detail) {
      super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final PeerContext context;
  private final long retentionMillis;
  private final IdScope idScope;
  private final ForeignIds foreignIds;
  private final Map<String, List<TransactionIdTag>> tagsBySubject =
      new BoundedMap<>(MAX_SUBJECT_COUNT);
  private final MemberQuota<AttemptKey> unsettledAttempts;
  private final MemberQuota<Piece> uploads;

  /** The latest verified attempt of each hash slot. */
  private final @Nullable VerifiedAttempt[] verifiedAttempts =
      new VerifiedAttempt[VERIFIED_ATTEMPT_SLOT_COUNT];

  /** Creates the policy of the generation {@code idScope}. */
  public AccessPolicy(PeerContext context, RowStore rows, IdScope idScope, long retentionMillis) {
    this.context = context;
    this.retentionMillis = retentionMillis;
    this.idScope = idScope;
    foreignIds = new ForeignIds(idScope);
    unsettledAttempts =
        new MemberQuota<>(
            context,
            MAX_UNSETTLED_ATTEMPT_COUNT,
            (attempt, ageMillis, idleMillis) ->
                rows.findPendingRow(Keys.getReceiptKey(attempt.key())) != null);
    uploads =
        new MemberQuota<>(
            context,
            MAX_UPLOAD_BYTES,
            (piece, ageMillis, idleMillis) -> idleMillis < UPLOAD_CHARGE_MILLIS);
  }

  /** Returns false if {@code message} is forbidden, which it answers, or exceeds a quota. */
  public boolean admitMessage(Peer sender, Message message) {
    try {
      if (!sender.principal().isMember()) {
        checkTrustedMessage(sender.principal(), message);
        return true;
      }
      checkMessage(sender.principal(), message);
    } catch (DeniedException exception) {
      context.countEvent("messages_forbidden");
      context.sendReply(
          sender,
          message,
          Message.newBuilder()
              .setForbidden(Forbidden.newBuilder().setDetail(exception.getMessage())));
      return false;
    }
    return chargeQuotas(sender, message);
  }

  /** Refuses to a node's credential the requests that no node sends. */
  private static void checkTrustedMessage(Principal sender, Message message)
      throws DeniedException {
    boolean isClientRequest =
        switch (message.getBodyCase()) {
          case SCAN_REQUEST,
              LIST_REQUEST,
              CHANGE_REQUEST,
              WATCH_REQUEST,
              COMMIT_LIST_REQUEST,
              PIN_REQUEST ->
              true;
          default -> false;
        };
    if (isClientRequest && sender.kind() == Principal.Kind.NODE) {
      throw new DeniedException("a node may not send " + message.getBodyCase());
    }
  }

  private void checkMessage(Principal member, Message message) throws DeniedException {
    switch (message.getBodyCase()) {
      // The delegate checks the rights of a request.
      case ROUTE_REQUEST, ADMISSION_REQUEST -> {}
      case DELEGATION_REQUEST ->
          checkOwnId(member, message.getDelegationRequest().getTransactionId());
      case DELEGATION_NOTICE ->
          checkOwnId(member, message.getDelegationNotice().getTransactionId());
      case READ_REQUEST -> checkRead(member, message.getReadRequest());
      case LIST_REQUEST ->
          checkAllowed(
              MemberRights.canList(member, message.getListRequest().getPartition().toStringUtf8()),
              "a listing needs the right read on the whole partition");
      case REPAIR_HINT -> checkReadable(member, message.getRepairHint().getKey());
      case WATCH_REQUEST -> {
        for (WatchRequest.Entry entry : message.getWatchRequest().getEntriesList()) {
          checkReadable(member, entry.getKey());
        }
      }
      case BARRIER_REQUEST -> {
        for (ByteString key : message.getBarrierRequest().getKeysList()) {
          checkReadable(member, key);
        }
      }
      case VALUE_OFFER -> {
        for (ValueOffer.Entry entry : message.getValueOffer().getEntriesList()) {
          checkLockable(member, entry.getKey());
        }
      }
      case LOCK_REQUEST -> checkLocks(member, message.getLockRequest());
      case PROGRESS -> {
        Progress progress = message.getProgress();
        checkOwnAttempt(
            member,
            progress.getTransactionId(),
            progress.getAttemptId(),
            progress.getAttemptNonce());
      }
      case REGISTER_REQUEST -> checkProposal(member, message.getRegisterRequest());
      case OUTCOME_REQUEST -> {
        // Any other subscription of a member changes nothing; see DecisionOwner.
        OutcomeRequest request = message.getOutcomeRequest();
        if (request.getStartsRecovery()) {
          checkOwnAttempt(
              member,
              request.getTransactionId(),
              request.getAttemptId(),
              request.getAttemptNonce());
        }
      }
      case OUTCOME_ANNOUNCEMENT -> checkOutcome(member, message.getOutcomeAnnouncement());
      default -> throw new DeniedException("a member may not send " + message.getBodyCase());
    }
  }

  private void checkRead(Principal member, ReadRequest request) throws DeniedException {
    checkAllowed(request.getEntriesCount() <= Limits.MAX_RECORD_COUNT, "a read has too many keys");
    for (ReadRequest.Entry entry : request.getEntriesList()) {
      if (Keys.FLOOR_KEYS.contains(entry.getKey())) {
        continue; // ReadService keeps the floor in the past.
      }
      if (!Keys.isReceiptKey(entry.getKey())) {
        checkReadable(member, entry.getKey());
        continue;
      }
      // An outbox may hold IDs from the time when its application had a full invite.
      ByteString id = Keys.getTransactionId(entry.getKey());
      if (Keys.isMemberId(id)
          ? !hasEarlierTag(member, id)
          : request.getTimestamp() != 0 && !isExpired(id)) {
        checkOwnId(member, id);
      }
    }
  }

  private boolean hasEarlierTag(Principal member, ByteString transactionId) {
    return TransactionIdTag.matchesAny(
        idScope.createEarlierTags(member),
        TransactionId.fromByteArray(transactionId.toByteArray()).uuid());
  }

  /** Such an ID gets no new lock, so a snapshot of its receipt delays no transaction. */
  private boolean isExpired(ByteString transactionId) {
    ShardRoute route =
        context.routes().findRoute(Keys.computePosition(Keys.getReceiptKey(transactionId)));
    return route != null
        && foreignIds.isExpired(transactionId, route.wire().getImportWatermarkMillis());
  }

  private void checkLocks(Principal member, LockRequest request) throws DeniedException {
    checkOwnAttempt(
        member, request.getTransactionId(), request.getAttemptId(), request.getAttemptNonce());
    checkAllowed(request.getMemberTransactionId().isEmpty(), "only nodes act as delegates");
    for (LockRequest.Entry entry : request.getEntriesList()) {
      checkAllowed(entry.getMode() != LockRequest.Mode.WRITE, "only nodes use the mode WRITE");
      if (entry.hasChange() || !Keys.isReceiptOf(entry.getKey(), request.getTransactionId())) {
        checkChange(member, entry.getKey(), entry.getChange());
      }
    }
  }

  private void checkProposal(Principal member, RegisterRequest request) throws DeniedException {
    checkOwnAttempt(
        member, request.getTransactionId(), request.getAttemptId(), request.getAttemptNonce());
    checkAllowed(!Ballots.isRecovery(request.getBallot()), "only nodes use recovery ballots");
    Proposal proposal = request.getProposal();
    checkAllowed(
        !request.hasProposal() || Proposals.getTimestamp(proposal.getDecision()) > 0,
        "a coordinator proposes only COMMIT or STAGED");
    checkAllowed(proposal.getSerializedSize() <= MAX_PROPOSAL_BYTES, "the proposal is too large");
    for (KeyChange write : proposal.getWritesList()) {
      Change.Replace replace = write.getChange().getReplace();
      checkAllowed(
          Keys.isReceiptOf(write.getKey(), request.getTransactionId()),
          "a proposal may write only its own receipt");
      checkAllowed(
          replace.hasValue()
              && replace.getNewVersion() == 0
              && replace.getValue().size() <= MAX_RECEIPT_BYTES,
          "the receipt is malformed");
    }
    // The learner and a revival contact the owners of these keys.
    for (ByteString key : Proposals.listKeys(proposal)) {
      if (!Keys.isReceiptOf(key, request.getTransactionId())) {
        checkLockable(member, key);
      }
    }
  }

  private void checkOutcome(Principal member, AttemptOutcome outcome) throws DeniedException {
    checkOwnAttempt(
        member, outcome.getTransactionId(), outcome.getAttemptId(), outcome.getAttemptNonce());
    checkAllowed(
        outcome.hasDecision() && outcome.getDecision().getCommitTimestamp() >= 0,
        "the outcome has no valid decision");
    for (AttemptOutcome.Entry entry : outcome.getEntriesList()) {
      if (!Keys.isReceiptOf(entry.getKey(), outcome.getTransactionId())) {
        checkLockable(member, entry.getKey());
      }
    }
  }

  private void checkOwnAttempt(
      Principal member, ByteString transactionId, long attemptId, long nonce)
      throws DeniedException {
    int slot = LongMath.mod(attemptId, VERIFIED_ATTEMPT_SLOT_COUNT);
    VerifiedAttempt verified = verifiedAttempts[slot];
    if (verified != null
        && verified.attemptId() == attemptId
        && verified.nonce() == nonce
        && verified.transactionId().equals(transactionId)
        && verified.subject().equals(member.subject())) {
      checkIdDate(transactionId);
      return;
    }
    checkOwnId(member, transactionId);
    checkAllowed(
        attemptId == AttemptIds.computeAttemptId(transactionId, nonce),
        "the attempt belongs to another transaction");
    verifiedAttempts[slot] = new VerifiedAttempt(member.subject(), transactionId, attemptId, nonce);
  }

  private void checkOwnId(Principal member, ByteString transactionId) throws DeniedException {
    UUID uuid = TransactionId.fromByteArray(transactionId.toByteArray()).uuid();
    List<TransactionIdTag> tags =
        tagsBySubject.computeIfAbsent(member.subject(), subject -> idScope.createTags(member));
    checkAllowed(
        TransactionIdTag.matchesAny(tags, uuid),
        "the transaction ID was not created by this member");
    checkIdDate(transactionId);
  }

  private void checkIdDate(ByteString transactionId) throws DeniedException {
    long nowMillis = Math.max(context.clock().getIdMillis(), context.clock().getHorizonMillis());
    checkAllowed(
        Keys.getCreationMillis(transactionId) - nowMillis <= retentionMillis,
        "the transaction ID is dated more than the retention period ahead");
  }

  private static void checkChange(Principal member, ByteString key, Change change)
      throws DeniedException {
    checkLockable(member, key);
    Change.Replace replace = change.getReplace();
    checkAllowed(
        replace.getNewVersion() == 0
            && replace.getExpectedVersion() >= 0
            && replace.getExpectedVersion() <= MemberRights.MAX_LOCKED_VERSION,
        "a member may not choose a version");
  }

  private static void checkLockable(Principal member, ByteString key) throws DeniedException {
    if (!MemberRights.canLock(member, key)) {
      throw createDenial(
          member, member.hasRight(Right.WRITE, key.toStringUtf8()) ? Right.READ : Right.WRITE, key);
    }
  }

  private static void checkReadable(Principal member, ByteString key) throws DeniedException {
    if (!MemberRights.canRead(member, key)) {
      throw createDenial(member, Right.READ, key);
    }
  }

  private static DeniedException createDenial(Principal member, Right right, ByteString key) {
    String text = key.substring(0, Math.min(key.size(), Limits.MAX_KEY_BYTES)).toStringUtf8();
    return new DeniedException(MemberRights.describeMissingRight(member, right, text).detail());
  }

  private static void checkAllowed(boolean isAllowed, String detail) throws DeniedException {
    if (!isAllowed) {
      throw new DeniedException(detail);
    }
  }

  /** Each attempt that leaves a trace in a decision record may cost the nodes an abort. */
  private boolean chargeQuotas(Peer sender, Message message) {
    return switch (message.getBodyCase()) {
      case LOCK_REQUEST ->
          admitAttempt(
              sender,
              message.getLockRequest().getTransactionId(),
              message.getLockRequest().getAttemptId(),
              0);
      case REGISTER_REQUEST ->
          admitAttempt(
              sender,
              message.getRegisterRequest().getTransactionId(),
              message.getRegisterRequest().getAttemptId(),
              message.getSerializedSize());
      case OUTCOME_ANNOUNCEMENT ->
          admitAttempt(
              sender,
              message.getOutcomeAnnouncement().getTransactionId(),
              message.getOutcomeAnnouncement().getAttemptId(),
              0);
      case OUTCOME_REQUEST ->
          !message.getOutcomeRequest().getStartsRecovery()
              || admitAttempt(
                  sender,
                  message.getOutcomeRequest().getTransactionId(),
                  message.getOutcomeRequest().getAttemptId(),
                  0);
      case DELEGATION_NOTICE ->
          admitAttempt(
              sender,
              message.getDelegationNotice().getTransactionId(),
              DecisionOwner.PLACEHOLDER_ATTEMPT_ID,
              0);
      case VALUE_OFFER ->
          Iterables.all(
              message.getValueOffer().getEntriesList(),
              entry ->
                  uploads.admitItem(
                      sender,
                      new Piece(entry.getDigest(), entry.getPiece().getIndex()),
                      LargeValues.MAX_INLINE_BYTES + entry.getPiece().getData().size()));
      default -> true;
    };
  }

  private boolean admitAttempt(
      Peer sender, ByteString transactionId, long attemptId, int byteCount) {
    return unsettledAttempts.admitItem(
        sender, new AttemptKey(attemptId, transactionId), 1 + byteCount / 2_048);
  }
}
