package org.quorate.node.owner;

import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Overloaded;

/**
 * Rejects the first requests of new calls while this node is behind, so that the work of admitted
 * calls completes. See journal/overload.md.
 */
public final class LoadShedder {
  private static final long INTERVAL_MILLIS = 100;

  private final Environment environment;
  private final AdmissionRate admissionRate = new AdmissionRate();

  private long intervalStartMillis;
  private int requestCount;

  /** Creates a shedder that admits everything. */
  public LoadShedder(Environment environment) {
    this.environment = environment;
    intervalStartMillis = environment.getMonotonicMillis();
  }

  /** Measures the load, and returns true if it has answered {@code message} with a rejection. */
  public boolean rejectMessage(Peer sender, Message message) {
    boolean isRanked = message.getSheddingRank() != SheddingRanks.EXEMPT;
    // Bulk transfers and imports keep their own queues long on purpose, so they are not sampled.
    if (!isRanked && !message.hasVotes()) {
      return false;
    }
    sampleDelay(sender);
    if (!isRanked) {
      return false;
    }
    requestCount++;
    if (message.getSheddingRank() <= admissionRate.getFraction() * SheddingRanks.MAX_RANK) {
      return false;
    }
    environment.counters().increment("requests_shed");
    environment
        .network()
        .send(
            sender,
            Message.newBuilder()
                .setRequestId(message.getRequestId())
                .setOverloaded(Overloaded.newBuilder().setSustained(admissionRate.isSustained()))
                .build());
    return true;
  }

  private void sampleDelay(Peer sender) {
    long nowMillis = environment.getMonotonicMillis();
    if (nowMillis - intervalStartMillis >= INTERVAL_MILLIS) {
      admissionRate.addInterval(
          nowMillis - intervalStartMillis, requestCount, environment.load().getDelayMillis());
      requestCount = 0;
      intervalStartMillis = nowMillis;
    }
    environment.load().addSample(sender, environment.network().getQueueDelayMillis());
  }
}
