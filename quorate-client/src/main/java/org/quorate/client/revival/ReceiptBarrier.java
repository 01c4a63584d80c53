package org.quorate.client.revival;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReceiptLockRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Voter;

/**
 * Waits until every attempt that may have a lock of a stopped chain has ended, in every shard. Such
 * an attempt has its receipt's lock by now, or learns of this barrier from that lock's grants and
 * asks for its read locks again. A COMMIT ends that lock only once its writes are delivered.
 */
final class ReceiptBarrier {
  /** Twice the time in which an ID settles. */
  static final long SHARD_TIMEOUT_MILLIS = 60_000;

  /** Lets a lost majority that has just returned cause a conflict before the shard opens. */
  private static final long START_DELAY_MILLIS = 3_000;

  private static final int MAX_PARALLEL_QUERY_COUNT = 256;

  /** After the move of a network every shard is revived, and all routes would be quadratic. */
  private static final int MAX_SENT_ROUTE_COUNT = 8;

  private final PeerContext context;
  private final long barrierId;
  private final List<Route> revivedRoutes;
  private final Consumer<@Nullable String> callback;
  private final Queue<Query> waitingQueries = new ArrayDeque<>();
  private final List<Query> runningQueries = new ArrayList<>();

  /** Creates a barrier whose {@code callback} gets null, or the reason why it has given up. */
  ReceiptBarrier(
      PeerContext context, List<Route> revivedRoutes, Consumer<@Nullable String> callback) {
    this.context = context;
    this.barrierId = context.environment().random().nextLong();
    this.revivedRoutes = ImmutableList.copyOf(Iterables.limit(revivedRoutes, MAX_SENT_ROUTE_COUNT));
    this.callback = callback;
  }

  /** Starts to wait for {@code shards}, which cover all positions and may have split since. */
  void start(Iterable<Long> shards) {
    shards.forEach(shard -> waitingQueries.add(new Query(shard, Shards.getStart(shard))));
    context.schedule(START_DELAY_MILLIS, this::startQueries);
  }

  private void startQueries() {
    while (runningQueries.size() < MAX_PARALLEL_QUERY_COUNT && !waitingQueries.isEmpty()) {
      Query query = waitingQueries.remove();
      runningQueries.add(query);
      query.start();
    }
    if (runningQueries.isEmpty()) {
      callback.accept(null);
    }
  }

  /** Its tally has, for each owner, the attempts that every reply of that owner has listed. */
  private final class Query extends QuorumCall<Set<Long>> {
    private final long shard;
    private final long position;

    Query(long shard, long position) {
      super(
          ReceiptBarrier.this.context,
          ImmutableList.of(Keys.createHashedKey(position, ByteString.EMPTY)),
          Set::isEmpty);
      this.shard = shard;
      this.position = position;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Set<Long>>> owned) {
      return Message.newBuilder()
          .setReceiptLockRequest(
              ReceiptLockRequest.newBuilder()
                  .setBarrierId(barrierId)
                  .setPosition(position)
                  .setEpoch(owned.get(0).getEpoch())
                  .addAllRevivedRoutes(revivedRoutes));
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      Target<Set<Long>> target = requireNonNull(Iterables.getOnlyElement(getTargets()));
      Voter voter = message.getReceiptLockReply().getVoter();
      Set<Long> attemptIds = new HashSet<>(message.getReceiptLockReply().getAttemptIdsList());
      Set<Long> earlierIds = target.getTally().getReply(voter.getEpoch(), voter.getIndex());
      if (earlierIds != null && target.getTally().matchesConfiguration(voter)) {
        attemptIds.retainAll(earlierIds);
      }
      addReply(target, voter, attemptIds);
      if (isComplete()) {
        close();
        runningQueries.remove(this);
        long end = Shards.getEnd(voter.getShard());
        if (end < Shards.getEnd(shard)) {
          waitingQueries.add(new Query(shard, end));
        }
        startQueries();
      }
    }

    @Override
    protected void handleTimeout() {
      if (!requireNonNull(Iterables.getOnlyElement(getTargets()))
              .getTally()
              .hasQuorum(reply -> true)
          && isStalled()) {
        failBarrier("has no quorum");
      } else if (getElapsedMillis() > SHARD_TIMEOUT_MILLIS) {
        failBarrier(
            "has not settled its transactions within " + SHARD_TIMEOUT_MILLIS / 1_000 + " s");
      }
    }

    private void failBarrier(String problem) {
      runningQueries.forEach(Query::close);
      callback.accept(RevivalReport.formatShard(shard) + " " + problem);
    }
  }
}
