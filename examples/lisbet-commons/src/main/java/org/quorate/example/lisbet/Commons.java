package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.quorate.client.Codec;
import org.quorate.client.QuorateClient;
import org.quorate.client.Transaction;
import org.quorate.example.lisbet.Calendar.Reservation;

/**
 * The rules of lending. Each method that takes a {@link Transaction} is the body of one. A calendar
 * is read and then written, so its version is checked and one of two rivals reruns. A phone holds
 * and books. Whatever raises a balance runs on the steward's service.
 */
final class Commons {
  private static final String FEE_KEY = "config/fee";

  private Commons() {}

  static void addItem(Transaction transaction, String item, long deposit) {
    Booking.checkName(item);
    Accounts.declineIfNegative(transaction, "deposit", deposit);
    if (transaction.get(getCalendarKey(item)).isPresent()) {
      transaction.decline("item " + item + " already exists");
      return;
    }
    transaction.put(getCalendarKey(item), new Calendar(deposit, new TreeMap<>()), Calendar.CODEC);
  }

  static void setFee(Transaction transaction, long fee) {
    Accounts.declineIfNegative(transaction, "fee", fee);
    transaction.put(FEE_KEY, fee, Codec.LONG);
  }

  /**
   * Returns the booking fee from a snapshot. A commit raises the version of every record that it
   * has read, so bookings that read the fee in their transactions would all conflict.
   */
  static long readFee(QuorateClient client) {
    Long fee = Codec.LONG.decodeRecord(client.getRecord(FEE_KEY));
    return fee == null ? 0 : fee;
  }

  /** Keeps other members from a day for {@code duration} of the network's time. */
  static void holdItem(Transaction transaction, Booking booking, Duration duration) {
    Reservation hold =
        new Reservation(booking.member(), transaction.getNetworkTime().plus(duration));
    updateCalendar(
        transaction,
        booking,
        (calendar, member) -> reserveDay(transaction, calendar, booking, hold));
  }

  /**
   * Books a day that is free or that the member holds, for its deposit and {@code fee}.
   *
   * @param fee the result of {@link #readFee} that the member has agreed to
   */
  static void bookItem(Transaction transaction, Booking booking, long fee) {
    Accounts.declareBalanceChange(transaction, booking.member());
    updateCalendar(
        transaction,
        booking,
        (calendar, member) -> {
          Accounts.declineIfNegative(transaction, "fee", fee);
          Accounts.declineIfNegative(transaction, "deposit", calendar.deposit());
          reserveDay(transaction, calendar, booking, new Reservation(booking.member()));
          member.bookings().add(booking);
          Accounts.changeBalance(
              transaction, member, -calendar.deposit() - fee, "booked " + booking);
          transaction.add(getHeldDepositKey(booking), calendar.deposit(), 0, Long.MAX_VALUE);
        });
  }

  /** Frees the day and refunds the deposit. */
  static void cancelBooking(Transaction transaction, Booking booking) {
    endBooking(transaction, booking, /* damageFee= */ 0, "cancelled ");
  }

  /** Ends a loan, and refunds the deposit less {@code damageFee}. */
  static void returnItem(Transaction transaction, Booking booking, long damageFee) {
    endBooking(transaction, booking, damageFee, "returned ");
  }

  /** Returns whether the item's calendar has {@code booking}. */
  static boolean isBooked(QuorateClient client, Booking booking) {
    Calendar calendar =
        Calendar.CODEC.decodeRecord(client.getRecord(getCalendarKey(booking.item())));
    return calendar != null && calendar.hasBooking(booking);
  }

  /** Declines if the day is taken, which also discards the caller's later writes. */
  private static void reserveDay(
      Transaction transaction, Calendar calendar, Booking booking, Reservation reservation) {
    // A device whose own clock is ahead would take over the holds of others.
    Instant now = transaction.getNetworkTime();
    calendar.reservationsByDay().values().removeIf(other -> !other.expiry().isAfter(now));
    Reservation current = calendar.reservationsByDay().get(booking.day());
    if (current != null
        && (!current.member().equals(booking.member()) || calendar.hasBooking(booking))) {
      transaction.decline(current.member() + " has " + booking.item() + " on " + booking.day());
    }
    calendar.reservationsByDay().put(booking.day(), reservation);
  }

  private static void endBooking(
      Transaction transaction, Booking booking, long damageFee, String verb) {
    Accounts.declareBalanceChange(transaction, booking.member());
    String heldKey = getHeldDepositKey(booking);
    transaction.getAll(
        heldKey, getCalendarKey(booking.item()), Accounts.getMemberKey(booking.member()));
    // Members can write calendars, so the refund depends only on what was really paid.
    long heldAmount = requireNonNullElse(transaction.get(heldKey, Codec.LONG), 0L);
    updateCalendar(
        transaction,
        booking,
        (calendar, member) -> {
          if (!calendar.hasBooking(booking)) {
            transaction.decline("there is no booking of " + booking);
          } else if (damageFee < 0 || damageFee > heldAmount) {
            transaction.decline(
                "damageFee must be between 0 and " + heldAmount + ", got " + damageFee);
          } else {
            calendar.reservationsByDay().remove(booking.day());
            member.bookings().remove(booking);
            transaction.delete(heldKey);
            Accounts.changeBalance(transaction, member, heldAmount - damageFee, verb + booking);
          }
        });
  }

  /** Reads a booking's calendar and member in one round trip, and stores the changed calendar. */
  private static void updateCalendar(
      Transaction transaction, Booking booking, BiConsumer<Calendar, Member> update) {
    String key = getCalendarKey(booking.item());
    transaction.getAll(key, Accounts.getMemberKey(booking.member()));
    Calendar calendar = transaction.get(key, Calendar.CODEC);
    if (calendar == null) {
      transaction.decline("item " + booking.item() + " does not exist");
      return;
    }
    Accounts.readMember(transaction, booking.member())
        .ifPresent(member -> update.accept(calendar, member));
    transaction.put(key, calendar, Calendar.CODEC);
  }

  static String getHeldDepositKey(Booking booking) {
    return Accounts.getDepositKey(booking.member()) + "/" + booking.item() + "/" + booking.day();
  }

  private static String getCalendarKey(String item) {
    return "calendar/" + item;
  }
}
