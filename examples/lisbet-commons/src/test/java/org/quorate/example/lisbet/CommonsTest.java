package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;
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
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.http.FallbackClient;
import org.quorate.example.lisbet.Catalog.Item;
import org.quorate.testcluster.TestCluster;

@Timeout(120)
class CommonsTest {
  private static final ItemId DRILL = new ItemId("elm", "drill");
  private static final Item ITEM = new Item("lisbet", 20);
  private static final Booking BOOKING = new Booking("ada", DRILL, LocalDate.of(2030, 6, 1));
  private static final Booking NEXT_DAY = new Booking("ada", DRILL, BOOKING.day().plusDays(1));
  private static final YearMonth MONTH = YearMonth.from(BOOKING.day());
  private static final Duration HOLD = Duration.ofMinutes(10);

  @TempDir Path directory;
  private TestCluster cluster;
  private QuorateClient client;
  private QuorateClient ada;

  @BeforeEach
  void bookDrill() throws IOException {
    cluster = TestCluster.start(1);
    client = cluster.connectClient();
    Commons.publishProcedures(client);
    commitTransaction(transaction -> Catalog.addItem(transaction, DRILL, ITEM));
    ada = addMember("ada");
    assertCommitted(bookItem(ada, BOOKING));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void bookingPaysFeeAndWritesBothLedgers() throws IOException {
    assertThat(readAccount("ada").balance()).isEqualTo(9);
    assertThat(client.getSum(Accounts.FEES)).isEqualTo(1);
    assertThat(Accounts.readLending(addMember("lisbet"), "lisbet", MONTH))
        .containsExactly("ada booked elm/drill on 2030-06-01");
  }

  @Test
  void refusesWholeBookingWhenBalanceIsBelowDeposit() {
    assertThat(getRefusal(bookItem(ada, NEXT_DAY)).kind()).isEqualTo(RefusalKind.BELOW_MINIMUM);

    assertThat(Commons.isBooked(client, NEXT_DAY)).isFalse();
    assertThat(Accounts.listBookings(ada, "ada")).containsExactly(BOOKING.toString());
    assertThat(Accounts.readSpending(ada, "ada", MONTH))
        .containsExactly("-21 booked elm/drill on 2030-06-01");
    assertThat(Accounts.readLending(client, "lisbet", MONTH)).hasSize(1);
  }

  @Test
  void modifiedAppCanWriteNoKey() {
    for (String key :
        List.of(
            "deposit/ada",
            "deposit/ada/elm/drill/2030-06-01",
            "slot/elm/drill/~/2030-06-01",
            "slot/elm/drill/~/2030-06-02",
            "hold/ada",
            "booking/ada/~/elm/drill/2030-06-02",
            "spending/ada/2030-06",
            "lending/lisbet/2030-06",
            "member/ada",
            "item/elm/~/drill")) {
      List<TransactionFunction> attempts =
          List.of(
              transaction -> transaction.put(key, "900"),
              transaction -> transaction.delete(key),
              transaction -> transaction.add(key, 1),
              transaction -> transaction.add(key, -1),
              transaction -> transaction.append(key, "0"));

      assertThat(attempts)
          .extracting(attempt -> getRefusal(ada.runTransaction(attempt)).reason())
          .containsOnly(RefusalReason.FORBIDDEN);
    }
  }

  @Test
  void modifiedAppCannotChooseItsTerms() {
    Booking absent = new Booking("ada", new ItemId("elm", "absent"), BOOKING.day());
    Booking past = new Booking("ada", DRILL, LocalDate.of(2020, 1, 1));

    List<TransactionResult> results =
        List.of(
            Commons.bookItem(ada, ada.createTransactionId(), NEXT_DAY, new Item("lisbet", 1)),
            Commons.bookItem(ada, ada.createTransactionId(), NEXT_DAY, new Item("ada", 20)),
            bookItem(ada, absent),
            bookItem(ada, past),
            Commons.cancelBooking(ada, past));

    assertThat(results)
        .extracting(result -> getRefusal(result).requirement())
        .containsExactly(
            "listing_changed", "listing_changed", "unknown_item", "invalid_day", "too_late");
    assertThat(getRefusal(Commons.holdItem(ada, NEXT_DAY, Duration.ofDays(3_650))).key())
        .isEqualTo("seconds");
  }

  @Test
  void memberCannotTakeOrCancelAnotherMembersBooking() throws IOException {
    QuorateClient ben = addMember("ben");

    assertThat(getRefusal(bookItem(ben, BOOKING)).requirement()).isEqualTo("taken");
    assertThat(getRefusal(Commons.cancelBooking(ben, BOOKING)).requirement())
        .isEqualTo("not_booked");
    assertThat(Commons.isBooked(ben, BOOKING)).isTrue();
  }

  @Test
  void declinesSecondBookingOrHoldOfOwnBooking() {
    commitTransaction(transaction -> Accounts.payDeposit(transaction, "ada", 30));

    assertThat(List.of(bookItem(ada, BOOKING), Commons.holdItem(ada, BOOKING, HOLD)))
        .extracting(result -> getRefusal(result).requirement())
        .containsOnly("taken");
  }

  @Test
  void freesCancelledDayForAnotherMember() throws IOException {
    Booking rival = new Booking("ben", DRILL, BOOKING.day());
    assertCommitted(Commons.cancelBooking(ada, BOOKING));

    assertCommitted(bookItem(addMember("ben"), rival));

    assertThat(Commons.isBooked(client, rival)).isTrue();
  }

  @Test
  void declinesNegativeAmounts() {
    List<TransactionFunction> attempts =
        List.of(
            transaction ->
                Catalog.addItem(transaction, new ItemId("elm", "saw"), new Item("lisbet", -20)),
            transaction -> Accounts.payDeposit(transaction, "ada", -5));

    assertThat(attempts)
        .extracting(attempt -> expectRefusal(attempt).detail())
        .allMatch(detail -> detail.contains("must not be negative"));
    assertThat(readAccount("ada").balance()).isEqualTo(9);
  }

  @Test
  void refundsCancelledBookingOnce() {
    assertCommitted(Commons.cancelBooking(ada, BOOKING));

    assertThat(getRefusal(Commons.cancelBooking(ada, BOOKING)).requirement())
        .isEqualTo("not_booked");
    assertThat(expectRefusal(transaction -> Commons.returnItem(transaction, BOOKING, 0)).reason())
        .isEqualTo(RefusalReason.DECLINED);
    assertThat(Commons.isBooked(client, BOOKING)).isFalse();
    assertThat(readAccount("ada").balance()).isEqualTo(29);
    assertThat(Accounts.listBookings(ada, "ada")).isEmpty();
  }

  @Test
  void keepsDamageFeeOnReturn() {
    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 5));

