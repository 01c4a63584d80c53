package org.quorate.protocol.transaction;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.RefusalKind;
import org.quorate.api.Right;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.FailedCondition;
import org.quorate.protocol.wire.Record;

/** What a principal's permissions allow. A client checks them first, and a node enforces them. */
public final class MemberRights {
  /** Owners cannot check a member's version, so they cap it far below the limit of an import. */
  public static final long MAX_LOCKED_VERSION = Limits.MAX_IMPORTED_VERSION / 2;

  /** The refusal of a larger credit would show whether it overflows an unreadable number. */
  private static final long MAX_CREDIT_WITHOUT_READ = 1L << 62;

  private MemberRights() {}

  /** Returns whether {@code principal} may coordinate attempts on {@code key}, and so harm it. */
  public static boolean canLock(Principal principal, ByteString key) {
    return canRead(principal, key) && principal.hasRight(Right.WRITE, key.toStringUtf8());
  }

  /**
   * Returns whether {@code principal} may itself commit {@code request} after reading {@code
   * records}.
   */
  static boolean canCoordinate(
      Principal principal, TransactionRequest request, Collection<Record> records) {
    return !principal.isMember()
        || (Iterables.all(
                Sets.union(request.getWrites().keySet(), request.getExpectedVersions().keySet()),
                key -> canLock(principal, Keys.encodeKey(key)))
            && Iterables.all(
                request.getExpectedVersions().values(), version -> version <= MAX_LOCKED_VERSION)
            && Iterables.all(
                records,
                record ->
                    canLock(principal, record.getKey())
                        && record.getVersion() <= MAX_LOCKED_VERSION));
  }

  /**
   * Checks that each permission with {@link Right#OWN} is readable, and that no other right
   * bypasses it.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static void checkPermissions(List<Permission> permissions) {
    for (Permission owned :
        Iterables.filter(permissions, entry -> entry.rights().contains(Right.OWN))) {
      boolean isReadable = false;
      for (Permission other : permissions) {
        isReadable |= other.rights().contains(Right.READ) && other.coversKey(owned.keys());
        checkArgument(
            EnumSet.of(Right.READ, Right.OWN, Right.CALL).containsAll(other.rights())
                || !(other.coversKey(owned.keys()) || owned.coversKey(other.keys())),
            "the right own on %s must not overlap another writing right, got %s",
            owned.keys(),
            other);
      }
      checkArgument(
          isReadable, "the right own on %s needs the right read on those keys", owned.keys());
    }
  }

  /** Returns whether some transactions of {@code principal} need a delegate. */
  static boolean hasPartialRights(Principal principal) {
    return Iterables.any(
        principal.permissions(),
        permission ->
            !permission.rights().contains(Right.CALL)
                && (!permission.rights().contains(Right.READ)
                    || !permission.rights().contains(Right.WRITE)));
  }

  /**
   * Checks that {@code principal} may read {@code keys}.
   *
   * @throws ForbiddenException if it may not
   */
  public static void checkReadable(Principal principal, Collection<String> keys) {
    FailedCondition violation = findUnreadableKey(principal, keys);
    if (violation != null) {
      throw new ForbiddenException(violation.detail(), violation.key());
    }
  }

  /** Returns whether {@code principal} may read every key that starts with {@code partition}. */
  public static boolean canList(Principal principal, String partition) {
    return !principal.isMember()
        || Iterables.any(
            principal.permissions(),
            permission ->
                permission.rights().contains(Right.READ)
                    && permission.keys().endsWith("*")
                    && permission.coversKey(partition));
  }

  /** Throws {@link ForbiddenException} unless {@link #canList} holds. */
  static void checkListable(Principal principal, String partition) {
    if (!canList(principal, partition)) {
      throw new ForbiddenException(
          principal.describeHolder() + " lacks the right read on \"" + partition + "*\"",
          partition);
    }
  }

  /**
   * Checks that a client of {@code principal} may use records at all.
   *
   * @throws ForbiddenException if it has a node's invite
   */
  public static void checkRecordAccess(Principal principal) {
    if (principal.kind() == Principal.Kind.NODE) {
      throw new ForbiddenException(
          "the invite of "
              + principal.describeHolder()
              + " only runs nodes; use a member's or the full invite for records",
          /* key= */ null);
    }
  }

  /** Returns whether {@code principal} may read {@code key}. A member names a key by its text. */
  public static boolean canRead(Principal principal, ByteString key) {
    return !principal.isMember()
        || (!key.isEmpty()
            && key.size() <= Limits.MAX_KEY_BYTES
            && key.isValidUtf8()
            && principal.hasRight(Right.READ, key.toStringUtf8()));
  }

  /** Describes the first of {@code keys} that {@code principal} may not read, or returns null. */
  public static @Nullable FailedCondition findUnreadableKey(
      Principal principal, Collection<String> keys) {
    for (String key : keys) {
      if (principal.isMember() && !canRead(principal, Keys.encodeKey(key))) {
        return describeMissingRight(principal, Right.READ, key);
      }
    }
    return null;
  }

