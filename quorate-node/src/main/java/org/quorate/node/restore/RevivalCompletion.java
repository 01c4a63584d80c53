package org.quorate.node.restore;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.LiveRow;
import org.quorate.node.state.RowStore;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.ReplacedChain;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.Route;

/**
 * Takes a revived shard from its merge to its opening, at its only owner. Each step ends with a
 * handoff to the same owner, so a restart repeats at most that step. Each needs a FINISH request of
 * its own, so a shard whose command has failed stays closed, and replaces no later commit (R7).
 *
 * <pre>
 * takes the lost chain's writes
 *   |  FINISH
 * has the new floor, and takes no write
 *   |  FINISH: raise the versions of all records, and wait until the clock has passed them
 *   |  FINISH
 * open
 * </pre>
 */
public final class RevivalCompletion {
  /** Below the command's timeout for a step without progress. It covers 50 million commits. */
  private static final long MAX_CLOCK_WAIT_MILLIS = 50_000;

  private final ShardContext context;

  /** The active replicas that have started to raise their versions, and whether that has ended. */
  private final Map<Replica, Boolean> isRaisedByReplica = new HashMap<>();

  private long raisedRecordCount;

  RevivalCompletion(ShardContext context) {
    this.context = context;
    context.replicas().addListener(this::handleReplicaChange);
    context
        .rows()
        .setVersionFloors(
            position -> {
              Replica replica = context.replicas().findLatestReplica(position);
              return replica == null ? 0 : replica.getRoute().wire().getVersionFloor();
            });
  }

  /** Records in a successor that the step of its predecessor has ended. */
  public static void advanceSuccessor(Route.Builder route, Configuration.Builder configuration) {
    PendingRevival pending = configuration.getPendingRevival();
    if (pending.getTakesLostWrites()) {
      configuration.setPendingRevival(pending.toBuilder().setTakesLostWrites(false));
      VersionFloors.replaceFloor(route, pending.getVersionFloor());
    } else {
      configuration.clearPendingRevival();
      route
          .setReplacedChain(
              ReplacedChain.newBuilder()
                  .setLostEpoch(route.getLostEpoch())
                  .setRevivalMillis(configuration.getRevivalMillis()))
          .clearLostEpoch();
    }
  }

  long getRaisedRecordCount() {
    return raisedRecordCount;
  }

  /** Answers with {@code step} if the {@code revived} shard is active here and still closed. */
  static Result runIfClosed(ShardContext context, Route revived, Function<Replica, Result> step) {
    Replica replica = context.replicas().findLatestReplica(Shards.getStart(revived.getShard()));
    if (replica == null
        || !replica.isActing()
        || Epochs.getGeneration(replica.getId().getEpoch())
            != Epochs.getGeneration(revived.getEpoch())) {
      return Result.FAILED;
    }
    if (!replica.isActive()) {
      return Result.PENDING;
    }
    return replica.getConfiguration().hasPendingRevival() ? step.apply(replica) : Result.DONE;
  }

  /** Answers a FINISH request for the {@code revived} route. */
  Result pollCompletion(Route revived) {
    return runIfClosed(context, revived, this::startNextStep);
  }

  private Result startNextStep(Replica replica) {
    if (replica.getConfiguration().getPendingRevival().getTakesLostWrites()
        || isRaisedByReplica.getOrDefault(replica, false)) {
      replica.getHandoff().requestRevivalStep();
    } else if (isRaisedByReplica.putIfAbsent(replica, false) == null) {
      raiseRecords(replica);
    }
    return Result.PENDING;
  }

  /** The floor of a restored backup is the clock, so no client may see a version ahead of it. */
  private void raiseRecords(Replica replica) {
    LongAccumulator highestVersion = new LongAccumulator(Math::max, 0);
    new RecordScan(
            context,
            replica.getShard(),
            record -> {
              long version =
                  VersionFloors.raiseVersion(record.getVersion(), replica.getRoute().wire());
              raiseRecord(replica, record.toBuilder().setVersion(version).build());
              if (computeLeadMillis(version) <= MAX_CLOCK_WAIT_MILLIS) {
                highestVersion.accumulate(version);
              }
            },
            () ->
                context
                    .peer()
                    .schedule(
                        Math.min(computeLeadMillis(highestVersion.get()), MAX_CLOCK_WAIT_MILLIS),
                        () -> isRaisedByReplica.replace(replica, true)))
        .start();
  }

  private long computeLeadMillis(long version) {
    return VersionFloors.computeLeadMillis(version, context.peer().clock().getTimestamp());
  }

  private void handleReplicaChange(Replica replica) {
    long floor = replica.getRoute().wire().getVersionFloor();
    if (floor > 0
        && replica == context.replicas().findLatestReplica(Shards.getStart(replica.getShard()))) {
      raiseLocks(replica);
    }
    if (!replica.isActive()) {
      isRaisedByReplica.remove(replica);
    }
  }

  /**
   * Moves the write locks above the floor, so that each still applies if its attempt has committed.
   * A source of the revival has copies of them, and raises those when it becomes an owner.
   */
  private void raiseLocks(Replica replica) {
    RowStore rows = context.rows();
    for (LiveRow row :
        rows.getPendingRows(
            Shards.getStart(replica.getShard()), Shards.getEnd(replica.getShard()))) {
      rows.getLockTable().raiseVersions(row, replica.getRoute().wire());
    }
  }

  private void raiseRecord(Replica replica, Record raised) {
    if (replica.isActive()) {
      raisedRecordCount++;
      context.rows().mergeRecord(raised);
    }
  }
}
