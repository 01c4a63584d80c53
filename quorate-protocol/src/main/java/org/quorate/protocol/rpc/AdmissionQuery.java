package org.quorate.protocol.rpc;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionReply;
import org.quorate.protocol.wire.AdmissionRequest;
import org.quorate.protocol.wire.Message;

/**
 * Asks one owner of each shard up to which rank a quorum admits new calls. That takes no lock, and
 * costs the nodes a small fraction of what a rejected first round does.
 */
final class AdmissionQuery extends RetransmittedCall {
  /** The last transmission follows the lookup's delay, and leaves the lookup time to end. */
  private static final int MAX_SEND_COUNT = 4;

  private static final long LOOKUP_DELAY_MILLIS = 7_000;

  private final PeerContext context;
  private final AdmissionRequest template;
  private final Map<Long, Long> lookupTimesByShard;
  private final Consumer<@Nullable AdmissionLimit> callback;
  private final long requestId;
  private final Set<Long> unansweredPositions = new LinkedHashSet<>();
  private final SetMultimap<ByteString, Long> positionsByOwnerKey = HashMultimap.create();
  private @Nullable AdmissionLimit lowestLimit;

  /**
   * Creates a query whose {@code callback} gets the lowest limit, or null if no shard has one. A
   * shard that stays silent after a lookup of its route has the limit 0.
   *
   * @param template the request, without positions
   */
  AdmissionQuery(
      PeerContext context,
      Collection<Long> positions,
      AdmissionRequest template,
      Consumer<@Nullable AdmissionLimit> callback) {
    super(
        context.environment().scheduler(),
        sendCount ->
            Math.max(
                sendCount * RetryPolicy.BACKOFF_MILLIS,
                context.requester().getPolicy().computeDelayMillis(sendCount)));
    this.context = context;
    this.template = template;
    this.lookupTimesByShard = context.requester().getLookupTimesByShard();
    this.callback = callback;
    this.requestId = context.requester().registerHandler(this::handleReply);
    unansweredPositions.addAll(positions);
  }

  /** All shards use one random order of the owners, so that those with equal owners share one. */
  @Override
  protected void sendRequests() {
    HashFunction hash = Hashing.murmur3_32_fixed(context.requester().drawOwnerOrderSeed());
    Comparator<Peer> order =
        Comparator.comparing((Peer owner) -> positionsByOwnerKey.containsKey(owner.publicKey()))
            .thenComparingInt(
                owner -> hash.hashBytes(owner.publicKey().asReadOnlyByteBuffer()).asInt());
    Map<Peer, AdmissionRequest.Builder> requestsByOwner = new LinkedHashMap<>();
    for (long position : unansweredPositions) {
      ShardRoute route = context.routes().findRoute(position);
      if (route != null) {
        lookupTimesByShard.putIfAbsent(
            route.getShard(), context.getMonotonicMillis() + LOOKUP_DELAY_MILLIS);
        Peer owner = Collections.min(route.owners(), order);
        requestsByOwner
            .computeIfAbsent(owner, unused -> template.toBuilder())
            .addPositions(position);
      }
    }
    requestsByOwner.forEach(
        (owner, request) -> {
          positionsByOwnerKey.putAll(owner.publicKey(), request.getPositionsList());
          context.send(
              owner, Message.newBuilder().setRequestId(requestId).setAdmissionRequest(request));
        });
  }

  /** R11: silence admits nothing, as a first round would add more requests to full queues. */
  @Override
  protected void prepareRetransmission() {
    context.requester().resetOwnerOrder();
    if (getSendCount() >= MAX_SEND_COUNT) {
      lowestLimit = AdmissionLimit.getDefaultInstance();
      finishQuery();
    } else {
      unansweredPositions.forEach(this::lookUpSilentRoute);
    }
  }

  /** The route may be stale. A lookup for each silent query would sustain the overload. */
  private void lookUpSilentRoute(long position) {
    ShardRoute route = context.routes().findRoute(position);
    long nowMillis = context.getMonotonicMillis();
    if (route != null
        && nowMillis >= lookupTimesByShard.getOrDefault(route.getShard(), Long.MAX_VALUE)) {
      lookupTimesByShard.put(route.getShard(), nowMillis + LOOKUP_DELAY_MILLIS);
      lookUpRoute(position, route, /* isLast= */ false);
    }
  }

  /** The first node to answer may have a stale route too, so one more lookup follows. */
  private void lookUpRoute(long position, ShardRoute silentRoute, boolean isLast) {
    Runnable onAnswer =
        () -> {
          if (isClosed() || !unansweredPositions.contains(position)) {
            return;
          }
          if (!silentRoute.equals(context.routes().findRoute(position))) {
            sendRequests();
          } else if (!isLast) {
            context.schedule(
                RetryPolicy.BACKOFF_MILLIS,
                () -> lookUpRoute(position, silentRoute, /* isLast= */ true));
          }
        };
    if (!isClosed()) {
      context.resolver().resolveRoute(position, silentRoute.getEpoch(), onAnswer);
    }
  }

  @Override
  protected void releaseResources() {
    context.requester().unregisterHandler(requestId);
  }

  private void handleReply(Peer sender, Message message) {
    AdmissionReply reply = message.getAdmissionReply();
    if (reply.hasLimit()
        && (lowestLimit == null || reply.getLimit().getMaxRank() < lowestLimit.getMaxRank())) {
      lowestLimit = reply.getLimit();
    }
    for (long position : positionsByOwnerKey.get(sender.publicKey())) {
      ShardRoute route = context.routes().findRoute(position);
      if (unansweredPositions.remove(position) && route != null) {
        lookupTimesByShard.remove(route.getShard());
      }
    }
    if (unansweredPositions.isEmpty()
        || (lowestLimit != null && lowestLimit.getMaxRank() < template.getRank())) {
      context.requester().getPolicy().recordLimit(lowestLimit);
      finishQuery();
    }
  }

  private void finishQuery() {
    close();
    callback.accept(lowestLimit);
  }
}
