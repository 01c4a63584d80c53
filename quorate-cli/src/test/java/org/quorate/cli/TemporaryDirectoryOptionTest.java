package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.ClientOptions;
import picocli.CommandLine;

class TemporaryDirectoryOptionTest {
  @TempDir private Path directory;

  @Test
  void usesDirectoryOfFile() {
    String file = directory.resolve("backup.jsonl").toString();

    assertThat(parseDirectory(new ExportCommand(), file)).isEqualTo(directory);
    assertThat(parseDirectory(new ImportCommand(), file)).isEqualTo(directory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-", "/dev/stdin", "/dev/fd/63"})
  void usesNamedOrSystemDirectoryForPipe(String file) {
    assertThat(parseDirectory(new ImportCommand(), file, "--temporary-directory=" + directory))
        .isEqualTo(directory);
    assertThat(parseDirectory(new ImportCommand(), file))
        .isEqualTo(ClientOptions.DEFAULT.temporaryDirectory());
  }

  @Test
  void refusesMissingDirectory() {
    String option = "--temporary-directory=" + directory.resolve("missing");

    assertThatThrownBy(() -> parseDirectory(new ExportCommand(), option))
        .hasMessageContaining("missing is not a writable directory");
  }

  private static Path parseDirectory(ClientCommand command, String... arguments) {
    new CommandLine(command)
        .registerConverter(Duration.class, text -> Duration.ofSeconds(1))
        .parseArgs(arguments);
    return command.createOptions().temporaryDirectory();
  }
}
