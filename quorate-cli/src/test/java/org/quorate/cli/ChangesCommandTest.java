package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.HashedKeys;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.TransactionFunction;
import org.quorate.protocol.ChangeLimits;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.testcluster.TestCluster;
import org.quorate.testkit.cluster.NodeLauncher;

/** {@code quorate changes} against embedded nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangesCommandTest {
  private static final CommandResult DRILL = new CommandResult(0, "{\"key\":\"slot/drill\"}\n", "");

  @TempDir Path directory;
  private Path cursorFile;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cursorFile = directory.resolve("cursor");
    cluster = TestCluster.start(3);
    commitAndWait(transaction -> transaction.put("slot/drill", "ada"));
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void printsEachChangeUntilItsOutputSucceeds() throws Exception {
    Writer closedOutput = Writer.nullWriter();
    closedOutput.close();
    assertThat(
            QuorateCommand.executeCommand(
                new PrintWriter(closedOutput),
                new PrintWriter(Writer.nullWriter()),
                createArguments(cluster.getInvite())))
        .isEqualTo(ExitCodes.ERROR);
    assertThat(cursorFile).doesNotExist();

    assertThat(runChanges(cluster.getInvite())).isEqualTo(DRILL);
    assertThat(runChanges(cluster.getInvite())).isEqualTo(new CommandResult(0, "", ""));
    commitAndWait(transaction -> transaction.delete("slot/drill"));
    assertThat(runChanges(cluster.getInvite(), "--prefix=other/").output())
        .isEqualTo("{\"key_hash\":\"" + HashedKeys.formatHash("slot/drill") + "\"}\n");
  }

  /** A process's name in /proc is a regular file that accepts writes and refuses syncs. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsCursorUnlessOutputFileIsSynced() throws Exception {
    ProcessBuilder builder =
        NodeLauncher.DEFAULT.createCommand(List.of(createArguments(cluster.getInvite())));
    builder.command().addAll(0, List.of("sh", "-c", "exec \"$@\" >/proc/self/comm", "sh"));
    Process process = builder.start();

    assertThat(process.getErrorStream()).asString(UTF_8).contains("cannot sync the output file");
    assertThat(process.waitFor()).isEqualTo(ExitCodes.ERROR);
    assertThat(cursorFile).doesNotExist();
  }

  /** A full disk or a power loss has cut off the first line of a page. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void startsNewLineAfterTornOutput() throws Exception {
    Path output = Files.writeString(directory.resolve("events.jsonl"), "{\"key\":\"sl");

    Process process =
        NodeLauncher.DEFAULT
            .createCommand(List.of(createArguments(cluster.getInvite())))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(output).hasContent("{\"key\":\"sl\n" + DRILL.output());
  }

  @Test
  void unavailableShardKeepsItsCursor() throws IOException {
    cluster.stopNode(1);
    cluster.stopNode(2);

    assertFailure(runChanges(cluster.getInvite()), ExitCodes.ERROR, "it keeps its cursor");

    cluster.restartNode(1);
    cluster.restartNode(2);
    cluster.waitUntilReady();
    assertThat(runChanges(cluster.getInvite())).isEqualTo(DRILL);
  }

  @Test
  void rejectsBadInputAndKeepsFile() throws IOException {
    runChanges(cluster.getInvite());
    String text = Files.readString(cursorFile);
    Invite member =
        new CredentialIssuer(cluster.getInvite())
            .createMemberInvite("ada", List.of(Permission.parse("read:*")), null);
    Invite foreign =
        Invite.create(cluster.getInvite().getBootstrapAddresses(), Invite.DEFAULT_GENESIS);

    assertFailure(runChanges(member), ExitCodes.REFUSED, "does not allow the change feed");
    assertFailure(runChanges(foreign), ExitCodes.USAGE, "start again without a cursor");
    assertFailure(runChanges(cluster.getInvite(), "--interval=0s"), ExitCodes.USAGE, "--interval");
    assertThat(cursorFile).hasContent(text);

    Files.writeString(cursorFile, "notes");
    assertFailure(runChanges(cluster.getInvite()), ExitCodes.USAGE, cursorFile.toString());
    assertThat(cursorFile).hasContent("notes");
    cursorFile = directory.resolve("absent/cursor");
    assertFailure(runChanges(cluster.getInvite()), ExitCodes.USAGE, "does not exist");
  }

  /** Waits until the next cursor can pass the commit. */
  private void commitAndWait(TransactionFunction function) throws Exception {
    assertThat(cluster.connectClient().runTransaction(function).isCommitted()).isTrue();
    Thread.sleep(ChangeLimits.MARK_AGE_MICROS / 1_000 + 1_000);
  }

  private CommandResult runChanges(Invite invite, String... options) throws IOException {
    return CommandResult.runCommand(
        ObjectArrays.concat(createArguments(invite), options, String.class));
  }

  private String[] createArguments(Invite invite) throws IOException {
    Path inviteFile = directory.resolve("invite");
    DurableFiles.replaceFile(inviteFile, invite.encode().getBytes(UTF_8));
    return new String[] {"changes", "--invite=" + inviteFile, "--cursor-file=" + cursorFile};
  }

  private static void assertFailure(CommandResult result, int exitCode, String message) {
    assertThat(result.errors()).contains(message);
    assertThat(result.exitCode()).isEqualTo(exitCode);
    assertThat(result.output()).isEmpty();
  }
}
