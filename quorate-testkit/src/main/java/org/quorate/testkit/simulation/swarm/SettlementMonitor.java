package org.quorate.testkit.simulation.swarm;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Checks, also during faults, that an ID whose receipt a quorum has locked has a stored outcome 30
 * s after its coordinator's last message. Only an outage of one of the ID's own shards restarts the
 * 30 s. It reads the stores, so it prompts no recovery.
 */
final class SettlementMonitor implements MessageObserver {
  private static final long SETTLEMENT_BOUND_MILLIS = 30_000;
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  private static final class OpenId {
    private final Set<ByteString> keys = new HashSet<>();
    private long lastMessageMillis;
  }

  private final SimulatedCluster cluster;
  private final QuorumMonitor quorums;
  private final LockGrantObserver lockGrants;
  private final Counters counters;
  private final Map<ByteString, OpenId> openIds = new LinkedHashMap<>();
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
  }

  void start() {
    cluster.getNetwork().addObserver(this);
    scheduleCheck();
  }

  /** Lets time pass until every ID that is owed an outcome has one, and ends the checks. */
  void finish() {
    while (openIds.keySet().stream().anyMatch(lockGrants::hasReceiptLock)) {
      cluster.runFor(Duration.ofMillis(SAMPLE_INTERVAL_MILLIS));
    }
    cluster.getNetwork().removeObserver(this);
    timer.cancel();
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (sender.isOutboundOnly() && message.hasLockRequest()) {
      OpenId id =
          openIds.computeIfAbsent(
              message.getLockRequest().getTransactionId(), unused -> new OpenId());
      message.getLockRequest().getEntriesList().forEach(entry -> id.keys.add(entry.getKey()));
    }
    recordMessage(sender, message);
  }

  /** A message that the network has delayed counts from its delivery. */
  @Override
  public void observeDelivery(Envelope envelope) {
    recordMessage(envelope.sender(), envelope.message());
  }

  private void recordMessage(SimulatedHost sender, Message message) {
    OpenId id = sender.isOutboundOnly() ? openIds.get(getTransactionId(message)) : null;
    if (id != null) {
      id.lastMessageMillis = cluster.getQueue().getMillis();
    }
  }

  private ByteString getTransactionId(Message message) {
    return switch (message.getBodyCase()) {
      case LOCK_REQUEST -> message.getLockRequest().getTransactionId();
      case PROGRESS -> message.getProgress().getTransactionId();
      case REGISTER_REQUEST -> message.getRegisterRequest().getTransactionId();
      case DELEGATION_REQUEST -> message.getDelegationRequest().getTransactionId();
      case OUTCOME_ANNOUNCEMENT -> {
        // A release may be the first message that a node receives. It postpones no running bound.
        ByteString id = message.getOutcomeAnnouncement().getTransactionId();
        yield lockGrants.hasReceiptLock(id) ? ByteString.EMPTY : id;
      }
      default -> ByteString.EMPTY;
    };
  }

  private void scheduleCheck() {
    timer =
        cluster
            .getQueue()
            .scheduleMillis(
                SAMPLE_INTERVAL_MILLIS,
                () -> {
                  quorums.sampleQuorums();
                  openIds.entrySet().removeIf(entry -> checkId(entry.getKey(), entry.getValue()));
                  scheduleCheck();
                });
  }

  /** Returns whether {@code id} needs no further check. */
  private boolean checkId(ByteString id, OpenId state) {
    if (!lockGrants.hasReceiptLock(id)) {
      return false;
    }
    long nowMillis = cluster.getQueue().getMillis();
    ByteString receiptKey = Keys.getReceiptKey(id);
    ByteString storageKey = RecordCodec.createStorageKey(receiptKey);
    if (cluster.getRunningNodes().stream()
        .anyMatch(node -> node.getStorage().getVisibleEntries().containsKey(storageKey))) {
      counters.increment(
          nowMillis - state.lastMessageMillis > SETTLEMENT_BOUND_MILLIS
              ? "settlement_postponed"
              : "settlement_in_time");
      cluster
          .getRecorder()
          .recordOperation(
              new Operation.Settlement(
                  TransactionId.fromByteArray(id.toByteArray()).uuid(),
                  0,
                  cluster.getQueue().getMicros(),
                  Outcome.UNKNOWN));
      return true;
    }
    if (SimulatedHost.START_EPOCH_MILLIS + nowMillis - Keys.getCreationMillis(id)
        >= cluster.getSettings().genesis().getRetentionMillis()) {
      counters.increment("settlement_expired");
      return true;
    }
    // An ID whose calls have had no lock is owed no stored outcome until an abort locks it.
    long startMillis = Math.max(state.lastMessageMillis, lockGrants.findUnpromptedLockMillis(id));
    if (nowMillis - startMillis <= SETTLEMENT_BOUND_MILLIS) {
      return false;
    }
    long outageMillis =
        Stream.concat(Stream.of(receiptKey), state.keys.stream())
            .mapToLong(key -> quorums.getLastOutageMillis(Keys.computePosition(key)))
            .max()
            .orElseThrow();
    if (nowMillis - outageMillis > SETTLEMENT_BOUND_MILLIS) {
      // The chosen chain may first hear of a fork's ID from a node that has rejoined.
      long lockMillis = lockGrants.findChosenLockMillis(id);
      if (nowMillis - lockMillis <= SETTLEMENT_BOUND_MILLIS) {
        counters.increment(KnownIssues.FORKED_SETTLEMENT_COUNTER);
        return lockMillis == Long.MAX_VALUE;
      }
      throw new SimulationFailure(
          "late_settlement",
          "%s has no outcome at %d ms; its last message was at %d ms, and its shards have had quorums since %d ms; %s"
              .formatted(
                  TransactionId.fromByteArray(id.toByteArray()),
                  nowMillis,
                  state.lastMessageMillis,
                  outageMillis,
                  cluster.getShardMap()));
    }
    return false;
  }
}
