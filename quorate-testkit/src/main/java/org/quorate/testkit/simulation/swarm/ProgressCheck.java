package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/** Checks that the cluster recovers by itself once the faults have stopped. */
final class ProgressCheck {
  private static final Duration SETTLE_BOUND = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int FINAL_TRANSACTION_KEY_COUNT = 16;
  private static final int LATE_RETRY_COUNT = 10;

  private final SimulatedCluster cluster;
  private final RandomWorkload workload;
  private final Counters counters;
  private final SimulatedClient client;

  ProgressCheck(SimulatedCluster cluster, RandomWorkload workload, Counters counters) {
    this.cluster = cluster;
    this.workload = workload;
    this.counters = counters;
    client = cluster.addClient();
  }

  /**
   * Watches, without prompting a recovery, until no lock is left and every unknown ID in {@code
   * acknowledgedIds} has a receipt. Then resolves the others, which must never have committed.
   *
   * @param acknowledgedIds see {@link LockGrantObserver#getAcknowledgedIds}. The grants of a fork
   *     stop counting at the deadline, when {@code rollbacks} can tell the chosen chain.
   */
  void checkSettlement(SetMultimap<ByteString, Reply> acknowledgedIds, RollbackObserver rollbacks) {
    long deadlineMillis = cluster.getQueue().getMillis() + SETTLE_BOUND.toMillis();
    Set<TransactionId> unsettledIds = new LinkedHashSet<>(workload.getUnknownIds());
    while (true) {
      boolean overdue = cluster.getQueue().getMillis() >= deadlineMillis;
      long lockCount = cluster.countLocks();
      removeSettledIds(unsettledIds);
      List<TransactionId> owedIds =
          unsettledIds.stream()
              .filter(id -> isReceiptOwed(encodeId(id), acknowledgedIds.keySet()))
              .collect(toCollection(ArrayList::new));
      if (overdue
          && owedIds.removeIf(id -> rollbacks.areAllForked(acknowledgedIds.get(encodeId(id))))) {
        counters.increment(KnownIssues.FORKED_SETTLEMENT_COUNTER);
      }
      if (lockCount == 0 && owedIds.isEmpty()) {
        break;
      }
      if (overdue) {
        throw lockCount > 0
            ? createLockFailure()
            : new SimulationFailure(
                "unsettled_id",
                owedIds + " have no receipt after " + SETTLE_BOUND + "; " + cluster.getShardMap());
      }
      cluster.runFor(
          Duration.ofMillis(
              Math.max(0, Math.min(2_000, deadlineMillis - cluster.getQueue().getMillis()))));
    }
    counters.add("progress_id_without_receipt", unsettledIds.size());
    resolveIds(workload.getUnknownIds());
  }

  /** Checks that a transaction on {@link TransactionGenerator#PROBE_KEYS} commits within 30 s. */
  void checkResumption() {
    long deadlineMillis = cluster.getQueue().getMillis() + SETTLE_BOUND.toMillis();
    TransactionBody body = workload.getGenerator().createOverwrite(TransactionGenerator.PROBE_KEYS);
    while (true) {
      Optional<TransactionResult> result =
          client
              .startCreateTransactionId()
              .awaitResult()
              .map(id -> client.startTransaction(id, body).awaitResult());
      if (cluster.getQueue().getMillis() > deadlineMillis) {
        throw new SimulationFailure(
            "not_resumed",
            "nothing has committed %s after the faults; the last result is %s; %s"
                .formatted(SETTLE_BOUND, result, cluster.getShardMap()));
      }
      if (result.orElse(null) instanceof TransactionResult.Committed) {
        return;
      }
      cluster.runFor(POLL_INTERVAL);
    }
  }

  /** Gives the checks an invite that names the current nodes. */
  void refreshAddresses() {
    client.refreshAddresses();
  }

  /** Checks that each client that has run through the faults can read. */
  void checkOldClients() {
    for (SimulatedClient oldClient : workload.getRunningClients()) {
      oldClient.setTimeout(SETTLE_BOUND);
      oldClient.readSnapshot(TransactionGenerator.PROBE_KEYS);
    }
  }

