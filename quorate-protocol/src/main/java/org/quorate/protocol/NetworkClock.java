package org.quorate.protocol;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.runtime.Scheduler;

/**
 * Network time: the median of the clocks of recently heard {@link Machines}, carried forward on the
 * monotonic clock so that a jump of the local wall clock changes nothing. It affects progress only.
 *
 * <p>If most clocks were ahead and are corrected, network time falls below watermarks and
 * timestamps, which never do. Two bounds, which peers exchange, keep transactions going then: the
 * <em>ID floor</em> is above every first watermark, and the <em>horizon</em> is the most advanced
 * time that owners have had. A third, the <em>timestamp bound</em>, covers the timestamps in use.
 */
public final class NetworkClock {
  private static final int MAX_SAMPLE_COUNT = 15;
  private static final long MAX_DIVERGENCE_MILLIS = 5_000;

  /** Half of the range of the time in a transaction ID. Higher bounds are ignored. */
  private static final long MAX_BOUND_MILLIS = 1L << 47;

  /** Covers the read marks' lead after a restart, and stays below what owners admit of a member. */
  private static final long MAX_COMMIT_FLOOR_LEAD_MICROS = 20_000_000;

  /** The offset of a peer's clock from the monotonic clock. */
  private record Sample(Peer peer, long offsetMillis) {}

  private final Scheduler scheduler;
  private final Map<Long, Sample> samplesByMachine = new BoundedMap<>(MAX_SAMPLE_COUNT);
  private long medianOffsetMillis;

  /** The number of samples within {@link #MAX_DIVERGENCE_MILLIS} of the median. */
  private int agreeingCount;

  private long wallOffsetMillis;
  private long idFloorOffsetMillis;
  private long horizonOffsetMillis;
  private long timestampBoundOffsetMillis;
  private long commitFloor;
  private volatile ObservedTimestamp observed = new ObservedTimestamp();

