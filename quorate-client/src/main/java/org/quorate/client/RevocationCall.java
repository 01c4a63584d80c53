package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RevocationNotice;
import org.quorate.protocol.wire.RevocationReply;
import org.quorate.transport.Issuer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs a revocation, and waits until as many nodes have stored it as a shard's quorum has. It goes
 * to the owners of one shard and to the nodes of the invite, so no single outage blocks it.
 */
final class RevocationCall {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationCall.class);

  /** A wrong local clock blocks the subject's later credentials for at most this long. */
  private static final long MAX_CUTOFF_LEAD_MILLIS = 86_400_000;

  private static final long MAX_CLOCK_WAIT_MILLIS = 5_000;

  private final ClientConnection connection;
  private final Issuer issuer;
  private final String subject;
  private final long timeoutMillis;
  private final Set<ByteString> storingKeys = ConcurrentHashMap.newKeySet();
  private volatile long cutoffMillis;
  private volatile String problem = "";
  private final AtomicInteger newestSecretNumber = new AtomicInteger();
  private int pendingCount;

  RevocationCall(ClientConnection connection, Issuer issuer, String subject, long timeoutMillis) {
    this.connection = connection;
    this.subject = subject;
    this.timeoutMillis = timeoutMillis;
    this.issuer = issuer;
  }

  /** Blocks until the revocation is durable, and a credential issued here is dated after it. */
  void publishRevocation() {
    if (!ClientConnection.waitForResult(
        connection.startOperation(false, timeoutMillis, this::findOwners))) {
      throw new UnavailableException(
          connection.explainProblem(
              "only "
                  + storingKeys.size()
                  + " nodes have stored the revocation, so repeat it"
                  + (problem.isEmpty()
                      ? "; the others did not answer within " + timeoutMillis + " ms"
                      : "; a node refused it: " + problem)));
    }
    long lagMillis = cutoffMillis - System.currentTimeMillis();
    if (lagMillis > MAX_CLOCK_WAIT_MILLIS) {
      LOGGER.warn(
          "This machine's clock is {} ms behind the network, so the revocation also ends credentials that it issues to the subject within that time.",
          lagMillis);
    } else {
      Uninterruptibles.sleepUninterruptibly(lagMillis + 1, TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the highest secret number that an answering node has reported. */
  int getNewestSecretNumber() {
    return newestSecretNumber.get();
  }

  private void findOwners(ClientSession session, Consumer<Boolean> callback) {
    long deadlineMillis = connection.getScheduler().getMonotonicMillis() + timeoutMillis;
    session.refreshRoute(
        Keys.computePosition(ByteString.copyFromUtf8("revocation/" + subject)),
        timeoutMillis / 2,
        route ->
            sendRevocation(
                session,
                route == null ? ImmutableList.of() : route.owners(),
                deadlineMillis - connection.getScheduler().getMonotonicMillis(),
                callback));
  }

  private void sendRevocation(
      ClientSession session, List<Peer> owners, long remainingMillis, Consumer<Boolean> callback) {
    long networkMillis = session.getContext().clock().getMillis();
    cutoffMillis =
        Longs.constrainToRange(
            System.currentTimeMillis(), networkMillis, networkMillis + MAX_CUTOFF_LEAD_MILLIS);
    RevocationNotice notice =
        RevocationNotice.newBuilder()
            .addRevocations(issuer.signRevocation(subject, cutoffMillis))
            .build();
    int requiredCount = (owners.isEmpty() ? Shards.OWNER_COUNT : owners.size()) / 2 + 1;
    Map<InetSocketAddress, Peer> targets = new LinkedHashMap<>();
    Iterables.concat(connection.getBootstrapPeers(), owners)
        .forEach(peer -> targets.put(peer.address(), peer));
    pendingCount = targets.size();
    for (Peer target : targets.values()) {
      session
          .getRequester()
          .call(
              target,
              Message.newBuilder().setRevocationNotice(notice),
              remainingMillis,
              reply -> {
                if (reply != null && reply.hasRevocationReply()) {
                  recordReply(reply.getRevocationReply());
                }
                boolean isDurable = storingKeys.size() >= requiredCount;
                if (--pendingCount == 0 || isDurable) {
                  callback.accept(isDurable);
                }
              });
    }
  }

  private void recordReply(RevocationReply reply) {
    newestSecretNumber.accumulateAndGet(reply.getNewestSecretNumber(), Math::max);
    if (reply.getProblem().isEmpty()) {
      storingKeys.add(reply.getNodeKey());
    } else {
      problem = reply.getProblem();
    }
  }
}
