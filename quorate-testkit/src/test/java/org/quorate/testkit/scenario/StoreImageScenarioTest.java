package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.transport.Identity;

/**
 * Restarts three nodes on the rows that commit e081b48a stored while the client of a transaction
 * had vanished. Every later release has to pass with these files unchanged; see
 * quorate-testkit/README.md.
 */
class StoreImageScenarioTest extends Scenario {
  private static final String OTHER_KEY = "stock/saw";

  @ParameterizedTest
  @ValueSource(strings = {"chosen-proposal", "delegated-proposal"})
  void appliesEveryWriteOfChosenProposal(String name) throws IOException {
    TransactionId id = restartOnImages(name);

    assertThat(cluster.readRecords(List.of(KEY, OTHER_KEY)))
        .isEqualTo(Map.of(KEY, "orphan", OTHER_KEY, "orphan"));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void settlesProposalOfMinorityWhole() throws IOException {
    TransactionId id = restartOnImages("minority-proposal");

    assertThat(cluster.readRecords(List.of(KEY, OTHER_KEY)))
        .isEqualTo(
            requireNonNull(
                Map.of(
                        Outcome.COMMITTED, Map.of(KEY, "orphan", OTHER_KEY, "orphan"),
                        Outcome.ABORTED, Map.of(KEY, "10"))
                    .get(resolveOutcome(id))));
  }

  @Test
  void keepsRivalOfProposalWhoseLockIsBroken() throws IOException {
    TransactionId id = restartOnImages("broken-lock");

    assertThat(cluster.readRecords(List.of(KEY, OTHER_KEY))).isEqualTo(Map.of(KEY, "rival"));
    assertThat(resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
  }

  /**
   * Returns the transaction's ID once the shard serves and no lock is left. A file has the line
   * "MILLIS ID", and for each node a line of its private key and its KEY=VALUE rows, in
   * hexadecimal.
   */
  private TransactionId restartOnImages(String name) throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/fixtures/e081b48a", name + ".txt"));
    List<String> header = Splitter.on(' ').splitToList(lines.get(0));
    cluster = new SimulatedCluster(createSettings().withoutInvariantChecks());
    cluster.runFor(Duration.ofMillis(Long.parseLong(header.get(0))));
    for (String line : lines.subList(1, lines.size())) {
      List<String> fields = Splitter.on(' ').limit(2).splitToList(line);
      Map<ByteString, ByteString> entries = new HashMap<>();
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(fields.get(1))
          .forEach((key, value) -> entries.put(ByteString.fromHex(key), ByteString.fromHex(value)));
      cluster
          .addStoppedNode(Identity.fromBytes(HexFormat.of().parseHex(fields.get(0))))
          .rollBackDisk(DiskImage.fromEntries(entries));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    waitUntil(() -> cluster.countLocks() == 0);
    return TransactionId.parse(header.get(1));
  }
}
