package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.ChangeEvent;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.OwnedValue;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.Transaction;
import org.quorate.client.TransactionFunction;
import org.quorate.client.http.FallbackClient;
import org.quorate.example.lisbet.Catalog.Item;
import org.quorate.example.lisbet.Catalog.Price;
import org.quorate.testcluster.TestCluster;

@Timeout(120)
class CommonsTest {
  private static final ItemId DRILL = new ItemId("elm", "drill");
  private static final Item ITEM = new Item("lisbet", 20);
  private static final Price PRICE = new Price(20, /* fee= */ 0);
  private static final Booking BOOKING = new Booking("ada", DRILL, LocalDate.of(2030, 6, 1));

  @TempDir Path directory;
  private TestCluster cluster;
  private QuorateClient client;
  private QuorateClient ada;

  @BeforeEach
  void bookDrill() throws IOException {
    cluster = TestCluster.start(1);
    client = cluster.connectClient();
    commitTransaction(transaction -> Catalog.addItem(transaction, DRILL, ITEM));
    ada = addMember("ada");
    commitTransaction(ada, transaction -> Commons.bookItem(transaction, BOOKING, PRICE));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void refusesWholeBookingWhenBalanceIsBelowDeposit() {
    Booking nextDay = new Booking("ada", DRILL, BOOKING.day().plusDays(1));

    assertThat(
            expectRefusal(ada, transaction -> Commons.bookItem(transaction, nextDay, PRICE)).kind())
        .isEqualTo(RefusalKind.BELOW_MINIMUM);
    assertThat(Commons.isBooked(client, nextDay)).isFalse();
    assertThat(Accounts.listBookings(ada, "ada")).containsExactly(BOOKING.toString());
    assertThat(Accounts.readSpending(ada, "ada", YearMonth.from(BOOKING.day())))
        .containsExactly("-20 booked " + BOOKING);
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
  void refundsOnlyWhatModifiedAppHasPaid() {
    Booking nextDay = new Booking("ada", DRILL, BOOKING.day().plusDays(1));
    commitTransaction(ada, transaction -> Commons.bookItem(transaction, nextDay, new Price(1, 0)));

    commitTransaction(transaction -> Commons.cancelBooking(transaction, nextDay));

    assertThat(readAccount("ada").balance()).isEqualTo(10);
  }

  @Test
  void memberCannotOverwriteOrDeleteAnotherMembersBooking() throws IOException {
    QuorateClient ben = addMember("ben");
    String slotKey = Commons.getSlotKey(BOOKING);
    List<TransactionFunction> attempts =
        List.of(
            transaction -> transaction.put(slotKey, OwnedValue.encodeValue("ben", null, "")),
            transaction -> transaction.delete(slotKey));

    assertThat(attempts)
        .extracting(attempt -> expectRefusal(ben, attempt).kind())
        .containsOnly(RefusalKind.OWNED_BY_OTHER);
    assertThat(Commons.isBooked(ben, BOOKING)).isTrue();
  }

  @Test
  void declinesSecondBookingOrHoldOfOwnBooking() {
    commitTransaction(transaction -> Accounts.payDeposit(transaction, "ada", 30));
    List<TransactionFunction> attempts =
        List.of(
            transaction -> Commons.bookItem(transaction, BOOKING, PRICE),
            transaction -> Commons.holdItem(transaction, BOOKING, Duration.ofMinutes(10)));

    assertThat(attempts)
        .extracting(attempt -> expectRefusal(ada, attempt).detail())
        .containsOnly("ada has elm/drill on 2030-06-01");
  }

  @Test
  void freesCancelledDayForAnotherMember() throws IOException {
    Booking rival = new Booking("ben", DRILL, BOOKING.day());
    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    commitTransaction(addMember("ben"), transaction -> Commons.bookItem(transaction, rival, PRICE));

    assertThat(Commons.isBooked(client, rival)).isTrue();
  }

  @Test
  void declinesNegativeAmounts() {
    Booking nextDay = new Booking("ada", DRILL, BOOKING.day().plusDays(1));
    List<TransactionFunction> attempts =
        List.of(
            transaction ->
                Catalog.addItem(transaction, new ItemId("elm", "saw"), new Item("lisbet", -20)),
            transaction -> Catalog.setFee(transaction, -1),
            transaction -> Commons.bookItem(transaction, nextDay, new Price(20, -15)),
            transaction -> Commons.bookItem(transaction, nextDay, new Price(-15, 0)),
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
    assertThat(Accounts.listBookings(ada, "ada")).isEmpty();
  }

  @Test
  void keepsDamageFeeOnReturn() {
    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 5));

    assertThat(readAccount("ada").balance()).isEqualTo(25);
    assertThat(Accounts.readLedgerPage(ada, "ada", 0))
        .containsExactly("+30 paid in", "+15 returned " + BOOKING);
  }

  /** Each write may be refused. None that commits may redirect or block the steward's refund. */
  @ParameterizedTest
  @ValueSource(strings = {"ben ada@example.org 0\n", "unparsable"})
  void returnIgnoresRecordsOfModifiedApp(String forgedValue) throws IOException {
    addMember("ben");
    Accounts.Account expectedAccount = readAccount("ben");
    for (String key : List.of("member/ada", "booking/ada/~/elm/drill/2030-06-01")) {
      ada.runTransaction(transaction -> transaction.put(key, forgedValue));
    }
    for (String key : List.of("ledger/ada/0", "spending/ada/2030-06")) {
      String value = requireNonNullElse(client.getRecord(key).getString(), "");
      String padding = "x".repeat(Limits.MAX_VALUE_BYTES - value.length());
      ada.runTransaction(transaction -> transaction.append(key, padding));
    }

    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 5));

