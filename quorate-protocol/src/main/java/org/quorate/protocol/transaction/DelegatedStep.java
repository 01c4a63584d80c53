package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.Right;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.transaction.commit.RequestPlanner;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.DelegationRequest.Entry;
import org.quorate.protocol.wire.DelegationRequest.Kind;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/** A member's READ, COMMIT or DECLINE, checked against its rights. */
public final class DelegatedStep {
  /** Ends a vanished member's delegation within the 15 s after which its ID is aborted. */
  static final long MAX_TIMEOUT_MILLIS = 12_000;

  private final Principal member;
  private final TransactionId memberId;
  private final DelegationRequest header;
  private final Map<ByteString, Entry> readsByKey = new LinkedHashMap<>();
  private final List<String> readKeys;
  private final List<String> declaredKeys;
  private final Map<String, Long> declaredCredits;
  private final TransactionRequest submitted;
  private final @Nullable ProcedureCall procedureCall;

  /** The keys whose debits get the minimum 0. */
  private final Set<String> debitKeys;

  /**
   * Decodes {@code message} of {@code member}.
   *
   * @throws IllegalArgumentException if it is malformed or breaks one of the {@link Limits}
   */
  public DelegatedStep(Principal member, DelegationRequest message) {
    SheddingRanks.checkRank(message.getSheddingRank());
    checkArgument(
        message.hasProcedure()
            ? message.getKind() != Kind.DECLINE
                && message.getReadsCount() + message.getEntriesCount() == 0
            : message.getKind() == Kind.COMMIT
                ? message.getReadsCount() == 0
                : message.getReadsCount() > 0 && message.getEntriesCount() == 0,
        "a step of kind %s cannot have %s reads and %s entries",
        message.getKind(),
        message.getReadsCount(),
        message.getEntriesCount());
    this.member = member;
    procedureCall =
        message.hasProcedure()
            ? new ProcedureCall(
                message.getProcedure().getName(), message.getProcedure().getArgumentsMap())
            : null;
    memberId = TransactionId.fromByteArray(message.getTransactionId().toByteArray());
    header =
        message.toBuilder()
            .clearEntries()
            .clearReads()
            .clearDeclaredKeys()
            .clearDeclaredCredits()
            .build();
    submitted = DelegationCodec.decodeRequest(message.getEntriesList());
    debitKeys = MemberRights.findUnboundedDebits(member, submitted);
    for (Entry entry :
        FluentIterable.from(message.getEntriesList())
            .filter(DelegatedStep::namesRecord)
            .append(message.getReadsList())) {
      Limits.checkKey(entry.getKey());
      readsByKey.put(Keys.encodeKey(entry.getKey()), entry.toBuilder().clearChange().build());
    }
    Limits.checkRecordCount(readsByKey.size());
    readKeys = ImmutableList.copyOf(Iterables.transform(readsByKey.values(), Entry::getKey));
    declaredKeys =
        FluentIterable.from(message.getDeclaredKeysList())
            .filter(key -> !readKeys.contains(key) && canChange(key))
            .limit(Limits.MAX_RECORD_COUNT - readKeys.size())
            .toList();
    declaredKeys.forEach(Limits::checkKey);
    declaredCredits =
        ImmutableMap.copyOf(
            Maps.filterKeys(message.getDeclaredCreditsMap(), declaredKeys::contains));
  }

  /** A hash counts only with an expected version, which needs the right {@code read}. */
  private static boolean namesRecord(Entry entry) {
    return entry.hasExpectedVersion() && entry.hasExpectedValueHash();
  }

  private boolean canChange(String key) {
    return Iterables.any(
        EnumSet.complementOf(EnumSet.of(Right.READ, Right.CALL)),
        right -> member.hasRight(right, key));
  }

  /** Returns whether the step reads a key on which the member has no other right. */
  boolean hasReadOnlyKey() {
    return !Iterables.all(readKeys, this::canChange);
  }

  /** Returns whether the member has no right other than {@code read} on any key. */
  boolean hasReadOnlyMember() {
    return Iterables.all(
        member.permissions(),
        permission -> EnumSet.of(Right.READ, Right.CALL).containsAll(permission.rights()));
  }

  /** Returns the refusal of a step that the member's rights do not allow, or null. */
  public TransactionResult.@Nullable Refused findViolation() {
    FailedCondition violation =
        procedureCall != null
            ? MemberRights.findForbiddenCall(member, procedureCall)
            : MemberRights.findViolation(member, submitted);
    if (violation == null) {
      violation = MemberRights.findUnreadableKey(member, readKeys);
    }
    for (String key : debitKeys) {
      if (violation == null && getDebit(key).max() < 0) {
        violation = MemberRights.describeNegativeDebit(key);
      }
    }
    return violation == null ? null : violation.createRefusal(memberId);
  }

  private Write.Add getDebit(String key) {
    return (Write.Add) requireNonNull(submitted.getWrites().get(key));
  }

