package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.history.Operation;

/** Observes one booking at its client, and records an {@link Operation.Booking}. Thread-safe. */
final class BookingTimer implements PhaseObserver {
  /** Requests within this time are copies, which a client sends before any loss. */
  private static final long MAX_COPY_GAP_MICROS = 20_000;

  private static final long MAX_HANDLING_MILLIS = 50;

  private record Request(ByteString peerKey, long id) {}

  private final Workload workload;
  private final Arrival arrival;
  private final BookingPlan plan;
  private final int startLagMillis;
  private final Map<Phase, Long> microsByPhase = new EnumMap<>(Phase.class);

  /** When each unanswered request was first sent, and first retransmitted. */
  private final Map<Request, Long> sendMicros = new HashMap<>();

  private final Map<Request, Long> retransmissionMicros = new HashMap<>();

  /** The peers whose first reply came one round trip after a retransmission. */
  private final Set<Peer> lossyPeers = new HashSet<>();

  private ByteString clientKey = ByteString.EMPTY;
  private Phase phase = Phase.ROUTE;
  private long phaseStartMicros;
  private @Nullable Integer readEndMillis;
  private @Nullable Peer latestSender;
  private @Nullable Peer readSender;
  private int attemptCount;
  private int executionCount;
  private boolean isFinished;

  /** Starts the timer of a booking that starts now. */
  BookingTimer(Workload workload, Arrival arrival, BookingPlan plan) {
    this.workload = workload;
    this.arrival = arrival;
    this.plan = plan;
    phaseStartMicros = workload.getMicros();
    startLagMillis = workload.getElapsedMillis(arrival.scheduledMicros());
  }

  @Override
  public synchronized void enterPhase(Phase next) {
    long nowMicros = workload.getMicros();
    microsByPhase.merge(phase, nowMicros - phaseStartMicros, Long::sum);
    phaseStartMicros = nowMicros;
    phase = next;
  }

  @Override
  public synchronized void countAttempt() {
    attemptCount++;
  }

  synchronized void setClientKey(ByteString publicKey) {
    clientKey = publicKey;
  }

  synchronized void countExecution() {
    executionCount++;
  }

  synchronized void recordReadEnd() {
    readEndMillis = workload.getElapsedMillis(arrival.scheduledMicros());
    readSender = latestSender;
  }

  synchronized void observeRequest(Peer peer, Message message) {
    if (!isFinished && message.getRequestId() != 0) {
      Request request = new Request(peer.publicKey(), message.getRequestId());
      long nowMicros = workload.getMicros();
      if (nowMicros - sendMicros.computeIfAbsent(request, unused -> nowMicros)
          > MAX_COPY_GAP_MICROS) {
        retransmissionMicros.putIfAbsent(request, nowMicros);
      }
    }
  }

  synchronized void observeReply(Peer sender, Message message) {
    Request request = new Request(sender.publicKey(), message.getRequestId());
    sendMicros.remove(request);
    Long repeatedMicros = retransmissionMicros.remove(request);
    if (repeatedMicros != null && isRoundTrip(workload.getElapsedMillis(repeatedMicros), sender)) {
      lossyPeers.add(sender);
    }
    latestSender = sender;
  }

  /** Adds the booking, which has just ended, to the history. */
  synchronized void recordEnd(Operation.Booking.End end, long clientId, boolean hasSlowLink) {
    enterPhase(phase);
    isFinished = true;
    sendMicros.clear();
    retransmissionMicros.clear();
    Dataset dataset = workload.dataset();
    Set<String> readKeys =
        plan.readSteps().stream().flatMap(List::stream).collect(Collectors.toSet());
    List<Integer> lockedRecords = new ArrayList<>();
    List<Integer> addedRecords = new ArrayList<>();
    for (int index : plan.amounts().keySet()) {
      boolean isLocked = dataset.isLedger(index) || readKeys.contains(dataset.getKey(index));
      (isLocked ? lockedRecords : addedRecords).add(index);
    }
    List<Peer> awaitedNodes = Stream.of(readSender, latestSender).filter(Objects::nonNull).toList();
    workload
        .recorder()
        .recordOperation(
            new Operation.Booking(
                clientId,
                arrival.scheduledMicros(),
                arrival.second() != null,
                end,
                new Operation.Booking.Durations(
                    startLagMillis,
                    getMillis(Phase.ROUTE),
                    getMillis(Phase.ADMISSION),
                    plan.functionMillis(),
                    readEndMillis,
                    workload.getElapsedMillis(arrival.scheduledMicros())),
                lockedRecords,
                addedRecords,
                Math.max(attemptCount, executionCount),
                awaitedNodes.stream().anyMatch(lossyPeers::contains),
                hasSlowLink,
                awaitedNodes.stream().map(Peer::formatAddress).toList()));
  }

  /** A reply after another time answers the first request, or was held back by the node. */
  private boolean isRoundTrip(int millis, Peer peer) {
    long extraMillis =
        millis - 2 * workload.links().computePairDelayMillis(clientKey, peer.publicKey());
    return extraMillis >= 0
        && extraMillis <= 2L * workload.profile().network().jitterMs() + MAX_HANDLING_MILLIS;
  }

  private int getMillis(Phase measured) {
    return (int) (microsByPhase.getOrDefault(measured, 0L) / 1_000);
  }
}
