package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.api.OwnedValue;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;
import org.quorate.example.lisbet.Catalog.Price;

/**
 * The rules of lending. Each method that takes a {@link Transaction} is the body of one. Each item
 * and day has one record, its <i>slot</i>, whose {@link OwnedValue} no other member can change. A
 * phone holds and books. Whatever raises a balance runs on the steward's service.
 */
final class Commons {
  static final String SLOT_PREFIX = "slot/";

  private Commons() {}

  /** Keeps other members from a day for {@code duration} of the network's time. */
  static void holdItem(Transaction transaction, Booking booking, Duration duration) {
    reserveSlot(transaction, booking, transaction.getNetworkTime().plus(duration));
  }

  /**
   * Books a day that is free or that the member holds.
   *
   * @param price the result of {@link Catalog#readPrice} that the member has agreed to
   */
  static void bookItem(Transaction transaction, Booking booking, Price price) {
    Accounts.declineIfNegative(transaction, "fee", price.fee());
    Accounts.declineIfNegative(transaction, "deposit", price.deposit());
    Accounts.declareBalanceChange(transaction, booking.member());
    transaction.add(Accounts.FEES.pickKey(), price.fee());
    reserveSlot(transaction, booking, /* expiry= */ null);
    transaction.put(Accounts.getIndexKey(booking), booking.toString());
    Accounts.debitBalance(transaction, booking, Math.addExact(price.deposit(), price.fee()));
    transaction.add(getHeldDepositKey(booking), price.deposit(), 0, Long.MAX_VALUE);
  }

  /** Frees the day and refunds the deposit. */
  static void cancelBooking(Transaction transaction, Booking booking) {
    endBooking(transaction, booking, /* damageFee= */ 0, "cancelled ");
  }

  /** Ends a loan, and refunds the deposit less {@code damageFee}. */
  static void returnItem(Transaction transaction, Booking booking, long damageFee) {
    endBooking(transaction, booking, damageFee, "returned ");
  }

  static boolean isBooked(RecordClient client, Booking booking) {
    return hasBooking(client.getRecord(getSlotKey(booking)), booking);
  }

  /** Returns the member who has booked {@code slot}. A value with an expiry is only a hold. */
  static Optional<String> findBorrower(VersionedValue slot) {
    return Optional.ofNullable(OwnedValue.parseValue(slot.getBytes()))
        .filter(value -> value.getExpiry() == null)
        .map(OwnedValue::getSubject);
  }

  private static boolean hasBooking(VersionedValue slot, Booking booking) {
    return findBorrower(slot).equals(Optional.of(booking.member()));
  }

  /**
   * Declines if the slot is taken, which also discards the caller's later writes. The nodes protect
   * other members' slots in any case, but would let a member pay twice for the same booking.
   */
  private static void reserveSlot(
      Transaction transaction, Booking booking, @Nullable Instant expiry) {
    VersionedValue slot = transaction.get(getSlotKey(booking));
    OwnedValue current = OwnedValue.parseValue(slot.getBytes());
    if (current != null
        && !current.isExpired(transaction.getNetworkTime())
        && (!current.getSubject().equals(booking.member()) || hasBooking(slot, booking))) {
      transaction.decline(current.getSubject() + " has " + booking.item() + " on " + booking.day());
    }
    transaction.put(getSlotKey(booking), OwnedValue.encodeValue(booking.member(), expiry, ""));
  }

  private static void endBooking(
      Transaction transaction, Booking booking, long damageFee, String verb) {
    Accounts.declareBalanceChange(transaction, booking.member());
    String slotKey = getSlotKey(booking);
    String heldKey = getHeldDepositKey(booking);
    transaction.getAll(slotKey, heldKey, Accounts.getMemberKey(booking.member()));
    // A modified app can book at any price, and can delete or rewrite its slot. It cannot lower the
    // held deposit, so the refund and the fee depend only on that.
    Long heldDeposit = transaction.get(heldKey, Codec.LONG);
    long heldAmount = requireNonNullElse(heldDeposit, 0L);
    boolean hasSlot = hasBooking(transaction.get(slotKey), booking);
    if (heldDeposit == null && !hasSlot) {
      transaction.decline("there is no booking of " + booking);
    } else if (damageFee < 0 || damageFee > heldAmount) {
      transaction.decline("damageFee must be between 0 and " + heldAmount + ", got " + damageFee);
    } else {
      if (hasSlot) {
        transaction.delete(slotKey);
      }
      transaction.delete(Accounts.getIndexKey(booking));
      transaction.delete(heldKey);
      Accounts.creditBalance(transaction, booking.member(), heldAmount - damageFee, verb + booking);
    }
  }

  static String getHeldDepositKey(Booking booking) {
    return Accounts.getDepositKey(booking.member()) + "/" + booking.item() + "/" + booking.day();
  }

  static String getSlotKey(Booking booking) {
    return SLOT_PREFIX + booking.item() + "/~/" + booking.day();
  }
}
