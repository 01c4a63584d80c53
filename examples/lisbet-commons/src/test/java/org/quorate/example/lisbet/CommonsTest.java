package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.Transaction;
import org.quorate.client.TransactionFunction;
import org.quorate.testcluster.TestCluster;

class CommonsTest {
  private static final Booking BOOKING = new Booking("ada", "drill", LocalDate.of(2030, 6, 1));

  private TestCluster cluster;
  private QuorateClient client;
  private QuorateClient ada;

  @BeforeEach
  void bookDrill() throws IOException {
    cluster = TestCluster.start(1);
    client = cluster.connectClient();
    commitTransaction(transaction -> Commons.addItem(transaction, "drill", 20));
    ada = addMember("ada");
    commitTransaction(ada, transaction -> Commons.bookItem(transaction, BOOKING, /* fee= */ 0));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesWholeBookingWhenBalanceIsBelowDeposit() {
    Booking nextDay = new Booking("ada", "drill", BOOKING.day().plusDays(1));

    assertThat(expectRefusal(ada, transaction -> Commons.bookItem(transaction, nextDay, 0)).kind())
        .isEqualTo(RefusalKind.BELOW_MINIMUM);
    assertThat(Commons.isBooked(client, nextDay)).isFalse();
    assertThat(readAccount("ada").member().bookings()).containsExactly(BOOKING);
    assertThat(Accounts.readLedgerPage(client, "ada", 0)).hasSize(2);
  }

  @Test
  void memberCannotRaiseOwnDeposit() throws IOException {
    addMember("ben");
    List<TransactionFunction> attempts =
        List.of(
            transaction -> transaction.put("deposit/ada", "900"),
            transaction -> Accounts.payDeposit(transaction, "ada", 900),
            transaction -> {
              transaction.add("deposit/ada", 880, 0, Long.MAX_VALUE);
              transaction.add("deposit/ada/drill/later", 20, 0, Long.MAX_VALUE);
            },
            transaction -> Commons.cancelBooking(transaction, BOOKING),
            transaction -> transferToAda(transaction, "deposit/ben"),
            transaction -> transferToAda(transaction, Commons.getHeldDepositKey(BOOKING)));

    assertThat(attempts)
        .extracting(attempt -> expectRefusal(ada, attempt).reason())
        .containsOnly(RefusalReason.FORBIDDEN);
    assertThat(Accounts.readAccount(ada, "ada").orElseThrow().balance()).isEqualTo(10);
  }

  @Test
  void refundIgnoresDepositThatMemberWroteIntoCalendar() {
    commitTransaction(
        ada,
        transaction -> {
          Calendar calendar = requireNonNull(transaction.get("calendar/drill", Calendar.CODEC));
          transaction.put(
              "calendar/drill", new Calendar(900, calendar.reservationsByDay()), Calendar.CODEC);
        });

    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    assertThat(readAccount("ada").balance()).isEqualTo(30);
  }

  @Test
  void declinesNegativeAmounts() {
    Booking nextDay = new Booking("ada", "drill", BOOKING.day().plusDays(1));
    List<TransactionFunction> attempts =
        List.of(
            transaction -> Commons.addItem(transaction, "saw", -20),
            transaction -> Commons.setFee(transaction, -1),
            transaction -> Commons.bookItem(transaction, nextDay, /* fee= */ -15),
            transaction -> Accounts.payDeposit(transaction, "ada", -5));

    assertThat(attempts)
        .extracting(attempt -> expectRefusal(attempt).detail())
        .allMatch(detail -> detail.contains("must not be negative"));
    assertThat(readAccount("ada").balance()).isEqualTo(10);
  }

  @Test
  void refundsCancelledBookingOnce() {
    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    assertThat(expectRefusal(transaction -> Commons.cancelBooking(transaction, BOOKING)).reason())
        .isEqualTo(RefusalReason.DECLINED);
    assertThat(Commons.isBooked(client, BOOKING)).isFalse();
    assertThat(readAccount("ada").balance()).isEqualTo(30);
    assertThat(readAccount("ada").member().bookings()).isEmpty();
  }

  @Test
  void keepsDamageFeeOnReturn() {
    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 5));

