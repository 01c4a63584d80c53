package org.quorate.node.storage;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.storage.DataDirectory.TextFile;

class DataDirectoryTest {
  private static final ByteString NETWORK_ID = copyFromUtf8("network");
  private static final ByteString KEY = copyFromUtf8("key");
  private static final int COMMAND_NOT_FOUND = 127;

  /** Gives the batch file the name that it has in the backup, as a power cut can. */
  private static final String UNDO_RENAMES =
      "mv data/store/batch-* data/store/$(basename backup/store/batch-*)";

  private final ManualLoop loop = new ManualLoop();
  @TempDir private Path root;
  private DataDirectory directory;
  private OpenedStore store;

  @BeforeEach
  void openNewDirectory() throws IOException {
    directory = DataDirectory.lockDirectory(root.resolve("data"));
    store = openStore(NETWORK_ID);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    store.getStorage().close();
    directory.close();
  }

  @Test
  void refusesSecondLockUntilClosed() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link"), directory.getPath());

    assertThatThrownBy(() -> DataDirectory.lockDirectory(link))
        .hasMessage("data directory " + directory.getPath() + " is in use by another node");
    directory.close();
    directory = DataDirectory.lockDirectory(link);
  }

  @Test
  void storesSecretsOwnerOnly() throws IOException {
    assertThat(directory.readText(TextFile.INVITE)).isNull();
    Files.writeString(root.resolve("data/invite.tmp"), "left by a crash");

    directory.writeText(TextFile.INVITE, "first");
    directory.writeText(TextFile.INVITE, "second");

    assertThat(directory.readText(TextFile.INVITE)).isEqualTo("second");
    assertThat(readPermissions("data/invite")).isEqualTo("rw-------");
    assertThat(readPermissions("data/store")).isEqualTo("rwx------");
    assertThat(readPermissions("data")).isEqualTo("rwx------");
  }

  @Test
  void refusesStoreOfAnotherNetwork() throws IOException {
    commitValue("first");
    store.getStorage().close();

    assertThatThrownBy(() -> openStore(copyFromUtf8("other")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("belongs to another network");
    assertThat(reopenStore().isAuthentic()).isTrue();
  }

  @Test
  void storeIsAuthenticAfterCrashAtEachStepOfCreation() throws IOException {
    assertThat(store.isAuthentic()).isTrue();
    store.getStorage().close();
    Files.move(root.resolve("data/store/marker"), root.resolve("data/store/marker.tmp"));
    assertThat(reopenStore().isAuthentic()).isTrue();
    store.recordIdentity();
    assertThat(reopenStore().isAuthentic()).isTrue();
    commitValue("first");
    assertThat(reopenStore().isAuthentic()).isTrue();
    assertThat(reopenStore().isAuthentic()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chmod 750 data data/store data/store/rows.db",
        "cp -a data unused",
        "chown -R $(id -u) data",
        "chmod -R go-rwx data",
        "touch data/store data/store/rows.db data/store/sequence",
        "rsync -a data/ backup && rsync -rc backup/ data",
        "cp -a data backup && cp -a backup/. data",
        "touch -m -d @$(stat -c %Y data/store/marker) data/store/marker",
        "mv data moved && mv moved data"
      })
  void harmlessChangePasses(String command) throws Exception {
    commitValue("first");
    store.getStorage().close();
    loop.runFor(Duration.ofMillis(50));

    runShell(command);

    assertThat(reopenStore().isAuthentic()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a backup/. data",
        "tar -C backup -c . | tar -C data -x --overwrite",
        "rsync -a --inplace backup/ data",
        "rsync -rc --inplace backup/ data",
        "rsync -a --inplace --delete backup/store/ data/store",
        "rm data/store/batch-* && cp -a backup/. data",
        "rm data/store/batch-* backup/store/batch-* && cp -a backup/. data",
        "rm backup/store/batch-* && cp -a backup/. data"
      })
  void storeCountsAsRestoredAfterRestoreInPlace(String restoreCommand) throws Exception {
    backUpAndCommitValue();

    runShell("rm data/store/r* && " + restoreCommand);

    verifyRestoredUntilIdentityIsDurable();
  }

  @Test
  void recognizesRestoreOfBackupOfRunningStore() throws Exception {
    commitValue("old");
    runShell("cp -a data/store backup");
    commitValue("new");
    store.getStorage().close();

    runShell("rm data/store/r* && cp -a backup/. data/store");

    verifyRestoredUntilIdentityIsDurable();
  }

  @Test
  void storeIsAuthenticAndSuspectAfterChangeOfOwner() throws Exception {
    backUpAndCommitValue();
    loop.runFor(Duration.ofMillis(1_100));

    runShell("chown -R $(id -u) data");

    assertThat(reopenStore().isSuspect()).isTrue();
    assertThat(store.isAuthentic()).isEqualTo(hasBirthTimes());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a backup/. data",
        "tar -C backup -c . | tar -C data -x --overwrite",
        "rsync -a --inplace backup/ data",
        "rsync -rc --inplace backup/ data"
      })
  void storeIsSuspectAfterRestoreInPlace(String restoreCommand) throws Exception {
    backUpAndCommitValue();
    runShell(UNDO_RENAMES);

    runShell("rm data/store/r* && " + restoreCommand);

    assertThat(reopenStore().isSuspect()).isTrue();
    assertThat(store.getStorage().get(KEY)).isEqualTo(copyFromUtf8("old"));
    assertThat(reopenStore().isSuspect()).isTrue();
    commitValue("suspected");
    assertThat(reopenStore().isSuspect()).isFalse();
  }

  /** The times and the content of the last write reach the disk independently. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a data unused && mv data moved && mv moved data",
        "cp backup/store/sequence data/store",
        UNDO_RENAMES
      })
  void storeIsNotSuspectAfterPowerCut(String command) throws Exception {
    backUpAndCommitValue();
    loop.runFor(Duration.ofMillis(1_100));

    runShell(command);

    assertThat(reopenStore().isSuspect()).isFalse();
    assertThat(store.isAuthentic()).isTrue();
  }

  /** These change no content, but leave the same evidence as a restore. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "touch data/store/*",
        "rsync -a data/store/ backup && rsync -a --ignore-times backup/ data/store"
      })
  void rewrittenStoreCountsAsCopyAndKeepsItsRecords(String command) throws Exception {
    commitValue("first");
    store.getStorage().close();
    loop.runFor(Duration.ofMillis(1_100));

    runShell(command);

    assertThat(reopenStore().isAuthentic()).isFalse();
    assertThat(store.getStorage().get(KEY)).isEqualTo(copyFromUtf8("first"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mv data/store replaced && cp -a backup/store data/store",
        "rm -r data/store && mv backup/store data/store",
        "rm data/store/r* && cp backup/store/* data/store",
        "rsync -ac --delete backup/store/ data/store",
        "mv data/store/sequence replaced && rm data/store/* && cp -a backup/store data",
        "mv data/store/sequence backup/store && rm data/store/* && cp -a backup/store data"
      })
  void restoredStoreFailsUntilIdentityIsDurable(String restoreCommand) throws Exception {
    backUpAndCommitValue();

    runShell(restoreCommand);

    verifyRestoredUntilIdentityIsDurable();
  }

  /** A copy on a new XFS volume has the recorded inode number, and another birth time. */
  @Test
  void directoryWithOtherBirthTimeIsAnotherDirectory() throws Exception {
    assumeTrue(hasBirthTimes());
    commitValue("first");
    assertThat(reopenStore().isInAnotherDirectory()).isFalse();
    store
        .getStorage()
        .put(OpenedStore.DIRECTORY_BIRTH_TIME_KEY, ByteString.copyFrom(Longs.toByteArray(1)));
    store.getStorage().sync(() -> {});
    loop.waitUntil(() -> store.getStorage().getBacklogBytes() == 0);
    directory.markStoreAsCopy();
    assertThat(reopenStore().isConfirmed()).isTrue();

    runShell("sed -i -E 's/^(confirmed [0-9]+) [0-9]+/\\1 1/' data/store/marker");

    assertThat(reopenStore().isInAnotherDirectory()).isTrue();
    assertThat(store.isConfirmed()).isFalse();
  }

  @Test
  void markerNeedsNoUnixAttributes() throws IOException {
    try (FileSystem archive =
        FileSystems.newFileSystem(root.resolve("archive.zip"), Map.of("create", "true"))) {
      assertThat(archive.supportedFileAttributeViews()).doesNotContain("unix");
      Path original = Files.createDirectory(archive.getPath("original"));
      Path copy = Files.createDirectory(archive.getPath("copy"));
      Files.copy(Files.writeString(original.resolve("marker"), "content"), copy.resolve("marker"));

      String fingerprint = new StoreMarker(original).readFingerprint();

      assertThat(new StoreMarker(original).matchesFingerprint(fingerprint)).isTrue();
      assertThat(new StoreMarker(copy).matchesFingerprint(fingerprint)).isFalse();
    }
  }

  @Test
  void keepsFirstAndLatestDamagedStores() throws IOException {
    for (int index = 1; index <= 3; index++) {
      commitValue("value");
      store.getStorage().close();
      Files.writeString(root.resolve("data/store/label"), "store " + index);
      directory.quarantineStore();
      assertThat(reopenStore().getStorage().get(KEY)).isNull();
    }

    assertThat(root.resolve("data/damaged-1/label")).hasContent("store 3");
    assertThat(root.resolve("data/damaged-2/label")).hasContent("store 1");
    try (Stream<Path> files = Files.list(directory.getPath())) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .containsExactlyInAnyOrder(
              "lock", "reserve", "reserve-2", "store", "damaged-1", "damaged-2");
    }
  }

  private void verifyRestoredUntilIdentityIsDurable() throws IOException {
    assertThat(reopenStore().isAuthentic()).isFalse();
    assertThat(store.getStorage().get(KEY)).isEqualTo(copyFromUtf8("old"));
    store.recordIdentity();
    assertThat(reopenStore().isAuthentic()).isFalse();
    commitValue("distrusted");
    assertThat(reopenStore().isAuthentic()).isTrue();
  }

  private boolean hasBirthTimes() throws Exception {
    String test = "test $(uname) = Linux && test $(stat -c %W .) -gt 0";
    return new ProcessBuilder("sh", "-c", test).directory(root.toFile()).start().waitFor() == 0;
  }

  private OpenedStore openStore(ByteString networkId) throws IOException {
    StoreOptions options =
        new StoreOptions(new JdbcSqliteEngine(), /* checkpointBytes= */ 1, Long.MAX_VALUE);
    return directory.openStore(networkId, options, loop, loop);
  }

  private OpenedStore reopenStore() throws IOException {
    store.getStorage().close();
    store = openStore(NETWORK_ID);
    return store;
  }

  private void backUpAndCommitValue() throws Exception {
    commitValue("old");
    store.getStorage().close();
    runShell("cp -a data backup");
    loop.runFor(Duration.ofMillis(1_100));
    reopenStore();
    commitValue("new");
    store.getStorage().close();
  }

  private void commitValue(String value) {
    store.recordIdentity();
    store.getStorage().put(KEY, copyFromUtf8(value));
    store.getStorage().sync(() -> {});
    loop.waitUntil(
        () -> store.getStorage().getBacklogBytes() == 0 && !store.getStorage().isCheckpointing());
  }

  private String readPermissions(String relativePath) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(relativePath)));
  }

  private void runShell(String command) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", command)
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes());
    assumeTrue(process.waitFor() != COMMAND_NOT_FOUND, output);
    assertThat(process.exitValue()).as(output).isZero();
  }
}
