package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The procedure of the manual, through the commands. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProcedureCommandsTest extends EmbeddedNetwork {
  private static final String ITEM = "--argument=item=drill";
  private static final String DAY = "--argument=day=2030-06-01";

  @Test
  void memberBooksThroughThePublishedProcedure() throws IOException {
    startNetwork(3);
    String full = "--invite=" + root.resolve("invite");
    String source = Files.readString(Path.of("../docs/procedures.md")).split("'?END'?\n", -1)[1];
    Path file = Files.writeString(root.resolve("book.json"), source);
    runCommand(0, "procedure", "publish", full, file.toString());
    runCommand(0, "put", full, "item/drill", "{\"price\": 20, \"lender\": \"ben\"}");
    runCommand(0, "put", full, "deposit/ada", "50");
    String ada =
        "--invite="
            + Files.writeString(
                root.resolve("ada"),
                runCommand(0, "credential", "create", full, "--subject=ada", "--allow=call:book")
                    .output());
    String id = "--id=" + runCommand(0, "new-id", ada).output().strip();

    assertThat(runCommand(0, "call", ada, id, "book", ITEM, DAY).output()).endsWith(": 20\n");

    assertThat(runCommand(0, "call", ada, id, "book", DAY, ITEM, "--json").output())
        .contains("\"by_earlier_call\":true,\"result\":20");
    assertThat(runCommand(3, "call", ada, "book", ITEM, DAY, "--json").output())
        .contains("\"reason\":\"declined\"", "\"requirement\":\"taken\"");
    assertThat(runCommand(2, "call", ada, id, "book", ITEM).output()).startsWith("id_reused");
    assertThat(runCommand(2, "call", ada, "book", ITEM, ITEM).errors()).contains("given twice");
    assertThat(runCommand(0, "get", full, "deposit/ada", "--json").output()).contains("\"30\"");
    runCommand(3, "procedure", "publish", ada, file.toString());
    runCommand(3, "procedure", "show", ada, "book");
    assertThat(runCommand(0, "procedure", "list", full).output()).isEqualTo("book\n");
    assertThat(runCommand(0, "procedure", "show", full, "book").output()).isEqualTo(source);
    runCommand(0, "procedure", "remove", full, "book");
    assertThat(runCommand(0, "procedure", "list", full, "--json").output())
        .isEqualTo("{\"procedures\":[]}\n");
  }
}
