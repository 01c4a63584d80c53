package org.quorate.client;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.GenerationChangedException;
import org.quorate.api.Invite;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.transport.DatagramTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses between UDP and a fallback transport, on a thread of its own. It leaves UDP once no node
 * has answered for 3 s although the fallback has, or only small datagrams pass, and closes the UDP
 * connection, which ends the calls on it. Thread-safe.
 */
final class TransportSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransportSelector.class);

  private static final long MAX_SILENCE_MILLIS = 3_000;

  /** A call may wait this long for a lock or its own function before nodes are probed. */
  private static final long PASSIVE_MILLIS = 1_000;

  /** How long probes go unanswered before the fallback is tried, which opens its connection. */
  private static final long FALLBACK_DELAY_MILLIS = 1_000;

  /** A step that takes this long although nodes answer may be losing its large datagrams. */
  private static final long STALL_MILLIS = 3_000;

  private static final long PROBE_INTERVAL_MILLIS = 500;
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final long RETURN_INTERVAL_MILLIS = 60_000;

  private final ClientOptions options;
  private final ClientTransport fallback;
  private final Runnable onChange;
  private final PathProbes pathProbes = new PathProbes();
  private final BooleanSupplier hasDisconnectedWatch;

  /** The latest UDP connection. It is closed while the fallback is selected, except for a probe. */
  private volatile UdpTransport udp;

  /** Null until either transport has answered. Written under the lock, like the next fields. */
  private volatile @Nullable ClientTransport selected;

  private volatile boolean isClosed;
  private volatile boolean isProbeRequested = true;

  /** When each running step counts as stalled, oldest first. */
  private final Set<CallDeadline> stallDeadlines = new LinkedHashSet<>();

  private CompletableFuture<?> generationCheck = CompletableFuture.completedFuture(null);

  /** The probes for the stalled steps. Used only on the selector's thread. */
  private CompletableFuture<Boolean> pathCheck = CompletableFuture.completedFuture(false);

  /** Once set, the fallback stays selected, so that every call reports the change. */
  private volatile boolean hasGenerationChanged;

  /** Opens a UDP connection. {@code onChange} runs after each selection. */
  TransportSelector(
      Invite invite,
      ClientTransport fallback,
      ClientOptions options,
      Runnable onChange,
      BooleanSupplier hasDisconnectedWatch)
      throws IOException {
    this.fallback = fallback;
    this.options = options;
    this.onChange = onChange;
    this.hasDisconnectedWatch = hasDisconnectedWatch;
    udp = openUdp(invite);
  }

  private UdpTransport openUdp(Invite invite) throws IOException {
    ClientConnection connection = new ClientConnection(invite, options, pathProbes);
    connection.shareObserved(fallback.getObserved());
    return new UdpTransport(connection);
  }

  void startSelection() {
    AsyncCalls.runInBackground(this::runSelection);
  }

  @Nullable ClientTransport findSelected() {
    return selected;
  }

  /** Returns the selected transport, or null if there is none by {@code deadline} or at close. */
  synchronized @Nullable ClientTransport awaitSelected(CallDeadline deadline) {
    waitUntil(() -> selected != null, deadline);
    return isClosed ? null : selected;
  }

  /** Returns whether another transport has replaced {@code transport}. */
  boolean isReplaced(ClientTransport transport) {
    return !isClosed && !transport.equals(selected);
  }

  /**
   * Returns whether a call that {@code transport} has not answered can move to another one by
   * {@code deadline}. A call may end before the selection does, as on another wire version.
   */
  boolean awaitReplacement(ClientTransport transport, CallDeadline deadline) {
    if (!isReplaced(transport)) {
      reportOutage();
    }
    waitUntil(() -> isReplaced(transport), deadline);
    return isReplaced(transport) && !deadline.isExpired();
  }

  /** Runs a blocking step of a call. Silence matters only during such steps. */
  <T extends @Nullable Object> T runStep(Supplier<T> step) {
    CallDeadline stallDeadline = new CallDeadline(STALL_MILLIS);
    synchronized (this) {
      stallDeadlines.add(stallDeadline);
      notifyAll();
    }
    try {
      return step.get();
    } finally {
      synchronized (this) {
        stallDeadlines.remove(stallDeadline);
      }
    }
  }

  /** Returns {@code result}, and checks the generation if it is a refusal for lack of a quorum. */
  TransactionResult observeRefusal(TransactionResult result) {
    if (result instanceof TransactionResult.Refused refused
        && refused.reason() == RefusalReason.UNAVAILABLE) {
      checkGeneration();
    }
    return result;
  }

  /** Looks for the cause of a call or a watch that got no answer. */
  void reportOutage() {
    requestProbe();
    checkGeneration();
  }

  /** After a restore, a node of the old generation may answer probes although it serves nothing. */
  private synchronized void checkGeneration() {
    if (isClosed || fallback.equals(selected) || !generationCheck.isDone()) {
      return;
    }
    generationCheck =
        fallback
            .startTimeRead(ClientOptions.DEFAULT.timeout().toMillis())
            .whenComplete(
                (time, error) -> {
                  if (error != null
                      && Throwables.getRootCause(error) instanceof GenerationChangedException) {
                    AsyncCalls.runInBackground(this::leaveGeneration);
                  }
                });
  }

  private void leaveGeneration() {
    hasGenerationChanged = true;
    leaveUdp();
  }

  /** Probes UDP now, whichever transport is selected. */
  private synchronized void requestProbe() {
    pathProbes.resetResults(udp.getConnection());
    isProbeRequested = true;
    notifyAll();
  }

  void handleNetworkChange() {
    udp.handleNetworkChange();
    fallback.handleNetworkChange();
    requestProbe();
  }

  /** Returns {@code problem}, and its likely cause on each transport. */
  String explainProblem(String problem) {
    return fallback.appendGatewayError(udp.getConnection().explainProblem(problem));
  }

  boolean isClosed() {
    return isClosed;
  }

  void close(long timeoutMillis) {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    fallback.close(timeoutMillis);
    udp.close(timeoutMillis);
  }

  private void runSelection() {
    boolean isAnswered = true;
    while (!isClosed) {
      if (fallback.equals(selected)) {
        waitUntil(() -> isProbeRequested, new CallDeadline(RETURN_INTERVAL_MILLIS));
        tryReturnToUdp();
      } else {
        waitUntil(
            () -> isProbeRequested || hasCalls(),
            new CallDeadline(isAnswered ? Long.MAX_VALUE : RETURN_INTERVAL_MILLIS));
        if (!isAnswered) {
          // Watches need a transport too, and make no calls.
          requestProbe();
        }
        isAnswered = checkUdp() && !hasDisconnectedWatch.getAsBoolean();
      }
    }
  }

  /** Returns false if neither transport has answered its probes. */
  private boolean checkUdp() {
    CallDeadline silenceDeadline = new CallDeadline(MAX_SILENCE_MILLIS);
    ClientConnection connection = udp.getConnection();
    long arrivalCount = selected == null ? 0 : connection.getArrivalCount();
    BooleanSupplier hasAnswer =
        () -> connection.getArrivalCount() > arrivalCount || connection.isRejected();
    if (!isProbeRequested && selected != null) {
      waitUntil(() -> isProbeRequested, new CallDeadline(PASSIVE_MILLIS));
      if (hasAnswer.getAsBoolean() || !hasCalls()) {
        checkStalledPaths();
        return true;
      }
    }
    isProbeRequested = false;
    if (!probeUntil(hasAnswer, new CallDeadline(FALLBACK_DELAY_MILLIS))) {
      CompletableFuture<Boolean> isFallbackUsable = startFallbackCheck();
      probeUntil(
          () ->
              hasAnswer.getAsBoolean()
                  || (silenceDeadline.isExpired() && isFallbackUsable.isDone()),
          new CallDeadline(Long.MAX_VALUE));
      if (!hasAnswer.getAsBoolean()) {
        if (isFallbackUsable.getNow(false)) {
          leaveUdp();
        } else if (selected == null) {
          // On UDP a watch reports the outage, and notices its end.
          selectTransport(udp);
        }
        return fallback.equals(selected);
      }
    }
    selectTransport(udp);
    if (passesOnlySmallDatagrams() && startFallbackCheck().join()) {
      leaveUdp();
    } else {
      checkStalledPaths();
    }
    return true;
  }

  /** Does not wait for the probes, which would delay the detection of silence. */
  private void checkStalledPaths() {
    if (!pathCheck.isDone()) {
      return;
    }
    boolean dropsLargeDatagrams = pathCheck.join();
    pathCheck = CompletableFuture.completedFuture(false);
    if (dropsLargeDatagrams) {
      // If other owners have served the step meanwhile, the next stall repeats the probes.
      pathProbes.resetResults(udp.getConnection());
      if (hasStalledStep() && startFallbackCheck().join()) {
        leaveUdp();
      }
    } else if (hasStalledStep()) {
      pathCheck = pathProbes.startProbes(udp.getConnection());
    }
  }

  /** A rejection is an answer too, and the calls have to report it. */
  private CompletableFuture<Boolean> startFallbackCheck() {
    return fallback
        .startTimeRead(ClientOptions.DEFAULT.timeout().toMillis())
        .handle(
            (time, error) ->
                error == null || !(Throwables.getRootCause(error) instanceof UnavailableException));
  }

  /** The small probe tells such a path from nodes that are too busy to answer either one. */
  private boolean passesOnlySmallDatagrams() {
    return !passesFullDatagrams()
        && udp.getConnection()
            .startProbe(/* paddingBytes= */ 0, PathProbes.UNPADDED_TIMEOUT_MILLIS)
            .join();
  }

  private boolean passesFullDatagrams() {
    return udp.getConnection()
        .startProbe(DatagramTransport.MAX_DATAGRAM_BYTES, PathProbes.PADDED_TIMEOUT_MILLIS)
        .join();
  }

  private void leaveUdp() {
    selectTransport(fallback);
    udp.close(/* timeoutMillis= */ 0);
  }

  private void tryReturnToUdp() {
    isProbeRequested = false;
    if (isClosed || hasGenerationChanged) {
      return;
    }
    ClientConnection previous = udp.getConnection();
    try {
      udp = openUdp(previous.getInvite());
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Could not open a UDP socket: {}", exception.toString());
      return;
    }
    udp.getConnection().inheritRoutes(previous);
    if (probeUntil(udp.getConnection()::hasReachedNetwork, new CallDeadline(MAX_SILENCE_MILLIS))
        && passesFullDatagrams()
        && !isClosed) {
      selectTransport(udp);
      fallback.stopRetries();
    } else {
      udp.close(/* timeoutMillis= */ 0);
    }
  }

  /** Probes nodes until {@code condition} holds, and returns whether it does. */
  private boolean probeUntil(BooleanSupplier condition, CallDeadline deadline) {
    CallDeadline nextProbe = new CallDeadline(0);
    while (!condition.getAsBoolean() && !deadline.isExpired() && !isClosed) {
      if (nextProbe.isExpired()) {
        udp.getConnection().sendProbe(PROBE_INTERVAL_MILLIS);
        nextProbe = new CallDeadline(PROBE_INTERVAL_MILLIS);
      }
      waitUntil(condition, new CallDeadline(POLL_INTERVAL_MILLIS));
    }
    return condition.getAsBoolean();
  }

  private void selectTransport(ClientTransport transport) {
    synchronized (this) {
      if (transport.equals(selected)
          || isClosed
          || (hasGenerationChanged && !transport.equals(fallback))) {
        return;
      }
      selected = transport;
      isProbeRequested = false;
      notifyAll();
    }
    LOGGER.info("Calls now use {}", transport.equals(fallback) ? "the gateways" : "UDP");
    onChange.run();
  }

  private synchronized boolean hasCalls() {
    return !stallDeadlines.isEmpty();
  }

  private synchronized boolean hasStalledStep() {
    return hasCalls() && stallDeadlines.iterator().next().isExpired();
  }

  /** Also ends at close. Defers an interrupt. */
  private synchronized void waitUntil(BooleanSupplier condition, CallDeadline deadline) {
    boolean isInterrupted = false;
    while (!condition.getAsBoolean() && !isClosed && !deadline.isExpired()) {
      try {
        TimeUnit.MILLISECONDS.timedWait(this, deadline.getRemainingMillis());
      } catch (InterruptedException exception) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
