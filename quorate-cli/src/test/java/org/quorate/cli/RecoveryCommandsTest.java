package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.ExportOptions;
import org.quorate.api.Invite;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.QuorateClient;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.status.ShardStatus;
import org.quorate.node.ControlFile;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.testkit.cluster.ClusterLayout;

/** The leave and recover commands against embedded nodes with real stores, on loopback. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class RecoveryCommandsTest extends EmbeddedNetwork {
  private static final String CONSENT = "--allow-lower-fault-tolerance";

  @Test
  void retiresRunningAndStoppedNodesButNotTheLast() throws Exception {
    startNetwork(3);

    CommandResult running = runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1), CONSENT);
    assertThat(running.errors()).contains("Shards to hand off: (root)");
    nodes.get(1).getRetirement().get(10, TimeUnit.SECONDS);
    nodes.get(1).close();
    nodes.get(0).close();
    assertThat(runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(0)).errors())
        .contains("Started the stopped node");

    invite = nodes.get(2).getInvite();
    assertThat(runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(2)).errors())
        .contains("the last node of a network cannot leave");
    verifyRecords();
    assertThat(runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1)).output())
        .startsWith("retired");
    assertThat(
            runCommand(ExitCodes.USAGE, "node", getDirectoryOption(1), "--listen=127.0.0.1:0")
                .errors())
        .contains("is retired");
  }

  @Test
  void retiresNodeWithinEligibilityDelayAfterRestartOfAllNodes() throws Exception {
    startNetwork(3, /* eligibilityMillis= */ 8_000);
    for (QuorateNode node : nodes) {
      node.pause(Duration.ZERO);
    }
    nodes.forEach(QuorateNode::resume);

    runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1), CONSENT);

    verifyRecords();
  }

  @Test
  void exportPassesEachRecordOnceWhenFourOwnersQuit() throws Exception {
    startNetwork(7);
    VersionedValue value = new VersionedValue(1, new byte[64 << 10]);
    Map<String, VersionedValue> expected =
        Maps.toMap(
            IntStream.range(0, 200).mapToObj(index -> "photo/" + index).toList(), key -> value);
    List<Map.Entry<String, VersionedValue>> exported = new ArrayList<>();
    try (QuorateClient client = QuorateClient.connect(invite)) {
      client.importRecords(expected.entrySet().iterator(), progress -> {});

      client.exportRecords(
          ExportOptions.DEFAULT.withPrefix("photo/"),
          (key, record) -> {
            if (exported.isEmpty()) {
              for (QuorateNode owner : nodes.subList(0, 4)) {
                assertThatNoException().isThrownBy(() -> owner.shutDown(Duration.ofSeconds(5)));
              }
            }
            exported.add(Map.entry(key, record));
          });
    }
    assertThat(exported).containsExactlyInAnyOrderElementsOf(expected.entrySet());
  }

  @Test
  void ignoresRequestToLeaveWithWrongSecret() throws Exception {
    startNetwork(3);

    try (QuorateClient client = QuorateClient.connect(invite)) {
      String otherSecret = ControlFile.readFile(root.resolve("network/node-1")).leaveSecret();
      QuorateClient shortTimeoutClient = client.withTimeout(Duration.ofSeconds(2));
      assertThat(
              shortTimeoutClient
                  .getOperatorCalls()
                  .requestLeave(
                      Peer.decode(nodes.get(0).getStatus().getNode().getPeer()),
                      otherSecret,
                      /* allowsLowerFaultTolerance= */ false))
          .isNull();
    }

    assertThat(nodes.get(0).getStatus().getNode().getEligible()).isTrue();
  }

  @Test
  void namesRemainingShardsWhenLeavingTimesOut() throws Exception {
    startNetwork(5);
    nodes.subList(2, 5).forEach(QuorateNode::close);

    assertThat(
            runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(0), "--timeout=15s", CONSENT)
                .errors())
        .contains("Remaining shards: (root)", "Nothing was lost");

    assertThat(root.resolve("network/node-0/retired")).doesNotExist();
  }

  @Test
  void shutDownHandsOffOnlyWhereAnotherNodeCanTakeOver() throws Exception {
    startNetwork(4);
    QuorateNode owner = Iterables.find(nodes, node -> node.getStatus().getRolesCount() > 0);
    nodes.remove(owner);

    owner.shutDown(Duration.ofMinutes(10));

    assertThat(nodes).allMatch(node -> node.getStatus().getRolesCount() > 0);
    nodes.remove(0).shutDown(Duration.ofMinutes(10));
    invite = nodes.get(0).getInvite();
    verifyRecords();
    assertThat(getStatus().shards().get(0).route().owners()).hasSize(3);
  }

  /** What the original network does between the copies of two nodes. */
  enum Interval {
    NOTHING,
    COMMITS,
    RESTARTS
  }

  @ParameterizedTest
  @CsvSource({"3, NOTHING", "9, NOTHING", "5, COMMITS", "3, RESTARTS"})
  void adoptsCopiedNetworkAtNewAddresses(int nodeCount, Interval interval) throws Exception {
    startNetwork(nodeCount);
    Path copy = Files.createDirectory(root.resolve("copy"));
    Files.copy(root.resolve("invite"), copy.resolve("invite"));
    for (int index = 0; index < nodeCount; index++) {
      nodes.get(index).close();
      Path original = root.resolve("network/node-" + index);
      assertThat(
              new ProcessBuilder("cp", "-a", original.toString(), copy.toString())
                  .start()
                  .waitFor())
          .isZero();
      if (interval == Interval.COMMITS && index < nodeCount / 2) {
        invite = nodes.get(nodeCount - 1).getInvite();
        writeRecords("between-copies-" + index);
      } else if (interval == Interval.RESTARTS) {
        nodes.set(index, startNode(original, 0));
        waitForTargetOwners(nodeCount);
        writeRecords("after-copy-" + index);
      }
    }
    closeNodes();
    // The last copy follows the first commit and a handoff. It may lack the second commit.
    records.keySet().removeIf(key -> key.matches("after-copy-[12]/.*"));
    int basePort =
        ClusterLayout.createOnFreePorts(copy, InetAddress.getLoopbackAddress(), nodeCount)
            .basePort();
    String bootstrapAddress = "127.0.0.1:" + basePort;
    invite = invite.withBootstrapAddresses(List.of(bootstrapAddress));
    startCopies(copy, nodeCount, basePort);
    waitUntil(
        () -> TextForms.formatStatus(getStatus()).contains("quorate recover --data-directory"));
    String copyOption = "--data-directory=" + copy;
    assertThat(runCommand(ExitCodes.ERROR, "recover", copyOption, "--yes").errors())
        .contains("in use by another node");
    closeNodes();

    Path movedInvite = Files.move(copy.resolve("invite"), root.resolve("moved-invite"));
    assertThat(
            runCommand(
                    ExitCodes.USAGE,
                    "recover",
                    copyOption,
                    "--bootstrap=" + bootstrapAddress,
                    "--yes")
                .output())
        .doesNotContain("adopted /");
    Files.move(movedInvite, copy.resolve("invite"));
    CommandResult plan = runCommand(ExitCodes.ERROR, "recover", copyOption);
    assertThat(plan.output()).contains("What may be lost").doesNotContain("adopted /");
    runCommand(
        ExitCodes.SUCCESS, "recover", copyOption, "--bootstrap=" + bootstrapAddress, "--yes");

    invite = InviteOption.readInvite(copy.resolve("invite"));
    startCopies(copy, nodeCount, basePort);
    if (interval == Interval.RESTARTS) {
      // The latest configuration names starts that the earlier copies have never seen.
      String inviteOption = "--invite=" + copy.resolve("invite");
      assertThat(
              runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--wait=5s", "--yes").output())
          .contains("revived shard (root)");
    }
    waitForTargetOwners(nodeCount);
    verifyRecords();
    if (interval == Interval.RESTARTS) {
      assertThat(countRecords("after-copy-1")).isIn(0L, 16L);
      assertThat(countRecords("after-copy-2")).isZero();
    }
    writeRecords("recovered");
    verifyRecords();
  }

  @Test
  void revivesShardOnlyWithoutQuorumAndWithConsent() throws Exception {
    startNetwork(5);
    String inviteOption = "--invite=" + root.resolve("invite");
    assertThat(
            runCommand(ExitCodes.ERROR, "recover", inviteOption, "--shard=root", "--yes").errors())
        .contains("has a quorum");
    assertThat(runCommand(ExitCodes.USAGE, "recover", inviteOption, "--shard=01").errors())
        .contains("has no shard 01");
    nodes.subList(2, 5).forEach(QuorateNode::close);

    CommandResult plan = runCommand(ExitCodes.ERROR, "recover", inviteOption, "--wait=0s");
    assertThat(plan.output())
        .contains(
            "3 of 5 owners are missing", "missing " + nodes.get(4).getAddress(), "half applied");
    assertThat(getStatus().isAvailable()).isFalse();
    waitUntil(
        () ->
            nodes.subList(0, 2).stream()
                .allMatch(node -> node.getStatus().getRoles(0).getActiveOwnerCount() == 2));
    assertThat(
            runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--wait=0s", "--yes").output())
        .contains("revived shard (root)");

    verifyRecords();
    writeRecords("revived");
    for (int index = 2; index < 5; index++) {
      nodes.set(index, startNode(root.resolve("network/node-" + index), 0));
    }
    waitForTargetOwners(5);
    verifyRecords();
    assertThat(runCommand(ExitCodes.SUCCESS, "recover", inviteOption).output())
        .contains("nothing to revive");
  }

  @Test
  void opensMergedShardOnlyWithConsentAndIfSelected() throws Exception {
    startNetwork(12);
    int[] ports = nodes.stream().mapToInt(QuorateNode::getListenPort).toArray();
    closeNodes();
    runCommand(
        ExitCodes.SUCCESS,
        "recover",
        "--data-directory=" + root.resolve("network"),
        "--keep-invites",
        "--yes");
    restartNodes(ports);
    waitUntil(() -> getStatus().countReachableNodes() == ports.length);
    List<RevivalPlan> plans = RevivalPlan.createPlans(getStatus());
    assertThat(plans).hasSizeGreaterThan(1);
    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThat(client.getOperatorCalls().reviveShards(getStatus(), plans))
          .containsOnly(ReviveReply.Result.DONE);
    }
    waitUntil(() -> getStatus().findPendingRevivals().size() == plans.size());
    String inviteOption = "--invite=" + root.resolve("invite");
    String prefix = Shards.formatPrefix(plans.get(0).getShard());

    CommandResult plan = runCommand(ExitCodes.ERROR, "recover", inviteOption);
    assertThat(plan.output()).contains("shard " + prefix + ": an earlier revival", "may be lost");
    assertThat(plan.errors()).contains("nothing was changed");
    assertThat(getStatus().findPendingRevivals()).hasSameSizeAs(plans);

    assertThat(
            runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--shard=" + prefix, "--yes")
                .output()
                .lines()
                .filter(line -> line.startsWith("revived shard")))
        .containsExactly("revived shard " + prefix);
    assertThat(getStatus().findPendingRevivals()).hasSize(plans.size() - 1);
  }

  @Test
  void adoptedShardIsClosedBesideShardWithoutQuorumUntilItIsOpened() throws Exception {
    startNetwork(12);
    List<ShardRoute> routes = getStatus().shards().stream().map(ShardStatus::route).toList();
    List<Integer> ports = nodes.stream().map(QuorateNode::getListenPort).toList();
    Set<Integer> absentIndexes = new HashSet<>();
    for (int index = 0; index < ports.size(); index++) {
      if (!routes.get(0).toKeyLocation().owners().contains(nodes.get(index).getAddress())) {
        absentIndexes.add(index);
      }
    }
    String key = findKeyInShard(routes.get(0));
    closeNodes();
    nodes.clear();
    Path directory = root.resolve("network");
    Files.copy(root.resolve("invite"), directory.resolve("invite"));
    runCommand(ExitCodes.SUCCESS, "recover", "--data-directory=" + directory, "--yes");
    invite = InviteOption.readInvite(directory.resolve("invite"));
    for (int index = 0; index < ports.size(); index++) {
      if (!absentIndexes.contains(index)) {
        nodes.add(startNode(directory.resolve("node-" + index), ports.get(index)));
      }
    }
    invite = nodes.get(0).getInvite();
    String inviteOption = "--invite=" + Files.writeString(root.resolve("invite"), invite.encode());
    waitUntil(() -> !getStatus().findClosedConfigurations().isEmpty());

    assertThat(runCommand(ExitCodes.ERROR, "status", inviteOption, "--json").output())
        .contains("\"awaits\":\"adoption_check\"", "recover --invite FILE --open");
    assertThat(CommandResult.runCommand("put", inviteOption, "--timeout=2s", key, "ada").exitCode())
        .isNotZero();

    assertThat(runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--open", "--yes").output())
        .contains("opened shard");
    runCommand(ExitCodes.SUCCESS, "put", inviteOption, key, "ada");
  }

  @Test
  void movedNetworkKeepsItsInviteThroughRevival() throws Exception {
    startNetwork(3);
    List<Integer> ports = nodes.stream().map(QuorateNode::getListenPort).toList();
    closeNodes();
    Path copy = root.resolve("copy");
    runShell("cp -a network copy && rm -r network");
    assertThat(
            runCommand(
                    ExitCodes.USAGE,
                    "recover",
                    "--data-directory=" + copy,
                    "--keep-generation",
                    "--yes")
                .errors())
        .contains("quorate recover --invite FILE");
    for (int index = 0; index < 3; index++) {
      nodes.add(startNode(copy.resolve("node-" + index), ports.get(index)));
    }

    CommandResult revival =
        runCommand(
            ExitCodes.SUCCESS,
            "recover",
            "--invite=" + root.resolve("invite"),
            "--wait=5s",
            "--yes");

    assertThat(revival.output()).contains("revived shard (root)", "repeat all revocations");
    verifyRecords();
    writeRecords("revived");
  }

  @Test
  void runningClientContinuesAfterRestoreInPlaceAndLosesItsExpectedVersion() throws Exception {
    startNetwork(3);
    int[] ports = nodes.stream().mapToInt(QuorateNode::getListenPort).toArray();
    closeNodes();
    // Like rsync, the restore skips the marker, which has not changed.
    runShell("cp -a network backup && rm backup/*/store/marker");
    restartNodes(ports);
    waitForTargetOwners(3);
    try (QuorateClient client = QuorateClient.connect(invite)) {
      client.runTransaction(transaction -> transaction.put("drill", "lost"));
      long lostVersion = client.getRecord("drill").getVersion();
      closeNodes();
      runShell("cp -a backup/. network");

      runCommand(
          ExitCodes.SUCCESS,
          "recover",
          "--data-directory=" + root.resolve("network"),
          "--keep-invites",
          "--yes");
      restartNodes(ports);
      CommandResult revival =
          runCommand(
              ExitCodes.SUCCESS,
              "recover",
              "--invite=" + root.resolve("invite"),
              "--wait=8s",
              "--yes");

      assertThat(revival.output()).contains("revived shard (root)");
      assertThat(
              client.runTransaction(transaction -> transaction.put("drill", "new")).isCommitted())
          .isTrue();
      assertThat(client.getRecord("drill").getVersion()).isGreaterThan(lostVersion);
    }
  }

  private void restartNodes(int[] ports) throws IOException {
    nodes.clear();
    for (int index = 0; index < ports.length; index++) {
      nodes.add(startNode(root.resolve("network/node-" + index), ports[index]));
    }
  }

  @Test
  void keepsOneOfTwoConflictingRevivals() throws Exception {
    startNetwork(3);
    String inviteOption = "--invite=" + root.resolve("invite");
    for (int index = 0; index < 2; index++) {
      closeNodes();
      nodes.set(index, startNode(root.resolve("network/node-" + index), 0));
      invite =
          invite.withBootstrapAddresses(List.of("127.0.0.1:" + nodes.get(index).getListenPort()));
      Files.writeString(root.resolve("invite"), invite.encode());
      runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--wait=0s", "--yes");
      runCommand(ExitCodes.SUCCESS, "put", inviteOption, "drill", "revival " + index);
    }
    nodes.set(0, startNode(root.resolve("network/node-0"), 0));
    waitUntil(
        () ->
            nodes.subList(0, 2).stream()
                .allMatch(node -> node.getStatus().getRivalRoutesCount() > 0));
    String branch = Branches.formatBranch(nodes.get(1).getStatus().getRivalRoutes(0));

    assertThat(
            runCommand(ExitCodes.ERROR, "status", inviteOption)
                .output()
                .lines()
                .filter(line -> line.contains("to keep it")))
        .hasSize(2)
        .contains("  to keep it: quorate recover --invite FILE --keep " + branch);
    assertThat(runCommand(ExitCodes.ERROR, "status", inviteOption, "--json").output())
        .contains("\"branch\":\"" + branch + "\"");
    assertThat(runCommand(ExitCodes.ERROR, "recover", inviteOption, "--yes").errors())
        .contains("--keep " + branch);
    assertThat(runCommand(ExitCodes.USAGE, "recover", inviteOption, "--keep=00000000").errors())
        .contains("no shard has a conflict with branch 00000000", branch);
    assertThat(
            runCommand(
                    ExitCodes.SUCCESS,
                    "recover",
                    inviteOption,
                    "--keep=" + branch,
                    "--wait=0s",
                    "--yes")
                .output())
        .contains("revived shard (root)");

    records.put("drill", "revival 0");
    verifyRecords();
    nodes.set(2, startNode(root.resolve("network/node-2"), 0));
    waitForTargetOwners(3);
    verifyRecords();
    runShell("grep -q 'revival 1' network/node-1/set-aside/records-*.jsonl");
  }

  @Test
  void adoptedCopyCannotReachRunningOriginal() throws Exception {
    startNetwork(3);
    closeNodes();
    Path copy = root.resolve("copy");
    runShell("cp -a network copy && chown -R $(id -u) network");
    for (int index = 0; index < 3; index++) {
      nodes.set(index, startNode(root.resolve("network/node-" + index), 0));
    }
    Invite originalInvite = invite;
    int basePort =
        ClusterLayout.createOnFreePorts(copy, InetAddress.getLoopbackAddress(), 3).basePort();
    // Machines could agree only on a generation that another copy of the network gets too.
    assertThat(
            runCommand(
                    ExitCodes.USAGE,
                    "recover",
                    "--data-directory=" + copy.resolve("node-0"),
                    "--bootstrap=127.0.0.1:" + basePort,
                    "--yes")
                .errors())
        .containsPattern("such as --generation \\d+");
    assertThat(copy.resolve("node-0/invite"))
        .hasSameTextualContentAs(copy.resolve("node-1/invite"));
    // Each machine adopts its own store, and one does so twice.
    for (int index : List.of(0, 0, 1, 2)) {
      runCommand(
          ExitCodes.SUCCESS,
          "recover",
          "--data-directory=" + copy.resolve("node-" + index),
          "--generation=7",
          "--bootstrap=127.0.0.1:" + basePort,
          "--yes");
    }
    Path copyInvite = copy.resolve("node-0/invite");
    invite = InviteOption.readInvite(copyInvite);
    for (int index = 0; index < 3; index++) {
      nodes.add(startNode(copy.resolve("node-" + index), basePort + index));
    }

    waitForTargetOwners(3);
    runCommand(ExitCodes.SUCCESS, "delete", "--invite=" + copyInvite, "initial/0");

    assertThat(countRecords("initial")).isEqualTo(15);
    invite = originalInvite;
    verifyRecords();
  }

  @Test
  void emptyShardIsClosedUntilImportAndHalfAppliedKeysAreListed() throws Exception {
    startNetwork(12);
    String backup = root.resolve("backup.jsonl").toString();
    String inviteOption = "--invite=" + root.resolve("invite");
    List<ShardRoute> routes = getStatus().shards().stream().map(ShardStatus::route).toList();
    ShardRoute lostRoute = routes.get(0);
    String lostKey = findKeyInShard(lostRoute);
    String survivingKey = findKeyInShard(Iterables.getLast(routes));
    runCommand(ExitCodes.SUCCESS, "put", inviteOption, lostKey, "ada");
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, backup);
    TransactionId id;
    long generation;
    try (QuorateClient client = QuorateClient.connect(invite)) {
      generation = ShardOpening.findLatestGeneration(client);
      id = client.createTransactionId(List.of(survivingKey));
      assertThat(
              client.commit(
                  id,
                  TransactionRequest.newBuilder()
                      .put(lostKey, "bob")
                      .put(survivingKey, "paid")
                      .build()))
          .isInstanceOf(TransactionResult.Committed.class);
    }
    waitUntil(() -> nodes.stream().allMatch(node -> node.getStatus().getLockCount() == 0));
    List<QuorateNode> lostNodes =
        nodes.stream()
            .filter(node -> lostRoute.toKeyLocation().owners().contains(node.getAddress()))
            .toList();
    lostNodes.parallelStream().forEach(QuorateNode::close);
    nodes.removeAll(lostNodes);
    invite = nodes.get(0).getInvite();
    Files.writeString(root.resolve("invite"), invite.encode());

    assertThat(
            runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--create-empty", "--yes")
                .output())
        .contains(
            (lostKey.compareTo(survivingKey) < 0 ? "incomplete " : "committed ")
                + id
                + " \""
                + survivingKey
                + "\"",
            "stays closed");
    // An import that began before the revival has ended now.
    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThatThrownBy(() -> ShardOpening.openShards(client, generation, line -> {}))
          .hasMessageContaining("was revived during the import");
    }

    assertThat(runCommand(ExitCodes.ERROR, "status", inviteOption).output())
        .contains("awaits an import");
    runCommand(ExitCodes.REFUSED, "put", inviteOption, "--timeout=5s", lostKey, "eve");
    assertThat(runCommand(ExitCodes.SUCCESS, "import", inviteOption, backup).errors())
        .contains("opened shard");
    records.put(lostKey, "ada");
    verifyRecords();
  }

  @Test
  void onlyFullExportOpensShardAndPrefixChainLoadsWhileClosed() throws Exception {
    startNetwork(4);
    String inviteOption = "--invite=" + root.resolve("invite");
    String full = root.resolve("full.jsonl").toString();
    String base = root.resolve("base.jsonl").toString();
    String changes = root.resolve("changes.jsonl").toString();
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, "--prefix=initial/", base);
    runCommand(ExitCodes.SUCCESS, "delete", inviteOption, "initial/0");
    records.remove("initial/0");
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, "--since=" + base, changes);
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, full);
    Path selection =
        Files.writeString(root.resolve("selection.jsonl"), "{\"key\": \"a\", \"value\": \"1\"}");
    createEmptyShardOnSpareNode();

    assertThat(runCommand(ExitCodes.SUCCESS, "import", inviteOption, selection.toString()).errors())
        .contains("stay closed");
    runCommand(ExitCodes.SUCCESS, "import", inviteOption, base);
    runCommand(ExitCodes.SUCCESS, "import", inviteOption, "--overwrite-older", changes);

    assertThat(getStatus().findClosedConfigurations()).isNotEmpty();
    runCommand(ExitCodes.SUCCESS, "import", inviteOption, full);
    assertThat(countRecords("initial")).isEqualTo(15);
    verifyRecords();
  }

  /** Two floors add up to such a version after a {@code --create-empty} with no known route. */
  @Test
  void importIntoEmptyShardPassesLostVersionsThatAreAheadOfClock() throws Exception {
    startNetwork(4);
    String inviteOption = "--invite=" + root.resolve("invite");
    String backup = root.resolve("backup.jsonl").toString();
    long exportedVersion = 1L << 52;
    try (QuorateClient client = QuorateClient.connect(invite)) {
      client.importRecords(
          Map.of("high/0", new VersionedValue(exportedVersion, new byte[1])).entrySet().iterator(),
          progress -> {});
    }
    runCommand(ExitCodes.SUCCESS, "export", inviteOption, backup);
    writeRecords("high");
    createEmptyShardOnSpareNode();

    runCommand(ExitCodes.SUCCESS, "import", inviteOption, backup);

    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThat(client.getSnapshot(List.of("high/0")).get("high/0").getVersion())
          .isGreaterThan(exportedVersion + 1);
    }
  }

  @Test
  void importsRecordsThatReturningOwnerSetAside() throws Exception {
    startNetwork(3);
    String inviteOption = "--invite=" + root.resolve("invite");
    String key = "quote\" backslash\\ line\n \u00e9";
    byte[] binary = {-1, 0, 10};
    nodes.get(0).close();
    try (QuorateClient client = QuorateClient.connect(nodes.get(1).getInvite())) {
      TransactionRequest request =
          TransactionRequest.newBuilder()
              .put(key, key)
              .put("binary", binary)
              .delete("initial/0")
              .build();
      assertThat(client.commit(client.createTransactionId(), request))
          .isInstanceOf(TransactionResult.Committed.class);
    }
    waitUntil(() -> nodes.get(1).getStatus().getLockCount() == 0);
    closeNodes();
    nodes.set(0, startNode(root.resolve("network/node-0"), 0));
    runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--wait=0s", "--yes");
    for (int index = 1; index < 3; index++) {
      nodes.set(index, startNode(root.resolve("network/node-" + index), 0));
    }
    waitForTargetOwners(3);
    Path archive = root.resolve("network/node-1/set-aside");
    assertThat(nodes.get(1).getStatus().getWarningsList())
        .anyMatch(warning -> warning.contains(archive.toString()));

    runShell("cat network/node-1/set-aside/records-*.jsonl > archive.jsonl");
    String archiveFile = root.resolve("archive.jsonl").toString();
    runCommand(ExitCodes.SUCCESS, "import", inviteOption, "--overwrite-older", archiveFile);

    records.remove("initial/0");
    records.put(key, key);
    verifyRecords();
    assertThat(countRecords("initial")).isEqualTo(15);
    try (QuorateClient client = QuorateClient.connect(invite)) {
      assertThat(client.getSnapshot(List.of("binary")).get("binary").getBytes()).isEqualTo(binary);
    }
  }

  private void createEmptyShardOnSpareNode() throws IOException {
    String inviteOption = "--invite=" + root.resolve("invite");
    QuorateNode spare = Iterables.find(nodes, node -> node.getStatus().getRolesCount() == 0);
    invite = invite.withBootstrapAddresses(List.of("127.0.0.1:" + spare.getListenPort()));
    // The spare node looks up the route for this client.
    verifyRecords();
    nodes.parallelStream().filter(node -> !node.equals(spare)).forEach(QuorateNode::close);
    Files.writeString(root.resolve("invite"), invite.encode());
    runCommand(ExitCodes.SUCCESS, "recover", inviteOption, "--create-empty", "--wait=0s", "--yes");
  }

  private static String findKeyInShard(ShardRoute route) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "item/" + index)
        .filter(
            key ->
                Shards.containsPosition(
                    route.getShard(), Keys.computePosition(ByteString.copyFromUtf8(key))))
        .findFirst()
        .orElseThrow();
  }

  private void runShell(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(root.toFile()).start().waitFor())
        .isZero();
  }
}
