package org.quorate.client.http;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallDeadline;

/**
 * Tells a client's watches what its other calls return, so that no watch delivers a version below
 * one that the client has read or committed. Thread-safe.
 */
final class HttpWatches {
  /** The lowest versions that one watch may deliver. */
  final class Floor {
    private final Map<String, Long> minVersions = new ConcurrentHashMap<>();
    private volatile CountDownLatch readEnd = new CountDownLatch(0);
    private volatile CountDownLatch deliveryEnd = new CountDownLatch(0);

    /**
     * Precedes a read, and makes the client report later results after its delivery, which they
     * would starve. The read includes the results that are waiting already.
     */
    void delayCommits() {
      List<CountDownLatch> previous = ImmutableList.of(readEnd, deliveryEnd);
      deliveryEnd = new CountDownLatch(1);
      readEnd = new CountDownLatch(1);
      previous.forEach(CountDownLatch::countDown);
    }

    void finishRead() {
      readEnd.countDown();
    }

    void releaseCommits() {
      finishRead();
      deliveryEnd.countDown();
    }

    /** Returns whether the watch will deliver only reads that start after this call began. */
    private boolean awaitDelivery(CallDeadline deadline) {
      CountDownLatch awaitedRead = readEnd;
      CountDownLatch awaitedDelivery = deliveryEnd;
      var unused =
          Uninterruptibles.awaitUninterruptibly(
                  awaitedRead, deadline.getRemainingMillis(), TimeUnit.MILLISECONDS)
              && Uninterruptibles.awaitUninterruptibly(
                  awaitedDelivery, MAX_LISTENER_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      return !awaitedRead.equals(readEnd);
    }

    private void requireVersion(String key, long version) {
      minVersions.computeIfPresent(key, (unused, minVersion) -> Math.max(minVersion, version));
    }

    private void requireCommit(@Nullable TransactionRequest request) {
      if (request == null) {
        requireRead();
        return;
      }
      Map<String, Long> expectedVersions = request.getExpectedVersions();
      // After a restore, version 0 also matches an absent record that reads with a higher one.
      expectedVersions.forEach(
          (key, version) -> requireVersion(key, version == 0 ? UNKNOWN_VERSION : version + 1));
      Sets.difference(request.getWrites().keySet(), expectedVersions.keySet())
          .forEach(key -> requireVersion(key, UNKNOWN_VERSION));
    }

    /**
     * Returns whether {@code records} have all that the client has seen since {@link
     * #resetVersions}.
     */
    boolean permitsRecords(Map<String, VersionedValue> records) {
      return Iterables.all(
          records.entrySet(),
          entry -> entry.getValue().getVersion() >= minVersions.getOrDefault(entry.getKey(), 0L));
    }

    /** Called before a read starts, which has all that the client has seen so far. */
    void resetVersions() {
      minVersions.replaceAll((key, version) -> 0L);
    }

    /** Permits no records until the next {@link #resetVersions}. */
    void requireRead() {
      minVersions.replaceAll((key, version) -> UNKNOWN_VERSION);
    }

    void close() {
      floors.remove(this);
    }
  }

  /**
   * The version of a commit whose result does not tell it. Only a later read is known to have it.
   */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private static final long MAX_READ_WAIT_MILLIS = 5_000;

  /** Lets the listener start. It may itself wait for a commit. */
  private static final long MAX_LISTENER_WAIT_MILLIS = 100;

  private final Set<Floor> floors = ConcurrentHashMap.newKeySet();

  synchronized Floor addWatch(List<String> keys) {
    Limits.checkWatchCount(floors.size());
    Floor floor = new Floor();
    keys.forEach(key -> floor.minVersions.put(key, 0L));
    floors.add(floor);
    return floor;
  }

  /**
   * Notes that a call is about to return {@code records}, after waiting for the watches that it
   * would starve, for up to half of {@code remainingMillis}.
   */
  void observeRead(Map<String, VersionedValue> records, long remainingMillis) {
    if (remainingMillis > 0) {
      awaitDeliveries(records.keySet(), Math.min(remainingMillis / 2, MAX_READ_WAIT_MILLIS));
    }
    observeRecords(records);
  }

  /** Like {@link #observeRead}, for a watch, which has to check its records again afterwards. */
  void awaitDeliveries(Set<String> keys) {
    awaitDeliveries(keys, MAX_READ_WAIT_MILLIS);
  }

  private void awaitDeliveries(Set<String> keys, long timeoutMillis) {
    CallDeadline deadline = new CallDeadline(timeoutMillis);
    for (Floor floor : floors) {
      if (Iterables.any(keys, floor.minVersions::containsKey)) {
        var unused = floor.awaitDelivery(deadline);
      }
    }
  }

  /** Notes that a call or a watch is about to return {@code records}. */
  void observeRecords(Map<String, VersionedValue> records) {
    for (Floor floor : floors) {
      records.forEach((key, record) -> floor.requireVersion(key, record.getVersion()));
    }
  }

  /** Notes a commit that the client is about to report; {@code request} is null if not known. */
  void observeCommit(@Nullable TransactionRequest request) {
    CallDeadline deadline = new CallDeadline(MAX_READ_WAIT_MILLIS);
    Set<Floor> currentFloors = new HashSet<>();
    for (Floor floor : floors) {
      if ((request == null
              || Iterables.any(request.getWrites().keySet(), floor.minVersions::containsKey))
          && floor.awaitDelivery(deadline)) {
        currentFloors.add(floor);
      }
    }
    Sets.difference(floors, currentFloors).forEach(floor -> floor.requireCommit(request));
  }
}
