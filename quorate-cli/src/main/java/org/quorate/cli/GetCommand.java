package org.quorate.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.quorate.api.VersionedValue;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Read records in one snapshot.",
    footer = {
      "%nPrints the key, version and value of each record, separated by tabs.",
      "%nExample:",
      "  quorate get --invite network/invite calendar/drill deposit/ada"
    })
final class GetCommand extends RecordCommand {
  @Parameters(
      paramLabel = "KEY",
      arity = "1..*",
      description = "Up to 64 keys, or 1,024 with --max-staleness.")
  private List<String> keys;

  @Mixin private StalenessOption staleness;

  @Override
  public Integer call() throws IOException {
    return runWithRecordClient(
        client -> {
          Map<String, VersionedValue> records = staleness.applyStaleness(client).getSnapshot(keys);
          printResult(
              () -> JsonForms.formatRecords(records), () -> TextForms.formatRecords(records));
          return ExitCodes.SUCCESS;
        });
  }
}
