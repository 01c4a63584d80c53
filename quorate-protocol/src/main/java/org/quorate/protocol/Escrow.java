package org.quorate.protocol;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Claim;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * Decides whether guarded updates keep their guards, whichever of them commit in whatever order.
 */
public final class Escrow {
  private Escrow() {}

  /** Returns the claim of one guarded update. */
  public static Claim.Builder createClaim(Change change) {
    if (change.hasAppend()) {
      return Claim.newBuilder()
          .setAppend(true)
          .setIncrease(change.getAppend().size())
          .setCeiling(Limits.MAX_VALUE_BYTES);
    }
    Change.Add add = change.getAdd();
    Claim.Builder claim =
        Claim.newBuilder()
            .setDecrease(Math.min(add.getDelta(), 0))
            .setIncrease(Math.max(add.getDelta(), 0));
    // The update's own increase always precedes its guard, so it lowers the floor.
    if (add.hasMin()) {
      claim.setFloor(LongMath.saturatedSubtract(add.getMin(), claim.getIncrease()));
    }
    if (add.hasMax()) {
      claim.setCeiling(LongMath.saturatedSubtract(add.getMax(), claim.getDecrease()));
    }
    return claim;
  }

  /** Returns what a guard needs to know of {@code record}. */
  public static Vote.Base describeBase(Record record) {
    Vote.Base.Builder base =
        Vote.Base.newBuilder()
            .setVersion(record.getVersion())
            .setTimestamp(record.getTimestamp())
            .setLength(record.getValue().size());
    Long number = Records.parseNumber(record);
    if (number != null) {
      base.setNumber(number);
    }
    return base.build();
  }

  /** Returns whether {@code change}, applied to {@code record} alone, keeps its guard. */
  public static boolean permitsChange(Record record, Change change) {
    return permitsClaims(describeBase(record), ImmutableList.of(createClaim(change).build()));
  }

  /** Returns whether every guard in {@code claims}, which is not empty, holds in the worst case. */
  public static boolean permitsClaims(Vote.Base base, List<Claim> claims) {
    boolean isAppend = claims.get(0).getAppend();
    if ((!isAppend && !base.hasNumber())
        || Records.isVersionExhausted(base.getVersion() + claims.size() - 1)) {
      return false;
    }
    long lowest = isAppend ? base.getLength() : base.getNumber();
    long highest = lowest;
    long floor = Long.MIN_VALUE;
    long ceiling = Long.MAX_VALUE;
    for (Claim claim : claims) {
      if (claim.getAppend() != isAppend) {
        return false;
      }
      try {
        lowest = Math.addExact(lowest, claim.getDecrease());
        highest = Math.addExact(highest, claim.getIncrease());
      } catch (ArithmeticException overflow) {
        return false;
      }
      floor = claim.hasFloor() ? Math.max(floor, claim.getFloor()) : floor;
      ceiling = claim.hasCeiling() ? Math.min(ceiling, claim.getCeiling()) : ceiling;
    }
    return lowest >= floor && highest <= ceiling;
  }

  /** Returns the newest base among {@code grants}, which is not empty. */
  private static Vote.Base findNewestBase(List<Vote> grants) {
    return Collections.max(grants, Comparator.comparingLong(vote -> vote.getBase().getVersion()))
        .getBase();
  }

  /** Returns whether {@code vote} lets its attempt commit at {@code offeredTimestamp}. */
  public static boolean permitsTimestamp(Vote vote, long offeredTimestamp) {
    return vote.getKind() == Vote.Kind.ACKNOWLEDGED
        || (vote.getKind() == Vote.Kind.GRANTED && vote.getMinTimestamp() <= offeredTimestamp);
  }

  /**
   * Returns the version that an update directly follows, given a quorum of {@code grants} that
   * permit its timestamp, or null if they report other updates.
   */
  public static @Nullable Long findBaseVersion(List<Vote> grants) {
    Vote.Base base = findNewestBase(grants);
    return mergeClaims(grants, base).isEmpty() ? base.getVersion() : null;
  }

  /**
   * Returns whether the guards hold for {@code own} and the claims that a quorum of {@code grants}
   * reports. If those permit the commit timestamp, they report every update that commits below it:
   * an owner in both quorums that granted such an update second would not have permitted it.
   */
  public static boolean permitsGrants(List<Vote> grants, Claim own, Predicate<Claim> isIncluded) {
    Vote.Base base = findNewestBase(grants);
    List<Claim> claims = mergeClaims(grants, base);
    claims.removeIf(isIncluded.negate());
    claims.add(own);
    return permitsClaims(base, claims);
  }

  /** A claim that several owners report counts once; sums are added up, which is safe. */
  private static List<Claim> mergeClaims(List<Vote> grants, Vote.Base base) {
    List<Claim> claims = new ArrayList<>();
    Map<Long, Claim> claimsByAttempt = new HashMap<>();
    for (Vote grant : grants) {
      for (Claim claim : grant.getClaimsList()) {
        if (claim.getAttemptId() == 0) {
          claims.add(claim);
        } else if (claim.getCommitTimestamp() != 0
            || !claimsByAttempt.containsKey(claim.getAttemptId())) {
          claimsByAttempt.put(claim.getAttemptId(), claim);
        }
      }
    }
    for (Claim claim : claimsByAttempt.values()) {
      if (claim.getCommitTimestamp() == 0 || claim.getCommitTimestamp() > base.getTimestamp()) {
        claims.add(claim);
      }
    }
    return claims;
  }
}
