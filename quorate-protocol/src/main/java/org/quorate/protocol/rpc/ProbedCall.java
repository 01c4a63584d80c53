package org.quorate.protocol.rpc;

import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;

/**
 * The request for one page of a copy or an export. A slow link or a busy source may take long, so
 * the source is probed meanwhile, and the call fails early only if a probe does.
 */
public final class ProbedCall implements Timer {
  private static final long PAGE_TIMEOUT_MILLIS = 120_000;
  private static final long PROBE_INTERVAL_MILLIS = 2_000;

  /** A request with a small reply, which has to satisfy {@code isServing} within the timeout. */
  public record Probe(Message.Builder request, long timeoutMillis, Predicate<Message> isServing) {}

  private final PeerContext context;
  private final Peer source;
  private final Probe probe;
  private final Consumer<@Nullable Message> callback;
  private Timer pageCall = Timer.NONE;
  private Timer probeTimer = Timer.NONE;

  /** Creates a call whose {@code callback} gets the reply, or null if there is none. */
  public ProbedCall(
      PeerContext context, Peer source, Probe probe, Consumer<@Nullable Message> callback) {
    this.context = context;
    this.source = source;
    this.probe = probe;
    this.callback = callback;
  }

  /** Sends {@code request}, and returns this call. */
  public Timer start(Message.Builder request) {
    long timeoutMillis = Math.max(PAGE_TIMEOUT_MILLIS, probe.timeoutMillis());
    pageCall = context.requester().call(source, request, timeoutMillis, this::finishCall);
    scheduleProbe();
    return this;
  }

  @Override
  public void cancel() {
    pageCall.cancel();
    probeTimer.cancel();
  }

  private void scheduleProbe() {
    probeTimer = context.schedule(PROBE_INTERVAL_MILLIS, this::sendProbe);
  }

  private void sendProbe() {
    probeTimer =
        context
            .requester()
            .call(source, probe.request(), probe.timeoutMillis(), this::handleProbeReply);
  }

  private void handleProbeReply(@Nullable Message reply) {
    if (reply != null && probe.isServing().test(reply)) {
      scheduleProbe();
    } else {
      finishCall(null);
    }
  }

  private void finishCall(@Nullable Message reply) {
    cancel();
    callback.accept(reply);
  }
}
