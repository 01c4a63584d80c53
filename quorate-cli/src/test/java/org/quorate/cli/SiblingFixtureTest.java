package org.quorate.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.ChangeCursor;
import org.quorate.api.Invite;
import org.quorate.client.QuorateClient;
import org.quorate.testkit.cluster.ClusterLayout;
import org.quorate.testkit.cluster.NodeLauncher;

/**
 * Restores the directory of a machine with two nodes that commit e081b48a wrote. Every later
 * release has to pass with these files unchanged; see quorate-testkit/README.md.
 */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiblingFixtureTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/e081b48a-siblings");
  private static final String PARTITION = "item/~/";

  @TempDir private Path directory;

  private QuorateClient client;
  private Process process;

  /** A change cursor belongs to one generation, so the copy keeps its invites. */
  @BeforeEach
  void reviveCopy() throws Exception {
    Path copy = Fixtures.copyDirectory(FIXTURE.resolve("node"), directory.resolve("node"));
    String address =
        "127.0.0.1:"
            + ClusterLayout.createOnFreePorts(directory, InetAddress.getLoopbackAddress(), 2)
                .basePort();
    Invite invite =
        InviteOption.readInvite(copy.resolve("invite")).withBootstrapAddresses(List.of(address));
    Path inviteFile = Files.writeString(directory.resolve("invite"), invite.encode());
    runRecover("--data-directory=" + copy, "--keep-invites");
    process =
        NodeLauncher.DEFAULT
            .createCommand(
                List.of(
                    "node",
                    "--nodes=2",
                    "--data-directory=" + copy,
                    "--listen=" + address,
                    "--invite=" + inviteFile,
                    "--exit-on-end-of-input"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node.log").toFile())
            .start();
    client = QuorateClient.connect(invite);
    while (client.getNetworkStatus().countReachableNodes() < 2) {
      Thread.sleep(100);
    }
    runRecover("--invite=" + inviteFile, "--wait=8s");
  }

  @AfterEach
  void stopNodes() {
    client.close();
    process.destroyForcibly().onExit().join();
  }

  @Test
  void readsEveryRecordAndContinuesCursors() throws IOException {
    client
        .getSnapshot(createKeys("key/", 0, 32))
        .forEach((key, record) -> assertThat("key/" + record.getString()).isEqualTo(key));

    JsonNode page = new ObjectMapper().readTree(FIXTURE.resolve("first-page.json").toFile());
    List<String> listedKeys = new ArrayList<>(page.findValuesAsText("key"));
    String cursor = requireNonNull(page.get("cursor").textValue());
    listedKeys.addAll(client.listRecords(PARTITION, 100, cursor).records().keySet());
    assertThat(listedKeys).containsExactlyInAnyOrderElementsOf(createKeys(PARTITION, 0, 16));

    Set<String> changedKeys = new HashSet<>();
    client.readChanges(
        new ChangeCursor(Files.readString(FIXTURE.resolve("change-cursor")).strip()),
        "",
        event -> changedKeys.add(event.value()));
    assertThat(changedKeys).containsAll(createKeys("key/", 16, 32));
  }

  private static void runRecover(String target, String option) {
    CommandResult result = runCommand("recover", target, option, "--yes");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.SUCCESS);
  }

  private static List<String> createKeys(String prefix, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(index -> prefix + index).toList();
  }
}
