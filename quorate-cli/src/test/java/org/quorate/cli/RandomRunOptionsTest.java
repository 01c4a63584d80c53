package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.cli.CommandResult.runCommand;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class RandomRunOptionsTest {
  @Test
  void summaryDoesNotDependOnThreadCount() {
    CommandResult serial = runCommand("simulate", "--seeds", "1..3", "--threads", "1");
    CommandResult parallel = runCommand("simulate", "--seeds", "1..3", "--threads", "3");

    assertThat(serial.exitCode()).isEqualTo(ExitCodes.SUCCESS);
    assertThat(serial.output()).contains("seeds: 3, failed: 0").isEqualTo(parallel.output());
  }

  @Test
  void tracingDoesNotChangeTheRun() {
    String report = runCommand("simulate", "--seeds", "1..1").output();

    String trace = runCommand("simulate", "--seed", "1", "--trace-key", "item/0").output();

    assertThat(report).contains("seeds: 1, failed: 0");
    assertThat(trace).contains("faults stop", "key: \"item/0\"").endsWith(report);
  }

  @ParameterizedTest
  @CsvSource({
    "--seeds=5, must be FROM..TO",
    "--seeds=5..4, must not end before it starts",
    "--threads=0, must be between 1 and 1024",
    "--trace, needs --seed"
  })
  void rejectsBadOption(String option, String expectedError) {
    CommandResult result = runCommand("simulate", option);

    assertThat(result.exitCode()).isEqualTo(ExitCodes.USAGE);
    assertThat(result.errors()).contains(expectedError);
  }
}
