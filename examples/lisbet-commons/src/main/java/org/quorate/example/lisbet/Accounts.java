package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;

/** Members, their balances and their ledgers. */
final class Accounts {
  static final int LEDGER_PAGE_SIZE = 100;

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
      transaction.put(getMemberKey(name), new Member(name, email, 0, List.of()), Member.CODEC);
      transaction.put(emailKey, name);
    }
  }

  /**
   * Returns the invite that the sign-up service gives a member's phone. It can lower the member's
   * balance and move that amount, but can raise no balance by more.
   */
  static Invite issueInvite(CredentialIssuer issuer, String name) {
    Booking.checkName(name);
    List<Permission> permissions =
        Stream.of(
                "read:config/*",
                "read:item/*",
                "read,own:slot/*",
                "read:" + Notifications.getInboxPartition(name) + "*",
                "read,write:" + getMemberKey(name),
                "read,debit:" + getDepositKey(name),
                "credit:deposit/*",
                "read,append:ledger/" + name + "/*")
            .map(Permission::parse)
            .toList();
    return issuer.createMemberInvite(name, permissions, Duration.ofDays(30));
  }

  static void payDeposit(Transaction transaction, String name, long amount) {
    declineIfNegative(transaction, "amount", amount);
    declareBalanceChange(transaction, name);
    readMember(transaction, name)
        .ifPresent(member -> changeBalance(transaction, member, amount, "paid in"));
  }

  /** Declining also discards the caller's later writes. */
  static void declineIfNegative(Transaction transaction, String name, long amount) {
    if (amount < 0) {
      transaction.decline(name + " must not be negative, got " + amount);
    }
  }

  /** Called before the first read, this saves a round trip where the caller may write balances. */
  static void declareBalanceChange(Transaction transaction, String name) {
    transaction.declareWrites(getDepositKey(name));
  }

  /** Returns the member, or declines the transaction. */
  static Optional<Member> readMember(Transaction transaction, String name) {
    Member member = transaction.get(getMemberKey(name), Member.CODEC);
    if (member == null) {
      transaction.decline(name + " has not signed up");
    }
    return Optional.ofNullable(member);
  }

  /** Stores {@code member} with one more ledger entry. The store refuses a balance below 0. */
  static void changeBalance(Transaction transaction, Member member, long delta, String reason) {
    String name = member.name();
    int entryIndex = member.ledgerEntryCount();
    transaction.add(getDepositKey(name), delta, /* min= */ 0, /* max= */ Long.MAX_VALUE);
    transaction.append(
        getLedgerKey(name, entryIndex / LEDGER_PAGE_SIZE),
        (delta < 0 ? "" : "+") + delta + " " + reason + "\n");
    transaction.put(
        getMemberKey(name),
        new Member(name, member.email(), entryIndex + 1, member.bookings()),
        Member.CODEC);
  }

  static Optional<Account> readAccount(RecordClient client, String name) {
    Map<String, VersionedValue> records =
        client.getSnapshot(getMemberKey(name), getDepositKey(name));
    Long balance = Codec.LONG.decodeRecord(requireNonNull(records.get(getDepositKey(name))));
    return Optional.ofNullable(
            Member.CODEC.decodeRecord(requireNonNull(records.get(getMemberKey(name)))))
        .map(member -> new Account(member, balance == null ? 0 : balance));
  }

  /** Returns up to 100 entries, oldest first. */
  static List<String> readLedgerPage(RecordClient client, String name, int pageIndex) {
    String page = client.getRecord(getLedgerKey(name, pageIndex)).getString();
    return page == null ? List.of() : page.lines().toList();
  }

  static String getMemberKey(String name) {
    return "member/" + name;
  }

  static String getDepositKey(String name) {
    return "deposit/" + name;
  }

  private static String getLedgerKey(String name, int pageIndex) {
    return "ledger/" + name + "/" + pageIndex;
  }
}
