package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.StagedCommit;
import org.quorate.protocol.wire.ValueReference;

/**
 * What an attempt writes, and how each change reaches its owners.
 *
 * <p>Invariant: every change but the receipt is a condition of the proposal or a write of STAGED,
 * so no decision owner accepts COMMIT before that change is durable at a quorum.
 */
public final class WriteSet {
  private final Map<ByteString, Change> changes;
  private final Map<ByteString, LockRequest.Entry> entries = new LinkedHashMap<>();
  private final Set<ByteString> inlineKeys;
  private final Proposal proposal;
  private final boolean permitsStagedCommit;

  /**
   * Chooses the mode of each change.
   *
   * @param changes the changes other than the receipt
   * @param references the values that a {@code ValueUpload} has brought to their owners
   * @param valueHashes those of the values that a function has read, which a vote also checks
   */
  WriteSet(
      KeyChange receipt,
      Map<ByteString, Change> changes,
      Map<ByteString, ValueReference> references,
      Map<ByteString, Long> valueHashes,
      Map<ByteString, LockedRecord> lockedRecords) {
    this.changes = changes;
    Map<ByteString, Change> inline = selectInlineChanges(changes, references, lockedRecords);
    inlineKeys = inline.keySet();
    permitsStagedCommit =
        !changes.isEmpty()
            && inlineKeys.containsAll(changes.keySet())
            && !Iterables.any(lockedRecords.values(), LockedRecord::refusesStagedCommit)
            && !Iterables.any(changes.values(), WriteSet::skipsVersions);
    Proposal.Builder builder = Proposal.newBuilder().addWrites(receipt);
    changes.forEach(
        (key, change) -> {
          Proposal.Condition.Builder condition = Proposal.Condition.newBuilder().setKey(key);
          LockedRecord locked = lockedRecords.get(key);
          builder.addConditions(
              change.hasReplace() || locked != null
                  ? condition
                  : condition.setClaim(Escrow.createClaim(change)));
          LockRequest.Entry.Builder entry =
              createEntry(
                  key,
                  locked == null ? LockRequest.Mode.VOTE : LockRequest.Mode.UPGRADE,
                  locked != null && locked.isFolded()
                      ? addUnchangedValue(change, locked)
                      : inline.getOrDefault(key, change),
                  references.get(key));
          if (locked == null) {
            Optional.ofNullable(valueHashes.get(key)).ifPresent(entry::setExpectedValueHash);
          } else {
            entry.setLockOrigin(locked.origin());
          }
          entries.put(key, entry.build());
        });
    proposal = builder.build();
  }

  private WriteSet(WriteSet source, Proposal proposal) {
    this.changes = source.changes;
    this.inlineKeys = source.inlineKeys;
    this.entries.putAll(source.entries);
    this.proposal = proposal;
    this.permitsStagedCommit = false;
  }

  /** Returns a copy whose proposal also needs a quorum of votes on {@code key}. */
  WriteSet withCondition(ByteString key) {
    return new WriteSet(
        this,
        proposal.toBuilder().addConditions(Proposal.Condition.newBuilder().setKey(key)).build());
  }

  /** Returns the entry that waits for a voted key. A guarded update sends only its claim. */
  public static LockRequest.Entry createQueueEntry(
      ByteString key, Change change, @Nullable ValueReference reference) {
    return Records.isShared(change)
        ? LockRequest.Entry.newBuilder()
            .setKey(key)
            .setMode(LockRequest.Mode.QUEUE)
            .setClaim(Escrow.createClaim(change))
            .build()
        : createEntry(key, LockRequest.Mode.VOTE, change, reference).build();
  }

  /** Returns the entry for {@code change}, with {@code reference} in place of its value. */
  private static LockRequest.Entry.Builder createEntry(
      ByteString key, LockRequest.Mode mode, Change change, @Nullable ValueReference reference) {
    LockRequest.Entry.Builder entry =
        LockRequest.Entry.newBuilder().setKey(key).setMode(mode).setChange(change);
    if (reference != null) {
      entry
          .setChange(LargeValues.replaceValue(change, ByteString.EMPTY))
          .setValueReference(reference);
    }
    return entry;
  }

  Map<ByteString, Change> getChanges() {
    return changes;
  }

