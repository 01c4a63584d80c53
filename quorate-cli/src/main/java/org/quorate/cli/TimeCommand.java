package org.quorate.cli;

import java.io.IOException;
import java.time.Instant;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;

@Command(
    name = "time",
    description = "Print the network's time, the median of the nodes' clocks.",
    footer = {
      "%nUse it in place of this machine's clock to write and compare expiry times.",
      "%nExample:",
      "  quorate time --invite network/invite --json"
    })
final class TimeCommand extends RecordCommand {
  @Override
  public Integer call() throws IOException {
    return runWithRecordClient(
        client -> {
          Instant time = client.getNetworkTime();
          printResult(() -> JsonForms.formatTime(time), time::toString);
          return ExitCodes.SUCCESS;
        });
  }
}
