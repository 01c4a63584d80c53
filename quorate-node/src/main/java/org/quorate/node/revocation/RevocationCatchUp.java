package org.quorate.node.revocation;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Scheduler;

/**
 * Tracks whether this node has merged the revocations of a majority of the machines since it was
 * last offline. A machine counts once it has reported the local digest, or after a pull from it.
 *
 * <p>That majority is of one shard's owners, and may have been offline together. If this node knows
 * of further machines, one of the merged must therefore have caught up itself, unless no such
 * machine answers, as after a restart of all nodes.
 */
public final class RevocationCatchUp {
  /** This long with no reply is several missed exchanges, and less than the bound on gossip. */
  private static final long OFFLINE_MILLIS = 50_000;

  /** How long machines that have caught up get to answer, after the others have. */
  private static final long CAUGHT_UP_WAIT_MILLIS = 5_000;

  /** A node of {@code machineId} that has reported another digest than the local one. */
  record Source(long machineId, Peer peer, long digest, boolean hasCaughtUp) {}

  private final Scheduler scheduler;
  private final RevocationTable table;
  private final IntPredicate isMajority;
  private final IntPredicate isWholeNetwork;
  private final Set<Long> mergedMachineIds = new HashSet<>();
  private final Map<Long, Source> sourcesByMachine = new BoundedMap<>(Shards.OWNER_COUNT);
  private long replyMillis;
  private long replyWallMillis;
  private long waitStartMillis;
  private boolean hasMergedCaughtUpMachine;
  private boolean isComplete;

  /** Both predicates take a number of machines that includes this node's. */
  public RevocationCatchUp(
      Scheduler scheduler,
      RevocationTable table,
      IntPredicate isMajority,
      IntPredicate isWholeNetwork) {
    this.scheduler = scheduler;
    this.table = table;
    this.isMajority = isMajority;
    this.isWholeNetwork = isWholeNetwork;
  }

  /** Returns whether this node may serve members. */
  public boolean isComplete() {
    // A suspend stops the monotonic clock.
    long silentMillis =
        Math.max(
            scheduler.getMonotonicMillis() - replyMillis,
            scheduler.getWallClockMillis() - replyWallMillis);
    if (silentMillis > OFFLINE_MILLIS) {
      mergedMachineIds.clear();
      sourcesByMachine.clear();
      hasMergedCaughtUpMachine = false;
      isComplete = false;
    }
    isComplete =
        isComplete || (isMajority.test(mergedMachineIds.size() + 1) && !needsCaughtUpMachine());
    return isComplete;
  }

  private boolean needsCaughtUpMachine() {
    return !hasMergedCaughtUpMachine
        && (Iterables.any(sourcesByMachine.values(), Source::hasCaughtUp)
            || (scheduler.getMonotonicMillis() - waitStartMillis < CAUGHT_UP_WAIT_MILLIS
                && !isWholeNetwork.test(mergedMachineIds.size() + 1)));
  }

  /** Records the digest in a reply from another machine. */
  void recordDigest(Source source) {
    if (!isComplete()) {
      if (source.hasCaughtUp() || !isMajority.test(mergedMachineIds.size() + 1)) {
        waitStartMillis = scheduler.getMonotonicMillis();
      }
      if (!isMerged(source)) {
        sourcesByMachine.merge(
            source.machineId(),
            source,
            (pending, next) -> next.hasCaughtUp() && !pending.hasCaughtUp() ? next : pending);
      }
    }
    replyMillis = scheduler.getMonotonicMillis();
    replyWallMillis = scheduler.getWallClockMillis();
  }

  /** Counts the machines whose digest is now the local one, and returns one to pull, or null. */
  @Nullable Source selectSource() {
    for (Source source : sourcesByMachine.values()) {
      if (source.digest() == table.getDigest()) {
        recordMerge(source);
      }
    }
    sourcesByMachine.values().removeIf(this::isMerged);
    return isComplete() ? null : Iterables.getFirst(sourcesByMachine.values(), null);
  }

  /** Ends the pull from {@code source}. It does not count if this node has been offline since. */
  void recordPull(Source source, boolean hasSucceeded) {
    if (sourcesByMachine.remove(source.machineId(), source) && hasSucceeded) {
      recordMerge(source);
    }
  }

  private void recordMerge(Source source) {
    // The set is read only up to a majority.
    if (mergedMachineIds.size() < Shards.OWNER_COUNT) {
      mergedMachineIds.add(source.machineId());
    }
    hasMergedCaughtUpMachine |= source.hasCaughtUp();
  }

  private boolean isMerged(Source source) {
    return (hasMergedCaughtUpMachine || !source.hasCaughtUp())
        && (mergedMachineIds.contains(source.machineId())
            || mergedMachineIds.size() >= Shards.OWNER_COUNT);
  }
}
