package org.quorate.testkit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.testkit.cluster.ClusterLayout;

@EnabledOnOs(OS.LINUX)
class DisksTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsInodeOfStoreOnlyIfInPlace(boolean isInPlace, @TempDir Path directory)
      throws IOException {
    ClusterLayout layout = new ClusterLayout(directory, InetAddress.getLoopbackAddress(), 1, 1);
    Path store = Files.createDirectories(layout.getNodeDirectory(0).resolve("store"));
    Files.writeString(store.resolve("rows.db"), "old");
    Path sequence = Files.writeString(store.resolve("sequence"), "old");
    try (Disks disks = new Disks(layout, /* usesTmpfs= */ false);
        InputStream openSequence = Files.newInputStream(sequence)) {
      disks.backUpNode(0);
      Files.writeString(store.resolve("rows.db"), "new");
      Files.writeString(store.resolve("redo-1.log"), "new");
      Files.writeString(sequence, "new");
      Object inode = Files.getAttribute(store, "unix:ino");

      disks.restoreNode(0, isInPlace);

      assertThat(inode.equals(Files.getAttribute(store, "unix:ino"))).isEqualTo(isInPlace);
      // The stream reads the restored content only if the file has kept its inode.
      assertThat(openSequence).hasContent(isInPlace ? "old" : "new");
    }
    assertThat(store.resolve("rows.db")).hasContent("old");
    assertThat(sequence).hasContent("old");
    assertThat(store.resolve("redo-1.log")).doesNotExist();
  }
}
