package org.quorate.testkit.simulation.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;

@Tag("slow")
class DeterminismTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void oneSeedGivesOneRun(long seed) {
    assertThat(hashTrace(seed)).isEqualTo(hashTrace(seed));
  }

  @Test
  void differentSeedsGiveDifferentRuns() {
    assertThat(hashTrace(1)).isNotEqualTo(hashTrace(2));
  }

  private static String hashTrace(long seed) {
    RandomRun run = new RandomRun(seed);
    SimulatedCluster cluster = run.getCluster();
    Hasher hasher = Hashing.murmur3_128().newHasher();
    cluster
        .getNetwork()
        .addObserver(
            new MessageObserver() {
              @Override
              public void observeDelivery(Envelope envelope) {
                hasher
                    .putLong(cluster.getQueue().getMicros())
                    .putInt(envelope.recipient().getIndex())
                    .putBytes(envelope.message().toByteArray());
              }
            });
    long eventCount = run.execute().eventCount();
    return eventCount + " events, hash " + hasher.hash();
  }
}
