package org.quorate.cli;

import java.io.IOException;
import java.security.SecureRandom;
import org.quorate.api.TransactionId;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;

@Command(
    name = "new-id",
    description = "Print a fresh transaction ID.",
    footer = {
      "%nWith an invite, the ID names the network and holds its time. Without one, it holds this"
          + " machine's time, each use costs one more round trip, and it is expired in a network"
          + " that has imported an export.",
      "%nExample:",
      "  id=$(quorate new-id)",
      "  quorate put --id \"$id\" calendar/drill booked || quorate outcome \"$id\""
    })
final class NewIdCommand extends RecordCommand {
  @Override
  public Integer call() throws IOException {
    return hasGateway() || inviteOption.findInvite() != null
        ? runWithRecordClient(client -> printId(client.createPortableTransactionId()))
        : printId(TransactionId.create(System.currentTimeMillis(), new SecureRandom()));
  }

  private int printId(TransactionId id) {
    printResult(() -> JsonForms.formatId(id), id::toString);
    return ExitCodes.SUCCESS;
  }
}
