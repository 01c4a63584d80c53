package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.quorate.api.Invite;
import org.quorate.node.QuorateNode;

/** What {@code leave} and {@code status} say about fault tolerance, with embedded nodes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class FaultToleranceCommandsTest extends EmbeddedNetwork {
  @Test
  void leaveWaitsForNodeThatIsNotEligibleYet() throws IOException {
    startNetwork(3, /* eligibilityMillis= */ 12_000);
    addNode(invite, /* zone= */ null);

    assertThat(runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1)).errors())
        .contains("Waiting for a running node to become eligible");

    assertThat(getStatus().shards().get(0).route().owners()).hasSize(3);
  }

  @Test
  void leaveNeedsConsentToOneOwnerWhichStatusReports() throws IOException {
    startNetwork(3, /* eligibilityMillis= */ 12_000);
    assertThat(runStatus()).contains("fault tolerance: any 1 machine may fail");

    assertThat(runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(1)).errors())
        .contains(
            "no other running machine can replace it among the 3 owners", "nothing was changed");
    assertThat(nodes.get(1).getStatus().getNode().getEligible()).isTrue();
    runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1), "--allow-lower-fault-tolerance");

    addNode(invite, /* zone= */ null);
    waitUntil(
        () -> runStatus().contains("it grows to 3 owners once the running nodes are eligible"));
    assertThat(runStatus()).contains("fault tolerance: none; a shard has one owner");
    assertThat(runStatus("--json")).contains("\"at_target\":false,\"fault_tolerance\":0");
  }

  @Test
  void statusNamesCriticalZoneUntilThirdZoneHasJoined() throws IOException {
    startNetwork(1);
    addNode(invite, "east");
    addNode(invite, "east");
    waitForTargetOwners(3);
    assertThat(runStatus())
        .contains("zones: would not survive the loss of east", "zone 127.0.0.0/16, full invite");

    addNode(createNodeInvite("--zone=west", "--volunteer"), "east");

    waitUntil(() -> runStatus().contains("zones: would survive the loss of any one"));
    assertThat(runStatus()).contains("zone west, volunteer, subject laptop");
    assertThat(runStatus("--json"))
        .contains("\"subject\":\"laptop\",\"zone\":\"west\",\"volunteer\":true");
    assertThat(runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(3)).errors())
        .contains("would give zone east the majority of shard (root)");
  }

  @Test
  void leaveRefusesMajorityOfVolunteers() throws IOException {
    startNetwork(2);
    addNode(createNodeInvite("--volunteer"), /* zone= */ null);
    addNode(createNodeInvite("--volunteer"), /* zone= */ null);
    waitForTargetOwners(4);

    assertThat(runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(1)).errors())
        .contains("only volunteers can replace it");

    runCommand(ExitCodes.SUCCESS, "leave", getDirectoryOption(1), "--allow-lower-fault-tolerance");
    assertThat(
            runCommand(
                    ExitCodes.ERROR,
                    "leave",
                    getDirectoryOption(0),
                    "--allow-lower-fault-tolerance")
                .errors())
        .contains("the last node that is no volunteer cannot leave");
  }

  @Test
  void statusAndLeaveCountZoneThatIsNotEligibleYet() throws IOException {
    startNetwork(3, /* eligibilityMillis= */ 15_000);
    nodes.get(1).close();
    nodes.set(
        1,
        QuorateNode.start(
            configureNode(root.resolve("network/node-1"), 0).setZone("west").build()));
    waitForTargetOwners(3);
    addNode(invite, "north");

    waitUntil(
        () ->
            runStatus().contains("one zone has its majority until the running nodes are eligible"));
    assertThat(runCommand(ExitCodes.ERROR, "leave", getDirectoryOption(1)).errors())
        .contains("nothing was changed");
  }

  private String runStatus(String... options) {
    return CommandResult.runCommand(
            ObjectArrays.concat(new String[] {"status", getInviteOption()}, options, String.class))
        .output();
  }

  private Invite createNodeInvite(String... options) {
    String[] arguments = {"credential", "create", getInviteOption(), "--subject=laptop", "--node"};
    return Invite.parse(
        runCommand(ExitCodes.SUCCESS, ObjectArrays.concat(arguments, options, String.class))
            .output());
  }

  private String getInviteOption() {
    return "--invite=" + root.resolve("invite");
  }

  private void addNode(Invite nodeInvite, @Nullable String zone) throws IOException {
    Path directory = root.resolve("network/node-" + nodes.size());
    nodes.add(
        QuorateNode.start(configureNode(directory, 0).setInvite(nodeInvite).setZone(zone).build()));
  }
}
