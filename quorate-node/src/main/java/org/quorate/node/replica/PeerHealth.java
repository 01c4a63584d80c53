package org.quorate.node.replica;

import org.quorate.protocol.wire.Heartbeat;
import org.quorate.protocol.wire.Placement;

/**
 * What this node has observed of one co-owner, in all shards and epochs.
 *
 * <p>Each probe raises a score and each timely reply lowers it, so a peer that is silent, slow,
 * very lossy or cannot be reached becomes suspected. Time is counted in ticks, so that a pause of
 * this node counts against nobody.
 */
public final class PeerHealth {
  public static final long TICK_MILLIS = 500;

  private static final int PROBE_SCORE = 4;

  /** R11: a probe counts this little while either end is overloaded. */
  private static final int OVERLOADED_PROBE_SCORE = 1;

  /** A peer has to answer more than one probe in three. */
  private static final int REPLY_SCORE = 3 * PROBE_SCORE;

  private static final int MISSED_HEARTBEAT_SCORE = 4 * PROBE_SCORE;
  private static final int SUSPECTED_SCORE = 9 * PROBE_SCORE;
  private static final int MAX_SCORE = 10 * PROBE_SCORE;
  private static final int MAX_REPLY_TICKS = 8;
  private static final int HEARTBEAT_SLACK_TICKS = 2;
  private static final int SILENT_PROBE_INTERVAL_TICKS = 4;

  /** The tick at which this node owes the peer a heartbeat. */
  private long heartbeatDueTick;

  /** The latest tick at which the peer was a co-owner. */
  private long sharedTick;

  /** The latest tick at which a replica needed a reply from the peer. */
  private long replyNeededTick = -1;

  private Heartbeat latest = Heartbeat.getDefaultInstance();
  private long heardTick;
  private int score;
  private boolean isSuspected;
  private long usefulTick;

  public PeerHealth(long tick) {
    heardTick = tick;
    usefulTick = tick;
  }

  public long getHeartbeatDueTick() {
    return heartbeatDueTick;
  }

  public void setHeartbeatDueTick(long tick) {
    heartbeatDueTick = tick;
  }

  public long getSharedTick() {
    return sharedTick;
  }

  public void setSharedTick(long tick) {
    sharedTick = tick;
  }

  public void setReplyNeededTick(long tick) {
    replyNeededTick = tick;
  }

  /** Returns whether the peer gets a probe at {@code tick}, and counts it. */
  public boolean pollProbe(long tick, boolean isSelfOverloaded) {
    if (!isSuspected && !isDiskFailing()) {
      usefulTick = tick;
    }
    long silentTicks = tick - heardTick;
    boolean isDue =
        isSuspected
            ? silentTicks <= SILENT_PROBE_INTERVAL_TICKS || tick % SILENT_PROBE_INTERVAL_TICKS == 0
            : score > 0
                || replyNeededTick == tick
                || silentTicks > latest.getNextTickCount() + HEARTBEAT_SLACK_TICKS;
    if (isDue) {
      score += isSelfOverloaded || isOverloaded() ? OVERLOADED_PROBE_SCORE : PROBE_SCORE;
      score = Math.min(score, MAX_SCORE);
      isSuspected |= score >= SUSPECTED_SCORE;
    }
    return isDue;
  }

  public void recordHeartbeat(Heartbeat heartbeat, long tick) {
    if (heartbeat.getMark().getIncarnation() != latest.getMark().getIncarnation()) {
      score = 0;
    } else if (heartbeat.getIsReply()
        && (tick - heartbeat.getProbeTick() <= MAX_REPLY_TICKS || heartbeat.getOverloaded())) {
      score = Math.max(0, score - REPLY_SCORE);
    }
    isSuspected &= score > 0;
    latest = heartbeat;
    heardTick = tick;
  }

  /** Starts probing, because another owner misses this peer or this peer misses this node. */
  public void requestProbe() {
    score = Math.max(score, PROBE_SCORE);
  }

  /** Returns whether the latest heartbeat, in any shard, was not from {@code incarnation}. */
  public boolean hasOtherIncarnation(long incarnation) {
    return latest.hasMark() && latest.getMark().getIncarnation() != incarnation;
  }

  public boolean hasMissedHeartbeat() {
    return isSuspected || score >= MISSED_HEARTBEAT_SCORE;
  }

  public boolean isSuspected() {
    return isSuspected;
  }

  public boolean isDiskFailing() {
    return latest.getDiskFailing();
  }

  public boolean exceedsDiskLimit() {
    return latest.getExceedsDiskLimit();
  }

  public boolean isDraining() {
    return latest.getDraining();
  }

  public boolean isQuitting() {
    return latest.getQuitting();
  }

  public boolean isLeaving() {
    return latest.getLeaving();
  }

  public boolean isLeavingUnconditionally() {
    return latest.getLeavingUnconditionally();
  }

  /** Returns whether the peer exceeds its disk limit, or clients cannot reach it. */
  public boolean isUnwritable() {
    return latest.getExceedsDiskLimit() || latest.getUnreachable();
  }

  public boolean isNearDiskLimit() {
    return latest.getNearDiskLimit();
  }

  public boolean hasSentHeartbeat() {
    return latest.hasMark();
  }

  /** Returns the default instance until {@link #hasSentHeartbeat}. */
  public Placement getPlacement() {
    return latest.getPlacement();
  }

  public boolean isOverloaded() {
    return latest.getOverloaded();
  }

  public boolean isSaturated() {
    return latest.getSaturated();
  }

  /** Returns 0 unless the peer has a surplus shard. */
  public float getOwnedFraction() {
    return latest.getOwnedFraction();
  }

  public boolean isSlow() {
    return latest.getSlow();
  }

  /** Returns for how long the peer has been suspected, or has reported a failing disk. */
  public long getUselessMillis(long tick) {
    return (tick - usefulTick) * TICK_MILLIS;
  }

  public long getUptimeMillis(long tick) {
    return latest.getUptimeSeconds() * 1_000L + (tick - heardTick) * TICK_MILLIS;
  }

  public long getWriteSequence() {
    return latest.getMark().getSequence();
  }
}
