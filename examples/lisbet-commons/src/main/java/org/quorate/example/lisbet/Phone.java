package org.quorate.example.lisbet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.UnfinishedTransaction;

/** A member's app, as a process that may be killed at any time. */
public final class Phone {
  private Phone() {}

  /**
   * Reports what became of earlier bookings, and then makes one if the arguments name it. The
   * invite is in the variable QUORATE_INVITE.
   *
   * @param arguments STATE_DIRECTORY [MEMBER ITEM DAY]
   */
  public static void main(String[] arguments) throws IOException {
    String invite = System.getenv("QUORATE_INVITE");
    if (invite == null || (arguments.length != 1 && arguments.length != 4)) {
      System.err.println("usage: QUORATE_INVITE=... Phone STATE_DIRECTORY [MEMBER ITEM DAY]");
      System.exit(2);
      return;
    }
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(Path.of(arguments[0]));
    try (QuorateClient client = QuorateClient.connect(Invite.parse(invite), options)) {
      for (UnfinishedTransaction unfinished : client.resolveUnfinishedTransactions()) {
        System.out.println("outbox: " + unfinished.label() + " is " + unfinished.outcome());
        if (unfinished.outcome() != Outcome.UNKNOWN) {
          client.acknowledgeTransaction(unfinished.id());
        }
      }
      if (arguments.length == 4) {
        bookItem(client, new Booking(arguments[1], arguments[2], LocalDate.parse(arguments[3])));
      }
    }
  }

  private static void bookItem(QuorateClient client, Booking booking) throws IOException {
    long fee = Commons.readFee(client);
    // The ID and its label stay in the outbox until the member has seen a final result.
    TransactionId id = client.createTransactionId(booking.toString());
    TransactionResult result =
        client.runTransaction(
            id,
            transaction -> {
              Commons.bookItem(transaction, booking, fee);
              System.out.println("sending " + booking);
            });
    if (result instanceof TransactionResult.Refused refused) {
      System.out.println(
          "not booked: "
              + (refused.kind() == RefusalKind.BELOW_MINIMUM
                  ? "your balance is too low"
                  : refused.detail()));
    } else if (result.isCommitted()) {
      System.out.println("booked " + booking);
    } else {
      System.out.println("no answer yet; the next start shows the outcome");
      return;
    }
    System.out.println("press Enter to confirm");
    System.in.read();
    client.acknowledgeTransaction(id);
  }
}