  /** Returns the request of a COMMIT, in which no debit has a minimum below 0. */
  TransactionRequest getRequest() {
    Map<String, Write> writes = new LinkedHashMap<>(submitted.getWrites());
    for (String key : debitKeys) {
      Write.Add debit = getDebit(key);
      writes.put(key, new Write.Add(debit.delta(), 0, debit.max()));
    }
    TransactionRequest.Builder bounded = TransactionRequest.newBuilder();
    submitted.getExpectedVersions().forEach(bounded::expect);
    writes.forEach(bounded::write);
    return bounded.build();
  }

  /** Names the right behind an imposed minimum, and hides the values of unreadable keys. */
  TransactionResult explainResult(TransactionResult result) {
    if (!(result instanceof TransactionResult.Refused refused) || refused.kind() == null) {
      return result;
    }
    String key = requireNonNull(refused.key());
    if (refused.kind() == RefusalKind.BELOW_MINIMUM && debitKeys.contains(key)) {
      return MemberRights.describeNegativeDebit(key).createRefusal(result.id());
    }
    return refused.reason() != RefusalReason.GUARD || member.hasRight(Right.READ, key)
        ? result
        : new FailedCondition(
                refused.kind(), key, "the update of key \"" + key + "\" would break its guard")
            .createRefusal(result.id());
  }

  /** Returns the {@code records} of the read keys whose version or value the member lacks. */
  Map<String, Record> selectChangedRecords(Map<ByteString, Record> records) {
    Map<String, Record> changed = new LinkedHashMap<>();
    readsByKey.forEach(
        (key, entry) -> {
          Record record = requireNonNull(records.get(key));
          if (!namesRecord(entry)
              || entry.getExpectedVersion() != record.getVersion()
              || entry.getExpectedValueHash() != Records.hashValue(record)) {
            changed.put(entry.getKey(), record);
          }
        });
    return changed;
  }

  /** Returns whether the member's execution has read all of {@code keys}. */
  boolean coversKeys(Set<ByteString> keys) {
    return readsByKey.keySet().containsAll(keys);
  }

  /** Returns the keys of all reads of the member's execution so far. */
  List<String> getReadKeys() {
    return readKeys;
  }

  /** Returns the declared keys that the member may change and that fit in a transaction. */
  List<String> getDeclaredKeys() {
    return declaredKeys;
  }

  Map<String, Long> getDeclaredCredits() {
    return declaredCredits;
  }

  Map<ByteString, Long> getValueHashes() {
    return Maps.transformValues(readsByKey, Entry::getExpectedValueHash);
  }

  /** A READ cannot commit, so it keeps its position in a queue for as long as the member polls. */
  long getTimeoutMillis(long elapsedMillis) {
    long maxMillis = getKind() == Kind.READ ? Integer.MAX_VALUE : MAX_TIMEOUT_MILLIS;
    return Longs.constrainToRange(header.getTimeoutMillis() - elapsedMillis, 0, maxMillis);
  }

  /** Returns the delegate's call for this first step, under an ID of its own. */
  TransactionCall createCall(
      PeerContext context,
      Coordinator coordinator,
      CallSpec spec,
      Consumer<TransactionResult> callback) {
    return new TransactionCall(
        context,
        coordinator.createDelegateId(memberId),
        /* isOnlyUse= */ true,
        getTimeoutMillis(/* elapsedMillis= */ 0),
        spec,
        callback);
  }

  /** Returns the change that stores the member's receipt, with a procedure's {@code result}. */
  Map<ByteString, Change> createReceipt(
      TransactionRequest request, RouteCache routes, @Nullable Object result) {
    Receipt.Builder receipt =
        RequestPlanner.createReceipt(request, routes)
            .setRequestFingerprint(header.getRequestFingerprint());
    if (result != null) {
      receipt.setResult(DelegationCodec.encodeProcedureResult(result));
    }
    return ImmutableMap.of(
        Keys.getReceiptKey(encodeMemberId()), RequestPlanner.createReceiptChange(receipt));
  }

  /** Returns the call of a procedure, or null for a step of a member's own function. */
  public @Nullable ProcedureCall getProcedureCall() {
    return procedureCall;
  }

  ByteString encodeMemberId() {
    return header.getTransactionId();
  }

  long getMaxSilenceMillis() {
    return Longs.constrainToRange(header.getMaxSilenceMillis(), 0, MAX_TIMEOUT_MILLIS);
  }

  boolean permitsStagedCommit() {
    return !header.getRefusesStagedCommit();
  }

  long getHoldMillis() {
    return header.getHoldMillis();
  }

  Principal getMember() {
    return member;
  }

  TransactionId getMemberId() {
    return memberId;
  }

  Kind getKind() {
    return header.getKind();
  }

  int getExecutionNumber() {
    return header.getExecutionNumber();
  }

  int getSheddingRank() {
    return header.getSheddingRank();
  }
}
