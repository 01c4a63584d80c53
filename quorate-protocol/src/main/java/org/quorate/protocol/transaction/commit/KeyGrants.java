package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.QuorumTally;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.transaction.paxos.OutcomeSubscriptions;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/** Computes the record of one read-locked key from its grants and its predecessors' outcomes. */
final class KeyGrants {
  private final OutcomeSubscriptions outcomes;

  /** All that any owner has reported of each predecessor. */
  private final Map<Long, RecordLock> predecessorsByAttempt = new LinkedHashMap<>(2);

  private Record newest;

  /** The size of the value that {@link #newest} lacks, or 0. */
  private int omittedValueBytes;

  /** The configuration of the grants so far. */
  private ConfigurationId configuration = ConfigurationId.NONE;

  KeyGrants(ByteString key, OutcomeSubscriptions outcomes) {
    this.outcomes = outcomes;
    this.newest = Record.newBuilder().setKey(key).build();
  }

  /**
   * Takes the value of {@code record} if the grants have omitted it. A newer {@code record} is
   * ignored, because it may be from a fork.
   */
  void addValue(Record record) {
    if (lacksValue()
        && record.getVersion() == newest.getVersion()
        && record.getTimestamp() == newest.getTimestamp()) {
      newest = record.toBuilder().setKey(newest.getKey()).build();
      omittedValueBytes = 0;
    }
  }

  /** Adds {@code grant}, and discards the grants of another configuration. */
  void addGrant(Vote grant) {
    Record record = grant.getRecord();
    ConfigurationId id = ConfigurationId.fromVoter(grant.getVoter());
    boolean isNewConfiguration = !id.hasSameOwners(configuration);
    configuration = id;
    if (isNewConfiguration) {
      predecessorsByAttempt.clear();
    }
    if (isNewConfiguration
        || record.getVersion() > newest.getVersion()
        || (record.getVersion() == newest.getVersion() && lacksValue())) {
      newest = record.toBuilder().setKey(newest.getKey()).build();
      omittedValueBytes = grant.getOmittedValueBytes();
    }
    for (Vote.Predecessor predecessor : grant.getPredecessorsList()) {
      RecordLock reported = RecordLock.decode(predecessor.getLock());
      predecessorsByAttempt.merge(reported.getAttemptId(), reported, RecordLock::addDescription);
    }
  }

  /** Returns whether {@code grant} has a version or a lock of an attempt that is unknown so far. */
  boolean namesNewWriter(Vote grant) {
    return (grant.getRecord().getVersion() > newest.getVersion()
            && !predecessorsByAttempt.containsKey(grant.getRecord().getWriter()))
        || Iterables.any(
            grant.getPredecessorsList(),
            predecessor ->
                !predecessorsByAttempt.containsKey(predecessor.getLock().getAttemptId()));
  }

  boolean lacksValue() {
    return omittedValueBytes > 0;
  }

  /** Returns whether {@link #findRecord} may need the value, to apply an update to it. */
  boolean hasSharedPredecessor() {
    return Iterables.any(predecessorsByAttempt.values(), RecordLock::isShared);
  }

  /** Returns whether {@code vote} is a grant whose predecessors all have a known outcome. */
  boolean isEffective(Vote vote) {
    return LockRound.isGrant(vote) && countUndecided(vote) == 0;
  }

  int countUndecided(Vote grant) {
    int count = 0;
    for (Vote.Predecessor predecessor : grant.getPredecessorsList()) {
      RecordLock lock =
          requireNonNull(predecessorsByAttempt.get(predecessor.getLock().getAttemptId()));
      count += outcomes.findDecision(lock) == null ? 1 : 0;
    }
    return count;
  }

  /** Returns the record, or null while a grant, an outcome or a predecessor's change is missing. */
  @Nullable LockedRecord findRecord(QuorumTally<Vote> tally) {
    if (!tally.hasQuorum(this::isEffective)) {
      return null;
    }
    Record record = newest;
    boolean lacksValue = lacksValue();
    boolean isFolded = false;
    for (RecordLock commit : listUnappliedCommits()) {
      Change change = commit.getChange();
      if (!commit.hasChange() || !isKnownToOwner(commit) || !canApply(change, record, lacksValue)) {
        return null;
      }
      record = Records.applyLock(record, commit, commit.getCommitTimestamp());
      lacksValue &= !Records.isSelfContained(change);
      isFolded = Records.isShared(change);
    }
    long minTimestamp = record.getTimestamp() + 1;
    for (Vote grant : tally.getReplies(this::isEffective)) {
      minTimestamp = Math.max(minTimestamp, grant.getMinTimestamp());
    }
    return new LockedRecord(
        record,
        lacksValue ? omittedValueBytes : 0,
        isFolded,
        minTimestamp,
        tally.countReplies(Vote::getExceedsDiskLimit) > 0,
        tally.countReplies(Vote::getRefusesStagedCommit) > 0,
        tally.getOrigin());
  }

  /** Returns the committed predecessors that the newest record lacks, in their order. */
  private List<RecordLock> listUnappliedCommits() {
    List<RecordLock> commits = new ArrayList<>();
    for (RecordLock lock : predecessorsByAttempt.values()) {
      Decision decision = outcomes.findDecision(lock);
      if (decision != null && decision.getCommitTimestamp() > newest.getTimestamp()) {
        commits.add(lock.markCommitted(decision.getCommitTimestamp()));
      }
    }
    commits.sort(RecordLock.COMMIT_ORDER);
    return commits;
  }

  /** Returns the reported locks of the committed predecessors that no grant shows as such. */
  List<RecordLock> listCommitsUnknownToOwners() {
    return FluentIterable.from(listUnappliedCommits())
        .filter(commit -> !isKnownToOwner(commit))
        .transform(commit -> requireNonNull(predecessorsByAttempt.get(commit.getAttemptId())))
        .toList();
  }

  /** A revival of the decision shard abandons a commit that no owner of a record has applied. */
  private boolean isKnownToOwner(RecordLock commit) {
    return requireNonNull(predecessorsByAttempt.get(commit.getAttemptId())).isCommitted();
  }

  private static boolean canApply(Change change, Record record, boolean lacksValue) {
    return Records.isShared(change)
        ? !lacksValue && Escrow.permitsChange(record, change)
        : Records.canReplace(record, change);
  }
}
