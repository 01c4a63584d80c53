package org.quorate.transport;

/**
 * Decides how many chunks may be in flight to one peer, and how fast they leave.
 *
 * <p>A single loss is not a congestion signal, because the target links lose 2% of datagrams at any
 * load. The window shrinks when the loss rate stays above {@link #TOLERATED_LOSS_RATE}, or when
 * even the fastest round trip of a round shows a standing queue. journal/transport.md compares the
 * alternatives.
 */
final class CongestionWindow {
  static final int INITIAL_CHUNKS = 12;
  private static final int MIN_CHUNKS = 2;
  private static final int MAX_CHUNKS = 2_048;

  /** A repair must finish even on a link that is always busy. */
  private static final int MIN_BACKGROUND_CHUNKS_PER_SECOND = 20;

  /**
   * In the slow start of a background transfer, a round has at least this many samples. With fewer,
   * jitter looks like the small queue to which it yields, and the window stays small for long.
   */
  private static final int MIN_BACKGROUND_ROUND_SAMPLE_COUNT = 12;

  private static final double DECREASE_FACTOR = 0.7;
  private static final double TOLERATED_LOSS_RATE = 0.06;
  private static final double MAX_EXCESS_LOSSES = 4;
  private static final long MAX_QUEUE_DELAY_MILLIS = 100;
  private static final double JITTER_FACTOR = 3;
  private static final long INITIAL_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_INITIAL_VARIATION_MILLIS = 30;
  private static final long MAX_BACKOFF_MILLIS = 1_500;

  /** Two ticks of the pacing timer. */
  private static final double BURST_SECONDS = 0.002;

  private final TokenBucket pacer;
  private double windowChunks = INITIAL_CHUNKS;
  private boolean slowStart = true;
  private boolean windowLimited;

  /** Losses beyond the tolerated rate, as a cumulative sum that never falls below 0. */
  private double excessLosses;

  /** Chunks sent before this time say nothing about the current window. */
  private long decreaseMillis = Long.MIN_VALUE;

  private double smoothedRttMillis = -1;
  private double rttVariationMillis;
  private final QueueDetector queueDetector = new QueueDetector();
  private boolean isBackground;

  private long minRttMillis = Long.MAX_VALUE;
  private long roundMinRttMillis = Long.MAX_VALUE;
  private long roundStartMillis;
  private int roundSampleCount;
  private int timeoutCount;

  CongestionWindow(long nowMillis) {
    pacer = new TokenBucket(TransportOptions.UNLIMITED, INITIAL_CHUNKS, nowMillis);
    roundStartMillis = nowMillis;
  }

  /** Returns whether another chunk may be sent, and notes if the window prevents it. */
  boolean admitChunk(int inFlightCount) {
    windowLimited |= inFlightCount >= windowChunks / 2;
    return inFlightCount < (int) windowChunks;
  }

  /** Makes the window yield to other traffic on the path, or compete with it. */
  void setBackground(boolean value) {
    isBackground = value;
  }

  TokenBucket getPacer() {
    return pacer;
  }

  /** Returns the age at which an unacknowledged chunk counts as lost. */
  long getLossTimeoutMillis() {
    double timeoutMillis =
        smoothedRttMillis < 0
            ? INITIAL_TIMEOUT_MILLIS
            : smoothedRttMillis
                + Math.max(4 * rttVariationMillis, smoothedRttMillis / 4)
                + 2 * Reassembler.ACK_DELAY_MILLIS;
    double backoffMillis = timeoutMillis * (1 << Math.min(timeoutCount, 8));
    return (long) Math.max(timeoutMillis, Math.min(MAX_BACKOFF_MILLIS, backoffMillis));
  }

  void recordAck(int chunkCount, long rttMillis, long nowMillis) {
    timeoutCount = 0;
    updateRtt(rttMillis);
    queueDetector.addSample(rttMillis, nowMillis);
    long sentMillis = nowMillis - rttMillis;
    if (sentMillis > decreaseMillis) {
      roundMinRttMillis = Math.min(roundMinRttMillis, rttMillis);
      roundSampleCount++;
      if (windowLimited) {
        // Each round doubles the window in slow start. Afterwards it adds window^0.75 / 4: under
        // 1 chunk on a slow shared uplink, and 44 at a window of 1,000.
        double increase =
            slowStart ? chunkCount : chunkCount / (4 * Math.sqrt(Math.sqrt(windowChunks)));
        windowChunks = Math.min(MAX_CHUNKS, windowChunks + increase);
      }
      if (sentMillis > roundStartMillis
          && (!isBackground
              || !slowStart
              || roundSampleCount >= MIN_BACKGROUND_ROUND_SAMPLE_COUNT)) {
        finishRound(nowMillis);
      }
    }
    double rate = (slowStart ? 2 : 1.25) * windowChunks * 1000 / Math.max(1, smoothedRttMillis);
    pacer.setRate(rate, Math.max(INITIAL_CHUNKS, rate * BURST_SECONDS));
  }

  /** Records a delivered chunk. Deliveries and losses are recorded in the order of sending. */
  void recordDelivery() {
    excessLosses = Math.max(0, excessLosses - TOLERATED_LOSS_RATE);
  }

  /** Records the loss of a chunk that was sent before an acknowledged one. */
  void recordLoss(long sentMillis, long nowMillis) {
    if (sentMillis > decreaseMillis && ++excessLosses >= MAX_EXCESS_LOSSES) {
      decreaseWindow(DECREASE_FACTOR, nowMillis);
    }
  }

  /** Records that the latest chunks went unanswered. Once may be chance; twice is not. */
  void recordTimeout(long nowMillis) {
    if (++timeoutCount > 1) {
      decreaseWindow(0, nowMillis);
    }
  }

  private void updateRtt(long rttMillis) {
    minRttMillis = Math.min(minRttMillis, rttMillis);
    if (smoothedRttMillis < 0) {
      smoothedRttMillis = rttMillis;
      rttVariationMillis = Math.min(MAX_INITIAL_VARIATION_MILLIS, rttMillis / 2.0);
    } else {
      rttVariationMillis += (Math.abs(smoothedRttMillis - rttMillis) - rttVariationMillis) / 8;
      smoothedRttMillis += (rttMillis - smoothedRttMillis) / 8;
    }
  }

  private void finishRound(long nowMillis) {
    // A small window has few samples per round, so jitter alone keeps their minimum high.
    if (roundMinRttMillis - minRttMillis
        > MAX_QUEUE_DELAY_MILLIS + JITTER_FACTOR * queueDetector.getJitterMillis()) {
      if (windowChunks <= MIN_CHUNKS + 1) {
        // The delay does not come from this window: the path changed or other traffic fills it.
        minRttMillis = (minRttMillis + roundMinRttMillis) / 2;
      }
      decreaseWindow(DECREASE_FACTOR, nowMillis);
    } else if (isBackground
        && queueDetector.hasQueue(roundMinRttMillis)
        && windowChunks * 1_000 / smoothedRttMillis > MIN_BACKGROUND_CHUNKS_PER_SECOND) {
      decreaseWindow(DECREASE_FACTOR, nowMillis);
    }
    roundStartMillis = nowMillis;
    roundMinRttMillis = Long.MAX_VALUE;
    roundSampleCount = 0;
    windowLimited = false;
  }

  private void decreaseWindow(double factor, long nowMillis) {
    windowChunks = Math.max(MIN_CHUNKS, windowChunks * factor);
    slowStart = false;
    excessLosses = 0;
    decreaseMillis = nowMillis;
  }
}
