package org.quorate.protocol.transaction.paxos;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.api.Limits;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.StagedCommit;

/** Operations on the proposal of an attempt's register. */
public final class Proposals {
  /**
   * The most bytes of keys and changes in a staged commit. A break ballot carries such a change.
   */
  public static final int MAX_STAGED_BYTES = 8 * 1024;

  /** The most shards whose owners a staged commit names as relays. */
  public static final int MAX_RELAY_SHARD_COUNT = 1;

  private Proposals() {}

  /** Returns whether an owner that has only {@code change} and the key's lock can prepare it. */
  public static boolean canStageChange(Change change) {
    return Records.writesValue(change) || Credits.isCredit(change);
  }

  /** Returns the keys that {@code proposal} changes beside its writes. */
  public static List<ByteString> listKeys(Proposal proposal) {
    return proposal.getDecision().hasStaged()
        ? listStagedKeys(proposal.getDecision())
        : removeConditions(proposal).getConditionKeysList();
  }

  /** Returns the keys of the writes of {@code decision}; none unless it is STAGED. */
  public static List<ByteString> listStagedKeys(Decision decision) {
    return Lists.transform(decision.getStaged().getWritesList(), StagedCommit.Write::getKey);
  }

  /** Returns the timestamp of a COMMIT or of STAGED, or 0 for ABANDON. */
  public static long getTimestamp(Decision decision) {
    return decision.hasStaged()
        ? decision.getStaged().getTimestamp()
        : decision.getCommitTimestamp();
  }

  /** Returns the COMMIT that {@code staged} becomes once its writes are prepared. */
  public static Decision toCommit(Decision staged) {
    return Records.createCommit(staged.getStaged().getTimestamp(), staged.getReceipt());
  }

  /** Returns {@code staged} with the number of its writes in place of them. */
  public static Decision omitStagedWrites(Decision staged) {
    return staged.toBuilder()
        .setStaged(
            StagedCommit.newBuilder()
                .setTimestamp(staged.getStaged().getTimestamp())
                .setWriteCount(staged.getStaged().getWritesCount()))
        .build();
  }

  /**
   * Checks a proposed STAGED of the attempt whose receipt has {@code receiptKey}.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static void checkStaged(Decision staged, ByteString receiptKey) {
    List<ByteString> keys = listStagedKeys(staged);
    long timestamp = staged.getStaged().getTimestamp();
    checkArgument(
        timestamp > 0 && timestamp < Records.TIMESTAMP_LIMIT,
        "invalid staged timestamp %s",
        timestamp);
    checkArgument(
        !keys.isEmpty() && ImmutableSet.copyOf(keys).size() == keys.size(),
        "a staged commit needs distinct keys, and at least one; got %s keys",
        keys.size());
    staged.getStaged().getWritesList().forEach(write -> checkStagedWrite(write, receiptKey));
  }

  /** Does so for one {@code write}. */
  public static void checkStagedWrite(StagedCommit.Write write, ByteString receiptKey) {
    checkArgument(
        !write.getKey().isEmpty()
            && write.getKey().size() <= Limits.MAX_KEY_BYTES
            && !write.getKey().equals(receiptKey)
            && write.getVersion() >= (Keys.isReceiptKey(write.getKey()) ? 1 : 0)
            && Shards.isValid(write.getLockOrigin().getShard()),
        "invalid staged write: key of %s bytes, version %s, origin shard %s",
        write.getKey().size(),
        write.getVersion(),
        write.getLockOrigin().getShard());
  }

  /** Returns {@code proposal} with only the keys of its conditions, which have been met. */
  public static Proposal.Builder removeConditions(Proposal proposal) {
    return proposal.toBuilder()
        .addAllConditionKeys(
            Lists.transform(proposal.getConditionsList(), Proposal.Condition::getKey))
        .clearConditions();
  }
}