    assertThat(readAccount("ada").balance()).isEqualTo(24);
    assertThat(Accounts.readLedgerPage(ada, "ada", 0))
        .containsExactly("+30 paid in", "+15 returned " + BOOKING);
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
  void returnsItemWhenLedgerPageIsFull() {
    for (int index = 1; index < Accounts.LEDGER_PAGE_SIZE; index++) {
      commitTransaction(transaction -> Accounts.payDeposit(transaction, "ada", 1));
    }

    commitTransaction(transaction -> Commons.returnItem(transaction, BOOKING, 0));

    assertThat(readAccount("ada").getLedgerPageCount()).isEqualTo(2);
    assertThat(Accounts.readLedgerPage(client, "ada", 1))
        .containsExactly("+20 returned " + BOOKING);
  }

  @Test
  void keepsOneHeldDayForItsMember() throws IOException {
    QuorateClient ben = addMember("ben");
    Booking held = new Booking("ben", DRILL, NEXT_DAY.day());
    Booking later = new Booking("ben", DRILL, held.day().plusDays(1));

    assertCommitted(Commons.holdItem(ben, held, HOLD));

    assertThat(Commons.isBooked(client, held)).isFalse();
    assertThat(getRefusal(bookItem(ada, NEXT_DAY)).requirement()).isEqualTo("taken");
    assertThat(getRefusal(Commons.holdItem(ben, later, HOLD)).requirement())
        .isEqualTo("other_hold");
    assertCommitted(bookItem(ben, held));
    assertThat(Commons.isBooked(client, held)).isTrue();
    assertCommitted(Commons.holdItem(ben, later, HOLD));
  }

  @Test
  void booksDayWhoseHoldHasExpired() throws Exception {
    QuorateClient ben = addMember("ben");
    assertCommitted(Commons.holdItem(ada, NEXT_DAY, Duration.ofSeconds(1)));
    Instant afterExpiry = ada.getNetworkTime().plusSeconds(2);
    waitUntil(() -> ben.getNetworkTime().isAfter(afterExpiry));

    assertCommitted(bookItem(ben, new Booking("ben", DRILL, NEXT_DAY.day())));

    assertThat(getRefusal(bookItem(ada, NEXT_DAY)).requirement()).isEqualTo("taken");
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

    assertCommitted(Commons.cancelBooking(ada, BOOKING));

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
    assertCommitted(Commons.cancelBooking(ada, BOOKING));

    waitUntil(() -> pollInbox(client).contains("elm/drill on 2030-06-01 is no longer booked"));
  }

  @Test
  void sendsNoNotificationForHolds() throws Exception {
    assertCommitted(Commons.holdItem(ada, NEXT_DAY, HOLD));
    assertCommitted(
        bookItem(addMember("ben"), new Booking("ben", DRILL, NEXT_DAY.day().plusDays(1))));

    waitUntil(() -> pollInbox(client).size() >= 2);

    assertThat(pollInbox(client))
        .containsExactly(
            "ada has booked elm/drill on 2030-06-01", "ben has booked elm/drill on 2030-06-03");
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
      assertCommitted(bookItem(ben, nextDay));

      assertThat(ben.isUsingGateway()).isTrue();
      assertThat(getRefusal(bookItem(ben, BOOKING)).requirement()).isEqualTo("taken");
    }
    assertThat(Commons.isBooked(client, nextDay)).isTrue();
    assertThat(readAccount("ben").balance()).isEqualTo(9);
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
      results.add(
          CompletableFuture.supplyAsync(
              () -> bookItem(phone, booking), task -> new Thread(task).start()));
    }

    assertThat(results).allMatch(result -> result.join().isCommitted());
    assertThat(names).allMatch(name -> readAccount(name).balance() == 9);
    assertThat(client.getSum(Accounts.FEES)).isEqualTo(41);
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

  private static TransactionResult bookItem(RecordClient phone, Booking booking) {
    return Commons.bookItem(phone, phone.createTransactionId(), booking, ITEM);
  }

  private Accounts.Account readAccount(String name) {
    return Accounts.readAccount(client, name).orElseThrow();
  }

  private void commitTransaction(TransactionFunction function) {
    assertCommitted(client.runTransaction(function));
  }

  private static void assertCommitted(TransactionResult result) {
    assertThat(result).isInstanceOf(TransactionResult.Committed.class);
  }

  private TransactionResult.Refused expectRefusal(TransactionFunction function) {
    return getRefusal(client.runTransaction(function));
  }

  private static TransactionResult.Refused getRefusal(TransactionResult result) {
    return assertInstanceOf(TransactionResult.Refused.class, result);
  }
}