    assertThat(readAccount("ben")).isEqualTo(expectedAccount);
    assertThat(readAccount("ada").balance()).isEqualTo(25);
  }

  @Test
  void chargesDamageFeeAfterMemberHasDeletedSlot() throws IOException {
    Booking rival = new Booking("ben", DRILL, BOOKING.day());
    commitTransaction(ada, transaction -> transaction.delete(Commons.getSlotKey(BOOKING)));
    commitTransaction(addMember("ben"), transaction -> Commons.bookItem(transaction, rival, PRICE));

    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 20));

    assertThat(expectRefusal(transaction -> Commons.cancelBooking(transaction, BOOKING)).reason())
        .isEqualTo(RefusalReason.DECLINED);
    assertThat(readAccount("ada").balance()).isEqualTo(10);
    assertThat(Commons.isBooked(client, rival)).isTrue();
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
    for (int index = 1; index < Accounts.LEDGER_PAGE_SIZE; index++) {
      commitTransaction(transaction -> Accounts.payDeposit(transaction, "ada", 1));
    }

    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    assertThat(readAccount("ada").getLedgerPageCount()).isEqualTo(2);
    assertThat(Accounts.readLedgerPage(client, "ada", 1))
        .containsExactly("+20 cancelled " + BOOKING);
  }

  @Test
  void keepsHeldDayForItsMember() throws IOException {
    QuorateClient ben = addMember("ben");
    Booking held = new Booking("ben", DRILL, BOOKING.day().plusDays(1));
    Booking rival = new Booking("ada", DRILL, held.day());

    commitTransaction(
        ben, transaction -> Commons.holdItem(transaction, held, Duration.ofMinutes(10)));

    assertThat(Commons.isBooked(client, held)).isFalse();
    assertThat(
            expectRefusal(ada, transaction -> Commons.bookItem(transaction, rival, PRICE)).detail())
        .startsWith("ben has elm/drill");
    assertThat(
            expectRefusal(ada, transaction -> transaction.delete(Commons.getSlotKey(held))).kind())
        .isEqualTo(RefusalKind.OWNED_BY_OTHER);
    commitTransaction(ben, transaction -> Commons.bookItem(transaction, held, PRICE));
    assertThat(Commons.isBooked(client, held)).isTrue();
  }

  @Test
  void booksDayWhoseHoldHasExpired() throws Exception {
    QuorateClient ben = addMember("ben");
    Booking held = new Booking("ada", DRILL, BOOKING.day().plusDays(1));
    Booking rival = new Booking("ben", DRILL, held.day());
    commitTransaction(
        ada, transaction -> Commons.holdItem(transaction, held, Duration.ofSeconds(1)));
    Instant afterExpiry = ada.getNetworkTime().plusSeconds(2);
    waitUntil(() -> ben.getNetworkTime().isAfter(afterExpiry));

    commitTransaction(ben, transaction -> Commons.bookItem(transaction, rival, PRICE));

    assertThat(
            expectRefusal(ada, transaction -> Commons.bookItem(transaction, held, PRICE)).detail())
        .startsWith("ben has elm/drill");
  }

  @Test
  void listsEveryPageOfOneNeighborhood() {
    Map<String, Item> expectedItems = new HashMap<>(Map.of("drill", ITEM));
    while (expectedItems.size() <= Limits.MAX_PAGE_RECORD_COUNT) {
      List<String> names =
          IntStream.range(expectedItems.size(), expectedItems.size() + 50)
              .mapToObj(index -> "saw-" + index)
              .toList();
      commitTransaction(
          transaction ->
              names.forEach(name -> transaction.put("item/elm/~/" + name, ITEM, Item.CODEC)));
      names.forEach(name -> expectedItems.put(name, ITEM));
    }
    commitTransaction(transaction -> Catalog.addItem(transaction, new ItemId("oak", "tent"), ITEM));

    assertThat(Catalog.listItems(ada, "elm")).isEqualTo(expectedItems);
    assertThat(Catalog.listItems(ada, "oak")).containsOnlyKeys("tent");
  }

  @Test
  void notifiesLenderOfBookingAndCancellation() throws Exception {
    QuorateClient lender = addMember("lisbet");
    waitUntil(() -> !pollInbox(lender).isEmpty());
    List<String> firstInbox = pollInbox(lender);
    assertThat(firstInbox).containsExactly("ada has booked elm/drill on 2030-06-01");

    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    waitUntil(() -> !pollInbox(lender).equals(firstInbox));
    assertThat(pollInbox(lender)).containsExactly("elm/drill on 2030-06-01 is no longer booked");
  }

  @Test
  void writesNoSecondNotificationAfterLosingCursor() throws Exception {
    waitUntil(() -> !pollInbox(client).isEmpty());

    Files.delete(directory.resolve("cursor"));

    assertThat(pollInbox(client)).hasSize(1);
    assertThat(client.getRecord("inbox/lisbet/~/elm/drill on 2030-06-01").getVersion())
        .isEqualTo(1);
  }

  /** The state after a revival has lost the creation of a slot, or a notification. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildsInboxAfterResetOrWithoutCursor(boolean hasCursor) throws Exception {
    waitUntil(() -> !pollInbox(client).isEmpty());
    commitTransaction(
        transaction -> {
          transaction.delete("inbox/lisbet/~/elm/drill on 2030-06-01");
          transaction.put("inbox/lisbet/~/elm/saw on 2030-06-02", "ada has booked the saw");
        });
    assertThat(Notifications.readInbox(client, "lisbet")).containsExactly("ada has booked the saw");
    if (!hasCursor) {
      Files.delete(directory.resolve("cursor"));
    }

    Notifications.pollChanges(createClientWithResetFeed(), directory.resolve("cursor"));

    assertThat(Notifications.readInbox(client, "lisbet"))
        .containsExactly(
            "ada has booked elm/drill on 2030-06-01", "elm/saw on 2030-06-02 is no longer booked");
  }

  @Test
  void notifiesOfCancellationAfterResetThatLostSlotIndex() throws Exception {
    waitUntil(() -> !pollInbox(client).isEmpty());
    ChangeEvent event = new ChangeEvent(ChangeEvent.Kind.KEY, Commons.getSlotKey(BOOKING));
    commitTransaction(transaction -> transaction.delete("slot-key/" + event.computeKeyDigest()));

    Notifications.pollChanges(createClientWithResetFeed(), directory.resolve("cursor"));
    commitTransaction(transaction -> Commons.cancelBooking(transaction, BOOKING));

    waitUntil(() -> pollInbox(client).contains("elm/drill on 2030-06-01 is no longer booked"));
  }

  @Test
  void sendsNoNotificationForHoldsOrInvalidSlots() throws Exception {
    Booking held = new Booking("ada", DRILL, BOOKING.day().plusDays(1));
    commitTransaction(
        ada,
        transaction -> {
          Commons.holdItem(transaction, held, Duration.ofMinutes(10));
          transaction.put("slot/malformed", "ada");
          transaction.put("slot/elm/absent/~/2030-06-01", "ada");
          transaction.put("slot/elm/drill/~/2030-06-03", "ada");
        });

    waitUntil(() -> pollInbox(client).size() >= 2);

    assertThat(pollInbox(client))
        .containsExactly(
            "ada has booked elm/drill on 2030-06-01", "ada has booked elm/drill on 2030-06-03");
  }

  @Test
  void listsAndBooksThroughGatewayWhenUdpIsBlocked() throws IOException {
    addMember("ben");
    Booking nextDay = new Booking("ben", DRILL, BOOKING.day().plusDays(1));
    try (FallbackClient ben =
        FallbackClient.connect(issueInvite("ben"), List.of(cluster.startGateway()))) {
      assertThat(Commons.isBooked(ben, BOOKING)).isTrue();
      cluster.setUdpBlocked(true);
      assertThat(Catalog.listItems(ben, "elm")).containsOnlyKeys("drill");
      commitTransaction(ben, transaction -> Commons.bookItem(transaction, nextDay, PRICE));

      assertThat(ben.isUsingGateway()).isTrue();
      assertThat(
              expectRefusal(ben, transaction -> transaction.delete(Commons.getSlotKey(BOOKING)))
                  .kind())
          .isEqualTo(RefusalKind.OWNED_BY_OTHER);
    }
    assertThat(Commons.isBooked(client, nextDay)).isTrue();
    assertThat(readAccount("ben").balance()).isEqualTo(10);
  }

  @Test
  void phoneBooksAfterRestoreAndKeepsConvertedInvite() throws IOException {
    addMember("ben");
    Invite invite = issueInvite("ben");
    Booking nextDay = new Booking("ben", DRILL, BOOKING.day().plusDays(1));
    cluster.restoreNetwork();

    new Phone(InputStream.nullInputStream())
        .runApp(invite, directory, List.of(cluster.startGateway()), nextDay);
    assertThat(Commons.isBooked(cluster.connectClient(), nextDay)).isTrue();

    Path convertedFile = directory.resolve("converted-invite");
    FileTime conversionTime = Files.getLastModifiedTime(convertedFile);
    new Phone(InputStream.nullInputStream())
        .runApp(invite, directory, List.of(cluster.startGateway()), nextDay);
    assertThat(Files.getLastModifiedTime(convertedFile)).isEqualTo(conversionTime);
  }

  @Test
  void commitsConcurrentBookingsThatShareFee() throws IOException {
    commitTransaction(transaction -> Catalog.setFee(transaction, 3));
    List<String> names = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    Map<String, QuorateClient> phones = new HashMap<>();
    for (String name : names) {
      phones.put(name, addMember(name));
      commitTransaction(transaction -> Catalog.addItem(transaction, new ItemId("elm", name), ITEM));
    }

    List<CompletableFuture<TransactionResult>> results = new ArrayList<>();
    for (String name : names) {
      QuorateClient phone = requireNonNull(phones.get(name));
      Booking booking = new Booking(name, new ItemId("elm", name), BOOKING.day());
      Price price = Catalog.readPrice(phone, booking.item()).orElseThrow();
      results.add(
          phone.runTransactionAsync(
              phone.createTransactionId(),
              transaction -> Commons.bookItem(transaction, booking, price)));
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
    return cluster.connectClient(issueInvite(name), ClientOptions.DEFAULT);
  }

  private Invite issueInvite(String name) {
    return Accounts.issueInvite(new CredentialIssuer(cluster.getInvite()), name);
  }

  private List<String> pollInbox(RecordClient reader) throws IOException {
    Notifications.pollChanges(client, directory.resolve("cursor"));
    return Notifications.readInbox(reader, "lisbet");
  }

  /** Returns a client whose polls with a cursor report only the reset of a shard with no slot. */
  @SuppressWarnings("unchecked")
  private RecordClient createClientWithResetFeed() {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("readChanges") && arguments[0] != null) {
            ((Consumer<ChangeEvent>) arguments[2])
                .accept(new ChangeEvent(ChangeEvent.Kind.RESET, "0"));
            return arguments[0];
          }
          return method.invoke(client, arguments);
        };
    return (RecordClient)
        Proxy.newProxyInstance(
            RecordClient.class.getClassLoader(), new Class<?>[] {RecordClient.class}, handler);
  }

  /** Polls until the test's timeout. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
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

  private static void commitTransaction(RecordClient caller, TransactionFunction function) {
    assertThat(caller.runTransaction(function)).isInstanceOf(TransactionResult.Committed.class);
  }

  private TransactionResult.Refused expectRefusal(TransactionFunction function) {
    return expectRefusal(client, function);
  }

  private static TransactionResult.Refused expectRefusal(
      RecordClient caller, TransactionFunction function) {
    return assertInstanceOf(TransactionResult.Refused.class, caller.runTransaction(function));
  }
}
