package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.json.RecordLineReader;
import org.quorate.node.QuorateNode;
import org.quorate.node.TestNodes;
import org.quorate.protocol.Keys;

/**
 * Compares keys with and without {@code /~/} that have the same history of random commits, exports
 * and imports, in networks of both layouts.
 */
@Tag("slow")
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
class LayoutImportPropertyTest {
  private static final Path UNPARTITIONED_STORE = Path.of("src/test/fixtures/a37714e0-chain/node");
  private static final String PLAIN_PREFIX = "pair/";
  private static final String PARTITION_PREFIX = "pair/~/";
  private static final int PAIR_COUNT = 64;
  private static final int STEP_COUNT = 30;

  private record Network(QuorateNode node, QuorateClient client, Path invite) {}

  @TempDir private Path directory;
  private final List<Network> networks = new ArrayList<>();
  private final List<String> exports = new ArrayList<>();
  private final Map<Network, String> latestExports = new HashMap<>();

  @AfterEach
  void stopNetworks() {
    for (Network network : networks) {
      network.client().close();
      network.node().close();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keyInPartitionHasValueOfPlainKey(long seed) throws IOException {
    Random random = new Random(seed);
    Network source = createUnpartitionedNetwork("source");
    for (int index = 0; index < 3; index++) {
      commitChanges(source, random);
      exportNetwork(source, /* isIncremental= */ true);
    }
    Network restored =
        createNetwork("restored", "--restore=" + exports.get(0), "--invite=" + source.invite());
    exports.forEach(export -> importAndCompare(restored, export, "--overwrite-older"));
    createNetwork("new", "--single-node");
    createUnpartitionedNetwork("upgraded");

    for (int step = 0; step < STEP_COUNT; step++) {
      Network network = networks.get(random.nextInt(networks.size()));
      String export = exports.get(random.nextInt(exports.size()));
      switch (random.nextInt(4)) {
        case 0 -> importAndCompare(network, export);
        case 1 -> importAndCompare(network, export, "--overwrite");
        default -> importAndCompare(network, export, "--overwrite-older");
      }
      if (random.nextBoolean()) {
        commitChanges(network, random);
        exportNetwork(network, random.nextBoolean());
        importAndCompare(network, export, "--overwrite-older");
      }
    }
  }

  /** Puts and then deletes random pairs, so that no export has the text of some deleted keys. */
  private static void commitChanges(Network network, Random random) {
    TransactionRequest.Builder puts = TransactionRequest.newBuilder();
    TransactionRequest.Builder deletions = TransactionRequest.newBuilder();
    String value = Long.toString(random.nextLong());
    for (int index : random.ints(0, PAIR_COUNT).distinct().limit(24).toArray()) {
      puts.put(PLAIN_PREFIX + index, value).put(PARTITION_PREFIX + index, value);
    }
    for (int index : random.ints(0, PAIR_COUNT).distinct().limit(24).toArray()) {
      deletions.delete(PLAIN_PREFIX + index).delete(PARTITION_PREFIX + index);
    }
    QuorateClient client = network.client();
    for (TransactionRequest request : List.of(puts.build(), deletions.build())) {
      assertThat(client.commit(client.createTransactionId(), request).isCommitted()).isTrue();
    }
  }

  private void exportNetwork(Network network, boolean isIncremental) throws IOException {
    String export = directory.resolve(exports.size() + ".jsonl").toString();
    String previous = latestExports.put(network, export);
    String[] command = {"export", "--invite=" + network.invite(), export};
    assertSuccess(
        isIncremental && previous != null
            ? ObjectArrays.concat(command, "--since=" + previous)
            : command);
    exports.add(export);
    try (InputStream input = Files.newInputStream(Path.of(export))) {
      assertThat(
              Streams.stream(new RecordLineReader(input))
                  .map(record -> Keys.computeKeyHash(Keys.encodeKey(record.getKey()))))
          .doesNotHaveDuplicates();
    }
  }

  private static void importAndCompare(Network network, String... arguments) {
    assertSuccess(new String[] {"import", "--invite=" + network.invite()}, arguments);
    assertThat(readValues(network, PARTITION_PREFIX))
        .as("import %s with %s", List.of(arguments), network.invite())
        .isEqualTo(readValues(network, PLAIN_PREFIX));
  }

  private static List<VersionedValue> readValues(Network network, String prefix) {
    List<String> keys = IntStream.range(0, PAIR_COUNT).mapToObj(index -> prefix + index).toList();
    return network.client().getSnapshot(keys).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(record -> new VersionedValue(0, record.getValue().getBytes()))
        .toList();
  }

  private Network createUnpartitionedNetwork(String name) throws IOException {
    Path dataDirectory = directory.resolve(name);
    try (var files = Files.walk(UNPARTITIONED_STORE)) {
      for (Path file : files.toList()) {
        Files.copy(file, dataDirectory.resolve(UNPARTITIONED_STORE.relativize(file)));
      }
    }
    assertSuccess(new String[] {"recover", "--yes", "--data-directory=" + dataDirectory});
    return startNetwork(name);
  }

  private Network createNetwork(String name, String... options) throws IOException {
    assertSuccess(
        new String[] {
          "init",
          "--listen=127.0.0.1:0",
          "--data-directory=" + TestNodes.reservePort(directory.resolve(name))
        },
        options);
    return startNetwork(name);
  }

  private Network startNetwork(String name) throws IOException {
    QuorateNode node = QuorateNode.start(TestNodes.createConfig(directory.resolve(name)).build());
    Path invite = Files.writeString(directory.resolve(name + ".invite"), node.getInvite().encode());
    Network network = new Network(node, QuorateClient.connect(node.getInvite()), invite);
    networks.add(network);
    return network;
  }

  private static void assertSuccess(String[] command, String... options) {
    CommandResult result = runCommand(ObjectArrays.concat(command, options, String.class));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCodes.SUCCESS);
  }
}