  /** Returns the entry of {@code key}; a read lock for the receipt. */
  LockRequest.Entry getEntry(ByteString key) {
    return entries.getOrDefault(key, LockRequest.Entry.getDefaultInstance());
  }

  /** Returns the keys that are not read-locked. */
  Set<ByteString> getVotedKeys() {
    return Maps.filterValues(entries, entry -> entry.getMode() == LockRequest.Mode.VOTE).keySet();
  }

  /** Returns the voted keys with a guarded update. */
  Set<ByteString> getUpdatedKeys() {
    return Sets.filter(getVotedKeys(), key -> Records.isShared(getEntry(key).getChange()));
  }

  /** Returns whether the owners of {@code key} answer at once, with no wait for a rival. */
  boolean isInline(ByteString key) {
    return inlineKeys.contains(key);
  }

  boolean hasOnlyInlineChanges() {
    return inlineKeys.containsAll(changes.keySet());
  }

  /** Returns whether no condition can wait for another attempt. */
  boolean isReadLocked() {
    return Iterables.all(
        proposal.getConditionsList(),
        condition -> getEntry(condition.getKey()).getMode() == LockRequest.Mode.UPGRADE);
  }

  boolean hasConditions() {
    return proposal.getConditionsCount() > 0;
  }

  /** Returns whether each change is small, and read-locked by owners that permit STAGED. */
  boolean permitsStagedCommit() {
    return permitsStagedCommit;
  }

  Proposal.Builder createStagedProposal(long commitTimestamp) {
    StagedCommit.Builder staged = StagedCommit.newBuilder().setTimestamp(commitTimestamp);
    entries.forEach(
        (key, entry) ->
            staged.addWrites(
                StagedCommit.Write.newBuilder()
                    .setKey(key)
                    .setVersion(
                        entry.getChange().hasReplace()
                            ? Records.getInstalledVersion(entry.getChange().getReplace())
                            : 0)
                    .setLockOrigin(entry.getLockOrigin())));
    Proposal.Builder result = createProposal(commitTimestamp).clearConditions();
    return result.setDecision(result.getDecision().toBuilder().setStaged(staged));
  }

  Proposal.Builder createProposal(long commitTimestamp) {
    Receipt receipt =
        Records.parseReceipt(proposal.getWrites(0).getChange().getReplace().getValue());
    return proposal.toBuilder().setDecision(Records.createCommit(commitTimestamp, receipt));
  }

  /** Returns the small changes of read-locked keys. Only a suffix needs the previous version. */
  private static Map<ByteString, Change> selectInlineChanges(
      Map<ByteString, Change> changes,
      Map<ByteString, ValueReference> references,
      Map<ByteString, LockedRecord> lockedRecords) {
    Map<ByteString, Change> inline = new HashMap<>();
    int byteCount = 0;
    for (Map.Entry<ByteString, LockedRecord> locked : lockedRecords.entrySet()) {
      ByteString key = locked.getKey();
      Change change = addUnchangedValue(requireNonNull(changes.get(key)), locked.getValue());
      if (Proposals.canStageChange(change)
          && !references.containsKey(key)
          && !locked.getValue().exceedsDiskLimit()) {
        inline.put(key, change);
        byteCount += key.size() + change.getSerializedSize();
      }
    }
    // Above this, unchanged values also cost more than an owner's fetch of the version it lacks.
    return byteCount <= Proposals.MAX_STAGED_BYTES ? inline : ImmutableMap.of();
  }

  /** A member's forged version in the gap would end the lock, and leave no trace of the write. */
  private static boolean skipsVersions(Change change) {
    Change.Replace replace = change.getReplace();
    return Records.getInstalledVersion(replace) > replace.getExpectedVersion() + 1;
  }

  private static Change addUnchangedValue(Change change, LockedRecord locked) {
    if (!change.hasReplace() || Records.isSelfContained(change) || locked.lacksValue()) {
      return change;
    }
    Change.Replace.Builder replace = change.getReplace().toBuilder();
    Record record = locked.record();
    return change.toBuilder()
        .setReplace(
            record.hasValue() ? replace.setValue(record.getValue()) : replace.setDelete(true))
        .build();
  }
}
