package org.quorate.node.replica.retention;

import java.util.HashMap;
import java.util.Map;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.RoleId;

/**
 * Measures the time that elapses in each replica, on the monotonic clock and across restarts, and
 * keeps the bounds of the {@link NetworkClock} in line with the replicas.
 */
public final class RetentionClock {
  /** A crash loses at most this much elapsed time, which only prolongs retention. */
  private static final long MAX_UNSTORED_MILLIS = 60_000;

  private record Measurement(ClockInterval elapsed, long monotonicMillis) {}

  private final ShardContext context;
  private final NetworkClock clock;
  private final Map<RoleId, Measurement> measurements = new HashMap<>();

  public RetentionClock(ShardContext context) {
    this.context = context;
    this.clock = context.peer().clock();
  }

  public void handleTick() {
    measurements.keySet().removeIf(id -> context.replicas().findReplica(id) == null);
    long retentionMillis = context.genesis().getRetentionMillis();
    for (Replica replica : context.replicas().getReplicas()) {
      long watermarkMillis = replica.getConfiguration().getLockWatermarkMillis();
      if (watermarkMillis > 0) {
        // The margin covers the watermarks of other shards, which advance at other times.
        clock.raiseIdFloor(watermarkMillis + retentionMillis / 2);
      }
      clock.raiseIdFloor(replica.getImportWatermarkMillis());
      clock.raiseIdFloor(Branches.getAdoptionMillis(replica.getRoute().wire()));
      clock.raiseIdFloor(replica.getConfiguration().getRevivalMillis());
      if (clock.isSynchronized() && replica.countActivatedOwners() >= replica.getQuorumSize()) {
        clock.raiseHorizon(clock.getMillis());
      }
      ClockInterval elapsed = measureElapsed(replica);
      if (elapsed.getDurationMillis() - replica.getStored().getElapsed().getDurationMillis()
          >= Math.min(retentionMillis / 16, MAX_UNSTORED_MILLIS)) {
        context
            .replicas()
            .updateState(replica, replica.getStored().toBuilder().setElapsed(elapsed));
      }
    }
  }

  /** Returns the time that this node has seen elapse in the epoch of {@code replica}. */
  public ClockInterval measureElapsed(Replica replica) {
    Measurement last = measurements.get(replica.getId());
    ClockInterval earlier = last == null ? replica.getStored().getElapsed() : last.elapsed();
    if (!clock.isSynchronized()) {
      return earlier;
    }
    long nowMillis = context.getMonotonicMillis();
    ClockInterval latest =
        ClockInterval.newBuilder()
            .setDurationMillis(
                nowMillis - (last == null ? replica.getCreatedMillis() : last.monotonicMillis()))
            .setEndMillis(clock.getIdMillis())
            .build();
    ClockInterval elapsed = ClockHistory.joinIntervals(earlier, latest);
    measurements.put(replica.getId(), new Measurement(elapsed, nowMillis));
    return elapsed;
  }
}
