package org.quorate.testkit.simulation;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.wire.Genesis;
import org.quorate.testkit.simulation.network.DatagramSettings;
import org.quorate.testkit.simulation.network.LinkModel;

/**
 * What is fixed for one simulated cluster.
 *
 * @param seed determines every random choice
 * @param links the initial delay and loss model
 * @param syncLatency the mean duration of a sync; each one takes 0.5 to 1.5 times as long
 * @param datagrams null to pass message objects directly, which is much faster
 * @param checksInvariants whether every message is checked; the checks keep state for each attempt
 */
public record ClusterSettings(
    long seed,
    Genesis genesis,
    LinkModel links,
    Duration syncLatency,
    @Nullable DatagramSettings datagrams,
    boolean checksInvariants) {
  /** Returns settings with lossless links of 5 to 15 ms and nodes that are eligible after 1 s. */
  public static ClusterSettings createDefault(long seed) {
    return new ClusterSettings(
        seed,
        Genesis.newBuilder()
            .setRetentionMillis(Duration.ofDays(7).toMillis())
            .setEligibilityMillis(1_000)
            .setSplitBytes(64 << 20)
            .setPartitioned(true)
            .build(),
        LinkModel.createUniform(Duration.ofMillis(5), Duration.ofMillis(15)),
        Duration.ofMillis(2),
        /* datagrams= */ null,
        /* checksInvariants= */ true);
  }

  public KeyLayout getLayout() {
    return KeyLayout.fromGenesis(genesis);
  }

  /** Returns a copy whose genesis is changed by {@code change}. */
  public ClusterSettings withGenesis(UnaryOperator<Genesis.Builder> change) {
    Genesis changed = change.apply(genesis.toBuilder()).build();
    return new ClusterSettings(seed, changed, links, syncLatency, datagrams, checksInvariants);
  }

  /** Returns a copy with {@code links}. */
  public ClusterSettings withLinks(LinkModel links) {
    return new ClusterSettings(seed, genesis, links, syncLatency, datagrams, checksInvariants);
  }

  /** Returns a copy with {@code syncLatency}. */
  public ClusterSettings withSyncLatency(Duration syncLatency) {
    return new ClusterSettings(seed, genesis, links, syncLatency, datagrams, checksInvariants);
  }

  /** Returns a copy that runs the production transport over {@code datagrams}. */
  public ClusterSettings withDatagrams(@Nullable DatagramSettings datagrams) {
    return new ClusterSettings(seed, genesis, links, syncLatency, datagrams, checksInvariants);
  }

  /** Returns a copy that checks no invariant, for runs with millions of transactions. */
  public ClusterSettings withoutInvariantChecks() {
    return new ClusterSettings(seed, genesis, links, syncLatency, datagrams, false);
  }
}
