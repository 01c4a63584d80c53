package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;

/** The commands against embedded nodes on loopback. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportExportTest {
  private final List<QuorateNode> nodes = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopNodes() {
    nodes.forEach(QuorateNode::close);
  }

  @Test
  void restoresValuesVersionsAndTombstonesInNewNetwork() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int index = 1; index <= 3_000; index++) {
      lines.add(
          "{\"key\":\"k%s\",\"version\":%s,\"value\":\"é\\n%s\"}".formatted(index, index, index));
    }
    lines.add("{\"key\":\"binary\",\"version\":2,\"value_base64\":\"/wA=\"}");
    lines.add("{\"key\":\"deleted\",\"version\":9,\"value\":null}");
    lines.add("{\"key\":\"empty\",\"version\":1,\"value\":\"\"}");
    lines.add("{\"key\":\"large\",\"version\":3,\"value\":\"" + "x".repeat(256 * 1024) + "\"}");
    String source = startNetwork();
    String target = startNetwork();
    String backup = directory.resolve("backup.jsonl").toString();
    importLines(source, lines);

    assertThat(runCommand("export", source, backup))
        .isEqualTo(new CommandResult(0, "exported 3004 records\n", ""));
    assertThat(runCommand("import", target, backup).output()).contains("3004 written");
    assertThat(runCommand("import", target, backup).output()).contains("0 written, 3004 unchanged");

    lines.add("{\"quorate_export\":\"start\",\"format_version\":1}");
    lines.add("{\"quorate_export\":\"end\",\"record_count\":3004}");
    assertThat(runCommand("export", target).output().lines().sorted())
        .isEqualTo(lines.stream().sorted().toList());
  }

  @Test
  void overwritesOnlyWithHigherVersionOrWithoutVersion() throws IOException {
    String invite = startNetwork();
    importLines(
        invite,
        Stream.of("a", "b", "c", "d")
            .map("{\"key\":\"%s\",\"version\":5,\"value\":\"old\"}"::formatted)
            .toList());
    List<String> lines =
        List.of(
            "{\"key\":\"a\",\"version\":4,\"value\":\"new\"}",
            "{\"key\":\"b\",\"version\":5,\"value\":\"new\"}",
            "{\"key\":\"c\",\"version\":8,\"value\":\"new\"}",
            "{\"key\":\"d\",\"value\":\"first\"}",
            "{\"key\":\"d\",\"value\":\"new\"}");

    CommandResult result = importLines(invite, lines);
    importLines(invite, lines);

    assertThat(result.output()).contains("2 written, 0 unchanged, 3 skipped");
    assertThat(result.errors()).endsWith("#] 5 of 5 records\n");
    assertThat(runCommand("get", invite, "a", "b", "c", "d").output())
        .isEqualTo("a\t5\told\nb\t5\told\nc\t8\tnew\nd\t6\tnew\n");
  }

  @Test
  void writesNothingIfAnyLineIsInvalid() throws IOException {
    String invite = startNetwork();

    CommandResult result =
        importLines(invite, List.of("{\"key\":\"a\",\"value\":\"1\"}", "{\"key\":\"b\"}"));

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains("nothing was imported: line 2: missing field \"value\"");
    assertThat(importLines(invite, List.of()).errors()).contains("the input is empty");
    assertThat(runCommand("get", invite, "a").output()).isEqualTo("a\t0\t(absent)\n");
  }

  @Test
  void keepsPreviousFileAndSaysWhatIsDoneWhenNetworkIsDown() throws IOException {
    String invite = startNetwork();
    Path backup = directory.resolve("backup.jsonl");
    String previousContent = "{\"key\":\"a\",\"value\":\"1\"}";
    Files.writeString(backup, previousContent);
    nodes.forEach(QuorateNode::close);

    CommandResult exported = runCommand("export", invite, "--timeout=300ms", backup.toString());
    CommandResult imported = runCommand("import", invite, "--timeout=300ms", backup.toString());

    assertThat(exported.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(backup).hasContent(previousContent);
    assertThat(directory).isDirectoryNotContaining("glob:**.partial");
    assertThat(imported.exitCode()).isEqualTo(ExitCodes.ERROR);
    assertThat(imported.errors()).contains("stopped with at least 0 of 1 records done");
  }

  @Test
  void appliesLinesOfOneKeyInOrderWhenOnlyOneHasVersion() throws IOException {
    String invite = startNetwork();

    importLines(
        invite,
        List.of(
            "{\"key\":\"a\",\"version\":5,\"value\":\"first\"}",
            "{\"key\":\"a\",\"value\":\"second\"}",
            "{\"key\":\"b\",\"value\":\"first\"}",
            "{\"key\":\"b\",\"version\":1,\"value\":\"second\"}"));

    assertThat(runCommand("get", invite, "a", "b").output())
        .isEqualTo("a\t6\tsecond\nb\t1\tfirst\n");
  }

  /** Returns the path of the invite. */
  private String startNetwork() throws IOException {
    Path dataDirectory = directory.resolve("node-" + nodes.size());
    NodeConfig config =
        NodeConfig.newBuilder()
            .setDataDirectory(dataDirectory)
            .setListenAddress("127.0.0.1:0")
            .build();
    QuorateNode.createNetwork(config);
    nodes.add(QuorateNode.start(config));
    return dataDirectory.resolve("invite").toString();
  }

  private CommandResult importLines(String invite, List<String> lines) throws IOException {
    Path file = Files.write(directory.resolve("input.jsonl"), lines);
    return runCommand("import", invite, "--progress", file.toString());
  }

  private static CommandResult runCommand(String name, String invite, String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(name, "--invite", invite), Stream.of(arguments))
            .toArray(String[]::new));
  }
}
