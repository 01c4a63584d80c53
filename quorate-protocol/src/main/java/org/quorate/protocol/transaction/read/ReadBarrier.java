package org.quorate.protocol.transaction.read;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.BarrierRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/**
 * Validates a snapshot of keys that never stop changing. Their owners defer the writes above its
 * timestamp for about three round trips, which affects progress only:
 *
 * <ol>
 *   <li>The <em>survey</em> collects the commits up to the timestamp.
 *   <li>The validation finds nothing above it, and ends the barrier.
 *   <li>The snapshot waits for the remaining locks, and counts only if none of them has committed.
 * </ol>
 *
 * <p>The writers thus do not wait for an orphan. See journal/reading-busy-records.md.
 */
public final class ReadBarrier {
  /** Twice the time for which owners defer a request. */
  public static final long MAX_PERIOD_MILLIS = 8_192;

  private static final long MIN_PERIOD_MILLIS = 64;
  private static final int PERIOD_ROUND_TRIP_COUNT = 8;

  /** An attempt starts up to 2 round trips ahead, and the barrier takes half of one to arrive. */
  private static final double LEAD_ROUND_TRIP_COUNT = 2.5;

  /** The survey then arrives after the outcomes of most commits up to the timestamp. */
  private static final double SURVEY_DELAY_ROUND_TRIP_COUNT = 0.7;

  private static final int MAX_RAISE_COUNT = 2;

  /** Receives the events of a barrier. The last three end it. */
  interface Listener {
    /** Asks for a snapshot at {@code timestamp}, for {@link #handleRecords}. */
    void startRead(long timestamp);

    void handleValidated(Map<ByteString, Record> records);

    /** Reports that the read has to repeat, at {@code minTimestamp} or later. */
    void handleFailure(long minTimestamp);

    void handleUnavailable();
  }

  private final PeerContext context;
  private final Set<ByteString> keys;
  private final Listener listener;
  private final long barrierId;
  private final long periodMillis;

  private long timestamp;

  /** The monotonic time at which the snapshot is read. */
  private long startMillis;

  private Map<ByteString, CommitSurvey> surveys = ImmutableMap.of();

  /** The versions that had committed before the validation; null until that starts. */
  private @Nullable Map<ByteString, Long> surveyedVersions;

  private @Nullable Map<ByteString, Record> records;
  private @Nullable Round round;
  private Timer timer = Timer.NONE;
  private int raiseCount;
  private boolean isHeld;
  private boolean isValidated;

  /** Creates a barrier that is twice as long and rare for each of a read's {@code failureCount}. */
  ReadBarrier(PeerContext context, Set<ByteString> keys, int failureCount, Listener listener) {
    this.context = context;
    this.keys = keys;
    this.listener = listener;
    this.barrierId = context.environment().createId();
    long firstPeriodMillis =
        LongMath.ceilingPowerOfTwo(
            Math.max(scaleRoundTrip(PERIOD_ROUND_TRIP_COUNT), MIN_PERIOD_MILLIS));
    this.periodMillis =
        Math.min(
            LongMath.saturatedMultiply(firstPeriodMillis, LongMath.saturatedPow(2, failureCount)),
            MAX_PERIOD_MILLIS);
  }

  /**
   * Schedules the barrier above {@code minTimestamp}. The readers of a busy key share the start of
   * a period of the network time: if their barriers overlapped, each would wait for the writers
   * that the previous one defers.
   */
  void start(long minTimestamp, boolean isPeriodic) {
    context.countEvent("read_barriers");
    long nowMillis = context.clock().getMillis();
    long leadMillis = scaleRoundTrip(LEAD_ROUND_TRIP_COUNT);
    long delayMillis =
        Longs.constrainToRange(minTimestamp / 1_000 + 1 - nowMillis, leadMillis, 2 * leadMillis);
    if (isPeriodic) {
      delayMillis += LongMath.mod(-(nowMillis + delayMillis), periodMillis);
    }
    timestamp = Math.max((nowMillis + delayMillis) * 1_000, minTimestamp);
    startMillis = context.getMonotonicMillis() + delayMillis;
    // A lease counts towards a member's quota, so it starts no sooner than it has to.
    scheduleAt(
        startMillis - leadMillis - context.getSlowRoundTripMillis(),
        () -> {
          sendLease();
          scheduleAt(startMillis, this::startRead);
        });
  }

  /** Takes the snapshot that {@link Listener#startRead} has asked for. */
  void handleRecords(Map<ByteString, Record> snapshot, long readTimestamp, long latestTimestamp) {
    if (readTimestamp != timestamp) {
      fail(readTimestamp);
      return;
    }
    records = snapshot;
    if (surveyedVersions == null && latestTimestamp <= timestamp) {
      startValidation();
    }
    finishIfComplete();
  }

  /** Ends the barrier without a callback. */
  void close() {
    closeRound();
    if (isHeld) {
      isHeld = false;
      sendRequests(/* leaseMillis= */ 0);
    }
  }

