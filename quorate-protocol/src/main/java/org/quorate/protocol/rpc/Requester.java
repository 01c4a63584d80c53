package org.quorate.protocol.rpc;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;

/** Matches replies to requests, and retransmits requests that go to a single peer. */
public final class Requester {
  private static final int MAX_SAMPLED_REPLY_BYTES = 4_096;
  private static final int EXPECTED_REPLY_BYTES = 1_000;

  /** A transfer from the peer may be the reply, and extends a timeout by at most this much. */
  private static final long MAX_EXTENSION_MILLIS = 120_000;

  /** More concurrent uploads would evict each other from the owners' memory. */
  private static final int MAX_UPLOAD_BYTES = 2 << 20;

  private static final long MAX_BUSY_QUERY_INTERVAL_MILLIS = 500;

  private static final int MIN_CALL_COUNT = 32;
  private static final int INITIAL_CALL_COUNT = 256;
  private static final int MAX_SILENT_SHARD_COUNT = 1_024;

  private final Environment environment;
  private final CallWindow uploads;
  private final CallWindow calls;
  private final CallWindow silentShardCalls;
  private final RetryPolicy policy;
  private final LostShards lostShards;
  private final SlowSources slowSources;
  private final ShardLatencies shardLatencies = new ShardLatencies();
  private final Map<Long, Long> lookupTimesByShard = new BoundedMap<>(MAX_SILENT_SHARD_COUNT);
  private final Map<Long, CallWindow> probeWindowsByShard =
      new BoundedMap<>(MAX_SILENT_SHARD_COUNT);
  private final Map<Long, MessageHandler> handlersByRequestId = new HashMap<>();

  private final @Nullable Peer localNode;
  private int ownerOrderSeed;

  /** A query before this monotonic time draws a new order. */
  private long ownerOrderBusyMillis = Long.MAX_VALUE;

  /** Creates the requester of a client. */
  public Requester(Environment environment) {
    this(environment, /* localNode= */ null);
  }

  /** Creates the requester of {@code localNode}, which may be among the owners that it calls. */
  public Requester(Environment environment, @Nullable Peer localNode) {
    this.localNode = localNode;
    this.environment = environment;
    this.uploads = new CallWindow(environment.scheduler(), MAX_UPLOAD_BYTES, MAX_UPLOAD_BYTES);
    this.calls = new CallWindow(environment.scheduler(), MIN_CALL_COUNT, INITIAL_CALL_COUNT);
    this.silentShardCalls = new CallWindow(environment.scheduler(), MIN_CALL_COUNT, MIN_CALL_COUNT);
    this.slowSources = new SlowSources(environment);
    this.policy = new RetryPolicy(environment);
    this.lostShards = new LostShards(environment.scheduler());
  }

  boolean isLocalNode(Peer peer) {
    return localNode != null && localNode.publicKey().equals(peer.publicKey());
  }

  /** Returns the estimate that all of this peer's requests share. */
  public RoundTripEstimator getRoundTrip() {
    return policy.getRoundTrip();
  }

  public RetryPolicy getPolicy() {
    return policy;
  }

  CallWindow getCalls() {
    return calls;
  }

  /** Returns the window of the calls that need a shard whose majority does not reply. */
  CallWindow getSilentShardCalls() {
    return silentShardCalls;
  }

  /** Returns the window of the one call that tests whether {@code shard} is still silent. */
  CallWindow getProbeWindow(long shard) {
    return probeWindowsByShard.computeIfAbsent(
        shard,
        unused ->
            new CallWindow(environment.scheduler(), /* minLimit= */ 1, /* initialLimit= */ 1));
  }

  CallWindow getUploads() {
    return uploads;
  }

  /** Returns the monotonic time of the next route lookup of each shard that answers no query. */
  Map<Long, Long> getLookupTimesByShard() {
    return lookupTimesByShard;
  }