  /** Commits one new transaction on every key. */
  void checkCommits() {
    TransactionGenerator generator = workload.getGenerator();
    for (List<String> keys : Lists.partition(generator.getAllKeys(), FINAL_TRANSACTION_KEY_COUNT)) {
      TransactionResult result =
          client
              .startTransaction(client.createTransactionId(), generator.createOverwrite(keys))
              .awaitResult();
      if (!(result instanceof TransactionResult.Committed)) {
        throw new SimulationFailure(
            "not_committed", "a transaction on " + keys + " gave " + result);
      }
    }
  }

  /** Uses the oldest IDs again after {@code delay}; the history shows whether one applies twice. */
  void retryOldIds(Duration delay) {
    cluster.runFor(delay);
    List<TransactionId> ids =
        workload.getTransactions().keySet().stream().limit(LATE_RETRY_COUNT).toList();
    for (TransactionId id : ids) {
      TransactionResult result =
          requireNonNull(workload.getTransactions().get(id)).startCall(client, id).awaitResult();
      if (result instanceof TransactionResult.Expired) {
        counters.increment("progress_late_retry_expired");
      }
    }
    resolveIds(ids);
  }

  /**
   * Checks that no lock is left, and records the final state of the workload's keys and {@code
   * otherKeys}.
   */
  void auditRecords(List<String> otherKeys) {
    if (!cluster.pollUntil(() -> cluster.countLocks() == 0, POLL_INTERVAL, SETTLE_BOUND)) {
      throw createLockFailure();
    }
    HistoryRecorder recorder = cluster.getRecorder();
    recorder.recordOperation(new Operation.LockCount(cluster.countLocks()));
    for (List<String> keys :
        Iterables.partition(
            Iterables.concat(
                workload.getGenerator().getAllKeys(), TransactionGenerator.PROBE_KEYS, otherKeys),
            Limits.MAX_RECORD_COUNT)) {
      long startMicros = recorder.getMicros();
      recorder.recordAudit(startMicros, client.readSnapshot(keys));
    }
  }

  private static ByteString encodeId(TransactionId id) {
    return ByteString.copyFrom(id.toByteArray());
  }

  /** An expired ID may have no receipt. */
  private boolean isReceiptOwed(ByteString id, Set<ByteString> acknowledgedIds) {
    return acknowledgedIds.contains(id)
        && !SettlementMonitor.isPastRetention(cluster, id)
        && !SettlementMonitor.isBeforeRevival(cluster, id);
  }

  private void removeSettledIds(Set<TransactionId> ids) {
    Map<TransactionId, PendingResult<Outcome>> peeks = Maps.toMap(ids, client::startPeekOutcome);
    peeks.forEach(
        (id, peek) -> {
          Outcome outcome = peek.awaitResult();
          if (outcome != Outcome.UNKNOWN) {
            ids.remove(id);
            counters.increment("progress_id_settled");
            long nowMicros = cluster.getQueue().getMicros();
            cluster
                .getRecorder()
                .recordOperation(new Operation.Settlement(id.uuid(), 0, nowMicros, outcome));
          }
        });
  }

  private void resolveIds(Collection<TransactionId> ids) {
    Maps.toMap(ids, client::startResolveOutcome)
        .forEach(
            (id, resolution) -> {
              if (resolution.awaitResult() == Outcome.UNKNOWN) {
                throw new SimulationFailure(
                    "unresolved_id", id + " resolves to UNKNOWN with no fault");
              }
            });
  }

  private SimulationFailure createLockFailure() {
    List<SimulatedNode> holders =
        cluster.getRunningNodes().stream()
            .filter(node -> node.getStatus().getLockCount() > 0)
            .toList();
    return new SimulationFailure(
        "lock_left",
        "%s hold %d locks after %s; %s"
            .formatted(holders, cluster.countLocks(), SETTLE_BOUND, cluster.getShardMap()));
  }
}