  private void closeRound() {
    timer.cancel();
    if (round != null) {
      round.close();
    }
  }

  private void startRead() {
    records = null;
    surveys = Maps.toMap(keys, key -> new CommitSurvey(timestamp));
    scheduleAt(startMillis + scaleRoundTrip(SURVEY_DELAY_ROUND_TRIP_COUNT), this::startRound);
    listener.startRead(timestamp);
  }

  private void startRound() {
    closeRound();
    round = new Round();
    round.start();
  }

  private void handleSurvey() {
    boolean hasPendingWrite = false;
    for (CommitSurvey survey : surveys.values()) {
      hasPendingWrite |= survey.pollPendingWrites();
    }
    long nextEndMillis = context.getMonotonicMillis() + scaleRoundTrip(1);
    if (hasPendingWrite && records == null && nextEndMillis <= startMillis + periodMillis / 4) {
      startRound();
    } else {
      startValidation();
    }
  }

  private void startValidation() {
    context.countEvent("read_validations");
    if (records != null) {
      records.forEach((key, record) -> requireNonNull(surveys.get(key)).addRecord(record));
    }
    surveyedVersions =
        ImmutableMap.copyOf(Maps.transformValues(surveys, CommitSurvey::computeVersion));
    startRound();
  }

  /** Writes above the timestamp have preceded the barrier, which has deferred the later ones. */
  private void raiseTimestamp(long latestTimestamp) {
    context.countEvent("read_barriers_raised");
    timestamp = latestTimestamp;
    startMillis = context.getMonotonicMillis();
    sendLease();
    startRead();
  }

  private void finishIfComplete() {
    Map<ByteString, Record> snapshot = records;
    if (snapshot == null || !isValidated) {
      return;
    }
    if (Maps.transformValues(snapshot, Record::getVersion).equals(surveyedVersions)) {
      listener.handleValidated(snapshot);
    } else {
      context.countEvent("read_barriers_before_commits");
      fail(timestamp);
    }
  }

  private void fail(long minTimestamp) {
    close();
    listener.handleFailure(minTimestamp);
  }

  private long scaleRoundTrip(double roundTripCount) {
    return Math.round(roundTripCount * (context.requester().getRoundTrip().getMeanMillis() + 1));
  }

  private void scheduleAt(long millis, Runnable task) {
    timer = context.schedule(Math.max(millis - context.getMonotonicMillis(), 0), task);
  }

  private void sendLease() {
    isHeld = true;
    sendRequests(Math.max(startMillis + periodMillis / 2 - context.getMonotonicMillis(), 0));
  }

  private void sendRequests(long leaseMillis) {
    BarrierRequest.Builder header =
        BarrierRequest.newBuilder()
            .setBarrierId(barrierId)
            .setTimestamp(timestamp)
            .setLeaseMillis((int) leaseMillis);
    Map<Peer, BarrierRequest.Builder> requestsByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      for (Peer owner : context.routes().findOwners(key)) {
        requestsByOwner.computeIfAbsent(owner, unused -> header.clone()).addKeys(key);
      }
    }
    requestsByOwner.forEach(
        (owner, addressed) ->
            context.send(owner, Message.newBuilder().setBarrierRequest(addressed)));
  }

  /** A survey, or the validation. Both tolerate a minority that has missed the barrier. */
  private final class Round extends ValidationRound {
    private final boolean isValidation = surveyedVersions != null;
    private long laterTimestamp;

    Round() {
      super(ReadBarrier.this.context, Maps.toMap(keys, Functions.constant(timestamp)));
    }

    @Override
    protected ReadRequest.Builder createRequest() {
      return isValidation
          ? super.createRequest().setEndedBarrierId(barrierId)
          : super.createRequest().setTimestamp(timestamp);
    }

    @Override
    protected void handleEntry(ReadReply.Entry entry) {
      requireNonNull(surveys.get(entry.getRecord().getKey())).addReply(entry);
    }

    @Override
    protected void handleQuorums() {
      if (isValidation) {
        isHeld = false;
        isValidated = true;
        finishIfComplete();
      } else {
        handleSurvey();
      }
    }

    @Override
    protected void handleLaterWrite(long latestTimestamp) {
      laterTimestamp = Math.max(laterTimestamp, latestTimestamp);
      if (Iterables.any(getTargets(), target -> target.getTally().excludesQuorum())) {
        repeatAtLaterTimestamp();
      }
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        ReadBarrier.this.close();
        listener.handleUnavailable();
      } else if (getSendCount() > 1
          && Iterables.any(getTargets(), target -> target.getTally().hasOnlyMixedQuorum())) {
        repeatAtLaterTimestamp();
      }
    }

    private void repeatAtLaterTimestamp() {
      close();
      if (isValidation || raiseCount++ == MAX_RAISE_COUNT) {
        fail(laterTimestamp);
      } else {
        raiseTimestamp(laterTimestamp);
      }
    }
  }
}
