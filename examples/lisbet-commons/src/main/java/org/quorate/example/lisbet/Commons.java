package org.quorate.example.lisbet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;
import org.quorate.procedure.ProcedureRegistry;

/**
 * The rules of lending. Each item and day has one record, its <i>slot</i>. A phone may write no
 * key, and holds, books and cancels through the procedures in this package's resources.
 */
final class Commons {
  static final String SLOT_PREFIX = "slot/";
  static final List<String> PROCEDURE_NAMES = List.of("book", "hold", "cancel");

  private Commons() {}

  /** Runs on the steward's service, at its first start and after a change of a procedure. */
  static void publishProcedures(RecordClient steward) throws IOException {
    for (String name : PROCEDURE_NAMES) {
      try (InputStream file = requireNonNull(Commons.class.getResourceAsStream(name + ".json"))) {
        TransactionResult result =
            new ProcedureRegistry(steward).publishProcedure(new String(file.readAllBytes(), UTF_8));
        if (!result.isCommitted()) {
          throw new IOException("the publication of " + name + " ended as " + result);
        }
      }
    }
  }

  /** Keeps other members from a day for up to 10 minutes. A member has one hold at a time. */
  static TransactionResult holdItem(RecordClient phone, Booking booking, Duration duration) {
    return phone.callProcedure(
        "hold", createArguments(booking, Map.of("seconds", duration.toSeconds())));
  }

  /**
   * Books a day that is free or that the member holds.
   *
   * @param shown the listing that the member has agreed to. With it the node knows every key and
   *     amount before its read, which saves a round.
   */
  static TransactionResult bookItem(
      RecordClient phone, TransactionId id, Booking booking, Catalog.Item shown) {
    Map<String, Object> terms =
        Map.of("month", formatMonth(booking), "lender", shown.lender(), "deposit", shown.deposit());
    return phone.callProcedure(id, "book", createArguments(booking, terms));
  }

  /** Frees a day that has not begun, and refunds the deposit but not the fee. */
  static TransactionResult cancelBooking(RecordClient phone, Booking booking) {
    return phone.callProcedure(
        "cancel", createArguments(booking, Map.of("month", formatMonth(booking))));
  }

  /** Runs on the steward's service. Ends a loan, and refunds the deposit less {@code damageFee}. */
  static void returnItem(Transaction transaction, Booking booking, long damageFee) {
    Accounts.declareBalanceChange(transaction, booking.member());
    String heldKey = getHeldDepositKey(booking);
    transaction.declareWrites(getSlotKey(booking), Accounts.getIndexKey(booking));
    transaction.getAll(heldKey, Accounts.getMemberKey(booking.member()));
    Long heldAmount = transaction.get(heldKey, Codec.LONG);
    if (heldAmount == null) {
      transaction.decline("there is no booking of " + booking);
    } else if (damageFee < 0 || damageFee > heldAmount) {
      transaction.decline("damageFee must be between 0 and " + heldAmount + ", got " + damageFee);
    } else {
      transaction.delete(getSlotKey(booking));
      transaction.delete(Accounts.getIndexKey(booking));
      transaction.delete(heldKey);
      Accounts.creditBalance(
          transaction, booking.member(), heldAmount - damageFee, "returned " + booking);
    }
  }

  static boolean isBooked(RecordClient client, Booking booking) {
    return findBorrower(client.getRecord(getSlotKey(booking)))
        .equals(Optional.of(booking.member()));
  }

  /** Returns the member who has booked {@code slot}. A value with an expiry is only a hold. */
  static Optional<String> findBorrower(VersionedValue slot) {
    return Optional.ofNullable(JsonCodec.FIELDS.decodeRecord(slot))
        .filter(fields -> !fields.values().containsKey("expiry_ms"))
        .map(fields -> fields.getString("member"));
  }

  static String getHeldDepositKey(Booking booking) {
    return Accounts.getDepositKey(booking.member()) + "/" + booking.item() + "/" + booking.day();
  }

  static String getSlotKey(Booking booking) {
    return SLOT_PREFIX + booking.item() + "/~/" + booking.day();
  }

  /** The member is no argument: a procedure takes it from the phone's credential. */
  private static Map<String, Object> createArguments(Booking booking, Map<String, Object> others) {
    Map<String, Object> arguments = new HashMap<>(others);
    arguments.put("neighborhood", booking.item().neighborhood());
    arguments.put("item", booking.item().name());
    arguments.put("day", booking.day().toString());
    return arguments;
  }

  private static String formatMonth(Booking booking) {
    return YearMonth.from(booking.day()).toString();
  }
}
