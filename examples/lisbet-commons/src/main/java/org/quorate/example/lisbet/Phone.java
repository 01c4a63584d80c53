package org.quorate.example.lisbet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.client.http.FallbackClient;

/** A member's app, as a process that may be killed at any time. It uses UDP, or else a gateway. */
public final class Phone {
  private Phone() {}

  /**
   * Reports what became of earlier bookings, and then makes one if the arguments name it. The
   * invite is in the variable QUORATE_INVITE.
   *
   * @param arguments STATE_DIRECTORY GATEWAY_URL [MEMBER ITEM DAY]
   */
  public static void main(String[] arguments) throws IOException {
    String invite = System.getenv("QUORATE_INVITE");
    if (invite == null || (arguments.length != 2 && arguments.length != 5)) {
      System.err.println(
          "usage: QUORATE_INVITE=... Phone STATE_DIRECTORY GATEWAY_URL [MEMBER ITEM DAY]");
      System.exit(2);
      return;
    }
    List<URI> gateways = List.of(URI.create(arguments[1]));
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(Path.of(arguments[0]));
    try (FallbackClient client = FallbackClient.connect(Invite.parse(invite), gateways, options)) {
      for (UnfinishedTransaction unfinished : client.resolveUnfinishedTransactions()) {
        System.out.println("outbox: " + unfinished.label() + " is " + unfinished.outcome());
        if (unfinished.outcome() != Outcome.UNKNOWN) {
          client.acknowledgeTransaction(unfinished.id());
        }
      }
      if (arguments.length == 5) {
        bookItem(
            client,
            new Booking(
                arguments[2], ItemId.parseText(arguments[3]), LocalDate.parse(arguments[4])));
      }
    }
  }

  private static void bookItem(FallbackClient client, Booking booking) throws IOException {
    Catalog.Price price = Catalog.readPrice(client, booking.item()).orElse(null);
    if (price == null) {
      System.out.println("not booked: item " + booking.item() + " does not exist");
      return;
    }
    // The ID and its label stay in the outbox until the member has seen a final result.
    TransactionId id = client.createTransactionId(booking.toString());
    TransactionResult result =
        client.runTransaction(
            id,
            transaction -> {
              Commons.bookItem(transaction, booking, price);
              System.out.println("sending " + booking);
            });
    if (result instanceof TransactionResult.Refused refused) {
      System.out.println(
          "not booked: "
              + (refused.kind() == RefusalKind.BELOW_MINIMUM
                  ? "your balance is too low"
                  : refused.detail()));
    } else if (result.isCommitted()) {
      System.out.println(
          "booked " + booking + (client.isUsingGateway() ? " over HTTP" : " over UDP"));
    } else {
      System.out.println("no answer yet; the next start shows the outcome");
      return;
    }
    System.out.println("press Enter to confirm");
    System.in.read();
    client.acknowledgeTransaction(id);
  }
}
