package org.quorate.node.restore;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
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
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.Route;

/**
 * Takes a revived shard from its merge to its opening, at its only owner. Each step ends with a
 * handoff to the same owner, so a restart repeats at most that step.
 *
 * <pre>
 * takes the lost chain's writes
 *   |  FINISH arrives: choose a floor above every known version
 * has the new floor, and takes no write
 *   |  raise the versions of all locks and records
 * open
 * </pre>
 */
public final class RevivalCompletion {
  private final ShardContext context;

  /** The replicas whose step has started. */
  private final Set<Replica> startedReplicas = new HashSet<>();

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

  /** Records in the successor of {@code replica} that the step of {@code replica} has ended. */
  public static void advanceSuccessor(
      Replica replica, Route.Builder route, Configuration.Builder configuration) {
    PendingRevival pending = configuration.getPendingRevival();
    if (pending.getTakesLostWrites()) {
      configuration.setPendingRevival(pending.toBuilder().setTakesLostWrites(false));
      VersionFloors.replaceFloor(route, replica.getHandoff().getNextVersionFloor());
    } else {
      configuration.clearPendingRevival();
      route.clearLostEpoch();
    }
  }

  /** Answers a FINISH request for the {@code revived} route. */
  Result pollCompletion(Route revived) {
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
    if (replica.getConfiguration().getPendingRevival().getTakesLostWrites()
        && startedReplicas.add(replica)) {
      chooseFloor(replica);
    }
    return replica.getConfiguration().hasPendingRevival() ? Result.PENDING : Result.DONE;
  }

  private void chooseFloor(Replica replica) {
    PendingRevival pending = replica.getConfiguration().getPendingRevival();
    LongAccumulator highestVersion = new LongAccumulator(Math::max, pending.getHighestKnownFloor());
    LongAccumulator latestTimestamp = new LongAccumulator(Math::max, 0);
    new RecordScan(
            context,
            replica.getShard(),
            record -> {
              latestTimestamp.accumulate(record.getTimestamp());
              if (record.getVersion() < VersionFloors.MIN_IGNORED_VERSION) {
                highestVersion.accumulate(record.getVersion());
              }
            },
            () ->
                replica
                    .getHandoff()
                    .requestVersionFloor(
                        VersionFloors.computeRevivalFloor(
                            pending,
                            highestVersion.get(),
                            latestTimestamp.get(),
                            context.peer().clock().getTimestamp())))
        .start();
  }

  private void handleReplicaChange(Replica replica) {
    long floor = replica.getRoute().wire().getVersionFloor();
    if (floor > 0
        && replica == context.replicas().findLatestReplica(Shards.getStart(replica.getShard()))) {
      raiseLocks(replica);
    }
    Configuration configuration = replica.getConfiguration();
    if (!replica.isActive()) {
      startedReplicas.remove(replica);
    } else if (configuration.hasPendingRevival()
        && !configuration.getPendingRevival().getTakesLostWrites()
        && startedReplicas.add(replica)) {
      new RecordScan(
              context,
              replica.getShard(),
              record -> raiseRecord(replica, record),
              () -> replica.getHandoff().requestVersionFloor(floor))
          .start();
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

  private void raiseRecord(Replica replica, Record record) {
    if (replica.isActive()) {
      long version = VersionFloors.raiseVersion(record.getVersion(), replica.getRoute().wire());
      context.rows().mergeRecord(record.toBuilder().setVersion(version).build());
    }
  }
}
