package org.quorate.protocol;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Write;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Record;

/**
 * The rules of a credit: an {@code add} that no order among a record's updates can refuse. Its
 * shared lock is therefore granted in round 1, and its commit can be staged. See
 * model/CreditLocks.tla.
 */
public final class Credits {
  /** Bounds the sum over one record's locks far below the distance from MAX_BALANCE to overflow. */
  public static final long MAX_AMOUNT = 1L << 40;

  private static final long MAX_BALANCE = 1L << 62;

  private Credits() {}

  /** Returns whether {@code write} is a credit. */
  public static boolean isCredit(@Nullable Write write) {
    return write instanceof Write.Add add
        && isValidAmount(add.delta())
        && add.min() == Long.MIN_VALUE
        && add.max() == Long.MAX_VALUE;
  }

  /** Returns whether {@code change} is a credit. */
  public static boolean isCredit(Change change) {
    long amount = change.getAdd().getDelta();
    return isValidAmount(amount) && change.equals(createChange(amount));
  }

  /** Returns the amount of each credit in {@code writes}. */
  public static Map<String, Long> findAmounts(Map<String, Write> writes) {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            Maps.filterValues(writes, Credits::isCredit), write -> ((Write.Add) write).delta()));
  }

  public static boolean isValidAmount(long amount) {
    return amount >= 0 && amount <= MAX_AMOUNT;
  }

  public static Change createChange(long amount) {
    return Change.newBuilder().setAdd(Change.Add.newBuilder().setDelta(amount)).build();
  }

  /** Returns whether a credit succeeds on {@code record}, whichever of {@code locks} commit. */
  public static boolean permitsCredit(Record record, Iterable<RecordLock> locks) {
    Long balance = Records.parseNumber(record);
    return balance != null
        && balance <= MAX_BALANCE
        && !Records.isVersionNearlyExhausted(record.getVersion())
        && Iterables.all(
            locks,
            lock ->
                lock.getUpdate().hasAdd() && lock.getUpdate().getAdd().getDelta() <= MAX_AMOUNT);
  }
}
