package org.quorate.testkit.bench;

import java.util.List;
import org.quorate.testkit.workload.NodeActivity;

/** How the machine of one share spent its time. */
public record MachineLog(
    int shareIndex,
    boolean hasNodes,
    boolean hasClients,
    List<PhaseTime> phases,
    List<Sample> samples,
    List<NodeActivity.NodeWaits> nodeWaits) {
  /** The phases of a run, in order. */
  public enum Phase {
    JOIN("Nodes join"),
    LOAD("Records load"),
    SPLIT("Splits end"),
    ROUTES("Clients fetch routes"),
    MEASUREMENT("The measurement"),
    SETTLEMENT("Orphans settle"),
    AUDIT("Audit");

    private final String description;

    Phase(String description) {
      this.description = description;
    }

    String getDescription() {
      return description;
    }
  }

  /** The time that the share spent in a phase, without its wait for the other shares. */
  public record PhaseTime(Phase phase, long startMicros, long endMicros) {}

  /**
   * The clock ticks of all cores since the machine's start.
   *
   * @param disk idle while a task waited for the disk
   * @param withheld given to other guests of the host
   * @param udpDropCount the datagrams that did not fit into a socket's receive buffer
   */
  public record Sample(
      long micros,
      long computing,
      long kernel,
      long disk,
      long withheld,
      long idle,
      long udpDropCount) {}

  /** Returns whether the share has work of its own in {@code phase}. */
  boolean takesPart(Phase phase) {
    return switch (phase) {
      case JOIN, SPLIT -> hasNodes;
      case LOAD, ROUTES, SETTLEMENT, AUDIT -> hasClients;
      case MEASUREMENT -> true;
    };
  }

  /** Returns the first sample at or after {@code micros}, or else the last. */
  Sample findSample(long micros) {
    return samples.stream()
        .filter(sample -> sample.micros() >= micros)
        .findFirst()
        .orElse(samples.get(samples.size() - 1));
  }
}