    assertThat(readAccount("ada").balance()).isEqualTo(25);
    assertThat(Accounts.readLedgerPage(client, "ada", 0))
        .containsExactly("+30 paid in", "-20 booked " + BOOKING, "+15 returned " + BOOKING);
  }

  @Test
  void keepsNamesAndEmailAddressesUnique() {
    assertThat(
            expectRefusal(
                    transaction -> Accounts.registerMember(transaction, "ada", "new@example.org"))
                .detail())
        .contains("is taken");
    assertThat(
            expectRefusal(
                    transaction -> Accounts.registerMember(transaction, "eve", "Ada@example.org"))
                .detail())
        .contains("already signed up");
    assertThat(Accounts.readAccount(client, "eve")).isEmpty();
  }

  @Test
  void cancelsBookingWhenLedgerPageIsFull() {
    for (int index = 2; index < Accounts.LEDGER_PAGE_SIZE; index++) {
      commitTransaction(transaction -> Accounts.payDeposit(transaction, "ada", 1));
    }

    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    assertThat(readAccount("ada").getLedgerPageCount()).isEqualTo(2);
    assertThat(Accounts.readLedgerPage(client, "ada", 1))
        .containsExactly("+20 cancelled " + BOOKING);
  }

  @Test
  void keepsHeldDayForItsMemberUntilHoldExpires() throws IOException {
    QuorateClient ben = addMember("ben");
    Booking held = new Booking("ada", "drill", BOOKING.day().plusDays(1));
    TransactionFunction bookForRival =
        transaction -> Commons.bookItem(transaction, new Booking("ben", "drill", held.day()), 0);

    commitTransaction(
        ada, transaction -> Commons.holdItem(transaction, held, Duration.ofMinutes(10)));
    assertThat(expectRefusal(ben, bookForRival).detail()).startsWith("ada has drill");

    commitTransaction(
        ada, transaction -> Commons.holdItem(transaction, held, Duration.ofSeconds(-1)));
    commitTransaction(ben, bookForRival);
  }

  @Test
  void commitsConcurrentBookingsThatShareFee() throws IOException {
    commitTransaction(transaction -> Commons.setFee(transaction, 3));
    List<String> names = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    Map<String, QuorateClient> phones = new HashMap<>();
    for (String name : names) {
      phones.put(name, addMember(name));
      commitTransaction(transaction -> Commons.addItem(transaction, name, 20));
    }

    List<CompletableFuture<TransactionResult>> results = new ArrayList<>();
    for (String name : names) {
      QuorateClient phone = requireNonNull(phones.get(name));
      long fee = Commons.readFee(phone);
      Booking booking = new Booking(name, name, BOOKING.day());
      results.add(
          phone.runTransactionAsync(
              phone.createTransactionId(),
              transaction -> Commons.bookItem(transaction, booking, fee)));
    }

    assertThat(results).allMatch(result -> result.join().isCommitted());
    assertThat(names).allMatch(name -> readAccount(name).balance() == 7);
    assertThat(client.getRecord("config/fee").getVersion()).isEqualTo(1);
  }

  /** Signs a member up, and returns a client with its credential. */
  private QuorateClient addMember(String name) throws IOException {
    commitTransaction(
        transaction -> Accounts.registerMember(transaction, name, name + "@example.org"));
    commitTransaction(transaction -> Accounts.payDeposit(transaction, name, 30));
    return cluster.connectClient(
        Accounts.issueInvite(new CredentialIssuer(cluster.getInvite()), name),
        ClientOptions.DEFAULT);
  }

  private static void transferToAda(Transaction transaction, String sourceKey) {
    transaction.add(sourceKey, -5, 0, Long.MAX_VALUE);
    transaction.add("deposit/ada", 5, 0, Long.MAX_VALUE);
  }

  private Accounts.Account readAccount(String name) {
    return Accounts.readAccount(client, name).orElseThrow();
  }

  private void commitTransaction(TransactionFunction function) {
    commitTransaction(client, function);
  }

  private static void commitTransaction(QuorateClient caller, TransactionFunction function) {
    assertThat(caller.runTransaction(function)).isInstanceOf(TransactionResult.Committed.class);
  }

  private TransactionResult.Refused expectRefusal(TransactionFunction function) {
    return expectRefusal(client, function);
  }

  private static TransactionResult.Refused expectRefusal(
      QuorateClient caller, TransactionFunction function) {
    return assertInstanceOf(TransactionResult.Refused.class, caller.runTransaction(function));
  }
}
