package org.quorate.client;

import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;

/**
 * A network that reports when requests keep going out and nothing comes in, as happens to a socket
 * whose network the device has left. It has no timer, so an idle client costs nothing.
 */
final class SilenceDetector extends ForwardingNetwork {
  private static final long MIN_SILENCE_MILLIS = 4_000;
  private static final long MAX_SILENCE_MILLIS = 32_000;

  /** Longer than any retransmission delay: after such a gap the client was idle or asleep. */
  private static final long IDLE_GAP_MILLIS = 10_000;

  private final Scheduler scheduler;
  private final Runnable onSilence;
  private long silenceLimitMillis = MIN_SILENCE_MILLIS;
  private boolean isWaiting;
  private long waitStartMillis;
  private long lastRequestMillis;

  /** Creates a detector that runs {@code onSilence} in a task of its own, with backoff. */
  SilenceDetector(Network network, Scheduler scheduler, Runnable onSilence) {
    super(network);
    this.scheduler = scheduler;
    this.onSilence = onSilence;
  }

  /** Records that a message has arrived. */
  void recordArrival() {
    isWaiting = false;
    silenceLimitMillis = MIN_SILENCE_MILLIS;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    if (message.getRequestId() != 0) {
      recordRequest(scheduler.getMonotonicMillis());
    }
    super.send(peer, message, expectedReplyBytes);
  }

  private void recordRequest(long nowMillis) {
    if (!isWaiting || nowMillis - lastRequestMillis > IDLE_GAP_MILLIS) {
      isWaiting = true;
      waitStartMillis = nowMillis;
    } else if (nowMillis - waitStartMillis >= silenceLimitMillis) {
      waitStartMillis = nowMillis;
      silenceLimitMillis = Math.min(2 * silenceLimitMillis, MAX_SILENCE_MILLIS);
      scheduler.schedule(0, onSilence);
    }
    lastRequestMillis = nowMillis;
  }
}
