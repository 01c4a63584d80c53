package org.quorate.protocol.transaction.read;

import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.ProbedCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ListReply;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.Message;

/**
 * Fetches one owner's page with its values. It adds a source whenever the earlier ones are slow.
 *
 * <p>R11: one request at a time is exempt from shedding, once a quorum has admitted the read. Any
 * other is speculative and has the highest rank, so overloaded owners reject it first.
 */
final class PageDownload {
  private static final long MIN_HEDGE_DELAY_MILLIS = 1_000;
  private static final long MAX_SILENCE_MILLIS = 8_000;

  private final PeerContext context;
  private final PageRequest request;
  private final Consumer<Peer> listener;

  private final Set<Peer> spareSources = new LinkedHashSet<>();
  private final Map<Peer, Timer> callsBySource = new LinkedHashMap<>();
  private Timer hedgeTimer = Timer.NONE;
  private boolean needsSource = true;
  private boolean isAdmitted;
  private @Nullable ListReply values;

  /** Creates a download whose {@code listener} gets the source once the page has arrived. */
  PageDownload(PeerContext context, PageRequest request, Consumer<Peer> listener) {
    this.listener = listener;
    this.context = context;
    this.request = request;
  }

  PageRequest getRequest() {
    return request;
  }

  /** Returns the page, or null until it has arrived. */
  @Nullable ListReply getValues() {
    return values;
  }

  /** Asks {@code owner} now if no other source is in time, and otherwise keeps it as a spare. */
  void addSource(Peer owner) {
    if (!callsBySource.containsKey(owner)) {
      spareSources.add(owner);
    }
    if (needsSource) {
      askNextSource();
    }
  }

  /** Records that a quorum has served the read, and repeats a request that was rejected. */
  void markAdmitted() {
    isAdmitted = true;
    if (values == null && callsBySource.isEmpty()) {
      askNextSource();
    }
  }

  /** Ends the download without a callback. */
  void cancel() {
    needsSource = false;
    hedgeTimer.cancel();
    callsBySource.values().forEach(Timer::cancel);
  }

  private void askNextSource() {
    hedgeTimer.cancel();
    Peer source = Iterables.getFirst(spareSources, null);
    needsSource = source == null;
    if (source == null) {
      return;
    }
    spareSources.remove(source);
    ProbedCall.Probe probe =
        new ProbedCall.Probe(
            Message.newBuilder().setListRequest(request.encode().clearLimit()),
            MAX_SILENCE_MILLIS,
            Message::hasListReply);
    long epoch = getEpoch();
    ListRequest.Builder values =
        request.encode().setDetail(ListRequest.Detail.VALUES).setEpoch(epoch);
    long delayMillis = Math.max(4 * context.getSlowRoundTripMillis(), MIN_HEDGE_DELAY_MILLIS);
    hedgeTimer = context.schedule(delayMillis << callsBySource.size(), this::hedgeRequest);
    int rank =
        isAdmitted && callsBySource.isEmpty() ? SheddingRanks.EXEMPT : SheddingRanks.MAX_RANK;
    callsBySource.put(
        source,
        new ProbedCall(context, source, probe, reply -> handleReply(source, epoch, reply))
            .start(Message.newBuilder().setListRequest(values).setSheddingRank(rank)));
  }

  /** Under overload every source is slow, and a second one would only scan the page again. */
  private void hedgeRequest() {
    if (!context.requester().hasRecentOverload()) {
      askNextSource();
    }
  }

  private long getEpoch() {
    ShardRoute route = context.routes().findRoute(Keys.computePosition(request.getStart()));
    return route == null ? 0 : route.getEpoch();
  }

  private void handleReply(Peer source, long epoch, @Nullable Message reply) {
    callsBySource.remove(source);
    if (reply != null && reply.hasListReply()) {
      cancel();
      values = reply.getListReply();
      listener.accept(source);
      return;
    }
    if (reply != null && reply.hasOverloaded()) {
      spareSources.add(source);
      if (!isAdmitted || !callsBySource.isEmpty()) {
        hedgeTimer.cancel();
        return;
      }
    } else if (reply != null) {
      reply.getRouteUpdate().getRoutesList().forEach(context.routes()::addRoute);
    }
    if (reply == null || getEpoch() != epoch) {
      spareSources.addAll(context.routes().findOwners(request.getStart()));
      spareSources.removeAll(callsBySource.keySet());
    }
    askNextSource();
  }
}
