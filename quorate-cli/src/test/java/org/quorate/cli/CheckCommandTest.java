package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  private static final String HEADER = "{\"format\":\"quorate-history\",\"version\":1}\n";
  private static final String ID = "01900000-0000-7000-8000-000000000001";

  @TempDir private Path directory;
  private String commitFile;
  private String staleReadFile;

  @BeforeEach
  void writeHistories() throws IOException {
    commitFile =
        writeFile(
            "commit.jsonl",
            """
        {"type":"call","client":1,"id":"%s","start_micros":0,"end_micros":1000,\
        "result":"committed","executions":[{"read_end_micros":0,"reads":[["x",0,null]],\
        "request":{"submit_micros":0,"expected":{},"writes":[{"put":["x",[77,5,null],0]}]}}]}
        """
                .formatted(ID));
    staleReadFile =
        writeFile(
            "read.jsonl",
            """
        {"type":"snapshot","client":2,"start_micros":3000,"end_micros":4000,"reads":[["x",0,null]]}
        """);
  }

  private String writeFile(String name, String entries) throws IOException {
    return Files.writeString(directory.resolve(name), HEADER + entries).toString();
  }

  @Test
  void reportsViolationAcrossFilesAsJson() throws IOException {
    CommandResult result = runCommand("check", "--json", commitFile, staleReadFile);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.ERROR);
    JsonNode report = new JsonMapper().readTree(result.output());
    assertThat(report.at("/violation_count").asLong()).isEqualTo(1);
    assertThat(report.at("/violations/0/promise").asText()).isEqualTo("forward_only");
    assertThat(report.at("/violations/0/keys/0").asText()).isEqualTo("x");
    assertThat(report.at("/violations/0/ids/0").asText()).isEqualTo(ID);
    assertThat(report.at("/unchecked/unaudited_record").asLong()).isEqualTo(1);
  }

  @Test
  void acceptsSameFilesWithinClockTolerance() {
    CommandResult result =
        runCommand("check", "--clock-tolerance", "2ms", commitFile, staleReadFile);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.SUCCESS);
    assertThat(result.output())
        .contains("1 transactions, 1 committed, 2 record reads, 0 violations");
  }

  @Test
  void namesLineOfMalformedFile() throws IOException {
    String file = writeFile("truncated.jsonl", "{\"type\":\"ca");

    CommandResult result = runCommand("check", file);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).startsWith("quorate: " + file + ":2: ");
  }

  @Test
  void namesMissingFile() {
    String file = directory.resolve("missing.jsonl").toString();

    CommandResult result = runCommand("check", file);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains(file + " is not a readable file");
  }
}
