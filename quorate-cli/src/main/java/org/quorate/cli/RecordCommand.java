package org.quorate.cli;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.quorate.client.RecordClient;
import org.quorate.client.http.QuorateHttpClient;
import picocli.CommandLine.Option;

/** A client command that works over UDP, or through gateways. */
abstract class RecordCommand extends ClientCommand {
  @Option(
      names = "--gateway",
      paramLabel = "URL",
      description = "Use this gateway in place of UDP. It gets the invite. Repeatable.")
  private List<URI> gateways = new ArrayList<>();

  final boolean hasGateway() {
    return !gateways.isEmpty();
  }

  /** Runs {@code action} with a new client of the selected transport. */
  final int runWithRecordClient(ClientAction<RecordClient> action) throws IOException {
    if (!hasGateway()) {
      return runWithClient(action::run);
    }
    try (RecordClient client =
        QuorateHttpClient.connect(gateways, inviteOption.getText(), createOptions())) {
      return runAction(client, action);
    }
  }
}
