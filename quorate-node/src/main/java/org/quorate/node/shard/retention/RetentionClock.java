package org.quorate.node.shard.retention;

import java.util.HashMap;
import java.util.Map;
import org.quorate.node.shard.Role;
import org.quorate.node.shard.ShardContext;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.RoleId;

/**
 * Measures the time that elapses in each role, on the monotonic clock and across restarts, and
 * keeps the bounds of the {@link NetworkClock} in line with the roles.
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
    measurements.keySet().removeIf(id -> context.roles().findRole(id) == null);
    long retentionMillis = context.genesis().getRetentionMillis();
    for (Role role : context.roles().getRoles()) {
      long watermarkMillis = role.getConfiguration().getLockWatermarkMillis();
      if (watermarkMillis > 0) {
        // The margin covers the watermarks of other shards, which advance at other times.
        clock.raiseIdFloor(watermarkMillis + retentionMillis / 2);
      }
      clock.raiseIdFloor(role.getImportWatermarkMillis());
      if (clock.isSynchronized() && role.countActivatedOwners() >= role.getQuorumSize()) {
        clock.raiseHorizon(clock.getMillis());
      }
      ClockInterval elapsed = measureElapsed(role);
      if (elapsed.getDurationMillis() - role.getStored().getElapsed().getDurationMillis()
          >= Math.min(retentionMillis / 16, MAX_UNSTORED_MILLIS)) {
        context.roles().updateState(role, role.getStored().toBuilder().setElapsed(elapsed));
      }
    }
  }

  /** Returns the time that this node has seen elapse in the epoch of {@code role}. */
  public ClockInterval measureElapsed(Role role) {
    Measurement last = measurements.get(role.getId());
    ClockInterval earlier = last == null ? role.getStored().getElapsed() : last.elapsed();
    if (!clock.isSynchronized()) {
      return earlier;
    }
    long nowMillis = context.getMonotonicMillis();
    ClockInterval latest =
        ClockInterval.newBuilder()
            .setDurationMillis(
                nowMillis - (last == null ? role.getCreatedMillis() : last.monotonicMillis()))
            .setEndMillis(clock.getIdMillis())
            .build();
    ClockInterval elapsed = ClockHistory.joinIntervals(earlier, latest);
    measurements.put(role.getId(), new Measurement(elapsed, nowMillis));
    return elapsed;
  }
}
