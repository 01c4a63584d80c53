package org.quorate.node.state;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Records;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Record;

/**
 * Lower bounds on how long each record's version has been committed, and unconditionally proposed.
 * Kept in memory only.
 */
public final class RecordAges {
  /** The highest age that is reported. It takes 2 bytes on the wire. */
  public static final int MAX_AGE_MILLIS = 16_383;

  /** Other records get the age of the change that was evicted last. */
  private static final int MAX_POSITION_COUNT = 2_048;

  private static final int MAX_PROPOSAL_COUNT = 512;
  private static final int MAX_CHANGES_PER_POSITION = 8;

  /** A version of a record, named by its commit timestamp. */
  public record Version(long timestamp, int ageMillis) {}

  private static final class Change {
    long previousTimestamp;
    long timestamp;
    long millis;
    long proposalMillis;

    /** The positions that every commit between the two timestamps has updated. */
    List<Long> updatePositions = ImmutableList.of();

    @Nullable Change previous;
    int chainLength;
  }

  private final Environment environment;
  private final Map<Long, Change> changesByPosition = new LinkedHashMap<>();
  private final Map<Long, Long> proposalMillisByAttempt = new BoundedMap<>(MAX_PROPOSAL_COUNT);
  private long evictedMillis;

  RecordAges(Environment environment) {
    this.environment = environment;
    this.evictedMillis = environment.getMonotonicMillis();
  }

  /** Returns the age of the newest version at {@code position}. */
  public int getAgeMillis(long position) {
    return computeAgeMillis(changesByPosition.get(position));
  }

  /** Returns how long that version has been unconditionally proposed or committed. */
  public int getProposalAgeMillis(long position) {
    Change change = changesByPosition.get(position);
    long leadMillis = change == null ? 0 : change.millis - change.proposalMillis;
    return (int) Math.min(computeAgeMillis(change) + leadMillis, MAX_AGE_MILLIS);
  }

  /**
   * Returns the version of {@code row} after which every commit also updated {@code busyPosition}.
   */
  public Version findVersionBeforeUpdates(LiveRow row, long busyPosition) {
    long timestamp = row.getRecord().getTimestamp();
    Change change = changesByPosition.get(row.position);
    while (change != null
        && change.timestamp == timestamp
        && change.updatePositions.contains(busyPosition)) {
      timestamp = change.previousTimestamp;
      change = change.previous;
    }
    return new Version(timestamp, computeAgeMillis(change));
  }

  /** Notes that {@code attemptId} has proposed unconditionally, which dates its versions. */
  public void recordProposal(long attemptId) {
    proposalMillisByAttempt.putIfAbsent(attemptId, environment.getMonotonicMillis());
  }

  /** Notes that the latest change at {@code position} has applied only {@code lock}. */
  public void recordSoleWriter(long position, Lock lock) {
    Change change = changesByPosition.get(position);
    if (change != null) {
      change.updatePositions = lock.getUpdatePositionsList();
    }
  }

  /** Notes that {@code next} replaces {@code record}, which has {@code locks}. */
  void recordChange(long position, Record record, Collection<Lock> locks, Record next) {
    Change previous = changesByPosition.remove(position);
    Change change = new Change();
    change.previousTimestamp = record.getTimestamp();
    change.timestamp = next.getTimestamp();
    change.millis = environment.getMonotonicMillis();
    change.proposalMillis = proposalMillisByAttempt.getOrDefault(next.getWriter(), change.millis);
    change.updatePositions =
        findCommonPositions(locks, next, next.getVersion() - record.getVersion());
    if (previous != null) {
      if (previous.updatePositions.isEmpty() || previous.chainLength == MAX_CHANGES_PER_POSITION) {
        previous.updatePositions = ImmutableList.of();
        previous.previous = null;
        previous.chainLength = 0;
      }
      change.proposalMillis = Math.max(change.proposalMillis, previous.proposalMillis);
      change.previous = previous;
      change.chainLength = previous.chainLength + 1;
    }
    changesByPosition.put(position, change);
    if (changesByPosition.size() > MAX_POSITION_COUNT) {
      Iterator<Change> oldest = changesByPosition.values().iterator();
      evictedMillis = Math.max(evictedMillis, oldest.next().millis);
      oldest.remove();
    }
  }

  private int computeAgeMillis(@Nullable Change change) {
    long millis = change == null ? evictedMillis : change.millis;
    return (int) Math.min(environment.getMonotonicMillis() - millis, MAX_AGE_MILLIS);
  }

  /**
   * Returns none unless {@code locks} has all {@code commitCount} commits that lead to {@code
   * next}.
   */
  private static List<Long> findCommonPositions(
      Collection<Lock> locks, Record next, long commitCount) {
    if (locks.isEmpty() || commitCount > MAX_CHANGES_PER_POSITION) {
      return ImmutableList.of();
    }
    List<Long> positions = new ArrayList<>();
    int foldedCount = 0;
    for (Lock lock : locks) {
      if (lock.getCommitTimestamp() == 0 || !Records.isObsolete(lock, next)) {
        continue;
      }
      if (foldedCount++ == 0) {
        positions.addAll(lock.getUpdatePositionsList());
      }
      positions.retainAll(lock.getUpdatePositionsList());
    }
    return foldedCount == commitCount ? positions : ImmutableList.of();
  }
}
