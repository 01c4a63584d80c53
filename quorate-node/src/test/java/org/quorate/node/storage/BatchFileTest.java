package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFileTest {
  /** A missing batch file is no error, so only the sync of the directory can fail here. */
  @ParameterizedTest
  @CsvSource({"false, false, true", "false, true, true", "true, false, true", "true, true, false"})
  @DisabledOnOs(OS.WINDOWS)
  void syncsDirectoryAfterEveryBatchExceptWithinBusyPeriod(
      boolean wasBusy, boolean isBusy, boolean expectsSync, @TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("store"));
    BatchFile file = new BatchFile(directory);
    file.replaceFiles(0);
    file.recordBatch(1, wasBusy);

    Files.move(directory, root.resolve("moved"));

    // The second call is the retry of a failed sync.
    for (int attempt = 0; attempt < 2; attempt++) {
      Throwable failure = catchThrowable(() -> file.recordBatch(2, isBusy));
      assertThat(failure instanceof NoSuchFileException).isEqualTo(expectsSync);
    }
  }
}
