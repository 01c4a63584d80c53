package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Invite;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.TestFiles;

/** The generation and the addresses that an adoption leaves in a node's invite. */
@Timeout(120)
class AdoptionTest {
  private static final List<String> NEW_ADDRESSES = List.of("127.0.0.1:1");

  @TempDir Path root;
  private Invite original;

  @BeforeEach
  void createNetwork() throws IOException {
    original = QuorateNode.createSingleNodeNetwork(configureNode("original").build());
  }

  @Test
  void repeatWithAddressesLeavesGenerationOfCopyWithoutThem() throws Exception {
    for (String name : List.of("production", "staging-1", "staging-2")) {
      copyOriginal(name);
    }
    long productionGeneration = adoptStore("production", List.of()).getGeneration();
    adoptStore("staging-1", List.of());

    assertThat(adoptStore("staging-1", NEW_ADDRESSES).getGeneration())
        .isNotIn(productionGeneration, original.getGeneration())
        .isEqualTo(adoptStore("staging-2", NEW_ADDRESSES).getGeneration())
        .isEqualTo(adoptStore("staging-2", List.of()).getGeneration());
  }

  /** The machines of one copy have to agree, and cannot tell each other from those of another. */
  @Test
  @ExpectedToFail(value = "shared-generation", withExceptions = AssertionError.class)
  void twoCopiesWithoutAddressesGetDifferentGenerations() throws Exception {
    copyOriginal("production");
    copyOriginal("staging");

    assertThat(adoptStore("staging", List.of()).getGeneration())
        .isNotEqualTo(adoptStore("production", List.of()).getGeneration());
  }

  @Test
  void inviteFromBeforeAdoptionKeepsAdoptedAddresses() throws Exception {
    Invite adopted = adoptStore("original", NEW_ADDRESSES);

    QuorateNode.start(configureNode("original").setInvite(original).build()).close();

    assertThat(root.resolve("original/invite"))
        .content()
        .isEqualToIgnoringWhitespace(adopted.encode());
  }

  @Test
  void acceptingLossOfDamagedRowsKeepsGeneration() throws Exception {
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
          .anyMatch(
              text -> text.contains("quorate recover --data-directory DIR --keep-generation"));
    }

    assertThat(adoptStore("original", List.of()).getGeneration())
        .isEqualTo(original.getGeneration());
  }

  private void copyOriginal(String name) throws Exception {
    Process copy =
        new ProcessBuilder("cp", "-a", "original", name).directory(root.toFile()).start();
    assertThat(copy.waitFor()).isZero();
  }

  private Invite adoptStore(String name, List<String> addresses) throws IOException {
    return Adoption.adoptStore(
        root.resolve(name), new JdbcSqliteEngine(), OptionalLong.empty(), addresses);
  }

  private NodeConfig.Builder configureNode(String name) {
    return NodeConfig.newBuilder()
        .setDataDirectory(root.resolve(name))
        .setListenAddress("127.0.0.1:0");
  }
}
