package org.quorate.example.lisbet;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.GenerationChangedException;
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
  private final InputStream userInput;

  Phone(InputStream userInput) {
    this.userInput = userInput;
  }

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
    new Phone(System.in)
        .runApp(
            Invite.parse(invite),
            Path.of(arguments[0]),
            List.of(URI.create(arguments[1])),
            arguments.length == 5
                ? new Booking(
                    arguments[2], ItemId.parseText(arguments[3]), LocalDate.parse(arguments[4]))
                : null);
  }

  /** After a restore of the network, stores the converted invite and connects again. */
  void runApp(
      Invite issuedInvite, Path stateDirectory, List<URI> gateways, @Nullable Booking booking)
      throws IOException {
    Path convertedFile = stateDirectory.resolve("converted-invite");
    Invite invite = issuedInvite;
    if (Files.exists(convertedFile)) {
      // The credential may have been renewed since the conversion.
      Invite converted = Invite.parse(Files.readString(convertedFile));
      invite =
          issuedInvite
              .withGenerationOf(converted)
              .withBootstrapAddresses(converted.getBootstrapAddresses());
    }
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(stateDirectory);
    try {
      runSession(invite, gateways, options, booking);
    } catch (GenerationChangedException exception) {
      // An app with cached records discards them here, because versions may have fallen.
      StateFiles.replaceFile(convertedFile, exception.getInviteText());
      System.out.println("the network was restored; check your latest bookings");
      // If the booking has survived the restore, its repetition is declined.
      runSession(exception.getInvite(), gateways, options, booking);
    }
  }

  private void runSession(
      Invite invite, List<URI> gateways, ClientOptions options, @Nullable Booking booking)
      throws IOException {
    try (FallbackClient client = FallbackClient.connect(invite, gateways, options)) {
      for (UnfinishedTransaction unfinished : client.resolveUnfinishedTransactions()) {
        System.out.println("outbox: " + unfinished.label() + " is " + unfinished.outcome());
        if (unfinished.outcome() != Outcome.UNKNOWN) {
          client.acknowledgeTransaction(unfinished.id());
        }
      }
      if (booking != null) {
        bookItem(client, booking);
      }
    }
  }

  private void bookItem(FallbackClient client, Booking booking) throws IOException {
    Catalog.Item item = Catalog.readItem(client, booking.item()).orElse(null);
    if (item == null) {
      System.out.println("not booked: item " + booking.item() + " does not exist");
      return;
    }
    // The ID and its label stay in the outbox until the member has seen a final result.
    TransactionId id = client.createTransactionId(booking.toString());
    System.out.println("sending " + booking);
    TransactionResult result = Commons.bookItem(client, id, booking, item);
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
    userInput.read();
    client.acknowledgeTransaction(id);
  }
}
