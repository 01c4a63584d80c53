package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.YearMonth;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.StripedCounter;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;

/** Members, their balances and their ledgers. */
final class Accounts {
  static final int LEDGER_PAGE_SIZE = 100;

  /** Every booking pays into it. book.json picks the stripe. */
  static final StripedCounter FEES = new StripedCounter("fees", 16);

  /** A member's record and available balance, from one snapshot. */
  record Account(Member member, long balance) {
    int getLedgerPageCount() {
      return (member.ledgerEntryCount() + LEDGER_PAGE_SIZE - 1) / LEDGER_PAGE_SIZE;
    }
  }

  private Accounts() {}

  /** Creates a member. Reading an absent key checks it too, which makes both keys unique. */
  static void registerMember(Transaction transaction, String name, String email) {
    Booking.checkName(name);
    if (!email.matches("\\S+@\\S+")) {
      throw new IllegalArgumentException("expected an email address, got \"" + email + "\"");
    }
    String emailKey = "email/" + email.toLowerCase(Locale.ROOT);
    transaction.getAll(getMemberKey(name), emailKey);
    if (transaction.get(getMemberKey(name)).isPresent()) {
      transaction.decline("the name " + name + " is taken");
    } else if (transaction.get(emailKey).isPresent()) {
      transaction.decline(email + " has already signed up");
    } else {
      transaction.put(getMemberKey(name), new Member(email, 0), Member.CODEC);
      transaction.put(emailKey, name);
    }
  }

  /** Returns the invite that the sign-up service gives a member's phone. It can write no key. */
  static Invite issueInvite(CredentialIssuer issuer, String name) {
    Booking.checkName(name);
    List<Permission> permissions =
        Stream.concat(
                Commons.PROCEDURE_NAMES.stream().map(procedure -> "call:" + procedure),
                Stream.of(
                    "read:item/*",
                    "read:slot/*",
                    "read:" + Notifications.getInboxPartition(name) + "*",
                    "read:" + getMemberKey(name),
                    "read:ledger/" + name + "/*",
                    "read:" + getIndexPartition(name) + "*",
                    "read:" + getDepositKey(name),
                    "read:lending/" + name + "/*",
                    "read:spending/" + name + "/*"))
            .map(Permission::parse)
            .toList();
    return issuer.createMemberInvite(name, permissions, Duration.ofDays(30));
  }

  static void payDeposit(Transaction transaction, String name, long amount) {
    declineIfNegative(transaction, "amount", amount);
    declareBalanceChange(transaction, name);
    creditBalance(transaction, name, amount, "paid in");
  }

  /** Declining also discards the caller's later writes. */
  static void declineIfNegative(Transaction transaction, String name, long amount) {
    if (amount < 0) {
      transaction.decline(name + " must not be negative, got " + amount);
    }
  }

  /** Called before the first read, this saves a round trip. */
  static void declareBalanceChange(Transaction transaction, String name) {
    transaction.declareWrites(getDepositKey(name));
  }

  /** Runs on the steward's service, and adds a ledger entry. */
  static void creditBalance(Transaction transaction, String name, long amount, String reason) {
    Member member = transaction.get(getMemberKey(name), Member.CODEC);
    if (member == null) {
      transaction.decline(name + " has not signed up");
      return;
    }
    int entryIndex = member.ledgerEntryCount();
    transaction.add(getDepositKey(name), amount, /* min= */ 0, /* max= */ Long.MAX_VALUE);
    transaction.append(
        getLedgerKey(name, entryIndex / LEDGER_PAGE_SIZE), "+" + amount + " " + reason + "\n");
    transaction.put(getMemberKey(name), new Member(member.email(), entryIndex + 1), Member.CODEC);
  }

  static Optional<Account> readAccount(RecordClient client, String name) {
    Map<String, VersionedValue> records =
        client.getSnapshot(getMemberKey(name), getDepositKey(name));
    Long balance = Codec.LONG.decodeRecord(requireNonNull(records.get(getDepositKey(name))));
    return Optional.ofNullable(
            Member.CODEC.decodeRecord(requireNonNull(records.get(getMemberKey(name)))))
        .map(member -> new Account(member, balance == null ? 0 : balance));
  }

  /** Returns the fees so far. A stale snapshot delays no booking. */
  static long readFees(RecordClient client) {
    return client.withMaxStaleness(Duration.ofSeconds(5)).getSum(FEES);
  }

  /** Returns up to 100 entries, oldest first. */
  static List<String> readLedgerPage(RecordClient client, String name, int pageIndex) {
    return readLines(client, getLedgerKey(name, pageIndex));
  }

  /** Returns what the member has paid and got back for the days of {@code month}, oldest first. */
  static List<String> readSpending(RecordClient client, String name, YearMonth month) {
    return readLines(client, getSpendingKey(name, month));
  }

  /** Returns who has booked the member's items for the days of {@code month}, oldest first. */
  static List<String> readLending(RecordClient client, String name, YearMonth month) {
    return readLines(client, "lending/" + name + "/" + month);
  }

  /** Returns "my bookings". The store has no queries, so the procedures keep this index. */
  static List<String> listBookings(RecordClient client, String name) {
    return List.copyOf(
        Partitions.listValues(client, getIndexPartition(name), Codec.STRING).values());
  }

  private static List<String> readLines(RecordClient client, String key) {
    String text = client.getRecord(key).getString();
    return text == null ? List.of() : text.lines().toList();
  }

  static String getIndexKey(Booking booking) {
    return getIndexPartition(booking.member()) + booking.item() + "/" + booking.day();
  }

  static String getMemberKey(String name) {
    return "member/" + name;
  }

  static String getDepositKey(String name) {
    return "deposit/" + name;
  }

  private static String getIndexPartition(String name) {
    return "booking/" + name + "/~/";
  }

  private static String getSpendingKey(String name, YearMonth month) {
    return "spending/" + name + "/" + month;
  }

  private static String getLedgerKey(String name, int pageIndex) {
    return "ledger/" + name + "/" + pageIndex;
  }
}
