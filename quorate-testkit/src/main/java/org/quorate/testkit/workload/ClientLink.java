package org.quorate.testkit.workload;

import java.util.Random;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.profile.AppProfile;

/** Delays the messages of one client in both directions, beyond the delay of the network. */
final class ClientLink {
  private final Scheduler scheduler;
  private final Random random;
  private long delayMillis;
  private double stallFraction;
  private int meanStallMillis;

  /** The current or next stall. */
  private long stallStartMillis = Long.MAX_VALUE;

  private long stallEndMillis = Long.MAX_VALUE;

  /** Creates a link that delays nothing. */
  ClientLink(Scheduler scheduler, Random random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Draws whether this link is slow, and starts its stalls. */
  void applyProfile(AppProfile app) {
    if (app.slowLinkFraction() > 0 && random.nextDouble() < app.slowLinkFraction()) {
      delayMillis = app.slowMs() / 2;
    }
    stallFraction = app.stallFraction();
    meanStallMillis = app.meanStallMs();
    if (stallFraction > 0) {
      // Starting in the past lets a new client begin within a stall.
      stallEndMillis = scheduler.getMonotonicMillis() - 2L * meanStallMillis;
    }
  }

  boolean isSlow() {
    return delayMillis > 0;
  }

  /** Runs {@code delivery} when a message that enters the link now has passed it. */
  void passMessage(Runnable delivery) {
    long nowMillis = scheduler.getMonotonicMillis();
    while (stallEndMillis <= nowMillis) {
      double meanGapMillis = meanStallMillis * (1 / stallFraction - 1);
      stallStartMillis =
          stallEndMillis + Math.round(-StrictMath.log(1 - random.nextDouble()) * meanGapMillis);
      stallEndMillis = stallStartMillis + Math.round(meanStallMillis * (0.5 + random.nextDouble()));
    }
    long totalMillis =
        delayMillis + (nowMillis >= stallStartMillis ? stallEndMillis - nowMillis : 0);
    if (totalMillis == 0) {
      delivery.run();
    } else {
      scheduler.schedule(totalMillis, delivery);
    }
  }

  /** Returns a network that sends to {@code network} over this link. */
  Network wrapNetwork(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public void send(Peer peer, Message message, int expectedReplyBytes) {
        passMessage(() -> network.send(peer, message, expectedReplyBytes));
      }

      @Override
      public void sendFromFreshPort(Peer peer, Message message) {
        passMessage(() -> network.sendFromFreshPort(peer, message));
      }
    };
  }
}
