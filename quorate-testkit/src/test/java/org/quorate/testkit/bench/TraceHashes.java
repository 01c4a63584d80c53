package org.quorate.testkit.bench;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.logging.LogManager;
import java.util.stream.LongStream;
import org.quorate.api.Invite;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.swarm.RandomRun;
import org.quorate.testkit.workload.Share;

/** Hashes the time, recipient and bytes of each message of a run. See dev/compare_traces. */
public final class TraceHashes {
  private TraceHashes() {}

  /** Prints the hashes of four profiles, and of the random seeds from 1 to {@code arguments[0]}. */
  public static void main(String[] arguments) {
    LogManager.getLogManager().reset();
    List<Supplier<String>> runs = new ArrayList<>();
    for (String name : List.of("standard", "lending-rights", "app", "hot-record")) {
      runs.add(() -> name + ": " + hashProfileRun(name, name.equals("hot-record")));
    }
    LongStream.rangeClosed(1, Long.parseLong(arguments[0]))
        .forEach(seed -> runs.add(() -> "seed " + seed + ": " + hashRandomRun(seed)));
    runs.parallelStream().map(Supplier::get).forEachOrdered(System.out::println);
  }

  public static String hashRandomRun(long seed) {
    RandomRun run = new RandomRun(seed);
    Hasher hasher = attachHasher(run.getCluster());
    long eventCount = run.execute().eventCount();
    return eventCount + " events, hash " + hasher.hash();
  }

  private static String hashProfileRun(String name, boolean isGuarded) {
    Profile profile = Profiles.loadProfile(name).applyScale(0.01);
    var settings = new BenchmarkSettings(name, profile, isGuarded, 1, "0", 2_000, 8_000);
    var testbed =
        new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, /* usesDatagrams= */ false);
    Hasher hasher = attachHasher(testbed.getCluster());
    try (RunHistory history = new RunHistory(null, Share.ALL)) {
      new BenchmarkRun(settings, ShareOptions.WHOLE_RUN, testbed, history)
          .runPhases(OptionalLong.empty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "hash " + hasher.hash();
  }

  private static Hasher attachHasher(SimulatedCluster cluster) {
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
    return hasher;
  }
}
