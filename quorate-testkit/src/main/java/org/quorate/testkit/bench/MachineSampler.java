package org.quorate.testkit.bench;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Samples the time of this machine's cores, if it has Linux's proc file system. Thread-safe. */
final class MachineSampler implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;

  /** Later samples are taken only at the ends of phases. */
  private static final int MAX_PERIODIC_SAMPLE_COUNT = 900;

  private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private final LongSupplier clockMicros;
  private final List<MachineLog.Sample> samples = new ArrayList<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("bench-sampler").setDaemon(true).build());

  @SuppressWarnings("FutureReturnValueIgnored") // The sample at the end of a phase rethrows.
  MachineSampler(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
    executor.scheduleWithFixedDelay(
        this::takePeriodicSample, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Adds a sample, and returns all so far. */
  synchronized List<MachineLog.Sample> takeSample() {
    try {
      samples.add(
          parseSample(
              clockMicros.getAsLong(),
              Files.readAllLines(Path.of("/proc/stat")),
              Files.readAllLines(Path.of("/proc/net/snmp"))));
    } catch (IOException exception) {
      return List.of();
    }
    return List.copyOf(samples);
  }

  static MachineLog.Sample parseSample(long micros, List<String> stat, List<String> snmp) {
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks = FIELDS.splitToStream(stat.get(0)).skip(1).mapToLong(Long::parseLong).toArray();
    List<List<String>> udp =
        snmp.stream().filter(line -> line.startsWith("Udp:")).map(FIELDS::splitToList).toList();
    return new MachineLog.Sample(
        micros,
        ticks[0] + ticks[1],
        ticks[2] + ticks[5] + ticks[6],
        ticks[4],
        ticks[7],
        ticks[3],
        Long.parseLong(udp.get(1).get(udp.get(0).indexOf("RcvbufErrors"))));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized void takePeriodicSample() {
    if (samples.size() < MAX_PERIODIC_SAMPLE_COUNT) {
      takeSample();
    }
  }
}
