package org.quorate.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.client.RecordClient;
import org.quorate.gateway.json.JsonForms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "list",
    description = "Read one page of the records in a partition, or all of them.",
    footer = {
      "%nPrints the records like get, in the order of their hashes. If more may follow, standard",
      "error names the next cursor. With --json it is in the output, and null on the last page.",
      "%nExample:",
      "  quorate list --invite network/invite item/elm/~/"
    })
final class ListCommand extends RecordCommand {
  @Parameters(
      paramLabel = "PARTITION",
      description = "The text of the keys through their first /~/.")
  private String partition;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most records, from 1 to the default of ${DEFAULT-VALUE}.")
  private int limit = Limits.MAX_PAGE_RECORD_COUNT;

  @Option(
      names = "--cursor",
      paramLabel = "C",
      description = "Continue after the page with this cursor.")
  private @Nullable String cursor;

  @Option(names = "--all", description = "Also print every later page. Each has its own timeout.")
  private boolean readsAllPages;

  @Override
  public Integer call() throws IOException {
    return runWithRecordClient(
        client -> {
          RecordPage page = printPage(client, cursor);
          while (readsAllPages && page.cursor() != null && !getOutput().checkError()) {
            page = printPage(client, page.cursor());
          }
          if (!printsJson() && !readsAllPages && page.cursor() != null) {
            printError(
                "more records may follow; pass --all, or continue with --cursor " + page.cursor());
          }
          return ExitCodes.SUCCESS;
        });
  }

  private RecordPage printPage(RecordClient client, @Nullable String pageCursor) {
    RecordPage page = client.listRecords(partition, limit, pageCursor);
    if (printsJson() || !page.records().isEmpty()) {
      printResult(() -> JsonForms.formatPage(page), () -> TextForms.formatRecords(page.records()));
    }
    return page;
  }
}
