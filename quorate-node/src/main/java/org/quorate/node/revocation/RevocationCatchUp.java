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
 */
public final class RevocationCatchUp {
  /** This long with no reply is several missed exchanges, and less than the bound on gossip. */
  private static final long OFFLINE_MILLIS = 50_000;

  /** A node of {@code machineId} that has reported another digest than the local one. */
  record Source(long machineId, Peer peer, long digest) {}

  private final Scheduler scheduler;
  private final RevocationTable table;
  private final IntPredicate isMajority;
  private final Set<Long> mergedMachineIds = new HashSet<>();
  private final Map<Long, Source> sourcesByMachine = new BoundedMap<>(Shards.OWNER_COUNT);
  private long replyMillis;
  private long replyWallMillis;
  private boolean hasMergedMajority;

  /** {@code isMajority} takes a number of machines that includes this node's. */
  public RevocationCatchUp(Scheduler scheduler, RevocationTable table, IntPredicate isMajority) {
    this.scheduler = scheduler;
    this.table = table;
    this.isMajority = isMajority;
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
      hasMergedMajority = false;
    }
    hasMergedMajority = hasMergedMajority || isMajority.test(mergedMachineIds.size() + 1);
    return hasMergedMajority;
  }

  /** Records the {@code digest} in a reply from another machine. */
  void recordDigest(long machineId, Peer peer, long digest) {
    if (!isComplete() && !mergedMachineIds.contains(machineId)) {
      sourcesByMachine.putIfAbsent(machineId, new Source(machineId, peer, digest));
    }
    replyMillis = scheduler.getMonotonicMillis();
    replyWallMillis = scheduler.getWallClockMillis();
  }

  /** Counts the machines whose digest is now the local one, and returns one to pull, or null. */
  @Nullable Source selectSource() {
    for (Source source : sourcesByMachine.values()) {
      if (source.digest() == table.getDigest()) {
        mergedMachineIds.add(source.machineId());
      }
    }
    sourcesByMachine.keySet().removeAll(mergedMachineIds);
    return isComplete() ? null : Iterables.getFirst(sourcesByMachine.values(), null);
  }

  /** Ends the pull from {@code source}. It does not count if this node has been offline since. */
  void recordPull(Source source, boolean hasSucceeded) {
    if (sourcesByMachine.remove(source.machineId(), source) && hasSucceeded) {
      mergedMachineIds.add(source.machineId());
    }
  }
}