  /** Creates a clock that follows the wall clock until it has a sample. */
  public NetworkClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    idFloorOffsetMillis = -scheduler.getMonotonicMillis() / 2;
    timestampBoundOffsetMillis = idFloorOffsetMillis;
    horizonOffsetMillis = -scheduler.getMonotonicMillis();
  }

  /**
   * Returns whether a reply dates its sender's clock well enough for a sample. The error is up to
   * half of {@code roundTripMillis}, which includes any time for which this process was frozen.
   */
  public static boolean isPrecise(long roundTripMillis) {
    return roundTripMillis <= MAX_DIVERGENCE_MILLIS;
  }

  /** Like the other overload, for the network time that a node tells a client. */
  public void addSample(Peer peer, long peerMillis, long roundTripMillis) {
    addSample(peer.computePosition(), peer, peerMillis, roundTripMillis);
  }

  /**
   * Records that {@code peer}'s clock read {@code peerMillis} about half a round trip ago. This
   * replaces any other sample of {@code machineId}.
   */
  public void addSample(long machineId, Peer peer, long peerMillis, long roundTripMillis) {
    if (!isSynchronized()) {
      samplesByMachine.clear();
    }
    long offsetMillis = peerMillis + roundTripMillis / 2 - scheduler.getMonotonicMillis();
    samplesByMachine.put(machineId, new Sample(peer, offsetMillis));
    updateMedian();
    wallOffsetMillis = computeWallOffsetMillis();
  }

  /** Discards the sample of {@code peer}, unless it is the only one. */
  public void removeSample(Peer peer) {
    if (samplesByMachine.size() > 1) {
      samplesByMachine
          .values()
          .removeIf(sample -> sample.peer().publicKey().equals(peer.publicKey()));
      updateMedian();
    }
  }

  /** Returns the peers whose samples count. */
  public List<Peer> getSampledPeers() {
    return ImmutableList.copyOf(Iterables.transform(samplesByMachine.values(), Sample::peer));
  }

  /** Discards every other sample, because the network time has changed since. */
  public void replaceSamples(Peer peer, long peerMillis, long roundTripMillis) {
    samplesByMachine.clear();
    addSample(peer, peerMillis, roundTripMillis);
  }

  /** Returns whether {@code peerMillis} differs from this clock by more than skew and delay can. */
  public boolean isContradicted(long peerMillis, long roundTripMillis) {
    return Math.abs(peerMillis - getMillis()) > MAX_DIVERGENCE_MILLIS + roundTripMillis;
  }

  /**
   * Returns false before the first sample, and when the wall and monotonic clocks have diverged
   * since the last one, as they do when a device sleeps.
   */
  public boolean isSynchronized() {
    return !samplesByMachine.isEmpty()
        && Math.abs(computeWallOffsetMillis() - wallOffsetMillis) < MAX_DIVERGENCE_MILLIS;
  }

  /**
   * Returns whether no minority of {@code machineCount} machines can have set this clock: it has as
   * many samples as there are machines, or a majority of that number agrees with the median.
   */
  public boolean hasAgreement(int machineCount) {

    return isSynchronized()
        && (samplesByMachine.size() >= machineCount
            || agreeingCount >= Shards.getQuorumSize(machineCount));
  }

  /** Returns the network time in milliseconds since 1970. */
  public long getMillis() {
    return samplesByMachine.isEmpty()
        ? scheduler.getWallClockMillis()
        : scheduler.getMonotonicMillis() + medianOffsetMillis;
  }

  /** Returns the network time in the unit of read and commit timestamps, microseconds. */
  public long getTimestamp() {
    return getMillis() * 1_000;
  }

  /** Returns the time for a new transaction ID: the network time, or the ID floor if later. */
  public long getIdMillis() {
    return Math.max(getMillis(), getIdFloorMillis());
  }

  /** Returns the ID floor. It advances at half speed, so that network time overtakes it. */
  public long getIdFloorMillis() {
    return scheduler.getMonotonicMillis() / 2 + idFloorOffsetMillis;
  }

  /** Makes the ID floor at least {@code millis}. */
  public void raiseIdFloor(long millis) {
    idFloorOffsetMillis += computeRise(getIdFloorMillis(), millis);
  }

  /** Returns the horizon, which advances with the monotonic clock. */
  public long getHorizonMillis() {
    return scheduler.getMonotonicMillis() + horizonOffsetMillis;
  }

  /** Makes the horizon at least {@code millis}. */
  public void raiseHorizon(long millis) {
    horizonOffsetMillis += computeRise(getHorizonMillis(), millis);
  }

  /**
   * Returns the timestamp bound. It advances at half speed, so that commits can follow the highest
   * timestamp in use, and network time still overtakes it.
   */
  public long getTimestampBoundMillis() {
    return scheduler.getMonotonicMillis() / 2 + timestampBoundOffsetMillis;
  }

  /** Makes the timestamp bound at least {@code millis}. */
  public void raiseTimestampBound(long millis) {
    timestampBoundOffsetMillis += computeRise(getTimestampBoundMillis(), millis);
  }

  /** Orders this peer's later attempts after its commit at {@code timestamp}. */
  public void raiseCommitFloor(long timestamp) {
    if (!isFarAhead(timestamp)) {
      commitFloor = Math.max(commitFloor, timestamp);
    }
  }

  /** Returns the bound of what this peer's calls have read or committed. Thread-safe. */
  public ObservedTimestamp getObserved() {
    return observed;
  }

  /** Makes this peer share that bound with the other sessions of its client. Thread-safe. */
  public void setObserved(ObservedTimestamp observed) {
    this.observed = observed;
  }

  /** Returns the lowest timestamp for a new attempt. Guarded updates need distinct ones. */
  public long advanceCommitFloor() {
    if (isFarAhead(commitFloor)) {
      commitFloor = 0;
    }
    return ++commitFloor;
  }

  /** The commit floor must not take the timestamp of a wrong clock to unrelated records. */
  private boolean isFarAhead(long timestamp) {
    return timestamp > getTimestamp() + MAX_COMMIT_FLOOR_LEAD_MICROS;
  }

  private void updateMedian() {
    long[] offsets =
        Longs.toArray(Collections2.transform(samplesByMachine.values(), Sample::offsetMillis));
    Arrays.sort(offsets);
    medianOffsetMillis = offsets[(offsets.length - 1) / 2];
    agreeingCount = 0;
    for (long offsetMillis : offsets) {
      agreeingCount += Math.abs(offsetMillis - medianOffsetMillis) <= MAX_DIVERGENCE_MILLIS ? 1 : 0;
    }
  }

  private static long computeRise(long boundMillis, long millis) {
    return millis > boundMillis && millis < MAX_BOUND_MILLIS ? millis - boundMillis : 0;
  }

  private long computeWallOffsetMillis() {
    return scheduler.getWallClockMillis() - scheduler.getMonotonicMillis();
  }
}