  /**
   * Returns the seed of the order in which a query for admission selects an owner. Each new owner
   * costs a key agreement, but all owners need samples of a busy client's calls.
   */
  int drawOwnerOrderSeed() {
    long nowMillis = environment.getMonotonicMillis();
    if (nowMillis < ownerOrderBusyMillis) {
      ownerOrderSeed = environment.random().nextInt();
    }
    ownerOrderBusyMillis = nowMillis + MAX_BUSY_QUERY_INTERVAL_MILLIS;
    return ownerOrderSeed;
  }

  /** Makes the next query use another order. */
  void resetOwnerOrder() {
    ownerOrderBusyMillis = Long.MAX_VALUE;
  }

  public LostShards getLostShards() {
    return lostShards;
  }

  public SlowSources getSlowSources() {
    return slowSources;
  }

  public ShardLatencies getShardLatencies() {
    return shardLatencies;
  }

  public boolean hasRecentOverload() {
    return policy.hasRecentOverload();
  }

  /** Passes a reply to its request, if that is still outstanding. */
  public void dispatchReply(Peer sender, Message reply) {
    MessageHandler handler = handlersByRequestId.get(reply.getRequestId());
    if (handler != null) {
      handler.handleMessage(sender, reply);
    }
  }

  /** Returns a new request ID whose replies go to {@code handler}. */
  public long registerHandler(MessageHandler handler) {
    long requestId = environment.createId();
    handlersByRequestId.put(requestId, handler);
    return requestId;
  }

  /** Passes the replies to {@code requestId}, which is as good as random, to {@code handler}. */
  public void registerHandler(long requestId, MessageHandler handler) {
    handlersByRequestId.put(requestId, handler);
  }

  /** Drops further replies to {@code requestId}. */
  public void unregisterHandler(long requestId) {
    handlersByRequestId.remove(requestId);
  }

  /**
   * Sends {@code request} until it is answered, then passes the reply to {@code callback}; passes
   * null after {@code timeoutMillis}, or later if a large message from {@code peer} is arriving.
   *
   * @return a handle that ends the call without a callback
   */
  public Timer call(
      Peer peer,
      Message.Builder request,
      long timeoutMillis,
      Consumer<@Nullable Message> callback) {
    return call(peer, request, EXPECTED_REPLY_BYTES, timeoutMillis, callback);
  }

  /** Makes such a call with only the padding that a reply of {@code expectedReplyBytes} needs. */
  public Timer call(
      Peer peer,
      Message.Builder request,
      int expectedReplyBytes,
      long timeoutMillis,
      Consumer<@Nullable Message> callback) {
    Call call = new Call(peer, request, expectedReplyBytes, timeoutMillis, callback);
    call.start();
    return call::close;
  }

  private final class Call extends RetransmittedCall {
    private final Peer peer;
    private final Message request;
    private final int expectedReplyBytes;
    private final long timeoutMillis;
    private final Consumer<@Nullable Message> callback;

    Call(
        Peer peer,
        Message.Builder request,
        int expectedReplyBytes,
        long timeoutMillis,
        Consumer<@Nullable Message> callback) {
      super(environment.scheduler(), policy::computeDelayMillis);
      this.peer = peer;
      this.expectedReplyBytes = expectedReplyBytes;
      this.timeoutMillis = timeoutMillis;
      this.callback = callback;
      this.request =
          request.setRequestId(registerHandler((sender, reply) -> handleReply(reply))).build();
    }

    @Override
    protected void sendRequests() {
      environment.network().send(peer, request, expectedReplyBytes);
    }

    @Override
    protected long getRemainingMillis() {
      long remainingMillis = timeoutMillis - getElapsedMillis();
      return remainingMillis <= 0 && environment.network().isReceivingFrom(peer)
          ? remainingMillis + MAX_EXTENSION_MILLIS
          : remainingMillis;
    }

    @Override
    protected void handleExpiry() {
      callback.accept(null);
    }

    @Override
    protected void releaseResources() {
      unregisterHandler(request.getRequestId());
    }

    private void handleReply(Message reply) {
      close();
      if (getSendCount() == 1
          && reply.getSerializedSize() <= MAX_SAMPLED_REPLY_BYTES
          && !isLocalNode(peer)) {
        getRoundTrip().addSample(getElapsedMillis());
      }
      callback.accept(reply);
    }
  }
}
