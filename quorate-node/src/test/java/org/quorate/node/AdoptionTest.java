package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.TestFiles;

/** The generation and the addresses that an adoption leaves in a node's invite. */
@Timeout(120)
class AdoptionTest {
  private static final List<String> NEW_ADDRESSES = List.of("127.0.0.1:1");

  enum InviteFault {
    DAMAGED,
    MISSING,
    REPLACED
  }

  @TempDir Path root;
  private Invite original;

  @BeforeEach
  void createNetwork() throws IOException {
    original = QuorateNode.createSingleNodeNetwork(configureNode("original").build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoCopiesGetDifferentGenerations(boolean hasAddresses) throws Exception {
    List<String> addresses = hasAddresses ? NEW_ADDRESSES : List.of();
    copyOriginal("production");
    copyOriginal("staging");
    long productionGeneration = adoptStore("production", addresses).getGeneration();

    assertThat(adoptStore("staging", addresses).getGeneration())
        .isNotIn(productionGeneration, original.getGeneration());
    assertThat(adoptStore("staging", NEW_ADDRESSES).getGeneration())
        .isNotIn(productionGeneration, original.getGeneration());
  }

  @Test
  void nodeWithoutRoleNeedsGeneration() throws Exception {
    Path directory = root.resolve("joined");
    QuorateNode.start(configureNode("joined").setInvite(original).build()).close();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuorateNode.adopt(directory))
        .withMessageContaining("--generation");
    QuorateNode.adopt(directory, new JdbcSqliteEngine(), /* generation= */ 7);

    try (QuorateNode node = QuorateNode.start(configureNode("joined").build())) {
      assertThat(node.getInvite().getGeneration()).isEqualTo(7);
    }
  }

  @Test
  void refusesGenerationThatStoreHasHad() throws Exception {
    Path directory = root.resolve("original");
    for (long generation : List.of(7L, 8L, 8L)) {
      QuorateNode.adopt(directory, new JdbcSqliteEngine(), generation);
    }
    QuorateNode.start(configureNode("original").build()).close();
    String invite = Files.readString(directory.resolve("invite"));

    for (long generation : List.of(0L, 7L, 8L)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> QuorateNode.adopt(directory, new JdbcSqliteEngine(), generation))
          .withMessageContainingAll("has had generation " + generation, "recover --invite");
    }

    assertThat(directory.resolve("invite")).hasContent(invite);
  }

  @Test
  void corruptStoreNeedsGeneration() throws Exception {
    Path directory = root.resolve("original");
    QuorateNode.start(configureNode("original").build()).close();
    String invite = Files.readString(directory.resolve("invite"));
    Files.writeString(directory.resolve("store/rows.db"), "no header", StandardOpenOption.WRITE);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuorateNode.adopt(directory))
        .withMessageContainingAll("--generation", "recover --invite");

    assertThat(directory.resolve("invite")).hasContent(invite);
  }

  @Test
  void inviteFromBeforeAdoptionKeepsAdoptedAddresses() throws Exception {
    Invite adopted = adoptStore("original", NEW_ADDRESSES);

    QuorateNode.start(configureNode("original").setInvite(original).build()).close();

    assertThat(root.resolve("original/invite"))
        .content()
        .isEqualToIgnoringWhitespace(adopted.encode());
  }

  @ParameterizedTest
  @EnumSource
  void adoptedStoreRefusesInviteOfOriginalGeneration(InviteFault fault) throws Exception {
    Invite adopted = adoptStore("original", NEW_ADDRESSES);
    Path file = root.resolve("original/invite");
    switch (fault) {
      case DAMAGED -> TestFiles.flipBits(file, 40, 1);
      case MISSING -> Files.delete(file);
      case REPLACED -> Files.writeString(file, original.encode());
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> startAndCloseNode(original))
        .withMessageContainingAll(
            "belongs to generation " + adopted.getGeneration(), "invite is to generation 0");

    Files.deleteIfExists(file);
    startAndCloseNode(adopted);
    assertThat(file).content().isEqualToIgnoringWhitespace(adopted.encode());
  }

  @Test
  void storeWithoutInviteRefusesLaterGeneration() throws Exception {
    Files.delete(root.resolve("original/invite"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> startAndCloseNode(original.withGeneration(7)))
        .withMessageContainingAll("belongs to generation 0", "invite is to generation 7");
  }

  @Test
  void corruptStoreWithoutInviteRefusesEveryConfiguredInvite() throws Exception {
    adoptStore("original", NEW_ADDRESSES);
    Files.delete(root.resolve("original/invite"));
    TestFiles.flipBits(root.resolve("original/store/rows.db"), 0, 0xff);

    assertThatIOException()
        .isThrownBy(() -> startAndCloseNode(original))
        .withMessageContaining("does not name its generation");
  }

  @Test
  void startsAfterFirstStartEndedBeforeItsFirstWrite() throws Exception {
    Files.createDirectories(root.resolve("joined/store"));

    QuorateNode.start(configureNode("joined").setInvite(original).build()).close();

    assertThat(root.resolve("joined/invite")).exists();
  }

  @Test
  void repeatsAdoptionThatHasChangedOnlyInvite() throws Exception {
    startAndCloseNode(original);
    Files.writeString(root.resolve("original/invite"), original.withGeneration(7).encode());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startAndCloseNode(original))
        .withMessageContaining("repeat an interrupted");

    QuorateNode.adopt(root.resolve("original"), new JdbcSqliteEngine(), /* generation= */ 7);

    startAndCloseNode(original);
  }

  @Test
  void damagedStoreAdvisesRevival() throws Exception {
    String value = "balance ".repeat(500);
    Path rows = root.resolve("original/store/rows.db");
    try (QuorateNode node = QuorateNode.start(configureNode("original").build());
        LoopbackClient client = new LoopbackClient(node.getInvite())) {
      client.putValue("key", value);
      while (!TestFiles.readAllFiles(rows).contains(value)) {
        TimeUnit.MILLISECONDS.sleep(100);
      }
    }
    TestFiles.flipBitsOfText(rows, value);
    try (QuorateNode node = QuorateNode.start(configureNode("original").build())) {
      assertThat(node.getStatus().getWarningsList())
          .filteredOn(text -> text.startsWith("Damage to the store"))
          .isNotEmpty()
          .allMatch(
              text -> text.contains("recover --invite FILE") && !text.contains("--data-directory"));
    }
  }

  private void startAndCloseNode(Invite invite) throws IOException {
    QuorateNode.start(configureNode("original").setInvite(invite).build()).close();
  }

  private void copyOriginal(String name) throws Exception {
    Process copy =
        new ProcessBuilder("cp", "-a", "original", name).directory(root.toFile()).start();
    assertThat(copy.waitFor()).isZero();
  }

  private Invite adoptStore(String name, List<String> addresses) throws IOException {
    return Adoption.adoptStore(
            root.resolve(name), new JdbcSqliteEngine(), OptionalLong.empty(), addresses)
        .invite();
  }

  private NodeConfig.Builder configureNode(String name) {
    return TestNodes.createConfig(root.resolve(name));
  }
}
