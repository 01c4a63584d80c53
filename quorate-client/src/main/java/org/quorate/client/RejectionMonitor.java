package org.quorate.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.CredentialRejection.Cause;
import org.quorate.protocol.wire.Message;

/**
 * Decides when nodes' rejections mean that a client's credential has ended. A revocation holds
 * everywhere once one node knows it. The other causes may be the fault of one node, which has a
 * wrong clock or an old invite. Used on the event loop.
 */
final class RejectionMonitor {
  /** How long other nodes get to contradict a rejection, by serving the client. */
  private static final long CONTRADICTION_MILLIS = 1_500;

  private final Principal holder;
  private final Scheduler scheduler;
  private final NetworkClock clock;
  private final Consumer<Cause> onEnded;
  private @Nullable Cause doubtedCause;
  private long servedCount;

  RejectionMonitor(
      Principal holder, Scheduler scheduler, NetworkClock clock, Consumer<Cause> onEnded) {
    this.holder = holder;
    this.scheduler = scheduler;
    this.clock = clock;
    this.onEnded = onEnded;
  }

  void observeMessage(Peer sender, Message message) {
    if (sender.principal().isMember()) {
      return;
    }
    Cause cause = message.getCredentialRejection().getCause();
    if (!message.hasCredentialRejection()) {
      servedCount++;
    } else if (holder.secretNumber() < message.getCredentialRejection().getMinSecretNumber()) {
      onEnded.accept(Cause.REPLACED);
    } else if (cause == Cause.REVOKED
        || cause == Cause.REPLACED
        || (cause == Cause.EXPIRED && clock.getMillis() >= holder.expiryMillis())) {
      onEnded.accept(cause);
    } else if (doubtedCause == null && cause != Cause.UNRECOGNIZED) {
      doubtedCause = cause;
      long earlierServedCount = servedCount;
      scheduler.schedule(
          CONTRADICTION_MILLIS,
          () -> {
            doubtedCause = null;
            if (isConfirmed(cause, earlierServedCount)) {
              onEnded.accept(cause);
            }
          });
    }
  }

  private boolean isConfirmed(Cause cause, long earlierServedCount) {
    if (cause != Cause.EXPIRED) {
      return servedCount == 0;
    }
    return clock.isSynchronized()
        ? clock.getMillis() >= holder.expiryMillis()
        : servedCount == earlierServedCount;
  }
}
