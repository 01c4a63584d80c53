package org.quorate.node.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BatchFileTest {
  /** A missing batch file is no error, so only the sync of the directory can fail here. */
  @Test
  @DisabledOnOs(OS.WINDOWS)
  void syncsDirectoryAfterEveryBatch(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("store"));
    BatchFile file = new BatchFile(directory);
    file.replaceFiles(0);
    file.recordBatch(1);

    Files.move(directory, root.resolve("moved"));

    assertThatThrownBy(() -> file.recordBatch(2)).isInstanceOf(NoSuchFileException.class);
  }
}
