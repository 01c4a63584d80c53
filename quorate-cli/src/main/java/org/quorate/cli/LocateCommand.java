package org.quorate.cli;

import java.io.IOException;
import org.quorate.api.KeyLocation;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "locate",
    description = "Print the shard, epoch and owners of a key.",
    footer = {"%nExample:", "  quorate locate --invite network/invite calendar/drill"})
final class LocateCommand extends RecordCommand {
  @Parameters(paramLabel = "KEY", description = "The key, whether or not its record exists.")
  private String key;

  @Override
  public Integer call() throws IOException {
    return runWithRecordClient(
        client -> {
          KeyLocation location = client.locate(key);
          printResult(
              () -> JsonForms.formatLocation(key, location),
              () -> TextForms.formatLocation(location));
          return ExitCodes.SUCCESS;
        });
  }
}
