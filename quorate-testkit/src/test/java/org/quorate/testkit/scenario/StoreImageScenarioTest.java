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
 * Restarts nodes on the rows that a release stored while the client of a transaction had vanished.
 * Every later release has to pass with these files unchanged; see quorate-testkit/README.md.
 */
class StoreImageScenarioTest extends Scenario {
  private static final String OTHER_KEY = "stock/saw";
  private static final Map<String, String> OLD_VALUES = Map.of(KEY, "10");
  private static final Map<String, String> NEW_VALUES = Map.of(KEY, "orphan", OTHER_KEY, "orphan");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "e081b48a/chosen-proposal",
        "e081b48a/delegated-proposal",
        "fff348e9/unannounced-commit",
        "fff348e9/delegated-commit",
        "fff348e9/sharded-commit"
      })
  void appliesEveryWriteOfChosenProposal(String name) throws IOException {
    verifyOutcome(restartOnImages(name), Outcome.COMMITTED, NEW_VALUES);
  }

  @Test
  void appliesEachGuardedUpdateOfChosenProposalOnce() throws IOException {
    verifyOutcome(
        restartOnImages("fff348e9/shared-locks"),
        Outcome.COMMITTED,
        Map.of(KEY, "7", OTHER_KEY, "-3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"e081b48a/minority-proposal", "fff348e9/minority-accept"})
  void settlesProposalOfMinorityWhole(String name) throws IOException {
    TransactionId id = restartOnImages(name);

    assertThat(cluster.readRecords(List.of(KEY, OTHER_KEY)))
        .isEqualTo(
            requireNonNull(
                Map.of(Outcome.COMMITTED, NEW_VALUES, Outcome.ABORTED, OLD_VALUES)
                    .get(resolveOutcome(id))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fff348e9/read-locks",
        "fff348e9/unproposed-writes",
        "fff348e9/unmet-condition",
        "fff348e9/accepted-break"
      })
  void abortsAttemptWithoutAcceptedProposal(String name) throws IOException {
    verifyOutcome(restartOnImages(name), Outcome.ABORTED, OLD_VALUES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e081b48a/broken-lock", "fff348e9/broken-lock"})
  void keepsRivalOfProposalWhoseLockIsBroken(String name) throws IOException {
    verifyOutcome(restartOnImages(name), Outcome.ABORTED, Map.of(KEY, "rival"));
  }

  private void verifyOutcome(TransactionId id, Outcome outcome, Map<String, String> values) {
    assertThat(cluster.readRecords(List.of(KEY, OTHER_KEY))).isEqualTo(values);
    assertThat(resolveOutcome(id)).isEqualTo(outcome);
  }

  /**
   * Returns the transaction's ID once every shard serves and no lock is left. A file has the line
   * "MILLIS ID", and for each node a line of its private key and its KEY=VALUE rows, in
   * hexadecimal.
   */
  private TransactionId restartOnImages(String name) throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/fixtures", name + ".txt"));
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
