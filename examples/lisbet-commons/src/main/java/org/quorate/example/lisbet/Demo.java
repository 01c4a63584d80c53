package org.quorate.example.lisbet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.quorate.api.Invite;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransactionFunction;
import org.quorate.testcluster.TestCluster;

/** Runs the app on three local nodes, and throws if any result differs from the expected one. */
public final class Demo {
  private static final LocalDate DAY = LocalDate.of(2030, 6, 1);

  private static final ItemId DRILL = new ItemId("elm", "drill");
  private static final ItemId LADDER = new ItemId("elm", "ladder");
  private static final List<String> MEMBER_NAMES = List.of("ada", "ben", "lisbet");

  private final TestCluster cluster;

  /** The steward's service, which has the full invite. */
  private final QuorateClient client;

  private final URI gateway;
  private final Path stateDirectory;
  private final Map<String, Invite> invitesByName = new HashMap<>();

  private Demo(TestCluster cluster, Path stateDirectory) throws IOException {
    this.cluster = cluster;
    this.client = cluster.connectClient();
    this.gateway = cluster.startGateway();
    this.stateDirectory = stateDirectory;
  }

  /**
   * Runs the demo.
   *
   * @param arguments an empty directory for the phone's outbox and the feed's cursor
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    System.out.println("Starting 3 nodes and a gateway.");
    try (TestCluster cluster = TestCluster.start(3)) {
      new Demo(cluster, Path.of(arguments[0])).runSteps();
    }
  }

  private void runSteps() throws IOException, InterruptedException {
    Commons.publishProcedures(client);
    commitTransaction(
        transaction -> {
          Catalog.addItem(transaction, DRILL, new Catalog.Item("lisbet", 20));
          Catalog.addItem(transaction, LADDER, new Catalog.Item("lisbet", 10));
        });
    for (String name : MEMBER_NAMES) {
      commitTransaction(
          transaction -> Accounts.registerMember(transaction, name, name + "@example.org"));
      commitTransaction(transaction -> Accounts.payDeposit(transaction, name, 60));
      invitesByName.put(
          name, Accounts.issueInvite(new CredentialIssuer(cluster.getInvite()), name));
    }

    System.out.println("\nAda lists the items of her neighborhood.");
    Map<String, Catalog.Item> items = Catalog.listItems(connectMember("ada"), "elm");
    items.forEach((name, item) -> System.out.println("  " + name + ": deposit " + item.deposit()));
    checkState(items.size() == 2, "expected 2 items, got " + items);

    System.out.println(
        "\nAda's modified app sets her balance to 900, and takes a slot without paying.");
    expectForbidden("ada", transaction -> transaction.put(Accounts.getDepositKey("ada"), "900"));
    String freeSlotKey = Commons.getSlotKey(new Booking("ada", DRILL, DAY));
    expectForbidden("ada", transaction -> transaction.put(freeSlotKey, "{\"member\": \"ada\"}"));

    System.out.println("\nAda and Ben both see the drill free, and book it.");
    Booking winner = raceBookings(new Booking("ada", DRILL, DAY), new Booking("ben", DRILL, DAY));

    System.out.println("\nThe loser's modified app overwrites that booking.");
    String loser = winner.member().equals("ada") ? "ben" : "ada";
    expectForbidden(loser, transaction -> transaction.put(Commons.getSlotKey(winner), loser));

    System.out.println("\nAda holds the ladder for 10 minutes, and Ben tries to book it.");
    Booking held = new Booking("ada", LADDER, DAY);
    checkCommitted(Commons.holdItem(connectMember("ada"), held, Duration.ofMinutes(10)));
    checkState(
        !startBooking(new Booking("ben", LADDER, DAY)).join(),
        "expected the hold to prevent the booking");

    System.out.println("\nAda's phone is killed as it sends her booking of the ladder.");
    killAndRestartPhone(held, "sending");

    System.out.println(
        "\nHer phone is killed after a commit, before she has confirmed the result.");
    Booking ladder = new Booking("ada", LADDER, DAY.plusDays(1));
    killAndRestartPhone(ladder, "booked");

    System.out.println("\nBen's phone books another day where UDP is blocked.");
    bookWithoutUdp(new Booking("ben", LADDER, DAY.plusDays(2)));

    System.out.println("\nThe steward's service reads the change feed, and notifies the lender.");
    waitForNotification("ben has booked " + LADDER + " on " + DAY.plusDays(2));

    System.out.println("\nA node stops. Ada cancels that booking, and the drill returns damaged.");
    cluster.stopNode(0);
    checkCommitted(Commons.cancelBooking(connectMember("ada"), ladder));
    commitTransaction(transaction -> Commons.returnItem(transaction, winner, /* damageFee= */ 5));

    MEMBER_NAMES.forEach(this::printAccount);
    long fees = Accounts.readFees(client);
    System.out.println("\nThe bookings have paid " + fees + " in fees.");
    checkState(fees >= 3, "expected the fees of at least 3 bookings, got " + fees);
  }

  private void expectForbidden(String name, TransactionFunction function) throws IOException {
    TransactionResult result = connectMember(name).runTransaction(function);
    if (!(result instanceof TransactionResult.Refused refused)
        || refused.reason() != RefusalReason.FORBIDDEN) {
      throw new IllegalStateException("expected a refusal as FORBIDDEN, got " + result);
    }
    System.out.println("  refused: " + refused.detail());
  }

  private void bookWithoutUdp(Booking booking) throws IOException {
    cluster.setUdpBlocked(true);
    Process phone = startPhone(getInvite(booking.member()), formatArguments(booking));
    phone.getOutputStream().close();
    String output = new String(phone.getInputStream().readAllBytes(), UTF_8);
    cluster.setUdpBlocked(false);
    String expected = "booked " + booking + " over HTTP";
    checkState(output.contains(expected), "expected \"" + expected + "\", got " + output);
    System.out.println("  phone: " + expected);
  }

  private void waitForNotification(String expected) throws IOException, InterruptedException {
    QuorateClient lender = connectMember("lisbet");
    List<String> inbox = List.of();
    for (int pollCount = 0; !inbox.contains(expected); pollCount++) {
      checkState(pollCount < 60, "expected \"" + expected + "\", got " + inbox);
      Thread.sleep(500);
      Notifications.pollChanges(client, stateDirectory.resolve("cursor"));
      inbox = Notifications.readInbox(lender, "lisbet");
    }
    inbox.forEach(text -> System.out.println("  inbox: " + text));
  }

  private void printAccount(String name) {
    Accounts.Account account = Accounts.readAccount(client, name).orElseThrow();
    System.out.println(
        "\n"
            + name
            + " has a balance of "
            + account.balance()
            + " and the bookings "
            + Accounts.listBookings(client, name)
            + ":");
    List<String> entries = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < account.getLedgerPageCount(); pageIndex++) {
      entries.addAll(Accounts.readLedgerPage(client, name, pageIndex));
    }
    entries.addAll(Accounts.readSpending(client, name, YearMonth.from(DAY)));
    long ledgerSum = 0;
    for (String entry : entries) {
      System.out.println("  " + entry);
      ledgerSum += Long.parseLong(entry.split(" ", 2)[0]);
    }
    checkState(ledgerSum == account.balance(), "the ledger adds up to " + ledgerSum);
  }

  /** Returns the one booking that commits. */
  private Booking raceBookings(Booking first, Booking second) throws IOException {
    CompletableFuture<Boolean> firstWins = startBooking(first);
    CompletableFuture<Boolean> secondWins = startBooking(second);
    checkState(firstWins.join() ^ secondWins.join(), "expected exactly one booking to commit");
    return firstWins.join() ? first : second;
  }

  /** Books on a new client. */
  private CompletableFuture<Boolean> startBooking(Booking booking) throws IOException {
    QuorateClient memberClient = connectMember(booking.member());
    Catalog.Item item = Catalog.readItem(memberClient, booking.item()).orElseThrow();
    TransactionId id = memberClient.createTransactionId();
    return CompletableFuture.supplyAsync(() -> Commons.bookItem(memberClient, id, booking, item))
        .thenApply(
            result -> {
              if (result instanceof TransactionResult.Refused refused) {
                System.out.println("  " + booking.member() + ": not booked: " + refused.detail());
                return false;
              }
              checkCommitted(result);
              System.out.println("  " + booking.member() + ": booked");
              return true;
            });
  }

  /** Sends SIGKILL to a phone once it prints a line that starts with {@code linePrefix}. */
  private void killAndRestartPhone(Booking booking, String linePrefix) throws IOException {
    Invite invite = getInvite(booking.member());
    Process phone = startPhone(invite, formatArguments(booking));
    try (BufferedReader output = phone.inputReader(UTF_8)) {
      String line;
      do {
        line = output.readLine();
        checkState(line != null && !line.startsWith("press"), "the phone did not book " + booking);
        System.out.println("  phone: " + line);
      } while (!String.valueOf(line).startsWith(linePrefix));
    } finally {
      phone.destroyForcibly().onExit().join();
    }
    System.out.println("  (killed and restarted)");

    String report = new String(startPhone(invite).getInputStream().readAllBytes(), UTF_8).strip();
    System.out.println("  phone: " + report);
    String expected =
        "outbox: "
            + booking
            + " is "
            + (Commons.isBooked(client, booking) ? "COMMITTED" : "ABORTED");
    checkState(report.equals(expected), "by the slot, expected \"" + expected + "\"");
  }

  private static String[] formatArguments(Booking booking) {
    return new String[] {booking.member(), booking.item().toString(), booking.day().toString()};
  }

  private Process startPhone(Invite invite, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Phone.class.getName(),
                stateDirectory.resolve(invite.getPrincipal().subject()).toString(),
                gateway.toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("QUORATE_INVITE", invite.encode());
    return builder.start();
  }

  private QuorateClient connectMember(String name) throws IOException {
    return cluster.connectClient(getInvite(name), ClientOptions.DEFAULT);
  }

  private Invite getInvite(String name) {
    return requireNonNull(invitesByName.get(name));
  }

  private void commitTransaction(TransactionFunction function) {
    checkCommitted(client.runTransaction(function));
  }

  private static void checkCommitted(TransactionResult result) {
    checkState(result.isCommitted(), "expected a commit, got " + result);
  }

  private static void checkState(boolean condition, String message) {
    if (!condition) {
      throw new IllegalStateException(message);
    }
  }
}
