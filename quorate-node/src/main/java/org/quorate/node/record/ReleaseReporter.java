package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.JobWindow;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Keys;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Record;
import org.slf4j.LoggerFactory;

/**
 * Tells the decision owners of an ID that they may not know (promise 4): its coordinator has
 * released an attempt that no decision quorum had answered, this node has restarted after deleting
 * the attempt's lock, or it has accepted the ID as a delegate and has got no locks.
 */
final class ReleaseReporter {
  /**
   * Decision owners that first hear of an ID from a report wait 8 s before they abort it, and up to
   * 15 s if it is postdated. This is the shortest delay that leaves a running call its 15 s.
   */
  private static final long DELAY_MILLIS = 7_000;

  private static final int MAX_REPORT_COUNT = 16_384;
  private static final int MAX_RUNNING_COUNT = 32;
  private static final long SLICE_MILLIS = 5_000;

  private final PeerContext peer;
  private final NodeStore store;
  private final UnreportedIds unreportedIds;
  private final DroppedIdLog droppedIds;
  private final JobWindow jobs;
  private final Map<ByteString, Report> reportsByTransactionId = new HashMap<>();

  ReleaseReporter(PeerContext peer, NodeStore store) {
    this.unreportedIds = new UnreportedIds(store);
    this.peer = peer;
    this.store = store;
    this.droppedIds =
        new DroppedIdLog(
            LoggerFactory.getLogger(ReleaseReporter.class), peer.environment().counters());
    this.jobs = new JobWindow(peer, MAX_RUNNING_COUNT, SLICE_MILLIS);
  }

  void scheduleReport(ByteString transactionId, long attemptId) {
    if (addReport(transactionId, attemptId, DELAY_MILLIS)) {
      unreportedIds.addAttempt(transactionId, attemptId);
    }
  }

  /** The recovery of any attempt ID makes the decision owners store {@code transactionId}. */
  void reportDelegatedId(ByteString transactionId) {
    scheduleReport(transactionId, peer.environment().createId());
    store.sync(() -> {});
  }

  /** Reports the IDs that an earlier process has stored. */
  void resumeReports() {
    for (OutcomeRequest stored : unreportedIds.loadAttempts()) {
      if (!addReport(stored.getTransactionId(), stored.getAttemptId(), /* delayMillis= */ 0)) {
        unreportedIds.removeAttempt(stored.getAttemptId());
      }
    }
  }

  /** Returns false if {@code transactionId} has a report already, or there are too many. */
  private boolean addReport(ByteString transactionId, long attemptId, long delayMillis) {
    if (reportsByTransactionId.containsKey(transactionId)) {
      return false;
    }
    if (reportsByTransactionId.size() >= MAX_REPORT_COUNT) {
      droppedIds.recordDrop(transactionId, peer.getMonotonicMillis());
      return false;
    }
    reportsByTransactionId.put(transactionId, new Report(transactionId, attemptId, delayMillis));
    return true;
  }

  /** Reads the receipt first, because a minority that knows the attempt would answer a query. */
  private final class Report {
    private final OutcomeRequest request;
    private final ByteString receiptKey;
    private Timer job = Timer.NONE;
    private Timer call = Timer.NONE;

    Report(ByteString transactionId, long attemptId, long delayMillis) {
      request =
          OutcomeRequest.newBuilder()
              .setTransactionId(transactionId)
              .setAttemptId(attemptId)
              .build();
      receiptKey = Keys.getReceiptKey(transactionId);
      peer.schedule(
          delayMillis,
          () ->
              job =
                  jobs.submitJob(
                      Keys.computePosition(receiptKey), peer.getMonotonicMillis(), this::startJob));
    }

    private Timer startJob() {
      readReceipt();
      return () -> call.cancel();
    }

    private void readReceipt() {
      call = CommittedRead.fetchRecord(peer, receiptKey, this::handleReceipt)::close;
    }

    private void handleReceipt(@Nullable Record receipt) {
      if (receipt == null) {
        readReceipt();
      } else if (receipt.getVersion() > 0) {
        finishReport();
      } else {
        peer.countEvent("releases_reported");
        OutcomeQuery query = new OutcomeQuery(peer, request, outcome -> finishReport());
        call = query::close;
        query.start();
      }
    }

    private void finishReport() {
      job.cancel();
      unreportedIds.removeAttempt(request.getAttemptId());
      reportsByTransactionId.remove(request.getTransactionId());
    }
  }
}
