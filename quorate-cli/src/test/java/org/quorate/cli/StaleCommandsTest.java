package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.testcluster.TestCluster;

/** The option --max-staleness, and the command sum. */
class StaleCommandsTest {
  private static final String STALE = "--max-staleness=1ms";

  @Test
  void readsAndSumsOverBothTransports(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      String invite =
          "--invite="
              + Files.writeString(directory.resolve("invite"), cluster.getInvite().encode());
      runCommand("put", invite, "fees/0", "5");
      runCommand("put", invite, "fees/99", "-7");

      for (String transport : List.of("--timeout=20s", "--gateway=" + cluster.startGateway())) {
        assertThat(runCommand("sum", invite, transport, "--stripes=64", "fees"))
            .isEqualTo(new CommandResult(0, "5\n", ""));
        assertThat(runCommand("sum", invite, transport, STALE, "--stripes=100", "--json", "fees"))
            .isEqualTo(new CommandResult(0, "{\"sum\":\"-2\"}\n", ""));
        assertThat(runCommand("get", invite, transport, STALE, "fees/0").output())
            .isEqualTo("fees/0\t1\t5\n");
        CommandResult refusal = runCommand("sum", invite, transport, "--stripes=100", "fees");
        assertThat(refusal.exitCode()).isEqualTo(ExitCodes.USAGE);
        assertThat(refusal.errors()).contains("maximum staleness");
      }
    }
  }
}
