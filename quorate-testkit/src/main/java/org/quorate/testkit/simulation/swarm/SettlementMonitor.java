package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.LockGrantObserver.NodeGrant;

/**
 * Checks, also during faults, that an ID has a stored outcome 30 s after its client's last message,
 * and runs a {@link LockMonitor}. It reads the stores, so it prompts no recovery.
 *
 * <p>If a quorum has locked the ID's receipt, only an outage of one of its own shards restarts the
 * 30 s. Otherwise the ID needs a node that has granted any of its locks, and a fault of that node
 * restarts them too.
 */
final class SettlementMonitor implements MessageObserver {
  static final long BOUND_MILLIS = 30_000;

  static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  private final SimulatedCluster cluster;
  private final QuorumMonitor quorums;
  private final LockGrantObserver lockGrants;
  private final CoordinatorObserver coordinators;
  private final LockMonitor locks;
  private final Counters counters;
  private final Set<ByteString> openIds = new LinkedHashSet<>();
  private Timer timer = Timer.NONE;

  SettlementMonitor(
      SimulatedCluster cluster,
      QuorumMonitor quorums,
      LockGrantObserver lockGrants,
      Counters counters) {
    this.cluster = cluster;
    this.quorums = quorums;
    this.lockGrants = lockGrants;
    this.counters = counters;
    coordinators = new CoordinatorObserver(cluster.getQueue(), lockGrants);
    locks = new LockMonitor(cluster, quorums, coordinators);
  }

  /** Returns whether {@code id} is older than the retention period. */
  static boolean isPastRetention(SimulatedCluster cluster, ByteString id) {
    long nowMillis = SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis();
    return nowMillis - Keys.getCreationMillis(id)
        >= cluster.getSettings().genesis().getRetentionMillis();
  }

  /** Returns whether a revival of its decision shard has expired {@code id}. */
  static boolean isBeforeRevival(SimulatedCluster cluster, ByteString id) {
    return cluster
        .getShardMap()
        .findEntry(Keys.getReceiptKey(id))
        .filter(entry -> Keys.getCreationMillis(id) < entry.configuration().getRevivalMillis())
        .isPresent();
  }

  void start() {
    cluster.getNetwork().addObserver(this);
    cluster.getNetwork().addObserver(coordinators);
    scheduleCheck();
  }

  /** Returns whether an ID is owed an outcome, and had none at the last sample. */
  boolean hasOpenIds() {
    return openIds.stream().anyMatch(this::isOwedOutcome);
  }

  void stop() {
    cluster.getNetwork().removeObserver(this);
    cluster.getNetwork().removeObserver(coordinators);
    timer.cancel();
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (sender.isOutboundOnly() && message.hasLockRequest()) {
      openIds.add(message.getLockRequest().getTransactionId());
    } else if (message.hasDelegationRequest()) {
      openIds.add(message.getDelegationRequest().getTransactionId());
    }
  }

  private void scheduleCheck() {
    timer =
        cluster
            .getQueue()
            .scheduleMillis(
                SAMPLE_INTERVAL_MILLIS,
                () -> {
                  quorums.sampleQuorums();
                  List<SimulatedNode> nodes = cluster.getRunningNodes();
                  lockGrants.updateGranters(nodes);
                  openIds.removeIf(id -> checkId(id, nodes));
                  locks.checkLocks();
                  scheduleCheck();
                });
  }

  private boolean isOwedOutcome(ByteString id) {
    return lockGrants.hasReceiptLock(id) || !lockGrants.listKnownGrants(id).isEmpty();
  }

  /** Returns whether {@code id} needs no further check. */
  private boolean checkId(ByteString id, List<SimulatedNode> runningNodes) {
    if (!isOwedOutcome(id)) {
      return false;
    }
    long nowMillis = cluster.getQueue().getMillis();
    long messageMillis = getLastMessageMillis(id);
    ByteString storageKey = RecordCodec.createStorageKey(Keys.getReceiptKey(id));
    if (runningNodes.stream()
        .anyMatch(node -> node.getStorage().getVisibleEntries().containsKey(storageKey))) {
      recordSettlement(id, nowMillis - messageMillis);
      return true;
    }
    if (isPastRetention(cluster, id)) {
      counters.increment("settlement_expired");
      return true;
    }
    if (nowMillis - messageMillis <= BOUND_MILLIS) {
      return false;
    }
    long outageMillis = quorums.getLastOutageMillis(coordinators.listKeys(id));
    if (nowMillis - outageMillis <= BOUND_MILLIS) {
      return false;
    }
    List<NodeGrant> overdueGrants =
        lockGrants.listKnownGrants(id).stream()
            .filter(grant -> nowMillis - quorums.getLastFaultMillis(grant.host()) > BOUND_MILLIS)
            .toList();
    // The quorum of an abort may be the first to hear of the ID, from a node that was cut off.
    boolean hasOverdueQuorum =
        lockGrants.hasReceiptLock(id)
            && nowMillis - lockGrants.findUnpromptedLockMillis(id) > BOUND_MILLIS;
    if (!hasOverdueQuorum && overdueGrants.isEmpty()) {
      return false;
    }
    if (isBeforeRevival(cluster, id)) {
      counters.increment("settlement_expired");
      return true;
    }
    // The chosen chain may first hear of a fork's ID from a node that has rejoined.
    long lockMillis =
        hasOverdueQuorum
            ? lockGrants.findChosenLockMillis(id)
            : lockGrants.areAllForked(overdueGrants) ? Long.MAX_VALUE : 0;
    if (nowMillis - lockMillis <= BOUND_MILLIS) {
      counters.increment(KnownIssues.FORKED_SETTLEMENT_COUNTER);
      return lockMillis == Long.MAX_VALUE;
    }
    throw new SimulationFailure(
        "late_settlement",
        "%s (%s) has no outcome at %d ms; its last message was at %d ms, and its shards have had quorums since %d ms; the grants are %s; %s"
            .formatted(
                TransactionId.fromByteArray(id.toByteArray()),
                classifyId(id),
                nowMillis,
                messageMillis,
                outageMillis,
                Iterables.limit(overdueGrants, Shards.OWNER_COUNT),
                cluster.getShardMap()));
  }

  /** A delegate's message counts only as far as a fault of the delegate has delayed it. */
  private long getLastMessageMillis(ByteString id) {
    return coordinators.getDelegateMessageMillis(id).entrySet().stream()
        .mapToLong(entry -> Math.min(entry.getValue(), quorums.getLastFaultMillis(entry.getKey())))
        .reduce(coordinators.getLastMessageMillis(id), Math::max);
  }

  private String classifyId(ByteString id) {
    if (!coordinators.getDelegateMessageMillis(id).isEmpty()) {
      return "delegated";
    }
    return lockGrants.hasCallQuorum(id) ? "quorum" : "minority";
  }

  private void recordSettlement(ByteString id, long durationMillis) {
    counters.increment(
        durationMillis > BOUND_MILLIS ? "settlement_postponed" : "settlement_in_time");
    String kind = classifyId(id);
    if (!kind.equals("quorum")) {
      counters.increment("settlement_of_" + kind + "_id");
    }
    cluster
        .getRecorder()
        .recordOperation(
            new Operation.Settlement(
                TransactionId.fromByteArray(id.toByteArray()).uuid(),
                0,
                cluster.getQueue().getMicros(),
                Outcome.UNKNOWN));
  }
}
