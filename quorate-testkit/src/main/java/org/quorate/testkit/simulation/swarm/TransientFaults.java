package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.node.replica.DrainMode;
import org.quorate.testkit.simulation.GrayFailure;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.SimulatedPeer;
import org.quorate.testkit.simulation.network.MessageRule;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** Faults of nodes that lose no synced write, and so may affect any number of them. */
final class TransientFaults {
  private static final int MAX_NODE_COUNT = 60;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final Choices choices;

  TransientFaults(FaultContext context) {
    this.context = context;
    cluster = context.cluster;
    choices = context.choices;
  }

  void pauseNodes(SimulatedNode victim) {
    for (SimulatedNode node : context.drawVictims(victim)) {
      node.pause();
      context.scheduleRepair(node::resume);
    }
  }

  void crashNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.crash();
      context.scheduleStart(node);
    }
  }

  /**
   * Restarts most nodes soon. Until then only the others get the vote requests of {@code client}.
   */
  void restartMajority(SimulatedHost client) {
    List<SimulatedNode> running = cluster.getRunningNodes();
    List<SimulatedNode> nodes = choices.drawElements(running, running.size() / 2 + 1);
    List<SimulatedHost> hosts = Lists.transform(nodes, SimulatedNode::getHost);
    MessageRule rule =
        cluster.dropMessages(
            envelope ->
                envelope.sender().equals(client)
                    && hosts.contains(envelope.recipient())
                    && envelope.message().getLockRequest().getBackupsCount() > 0);
    context.scheduleRepair(
        choices.drawInteger(0, 100 + 20 * context.plan.maxDelayMillis()),
        () -> {
          rule.remove();
          nodes.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::restart);
        });
  }

  void restartNodesInTurn() {
    long gapMillis = choices.drawLogUniform(5, 3_000);
    long delayMillis = 0;
    for (SimulatedNode node : choices.drawElements(cluster.getRunningNodes(), MAX_NODE_COUNT)) {
      context.scheduleStep(
          delayMillis,
          () -> {
            if (node.isRunning()) {
              node.restart();
            }
          });
      delayMillis += gapMillis;
    }
  }

  void changeAddress(SimulatedNode victim) {
    victim.changeAddress();
    context.scheduleStart(victim);
    choices.drawElement(cluster.getClients()).changeAddress();
  }

  /** Gives a client a wrong clock, and any number of machines the same error or one each. */
  void shiftClocks(SimulatedNode victim) {
    Duration commonError = drawClockError();
    boolean isCommon = choices.drawChance(0.5);
    Set<SimulatedNode> shiftedNodes = new HashSet<>();
    for (SimulatedNode node :
        choices.drawChance(0.2) ? cluster.getRunningNodes() : context.drawVictims(victim)) {
      List<SimulatedNode> machine = context.listMachineNodes(node);
      if (shiftedNodes.addAll(machine)) {
        shiftClock(machine, isCommon ? commonError : drawClockError());
        // Siblings that start together first sample each other's clocks.
        if (machine.size() > 1 && choices.drawChance(0.5)) {
          machine.forEach(SimulatedNode::restart);
        }
      }
    }
    shiftClock(List.of(choices.drawElement(cluster.getClients())), drawClockError());
  }

  void fillDisks(SimulatedNode victim) {
    for (SimulatedNode node : context.drawVictims(victim)) {
      node.setDiskFull(true);
      context.scheduleRepair(List.of(node), () -> node.setDiskFull(false));
    }
  }

  /** A slow node also measures a long inbound queue, and so sheds load. */
  void slowDisks(SimulatedNode victim) {
    for (SimulatedNode node : context.drawVictims(victim)) {
      Duration latency = Duration.ofMillis(choices.drawLogUniform(50, 3_000));
      node.setSyncLatency(latency);
      node.getHost().setQueueDelay(latency);
      context.scheduleRepair(
          List.of(node),
          () -> {
            node.setSyncLatency(cluster.getSettings().syncLatency());
            node.getHost().setQueueDelay(Duration.ZERO);
          });
    }
  }

  /** The workload is light, so only a large factor overloads a node. */
  void slowCpus(SimulatedNode victim) {
    for (SimulatedNode node : context.drawVictims(victim)) {
      node.getHost().setCpuSlowdown((double) choices.drawLogUniform(50, 2_000));
      cluster.logEvent(node + " has a CPU slowdown of " + node.getHost().getCpuSlowdown());
      context.scheduleRepair(List.of(node), () -> node.getHost().setCpuSlowdown(1));
    }
  }

  void injectGrayFailure(SimulatedNode victim) {
    GrayFailure failure = choices.drawElement(List.of(GrayFailure.values()));
    context.scheduleRepair(context.health.injectGrayFailure(failure, victim));
  }

  boolean addNodes() {
    if (cluster.getNodes().size() >= MAX_NODE_COUNT) {
      return false;
    }
    cluster.addNodes((int) choices.drawLogUniform(1, 4));
    return true;
  }

  /** As on SIGTERM, the node stops when it has drained or its time is up. */
  void drainNode(SimulatedNode victim) {
    cluster.logEvent(victim + " starts to quit or drain");
    victim.startDrain(choices.drawChance(0.5) ? DrainMode.QUIT : DrainMode.DRAIN);
    context.scheduleRepair(
        List.of(victim),
        () -> {
          if (!context.budget.isRemoved(victim)) {
            victim.restart();
          }
        });
  }

  private Duration drawClockError() {
    long maxMillis = Duration.ofDays(365).toMillis();
    long errorMillis = choices.drawChance(0.3) ? maxMillis : choices.drawLogUniform(10, maxMillis);
    return Duration.ofMillis(choices.drawChance(0.5) ? errorMillis : -errorMillis);
  }

  private void shiftClock(List<? extends SimulatedPeer> machine, Duration error) {
    machine.forEach(peer -> peer.setClockOffset(error));
    context.scheduleRepair(() -> machine.forEach(peer -> peer.setClockOffset(Duration.ZERO)));
  }
}