  /** Describes a part of {@code request} that {@code principal} may not commit, or returns null. */
  public static @Nullable FailedCondition findViolation(
      Principal principal, TransactionRequest request) {
    if (!principal.isMember()) {
      return null;
    }
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      FailedCondition violation = findForbiddenWrite(principal, entry.getKey(), entry.getValue());
      if (violation != null) {
        return violation;
      }
    }
    FailedCondition excessCredit = findExcessCredit(principal, request);
    if (excessCredit != null) {
      return excessCredit;
    }
    Map<String, Write> largeCredits =
        Maps.filterValues(
            request.getWrites(),
            write -> write instanceof Write.Add add && add.delta() > MAX_CREDIT_WITHOUT_READ);
    return findUnreadableKey(
        principal, Sets.union(request.getExpectedVersions().keySet(), largeCredits.keySet()));
  }

  /** Describes that {@code principal} may not make {@code call}, or returns null. */
  static @Nullable FailedCondition findForbiddenCall(Principal principal, ProcedureCall call) {
    return principal.hasRight(Right.CALL, call.name())
        ? null
        : new FailedCondition(
            RefusalKind.CALL_FORBIDDEN,
            call.name(),
            principal.describeHolder()
                + " lacks the right call on procedure \""
                + call.name()
                + "\"");
  }

  /** Returns the keys whose debits get the minimum 0 in place of their own, lower one. */
  public static Set<String> findUnboundedDebits(Principal member, TransactionRequest request) {
    boolean hasCredit =
        Iterables.any(
            request.getWrites().entrySet(),
            entry -> isCredit(member, entry.getKey(), entry.getValue()));
    return Maps.filterEntries(
            request.getWrites(),
            entry ->
                entry.getValue() instanceof Write.Add add
                    && add.min() < 0
                    && isDebit(member, entry.getKey(), add)
                    && (hasCredit || !member.hasRight(Right.WRITE, entry.getKey())))
        .keySet();
  }

  /** Describes a debit that would leave the number in {@code key} below 0. */
  public static FailedCondition describeNegativeDebit(String key) {
    return new FailedCondition(
        RefusalKind.DEBIT_FORBIDDEN,
        key,
        "the right debit does not lower key \"" + key + "\" below 0");
  }

  /** Describes that {@code member} lacks {@code right} on {@code key}. */
  public static FailedCondition describeMissingRight(Principal member, Right right, String key) {
    return new FailedCondition(
        RefusalKind.valueOf(right.name() + "_FORBIDDEN"),
        key,
        "member \"" + member.subject() + "\" lacks the right " + right + " on key \"" + key + "\"");
  }

  private static @Nullable FailedCondition findForbiddenWrite(
      Principal member, String key, Write write) {
    if (HashedKeys.isHashedKey(key)
        || (write instanceof Write.Put put && put.minVersion() > 0)
        || (write instanceof Write.Delete delete && delete.minVersion() > 0)) {
      return new FailedCondition(
          RefusalKind.WRITE_FORBIDDEN,
          key,
          "the right write on key \"" + key + "\" allows neither minVersion nor a hashed key");
    }
    if (write instanceof Write.Put put && OwnedRecords.coversKey(member, key)) {
      return OwnedRecords.findInvalidOwnerLine(member.subject(), key, put);
    } else if (write instanceof Write.Delete && OwnedRecords.coversKey(member, key)) {
      return null;
    }
    Right right = write instanceof Write.Append ? Right.APPEND : Right.WRITE;
    if (write instanceof Write.Add add) {
      right = add.delta() < 0 || isDebit(member, key, add) ? Right.DEBIT : Right.CREDIT;
    }
    if (!member.hasRight(right, key) && !member.hasRight(Right.WRITE, key)) {
      return describeMissingRight(member, right, key);
    }
    // Refusals at chosen bounds would reveal the number.
    return write instanceof Write.Add add
            && (hasRevealingMinimum(add) || add.max() != Long.MAX_VALUE)
        ? findUnreadableKey(member, ImmutableList.of(key))
        : null;
  }

  /**
   * A minimum from 0 to the delta is the guard of a smaller {@code add} with the minimum 0. It
   * results from folding several such updates into one.
   */
  private static boolean hasRevealingMinimum(Write.Add add) {
    return add.min() != Long.MIN_VALUE
        && (add.min() < Math.min(add.delta(), 0) || add.min() > Math.max(add.delta(), 0));
  }

  private static @Nullable FailedCondition findExcessCredit(
      Principal member, TransactionRequest request) {
    Map<String, BigInteger> sumsByPrefix = new HashMap<>();
    request
        .getWrites()
        .forEach(
            (key, write) -> {
              if (write instanceof Write.Add add
                  && (isCredit(member, key, add) || isDebit(member, key, add))) {
                sumsByPrefix.merge(
                    findCreditKeys(member, key), BigInteger.valueOf(add.delta()), BigInteger::add);
              }
            });
    for (Map.Entry<String, Write> entry : request.getWrites().entrySet()) {
      String key = entry.getKey();
      if (!isCredit(member, key, entry.getValue())) {
        continue;
      }
      String prefix = findCreditKeys(member, key);
      BigInteger excess = requireNonNull(sumsByPrefix.get(prefix));
      if (excess.signum() > 0) {
        return new FailedCondition(
            RefusalKind.CREDIT_FORBIDDEN,
            key,
            "the right credit does not raise key \""
                + key
                + "\": the credits under "
                + prefix
                + " exceed the debits by "
                + excess);
      }
    }
    return null;
  }

  /**
   * Returns the widest credit prefix of {@code key}. Those are disjoint, so a debit counts once.
   */
  private static String findCreditKeys(Principal member, String key) {
    String widest = null;
    for (Permission permission : member.permissions()) {
      if (permission.rights().contains(Right.CREDIT)
          && permission.keys().endsWith("*")
          && permission.coversKey(key)
          && (widest == null || permission.keys().length() < widest.length())) {
        widest = permission.keys();
      }
    }
    return widest == null ? "key \"" + key + "\"" : widest;
  }

  private static boolean isDebit(Principal member, String key, Write.Add add) {
    return add.delta() <= 0 && member.hasRight(Right.DEBIT, key);
  }

  private static boolean isCredit(Principal member, String key, Write write) {
    return write instanceof Write.Add add && add.delta() > 0 && !member.hasRight(Right.WRITE, key);
  }
}
