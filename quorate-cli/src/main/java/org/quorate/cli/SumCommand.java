package org.quorate.cli;

import java.io.IOException;
import org.quorate.api.StripedCounter;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sum",
    description = "Print the sum of a striped counter, from one snapshot.",
    footer = {
      "%nThe stripes are the records NAME/0, NAME/1 and so on. Add to any one of them with txn.",
      "%nExample:",
      "  quorate sum --invite network/invite --stripes 64 --max-staleness 5s fees"
    })
final class SumCommand extends RecordCommand {
  @Parameters(paramLabel = "NAME", description = "The name of the counter.")
  private String name;

  @Option(
      names = "--stripes",
      paramLabel = "N",
      required = true,
      description = "The number of stripes: up to 64, or 1,024 with --max-staleness.")
  private int stripeCount;

  @Mixin private StalenessOption staleness;

  @Override
  public Integer call() throws IOException {
    StripedCounter counter = new StripedCounter(name, stripeCount);
    return runWithRecordClient(
        client -> {
          long sum = staleness.applyStaleness(client).getSum(counter);
          printResult(() -> JsonForms.formatSum(sum), () -> Long.toString(sum));
          return ExitCodes.SUCCESS;
        });
  }
}
