package org.quorate.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.RevocationNotice;
import org.quorate.protocol.wire.RevocationReply;

/**
 * Sends signed revocations, and waits until as many machines have stored them as a shard's quorum
 * has. They go to the owners of one shard and to the nodes of the invite, so no single outage
 * blocks them.
 */
final class RevocationDelivery {
  private final ClientConnection connection;
  private final long timeoutMillis;
  private final Set<Long> storingMachineIds = ConcurrentHashMap.newKeySet();
  private volatile String problem = "";
  private final AtomicInteger newestSecretNumber = new AtomicInteger();
  private final AtomicLong postdatedMillis = new AtomicLong();
  private int pendingCount;

  RevocationDelivery(ClientConnection connection, long timeoutMillis) {
    this.connection = connection;
    this.timeoutMillis = timeoutMillis;
  }

  /**
   * Blocks until the revocations are durable.
   *
   * @param position selects the shard
   * @param awaitsRoute false to use the route of the previous delivery, and refresh it for the next
   * @param source returns the revocations, given the network time
   * @throws UnavailableException if too few nodes have confirmed them
   */
  void storeRevocations(long position, boolean awaitsRoute, LongFunction<List<Revocation>> source) {
    ClientConnection.Operation<Boolean> operation =
        (session, callback) -> {
          long deadlineMillis = connection.getScheduler().getMonotonicMillis() + timeoutMillis;
          Consumer<@Nullable ShardRoute> sender =
              route ->
                  sendRevocations(
                      session,
                      source.apply(session.getContext().clock().getMillis()),
                      route == null ? ImmutableList.of() : route.owners(),
                      deadlineMillis - connection.getScheduler().getMonotonicMillis(),
                      callback);
          session.refreshRoute(position, timeoutMillis / 2, awaitsRoute ? sender : route -> {});
          if (!awaitsRoute) {
            sender.accept(session.getContext().routes().findRoute(position));
          }
        };
    if (!ClientConnection.waitForResult(
        connection.startOperation(false, timeoutMillis, operation))) {
      throw new UnavailableException(
          connection.explainProblem(
              "only "
                  + storingMachineIds.size()
                  + " machines have stored the revocation, so repeat it"
                  + (problem.isEmpty()
                      ? "; the others did not answer within " + timeoutMillis + " ms"
                      : "; a node refused it: " + problem)));
    }
  }

  /** Returns the highest secret number that an answering node has reported. */
  int getNewestSecretNumber() {
    return newestSecretNumber.get();
  }

  /** Returns the highest {@link RevocationReply#getPostdatedMillis} of the answering nodes. */
  long getPostdatedMillis() {
    return postdatedMillis.get();
  }

  private void sendRevocations(
      ClientSession session,
      List<Revocation> revocations,
      List<Peer> owners,
      long remainingMillis,
      Consumer<Boolean> callback) {
    List<List<Revocation>> batches =
        Lists.partition(revocations, Credentials.MAX_NOTICE_REVOCATION_COUNT);
    int requiredCount = (owners.isEmpty() ? Shards.OWNER_COUNT : owners.size()) / 2 + 1;
    Map<InetSocketAddress, Peer> targets = new LinkedHashMap<>();
    Iterables.concat(connection.getBootstrapPeers(), owners)
        .forEach(peer -> targets.put(peer.address(), peer));
    pendingCount = targets.size() * batches.size();
    for (Peer target : targets.values()) {
      AtomicInteger unstoredBatchCount = new AtomicInteger(batches.size());
      for (List<Revocation> batch : batches) {
        session
            .getRequester()
            .call(
                target,
                Message.newBuilder()
                    .setRevocationNotice(RevocationNotice.newBuilder().addAllRevocations(batch)),
                remainingMillis,
                reply -> {
                  if (reply != null && reply.hasRevocationReply()) {
                    recordReply(reply.getRevocationReply(), unstoredBatchCount);
                  }
                  boolean isDurable = storingMachineIds.size() >= requiredCount;
                  if (--pendingCount == 0 || isDurable) {
                    callback.accept(isDurable);
                  }
                });
      }
    }
  }

  private void recordReply(RevocationReply reply, AtomicInteger unstoredBatchCount) {
    newestSecretNumber.accumulateAndGet(reply.getNewestSecretNumber(), Math::max);
    postdatedMillis.accumulateAndGet(reply.getPostdatedMillis(), Math::max);
    if (!reply.getProblem().isEmpty()) {
      problem = reply.getProblem();
    } else if (unstoredBatchCount.decrementAndGet() == 0) {
      storingMachineIds.add(reply.getMachineId());
    }
  }
}
