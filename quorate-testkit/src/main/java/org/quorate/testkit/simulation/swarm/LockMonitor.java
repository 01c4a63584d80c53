package org.quorate.testkit.simulation.swarm;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Row;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageTracer;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks, also during faults, that an active owner holds no undecided lock 30 s after the last
 * message of the attempt's client. A fault of that owner, or an outage of one of the transaction's
 * shards, restarts the 30 s. It reads the stores, so it prompts no recovery.
 */
final class LockMonitor {
  private static final ByteString START_KEY = NodeStore.Table.LOCKS.createKey(0, ByteString.EMPTY);

  private record StoredLock(SimulatedNode owner, ByteString storageKey) {}

  private final SimulatedCluster cluster;
  private final QuorumMonitor quorums;
  private final CoordinatorObserver coordinators;
  private Map<StoredLock, Long> startMillisByLock = Map.of();

  LockMonitor(SimulatedCluster cluster, QuorumMonitor quorums, CoordinatorObserver coordinators) {
    this.cluster = cluster;
    this.quorums = quorums;
    this.coordinators = coordinators;
  }

  /** Samples the locks of all running nodes. A lock counts from the first sample that has it. */
  void checkLocks() {
    long nowMillis = cluster.getQueue().getMillis();
    Map<StoredLock, Long> sampled = new HashMap<>();
    for (SimulatedNode node : cluster.getRunningNodes()) {
      for (Map.Entry<ByteString, ByteString> entry :
          node.getStorage().getVisibleEntries().tailMap(START_KEY).entrySet()) {
        if (!NodeStore.Table.LOCKS.containsKey(entry.getKey())) {
          break;
        }
        StoredLock lock = new StoredLock(node, entry.getKey());
        long startMillis = startMillisByLock.getOrDefault(lock, nowMillis);
        sampled.put(
            lock,
            startMillis == nowMillis
                ? startMillis
                : checkLock(
                    node, NodeStore.parseValue(Row.parser(), entry.getValue()), startMillis));
      }
    }
    startMillisByLock = sampled;
  }

  /** Returns the time from which the bound of the lock in {@code row} now runs. */
  private long checkLock(SimulatedNode owner, Row row, long previousStartMillis) {
    long nowMillis = cluster.getQueue().getMillis();
    Lock lock = row.getLocks(0);
    ByteString key = row.getRecord().getKey();
    if (lock.getCommitTimestamp() != 0 || !quorums.isActiveOwner(owner, key)) {
      return nowMillis;
    }
    if (nowMillis - previousStartMillis <= SettlementMonitor.BOUND_MILLIS) {
      return previousStartMillis;
    }
    long startMillis =
        Longs.max(
            previousStartMillis,
            coordinators.getLastAttemptMessageMillis(lock.getAttemptId()),
            quorums.getLastFaultMillis(owner.getHost()),
            quorums.getLastOutageMillis(coordinators.listKeys(lock.getTransactionId())));
    if (nowMillis - startMillis > SettlementMonitor.BOUND_MILLIS) {
      throw new SimulationFailure(
          "late_lock_release",
          "%s still has the lock of attempt %d of %s on %s at %d ms, with no message or outage since %d ms; %s"
              .formatted(
                  owner,
                  lock.getAttemptId(),
                  MessageTracer.formatTransactionId(lock.getTransactionId()),
                  MessageTracer.formatKey(key),
                  nowMillis,
                  startMillis,
                  cluster.getShardMap()));
    }
    return startMillis;
  }
}
