package org.quorate.protocol.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;

/** Matches replies to requests, and retransmits requests that go to a single peer. */
public final class Requester {
  /** Exceeds the longest wait in an inbound queue. */
  static final long BACKOFF_MILLIS = 1_200;

  private static final int MAX_SAMPLED_REPLY_BYTES = 4_096;
  private static final int EXPECTED_REPLY_BYTES = 1_000;

  /** A transfer from the peer may be the reply, and extends a timeout by at most this much. */
  private static final long MAX_EXTENSION_MILLIS = 120_000;

  /** More concurrent uploads would evict each other from the owners' memory. */
  private static final int MAX_UPLOAD_BYTES = 2 << 20;

  private static final int MAX_OVERLOADED_SHARD_COUNT = 16;
  private static final int MIN_ROUND_COUNT = 32;
  private static final int INITIAL_ROUND_COUNT = 256;

  /** How long a rejection by an overloaded node counts as recent. */
  private static final long OVERLOAD_MEMORY_MILLIS = 30_000;

  private final Environment environment;
  private final CallWindow uploads;
  private final CallWindow rounds;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private final ShardLatencies shardLatencies = new ShardLatencies();
  private final Map<Long, MessageHandler> handlersByRequestId = new HashMap<>();
  private final Map<Long, Long> overloadMillisByShard =
      new BoundedMap<>(MAX_OVERLOADED_SHARD_COUNT);
  private long backoffExpiryMillis = Long.MIN_VALUE;
  private long overloadExpiryMillis = Long.MIN_VALUE;
  private long deadlockExpiryMillis = Long.MIN_VALUE;
  private long deadlockCount;

  /** Creates a requester with no request outstanding. */
  public Requester(Environment environment) {
    this.environment = environment;
    this.uploads = new CallWindow(environment.scheduler(), MAX_UPLOAD_BYTES, MAX_UPLOAD_BYTES);
    this.rounds = new CallWindow(environment.scheduler(), MIN_ROUND_COUNT, INITIAL_ROUND_COUNT);
  }

  /** Returns the estimate that all of this peer's requests share. */
  public RoundTripEstimator getRoundTrip() {
    return roundTrip;
  }

  /** Returns the delay before the next transmission. A reply may be in the inbound queue (R11). */
  long getRetransmitMillis(int sendCount) {
    return applyBackoff(roundTrip.getRetransmitMillis(sendCount))
        + 2 * environment.load().getDelayMillis();
  }

  /** Lengthens {@code timeoutMillis} during an overload, faster than late replies would. */
  long applyBackoff(long timeoutMillis) {
    return isBackingOff() ? Math.max(timeoutMillis, BACKOFF_MILLIS) : timeoutMillis;
  }

  void startBackoff() {
    backoffExpiryMillis = environment.getMonotonicMillis() + 4 * BACKOFF_MILLIS;
  }

  boolean isBackingOff() {
    return environment.getMonotonicMillis() < backoffExpiryMillis;
  }

  CallWindow getRounds() {
    return rounds;
  }

  CallWindow getUploads() {
    return uploads;
  }

  ShardLatencies getShardLatencies() {
    return shardLatencies;
  }

  /** Notes that an overloaded quorum has rejected a call. */
  void recordOverload(long shard) {
    startBackoff();
    overloadMillisByShard.put(shard, environment.getMonotonicMillis());
    overloadExpiryMillis = environment.getMonotonicMillis() + OVERLOAD_MEMORY_MILLIS;
  }

  /** Returns when the shard of {@code position} last rejected a call, or the minimum value. */
  long findOverloadMillis(long position) {
    long latestMillis = Long.MIN_VALUE;
    for (Map.Entry<Long, Long> entry : overloadMillisByShard.entrySet()) {
      if (Shards.containsPosition(entry.getKey(), position)) {
        latestMillis = Math.max(latestMillis, entry.getValue());
      }
    }
    return latestMillis;
  }

  /** Notes that an attempt has given way to an older one. */
  void recordDeadlock() {
    long nowMillis = environment.getMonotonicMillis();
    deadlockCount = nowMillis < deadlockExpiryMillis ? deadlockCount + 1 : 1;
    deadlockExpiryMillis = nowMillis + OVERLOAD_MEMORY_MILLIS;
  }

  boolean hasRepeatedDeadlocks() {
    return deadlockCount > 1 && environment.getMonotonicMillis() < deadlockExpiryMillis;
  }

  boolean hasRecentOverload() {
    return environment.getMonotonicMillis() < overloadExpiryMillis;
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
  Timer call(
      Peer peer,
      Message.Builder request,
      int expectedReplyBytes,
      long timeoutMillis,
      Consumer<@Nullable Message> callback) {
    Call call = new Call(peer, request, expectedReplyBytes, timeoutMillis, callback);
    call.transmit();
    return call;
  }

  private final class Call implements MessageHandler, Timer {
    private final Peer peer;
    private final Message request;
    private final int expectedReplyBytes;
    private final long startMillis = environment.getMonotonicMillis();
    private final long timeoutMillis;
    private final Consumer<@Nullable Message> callback;
    private Timer timer = Timer.NONE;
    private int sendCount;

    Call(
        Peer peer,
        Message.Builder request,
        int expectedReplyBytes,
        long timeoutMillis,
        Consumer<@Nullable Message> callback) {
      this.peer = peer;
      this.expectedReplyBytes = expectedReplyBytes;
      this.timeoutMillis = timeoutMillis;
      this.callback = callback;
      this.request = request.setRequestId(registerHandler(this)).build();
    }

    void transmit() {
      long remainingMillis = startMillis + timeoutMillis - environment.getMonotonicMillis();
      if (remainingMillis <= 0 && environment.network().isReceivingFrom(peer)) {
        remainingMillis += MAX_EXTENSION_MILLIS;
      }
      if (remainingMillis <= 0 && sendCount > 0) {
        cancel();
        callback.accept(null);
        return;
      }
      environment.network().send(peer, request, expectedReplyBytes);
      long delayMillis = Math.min(getRetransmitMillis(++sendCount), remainingMillis);
      timer = environment.scheduler().schedule(Math.max(delayMillis, 0), this::transmit);
    }

    @Override
    public void handleMessage(Peer sender, Message reply) {
      cancel();
      if (sendCount == 1 && reply.getSerializedSize() <= MAX_SAMPLED_REPLY_BYTES) {
        roundTrip.addSample(environment.getMonotonicMillis() - startMillis);
      }
      callback.accept(reply);
    }

    @Override
    public void cancel() {
      timer.cancel();
      unregisterHandler(request.getRequestId());
    }
  }
}
