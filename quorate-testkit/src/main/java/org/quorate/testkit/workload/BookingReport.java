package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Operation.Booking.End;

/** Adds the events of one booking to the measurements. */
final class BookingReport {
  private final Booking.Context context;
  private final Arrival arrival;
  private final List<String> keys;
  private final boolean isCold;
  private final BookingTimer timer;
  private long clientId = -1;
  private ByteString clientKey = ByteString.EMPTY;
  private boolean hasSlowLink;
  private volatile Map<String, VersionedValue> reads = Map.of();

  BookingReport(Booking.Context context, Arrival arrival, BookingPlan plan) {
    this.context = context;
    this.arrival = arrival;
    keys = plan.listKeys(context.workload().dataset());
    isCold = context.random().nextDouble() < context.workload().profile().clients().coldFraction();
    timer = new BookingTimer(context.workload(), arrival, plan);
  }

  BookingTimer getTimer() {
    return timer;
  }

  /** Returns whether the booking is the first of a new client. */
  boolean isCold() {
    return isCold;
  }

  void countStart() {
    arrival.incrementCount("started");
  }

  void setClient(long id, ByteString publicKey, boolean isSlow) {
    clientId = id;
    clientKey = publicKey;
    timer.setClientKey(publicKey);
    hasSlowLink = isSlow;
  }

  /** Sets the records that the latest execution has read. */
  void setReads(Map<String, VersionedValue> records) {
    reads = records;
  }

  void reportResult(CallResult result, boolean isDeclined) {
    Workload workload = context.workload();
    if (result == CallResult.COMMITTED && workload.profile().clients().watchedRecordCount() > 0) {
      workload.commitTimes().recordCommit(reads, workload.getMicros());
    }
    reportAnswer(
        result.name().toLowerCase(Locale.ROOT), result == CallResult.COMMITTED || isDeclined);
  }

  void reportAnswer(String resultName, boolean answered) {
    Workload workload = context.workload();
    int millis =
        answered ? workload.getElapsedMillis(arrival.scheduledMicros()) : LatencyHistogram.INFINITE;
    timer.recordEnd(answered ? End.ANSWERED : End.FAILED, clientId, hasSlowLink);
    arrival.incrementCount("result." + resultName);
    arrival.addLatency("latency", millis);
    workload.outages().recordBooking(arrival, clientKey, keys, millis);
    if (answered) {
      context.latestDurationMillis().set(millis);
    }
    if (!hasSlowLink) {
      arrival.addLatency("normal_link", millis);
    }
    if (isCold) {
      arrival.addLatency("cold", millis);
    }
    if (arrival.second() != null) {
      arrival.measurements().getTimelineHistogram(arrival.second()).addLatency(millis);
    }
    arrival.onFinished().run();
  }

  void reportVanishing(VanishPoint point) {
    timer.recordEnd(End.VANISHED, clientId, hasSlowLink);
    arrival.incrementCount("vanished");
    countFault("coordinators_vanished_" + point.name().toLowerCase(Locale.ROOT));
    arrival.onFinished().run();
  }

  void countFault(String name) {
    arrival.measurements().addCount("faults." + name, 1);
  }

  /** See {@link SettlementObserver#sampleLockRelease}. */
  void sampleLockRelease() {
    context.observer().sampleLockRelease(keys, arrival.measurements());
  }

  /** See {@link SettlementObserver#observeSettlement}. */
  void observeSettlement(CallRecorder call, CallGrants grants, String group) {
    context.observer().observeSettlement(call, grants, group, arrival.measurements());
  }
}
