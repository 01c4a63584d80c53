package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.status.ConflictingBranch;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;

/** The steps of scenarios in which two chains of one shard meet (R7). */
abstract class ConflictScenario extends Scenario {

  static void sendMessage(
      SimulatedClient sender, List<SimulatedNode> recipients, Message.Builder message) {
    sender.execute(
        () ->
            recipients.forEach(
                node -> sender.getSession().getContext().send(node.getHost().getPeer(), message)));
  }

  static boolean isServing(SimulatedNode node) {
    return node.getStatus().getRolesList().stream()
        .anyMatch(role -> role.getPhase() == RolePhase.ROLE_ACTIVE);
  }

  static List<String> listArchivedValues(List<SimulatedNode> nodes) {
    return nodes.stream()
        .flatMap(node -> node.getArchivedRecords().stream())
        .map(record -> record.getValue().toStringUtf8())
        .toList();
  }

  /** Asserts that nothing serves, and that each node leads an operator to both branches. */
  final void assertBothChainsAreStopped() {
    assertThat(cluster.getRunningNodes()).noneMatch(ConflictScenario::isServing);
    for (SimulatedNode node : cluster.getRunningNodes()) {
      NetworkStatus status = addClientOf(node).getNetworkStatus();
      assertThat(status.findConflictingBranches())
          .hasSize(2)
          .noneMatch(branch -> branch.holders().isEmpty());
      assertThat(RevivalPlan.createPlans(status)).isEmpty();
    }
  }

  /** Does what {@code recover --keep} does for the branch of which {@code holder} has a copy. */
  final void keepBranchOf(SimulatedNode holder) {
    SimulatedClient operator = cluster.addClient();
    NetworkStatus status = operator.getNetworkStatus();
    ConflictingBranch kept =
        Iterables.find(
            status.findConflictingBranches(),
            branch -> branch.holders().contains(holder.getHost().getPeer()));
    for (RevivalPlan plan : RevivalPlan.createKeepingPlans(status, kept.getName())) {
      assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
    }
    runSeconds(90);
  }

  /** Keeps each conflicting branch of which one of {@code holders} has a copy. */
  final void keepBranchesOf(List<SimulatedNode> holders) {
    SimulatedClient operator = cluster.addClient();
    List<String> branchNames =
        operator.getNetworkStatus().findConflictingBranches().stream()
            .filter(
                branch ->
                    holders.stream()
                        .anyMatch(node -> branch.holders().contains(node.getHost().getPeer())))
            .map(ConflictingBranch::getName)
            .distinct()
            .toList();
    for (String branchName : branchNames) {
      NetworkStatus status = operator.getNetworkStatus();
      for (RevivalPlan plan : RevivalPlan.createKeepingPlans(status, branchName)) {
        assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(ReviveReply.Result.DONE);
      }
    }
    runSeconds(90);
  }

  /** Asserts that every running node leads a new client to {@code value}, and knows no conflict. */
  final void assertOneChainServes(String value) {
    for (SimulatedNode node : cluster.getRunningNodes()) {
      assertThat(addClientOf(node).startSnapshot(List.of(KEY)).awaitResult())
          .as("the read through %s", node)
          .hasValueSatisfying(
              records ->
                  assertThat(records.values())
                      .singleElement()
                      .matches(record -> value.equals(record.getString()), value));
      assertThat(node.getStatus().getRivalRoutesList()).isEmpty();
    }
  }
}
