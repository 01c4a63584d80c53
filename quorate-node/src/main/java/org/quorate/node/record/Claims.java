package org.quorate.node.record;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Credits;
import org.quorate.protocol.Escrow;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Vote;

/** Describes the shared locks of a row, for the guard checks of another attempt. */
final class Claims {
  /** More claims than this are summed, unless the coordinator asks for them one by one. */
  private static final int MAX_LISTED_COUNT = 12;

  /** A coordinator adds up the sums of all owners that have answered: a quorum or a few more. */
  private static final int EXPECTED_SUM_COUNT = 5;

  /** Deltas within this bound cannot overflow a sum over one row's locks. */
  private static final long MAX_SUMMED_DELTA = 1L << 48;

  private Claims() {}

  /**
   * Returns a claim for each shared lock of {@code row} other than that of {@code request}'s
   * attempt.
   *
   * @param commitTimestamp the lowest timestamp at which that attempt would commit
   */
  static List<Claim> listClaims(LiveRow row, LockRequest request, long commitTimestamp) {
    List<Claim> claims = new ArrayList<>();
    for (RecordLock lock : row.getLocks()) {
      if (lock.getAttemptId() == request.getAttemptId() || !lock.isShared()) {
        continue;
      }
      boolean isCommitted = lock.isCommitted();
      Claim.Builder claim =
          Escrow.createClaim(lock.getUpdate())
              .setAttemptId(lock.getAttemptId())
              .setCommitTimestamp(lock.getCommitTimestamp())
              .setYounger(!isCommitted && lock.isYoungerThan(request));
      if (isCommitted && lock.getCommitTimestamp() < commitTimestamp) {
        // It precedes the asking attempt, which therefore cannot break its guard.
        claim.clearFloor().clearCeiling();
      }
      claims.add(claim.build());
    }
    return claims;
  }

  /**
   * Younger locks are left out, so that the vote depends on age and not on the order of arrival.
   */
  static boolean fitsBesideOlderClaims(
      LiveRow row, LockRequest request, Claim own, Iterable<Claim> admittedClaims) {
    List<Claim> claims = listClaims(row, request, Long.MAX_VALUE);
    claims.removeIf(Claim::getYounger);
    admittedClaims.forEach(claims::add);
    claims.add(own);
    return Escrow.permitsClaims(Escrow.describeBase(row.getRecord()), claims);
  }

  /** Returns the claim of a guarded update, or null if {@code entry} needs an exclusive lock. */
  static @Nullable Claim findClaim(LockRequest.Entry entry) {
    if (entry.getMode() == LockRequest.Mode.QUEUE) {
      return entry.getClaim();
    }
    if (entry.hasCredit()) {
      return Escrow.createClaim(Credits.createChange(entry.getCredit())).build();
    }
    return Records.isShared(entry.getChange())
        ? Escrow.createClaim(entry.getChange()).build()
        : null;
  }

  /** A restock must not queue behind the purchases that it would satisfy. */
  static boolean competeForRecord(@Nullable Claim first, @Nullable Claim second) {
    return first == null
        || second == null
        || first.getAppend()
        || second.getAppend()
        || Long.signum(first.getIncrease() + first.getDecrease())
            == Long.signum(second.getIncrease() + second.getDecrease());
  }

  /** Returns the record of {@code row} with the committed updates that this owner holds. */
  static Vote.Base computeCommittedBase(LiveRow row) {
    Vote.Base.Builder base = Escrow.describeBase(row.getRecord()).toBuilder();
    for (RecordLock lock : row.getLocks()) {
      if (!lock.isCommitted()) {
        continue;
      }
      Change change = lock.getChange();
      base.setLength(base.getLength() + change.getAppend().size());
      if (base.hasNumber()) {
        base.setNumber(LongMath.saturatedAdd(base.getNumber(), change.getAdd().getDelta()));
      }
    }
    return base.build();
  }

  /**
   * Returns a view of the appends that would precede {@code request}'s and may still be collecting
   * locks, or follow one that is. A transaction that starts later could then still be ordered
   * before both, against real time.
   */
  static FluentIterable<RecordLock> getUnreadyAppends(LiveRow row, LockRequest request) {
    long timestamp = Records.getOfferedTimestamp(request);
    // Backups may still commit an attempt at its lowest timestamp while it confirms a later one.
    return FluentIterable.from(row.getLocks())
        .filter(
            lock ->
                !lock.isReady()
                    && !lock.isCommitted()
                    && lock.isShared()
                    && lock.getAttemptId() != request.getAttemptId()
                    && (lock.getMinTimestamp() != timestamp
                        ? lock.getMinTimestamp() < timestamp
                        : lock.getAttemptId() < request.getAttemptId()));
  }

  /**
   * Returns a view of the unready appends that {@code request} has to wait for. It passes one that
   * has all its locks and is unordered only on keys to which {@code request} appends too, because
   * its own votes on those keys cover every earlier append.
   */
  static FluentIterable<RecordLock> getBlockingAppends(LiveRow row, LockRequest request) {
    Set<ByteString> keyHashes = ImmutableSet.copyOf(request.getAppendKeyHashesList());
    return getUnreadyAppends(row, request)
        .filter(
            lock ->
                lock.getUnorderedKeyHashes().isEmpty()
                    || !keyHashes.containsAll(lock.getUnorderedKeyHashes()));
  }

  /**
   * Returns the sum of {@code claims}, or {@code claims} itself if {@code own} is too close to a
   * bound for sums to pass. That saves the coordinator a round in which to ask for them.
   */
  static List<Claim> compactClaims(Vote.Base base, Claim own, List<Claim> claims) {
    List<Claim> sums = sumClaims(claims);
    if (sums.size() == claims.size() || Records.isVersionNearlyExhausted(base.getVersion())) {
      return claims;
    }
    List<Claim> counted = new ArrayList<>(Collections.nCopies(EXPECTED_SUM_COUNT, sums.get(0)));
    counted.add(own);
    return Escrow.permitsClaims(base, counted) ? sums : claims;
  }

  /** Returns {@code claims}, or one claim that is at least as strict. */
  private static List<Claim> sumClaims(List<Claim> claims) {
    if (claims.size() <= MAX_LISTED_COUNT) {
      return claims;
    }
    Claim.Builder sum = Claim.newBuilder().setAppend(claims.get(0).getAppend());
    for (Claim claim : claims) {
      if (claim.getAppend() != sum.getAppend()
          || claim.getIncrease() > MAX_SUMMED_DELTA
          || claim.getDecrease() < -MAX_SUMMED_DELTA) {
        return claims;
      }
      sum.setDecrease(sum.getDecrease() + claim.getDecrease())
          .setIncrease(sum.getIncrease() + claim.getIncrease());
      if (claim.hasFloor() && (!sum.hasFloor() || claim.getFloor() > sum.getFloor())) {
        sum.setFloor(claim.getFloor());
      }
      if (claim.hasCeiling() && (!sum.hasCeiling() || claim.getCeiling() < sum.getCeiling())) {
        sum.setCeiling(claim.getCeiling());
      }
    }
    return ImmutableList.of(sum.build());
  }
}
