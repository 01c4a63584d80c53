package org.quorate.example.lisbet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.api.Invite;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransactionFunction;
import org.quorate.testcluster.TestCluster;

/** Runs the app on three local nodes, and throws if any result differs from the expected one. */
public final class Demo {
  private static final LocalDate DAY = LocalDate.of(2030, 6, 1);

  private static final List<String> MEMBER_NAMES = List.of("ada", "ben");

  private final TestCluster cluster;

  /** The steward's service, which has the full invite. */
  private final QuorateClient client;

  private final Path phoneDirectory;
  private final Map<String, Invite> invitesByName = new HashMap<>();

  private Demo(TestCluster cluster, Path phoneDirectory) throws IOException {
    this.cluster = cluster;
    this.client = cluster.connectClient();
    this.phoneDirectory = phoneDirectory;
  }

  /**
   * Runs the demo.
   *
   * @param arguments an empty directory for the phone's outbox
   */
  public static void main(String[] arguments) throws IOException {
    System.out.println("Starting 3 nodes.");
    try (TestCluster cluster = TestCluster.start(3)) {
      new Demo(cluster, Path.of(arguments[0])).runSteps();
    }
  }

  private void runSteps() throws IOException {
    commitTransaction(
        transaction -> {
          Commons.addItem(transaction, "drill", 20);
          Commons.addItem(transaction, "ladder", 10);
          Commons.setFee(transaction, 1);
        });
    for (String name : MEMBER_NAMES) {
      commitTransaction(
          transaction -> Accounts.registerMember(transaction, name, name + "@example.org"));
      commitTransaction(transaction -> Accounts.payDeposit(transaction, name, 50));
      invitesByName.put(
          name, Accounts.issueInvite(new CredentialIssuer(cluster.getInvite()), name));
    }

    System.out.println("\nAda's modified app sets her balance to 900.");
    TransactionResult theft =
        connectMember("ada")
            .runTransaction(transaction -> transaction.put(Accounts.getDepositKey("ada"), "900"));
    checkState(theft instanceof TransactionResult.Refused, "expected a refusal, got " + theft);
    System.out.println("  refused: " + ((TransactionResult.Refused) theft).detail());

    System.out.println("\nAda and Ben both see the drill free, and book it.");
    Booking winner =
        raceBookings(new Booking("ada", "drill", DAY), new Booking("ben", "drill", DAY));

    System.out.println("\nAda holds the ladder for 10 minutes, and Ben tries to book it.");
    Booking held = new Booking("ada", "ladder", DAY);
    commitTransaction(transaction -> Commons.holdItem(transaction, held, Duration.ofMinutes(10)));
    checkState(
        !startBooking(new Booking("ben", "ladder", DAY), () -> {}).join(),
        "expected the hold to prevent the booking");

    System.out.println("\nAda's phone is killed as it sends her booking of the ladder.");
    killAndRestartPhone(held, "sending");

    System.out.println(
        "\nHer phone is killed after a commit, before she has confirmed the result.");
    Booking ladder = new Booking("ada", "ladder", DAY.plusDays(1));
    killAndRestartPhone(ladder, "booked");

    System.out.println("\nA node stops. Ada cancels that booking, and the drill returns damaged.");
    cluster.stopNode(0);
    commitTransaction(transaction -> Commons.cancelBooking(transaction, ladder));
    commitTransaction(transaction -> Commons.returnItem(transaction, winner, /* damageFee= */ 5));

    MEMBER_NAMES.forEach(this::printAccount);
  }

  private void printAccount(String name) {
    Accounts.Account account = Accounts.readAccount(client, name).orElseThrow();
    System.out.println(
        "\n"
            + name
            + " has a balance of "
            + account.balance()
            + " and the bookings "
            + account.member().bookings()
            + ":");
    long ledgerSum = 0;
    for (int pageIndex = 0; pageIndex < account.getLedgerPageCount(); pageIndex++) {
      for (String line : Accounts.readLedgerPage(client, name, pageIndex)) {
        System.out.println("  " + line);
        ledgerSum += Long.parseLong(line.split(" ", 2)[0]);
      }
    }
    checkState(ledgerSum == account.balance(), "the ledger adds up to " + ledgerSum);
  }

  /** Returns the one booking that commits. */
  private Booking raceBookings(Booking first, Booking second) throws IOException {
    // Each commits only after both have read the same calendar.
    AtomicInteger readCount = new AtomicInteger();
    CompletableFuture<Void> bothRead = new CompletableFuture<>();
    Runnable waitForRival =
        () -> {
          if (readCount.incrementAndGet() == 2) {
            bothRead.complete(null);
          }
          bothRead.orTimeout(1, TimeUnit.MINUTES).join();
        };
    CompletableFuture<Boolean> firstWins = startBooking(first, waitForRival);
    CompletableFuture<Boolean> secondWins = startBooking(second, waitForRival);
    checkState(firstWins.join() ^ secondWins.join(), "expected exactly one booking to commit");
    return firstWins.join() ? first : second;
  }

  /** Books on a new client, and runs {@code beforeCommit} after each execution's reads. */
  private CompletableFuture<Boolean> startBooking(Booking booking, Runnable beforeCommit)
      throws IOException {
    QuorateClient memberClient = connectMember(booking.member());
    long fee = Commons.readFee(memberClient);
    return memberClient
        .runTransactionAsync(
            memberClient.createTransactionId(),
            transaction -> {
              Commons.bookItem(transaction, booking, fee);
              beforeCommit.run();
            })
        .thenApply(
            result -> {
              if (result instanceof TransactionResult.Refused refused) {
                System.out.println("  " + booking.member() + ": not booked: " + refused.detail());
                return false;
              }
              checkState(result.isCommitted(), "expected a commit, got " + result);
              System.out.println("  " + booking.member() + ": booked");
              return true;
            });
  }

  /** Sends SIGKILL to a phone once it prints a line that starts with {@code linePrefix}. */
  private void killAndRestartPhone(Booking booking, String linePrefix) throws IOException {
    Process phone = startPhone(booking.member(), booking.item(), booking.day().toString());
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

    String report = new String(startPhone().getInputStream().readAllBytes(), UTF_8).strip();
    System.out.println("  phone: " + report);
    String expected =
        "outbox: "
            + booking
            + " is "
            + (Commons.isBooked(client, booking) ? "COMMITTED" : "ABORTED");
    checkState(report.equals(expected), "by the calendar, expected \"" + expected + "\"");
  }

  private Process startPhone(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Phone.class.getName(),
                phoneDirectory.toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("QUORATE_INVITE", requireNonNull(invitesByName.get("ada")).encode());
    return builder.start();
  }

  private QuorateClient connectMember(String name) throws IOException {
    return cluster.connectClient(requireNonNull(invitesByName.get(name)), ClientOptions.DEFAULT);
  }

  private void commitTransaction(TransactionFunction function) {
    TransactionResult result = client.runTransaction(function);
    checkState(result.isCommitted(), "expected a commit, got " + result);
  }

  private static void checkState(boolean condition, String message) {
    if (!condition) {
      throw new IllegalStateException(message);
    }
  }
}
