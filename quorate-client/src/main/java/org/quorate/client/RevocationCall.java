package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.wire.Revocation;
import org.quorate.transport.Issuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs the revocation of one subject, and has it stored. */
final class RevocationCall {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationCall.class);

  /** A wrong local clock blocks the subject's later credentials for at most this long. */
  private static final long MAX_CUTOFF_LEAD_MILLIS = 86_400_000;

  private static final long MAX_CLOCK_WAIT_MILLIS = 5_000;

  private final ClientConnection connection;
  private final long timeoutMillis;
  private final Issuer issuer;
  private final String subject;
  private volatile long cutoffMillis;
  private int newestSecretNumber;

  RevocationCall(ClientConnection connection, Issuer issuer, String subject, long timeoutMillis) {
    this.connection = connection;
    this.timeoutMillis = timeoutMillis;
    this.subject = subject;
    this.issuer = issuer;
  }

  /** Blocks until the revocation is durable, and a credential issued here is dated after it. */
  void publishRevocation() {
    long maxWaitMillis = MAX_CLOCK_WAIT_MILLIS;
    long postdatedMillis = storeRevocation(/* minCutoffMillis= */ 0);
    if (postdatedMillis > cutoffMillis) {
      storeRevocation(postdatedMillis);
      maxWaitMillis += Credentials.MAX_ISSUER_LEAD_MILLIS;
    }
    long lagMillis = cutoffMillis - System.currentTimeMillis();
    if (lagMillis > maxWaitMillis) {
      LOGGER.warn(
          "This machine's clock is {} ms behind the network or the subject's credential, so the revocation also ends credentials that it issues to the subject within that time.",
          lagMillis);
    } else {
      Uninterruptibles.sleepUninterruptibly(lagMillis + 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the highest secret number that an answering node has reported. */
  int getNewestSecretNumber() {
    return newestSecretNumber;
  }

  /** Returns the latest date of a credential of the subject that a node has seen ahead of time. */
  private long storeRevocation(long minCutoffMillis) {
    RevocationDelivery delivery = new RevocationDelivery(connection, timeoutMillis);
    delivery.storeRevocations(
        KeyLayout.UNPARTITIONED.computePosition(ByteString.copyFromUtf8("revocation/" + subject)),
        /* awaitsRoute= */ true,
        networkMillis -> signRevocation(networkMillis, minCutoffMillis));
    newestSecretNumber = Math.max(newestSecretNumber, delivery.getNewestSecretNumber());
    return delivery.getPostdatedMillis();
  }

  private List<Revocation> signRevocation(long networkMillis, long minCutoffMillis) {
    cutoffMillis =
        Longs.constrainToRange(
            Math.max(System.currentTimeMillis(), minCutoffMillis),
            networkMillis,
            networkMillis + MAX_CUTOFF_LEAD_MILLIS);
    return ImmutableList.of(issuer.signRevocation(subject, cutoffMillis));
  }
}
