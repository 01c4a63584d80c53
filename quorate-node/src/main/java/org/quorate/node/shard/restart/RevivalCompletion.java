package org.quorate.node.shard.restart;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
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

  /** The roles whose step has started. */
  private final Set<Role> startedRoles = new HashSet<>();

  RevivalCompletion(ShardContext context) {
    this.context = context;
    context.roles().addListener(this::handleRoleChange);
    context
        .rows()
        .setVersionFloors(
            position -> {
              Role role = context.roles().findLatestRole(position);
              return role == null ? 0 : role.getRoute().wire().getVersionFloor();
            });
  }

  /** Records in the successor of {@code role} that the step of {@code role} has ended. */
  public static void advanceSuccessor(
      Role role, Route.Builder route, Configuration.Builder configuration) {
    PendingRevival pending = configuration.getPendingRevival();
    if (pending.getTakesLostWrites()) {
      configuration.setPendingRevival(pending.toBuilder().setTakesLostWrites(false));
      VersionFloors.replaceFloor(route, role.getHandoff().getNextVersionFloor());
    } else {
      configuration.clearPendingRevival();
      route.clearLostEpoch();
    }
  }

  /** Answers a FINISH request for the {@code revived} route. */
  Result pollCompletion(Route revived) {
    Role role = context.roles().findLatestRole(Shards.getStart(revived.getShard()));
    if (role == null
        || !role.isActing()
        || Epochs.getGeneration(role.getId().getEpoch())
            != Epochs.getGeneration(revived.getEpoch())) {
      return Result.FAILED;
    }
    if (!role.isActive()) {
      return Result.PENDING;
    }
    if (role.getConfiguration().getPendingRevival().getTakesLostWrites()
        && startedRoles.add(role)) {
      chooseFloor(role);
    }
    return role.getConfiguration().hasPendingRevival() ? Result.PENDING : Result.DONE;
  }

  private void chooseFloor(Role role) {
    PendingRevival pending = role.getConfiguration().getPendingRevival();
    LongAccumulator highestVersion = new LongAccumulator(Math::max, pending.getHighestKnownFloor());
    LongAccumulator latestTimestamp = new LongAccumulator(Math::max, 0);
    new RecordScan(
            context,
            role.getShard(),
            record -> {
              latestTimestamp.accumulate(record.getTimestamp());
              if (record.getVersion() < VersionFloors.MIN_IGNORED_VERSION) {
                highestVersion.accumulate(record.getVersion());
              }
            },
            () ->
                role.getHandoff()
                    .requestVersionFloor(
                        VersionFloors.computeRevivalFloor(
                            pending,
                            highestVersion.get(),
                            latestTimestamp.get(),
                            context.peer().clock().getTimestamp())))
        .start();
  }

  private void handleRoleChange(Role role) {
    long floor = role.getRoute().wire().getVersionFloor();
    if (floor > 0 && role == context.roles().findLatestRole(Shards.getStart(role.getShard()))) {
      raiseLocks(role);
    }
    Configuration configuration = role.getConfiguration();
    if (!role.isActive()) {
      startedRoles.remove(role);
    } else if (configuration.hasPendingRevival()
        && !configuration.getPendingRevival().getTakesLostWrites()
        && startedRoles.add(role)) {
      new RecordScan(
              context,
              role.getShard(),
              record -> raiseRecord(role, record),
              () -> role.getHandoff().requestVersionFloor(floor))
          .start();
    }
  }

  /**
   * Moves the write locks above the floor, so that each still applies if its attempt has committed.
   * A source of the revival has copies of them, and raises those when it becomes an owner.
   */
  private void raiseLocks(Role role) {
    RowStore rows = context.rows();
    for (LiveRow row :
        rows.getPendingRows(Shards.getStart(role.getShard()), Shards.getEnd(role.getShard()))) {
      rows.getLockTable().raiseVersions(row, role.getRoute().wire());
    }
  }

  private void raiseRecord(Role role, Record record) {
    if (role.isActive()) {
      long version = VersionFloors.raiseVersion(record.getVersion(), role.getRoute().wire());
      context.rows().mergeRecord(record.toBuilder().setVersion(version).build());
    }
  }
}
