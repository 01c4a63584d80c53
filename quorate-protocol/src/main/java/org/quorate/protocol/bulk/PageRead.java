package org.quorate.protocol.bulk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.ProbedCall;
import org.quorate.protocol.rpc.SlowSources;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.ScanReply;
import org.quorate.protocol.wire.ScanRequest;

/**
 * Reads one page of a pinned range from a majority of its owners, and computes its records at the
 * pin's timestamp. One owner sends the rows; the others send only a digest unless theirs differ.
 */
final class PageRead {
  /** Receives the result of a read. */
  interface Listener {
    /**
     * Passes every record under the prefix that exists from the start of the page up to {@code
     * end}. Records outside the prefix may be missing or stale.
     */
    void handlePage(List<Record> records, long end);

    /** Returns whether the export goes on without the shard of {@code key}. */
    boolean isMissing(ByteString key);

    /** Lists {@code key} as possibly outdated, and returns false if the export must be complete. */
    boolean tryMarkUnsettled(ByteString key);

    /** Reports that too few owners still have the pin, although a majority may be running. */
    void handleSnapshotLoss(String problem);

    void handleFailure(String problem);
  }

  private static final long MIN_HEDGE_DELAY_MILLIS = 1_000;

  private final PeerContext context;
  private final RangePin pin;
  private final long start;
  private final long end;
  private final long timeoutMillis;

  private final Listener listener;
  private final List<Timer> timers = new ArrayList<>();
  private final Set<Peer> askedOwners = new HashSet<>();
  private final Set<Peer> answeredOwners = new HashSet<>();
  private final Set<Peer> silentOwners = new HashSet<>();

  /** The last part of each owner's page. */
  private final List<ScanReply> replies = new ArrayList<>();

  /** The parts whose locks continue in another one. */
  private final List<ScanReply> earlierParts = new ArrayList<>();

  // By hashed key, because one owner's tombstone may lack the text that another's row has.
  private final Map<ByteString, Record> recordsByKey = new LinkedHashMap<>();
  private final Map<ByteString, List<RecordLock>> locksByKey = new LinkedHashMap<>();
  private final Map<Long, Decision> decisionsByAttempt = new HashMap<>();
  private final Map<Long, OutcomeQuery> queriesByAttempt = new LinkedHashMap<>();
  private ByteString keyPrefix;
  private long pageEnd;
  private int rescanCount;
  private long highestReplyEpoch;

  /** Set once a rescan is known to show the change of every honest commit. */
  private boolean hasAllChanges;

  PageRead(
      PeerContext context,
      RangePin pin,
      long start,
      long end,
      ByteString keyPrefix,
      long timeoutMillis,
      Listener listener) {
    this.context = context;
    this.pin = pin;
    this.start = start;
    this.end = end;
    this.keyPrefix = keyPrefix;
    this.pageEnd = end;
    this.timeoutMillis = timeoutMillis;
    this.listener = listener;
  }

  void start() {
    askNextOwner();
  }

  /** Ends the read without a callback. */
  void cancel() {
    timers.forEach(Timer::cancel);
    timers.clear();
    queriesByAttempt.values().forEach(OutcomeQuery::close);
  }

  /** Returns after how long without an owner's reply the read also asks another one. */
  long computeHedgeDelayMillis() {
    return Math.max(4 * context.getSlowRoundTripMillis(), MIN_HEDGE_DELAY_MILLIS);
  }

  private void askNextOwner() {
    SlowSources slowSources = context.requester().getSlowSources();
    List<Peer> owners = new ArrayList<>(pin.getOwners());
    if (rescanCount == 0) {
      // Rescans keep the pin's order, which rotates through all owners.
      Collections.sort(owners, Comparator.comparing(slowSources::isSlow));
    }
    Peer owner = Iterables.find(owners, peer -> !askedOwners.contains(peer), null);
    if (owner == null) {
      return;
    }
    askedOwners.add(owner);
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setPinId(pin.getRequest().getPinId())
            .setStart(start)
            .setEnd(end)
            .setKeyPrefix(keyPrefix);
    if (!replies.isEmpty()) {
      request.setEnd(replies.get(0).getEnd()).setKnownDigest(replies.get(0).getDigest());
    }
    sendRequest(owner, request.build());
    timers.add(
        context.schedule(
            computeHedgeDelayMillis(),
            () -> {
              if (!answeredOwners.contains(owner)) {
                pin.demoteOwner(owner);
                slowSources.markSlow(owner);
                askNextOwner();
              }
            }));
  }

  private void sendRequest(Peer owner, ScanRequest request) {
    // A request without a pin has a small reply.
    ProbedCall.Probe probe =
        new ProbedCall.Probe(
            Message.newBuilder().setScanRequest(ScanRequest.getDefaultInstance()),
            timeoutMillis,
            Message::hasScanReply);
    timers.add(
        new ProbedCall(context, owner, probe, reply -> handleReply(owner, request, reply))
            .start(Message.newBuilder().setScanRequest(request)));
  }

  private void handleReply(Peer owner, ScanRequest request, @Nullable Message message) {
    if (replies.size() == pin.getQuorumSize()) {
      return;
    }
    if (message == null) {
      silentOwners.add(owner);
      replaceOwner("no majority of its owners answered within " + timeoutMillis + " ms");
      return;
    }
    ScanReply reply = message.getScanReply();
    if (!reply.hasNextAttemptId()) {
      answeredOwners.add(owner);
    }
    if (reply.getPinLost() || reply.getEnd() <= start || reply.getEnd() > end) {
      pin.removeOwner(owner);
      replaceOwner("a majority of its owners has restarted or dropped the snapshot");
      return;
    }
    pageEnd = Math.min(pageEnd, reply.getEnd());
    if (reply.hasNextAttemptId()) {
      earlierParts.add(reply);
      sendRequest(
          owner,
          request.toBuilder()
              .setEnd(reply.getEnd())
              .setStartAttemptId(reply.getNextAttemptId())
              .build());
      return;
    }
    replies.add(reply);
    if (replies.size() == pin.getQuorumSize()) {
      cancel();
      mergeReplies();
      excludeUnnamedLocks();
    } else if (replies.size() == 1) {
      for (int index = 1; index < pin.getQuorumSize(); index++) {
        askNextOwner();
      }
    }
  }

  private void replaceOwner(String problem) {
    if (Sets.difference(new HashSet<>(pin.getOwners()), silentOwners).size()
        >= pin.getQuorumSize()) {
      askNextOwner();
    } else if (silentOwners.size() >= pin.getQuorumSize()) {
      failRead(problem);
    } else {
      cancel();
      listener.handleSnapshotLoss(problem);
    }
  }

  private void mergeReplies() {
    for (ScanReply reply : Iterables.concat(earlierParts, replies)) {
      for (Row row : reply.getRowsList()) {
        Record record = row.getRecord();
        if (reply.getEnd() > pageEnd
            && context.routes().computePosition(record.getKey()) >= pageEnd) {
          continue;
        }
        mergeRecord(record);
        for (RecordLock lock : RecordLock.decodeAll(row.getLocksList())) {
          locksByKey
              .computeIfAbsent(
                  context.routes().getLayout().hashKey(record.getKey()), key -> new ArrayList<>())
              .add(lock);
          if (lock.isCommitted()) {
            decisionsByAttempt.put(
                lock.getAttemptId(), Records.createCommit(lock.getCommitTimestamp()));
          }
        }
      }
    }
  }

  /**
   * Another owner may have filtered out a row that is locked under its hashed key, along with the
   * lock's change or base. The page therefore ends before such a row, or is read with no filter.
   */
  private void excludeUnnamedLocks() {
    long unnamedPosition = pageEnd;
    for (ByteString key : locksByKey.keySet()) {
      if (!keyPrefix.isEmpty()
          && Keys.isHashedKey(requireNonNull(recordsByKey.get(key)).getKey())) {
        unnamedPosition = Math.min(unnamedPosition, context.routes().computePosition(key));
      }
    }
    if (unnamedPosition <= start) {
      context.countEvent("export_pages_unfiltered");
      keyPrefix = ByteString.EMPTY;
      restartScan();
      return;
    }
    if (unnamedPosition < pageEnd) {
      pageEnd = unnamedPosition;
      recordsByKey.clear();
      locksByKey.clear();
      mergeReplies();
    }
    resolveLocks();
  }

  private void resolveLocks() {
    locksByKey.forEach(
        (key, locks) -> {
          Record record = requireNonNull(recordsByKey.get(key));
          locks.removeIf(lock -> lock.isObsolete(record));
          if (Iterables.any(locks, this::lacksDecisionOwners) && listener.tryMarkUnsettled(key)) {
            locks.clear();
          }
          for (RecordLock lock : locks) {
            if (!decisionsByAttempt.containsKey(lock.getAttemptId())) {
              queriesByAttempt.computeIfAbsent(
                  lock.getAttemptId(),
                  attemptId ->
                      new OutcomeQuery(
                          context,
                          OutcomeRequest.newBuilder()
                              .setTransactionId(lock.getTransactionId())
                              .setAttemptId(attemptId)
                              .build(),
                          this::handleOutcome));
            }
          }
        });
    if (queriesByAttempt.isEmpty()) {
      finishPage();
      return;
    }
    context.countEvent("export_pages_with_locks");
    timers.add(context.schedule(timeoutMillis, this::handleOutcomeTimeout));
    queriesByAttempt.values().forEach(OutcomeQuery::start);
  }

  private boolean isUndecided(RecordLock lock) {
    return !decisionsByAttempt.containsKey(lock.getAttemptId());
  }

  private boolean lacksDecisionOwners(RecordLock lock) {
    return isUndecided(lock) && listener.isMissing(Keys.getReceiptKey(lock.getTransactionId()));
  }

  private void handleOutcomeTimeout() {
    for (Map.Entry<ByteString, List<RecordLock>> entry : locksByKey.entrySet()) {
      if (Iterables.any(entry.getValue(), this::isUndecided)) {
        if (!listener.tryMarkUnsettled(entry.getKey())) {
          failRead("a transaction had no outcome within " + timeoutMillis + " ms");
          return;
        }
        entry.getValue().clear();
      }
    }
    cancel();
    queriesByAttempt.clear();
    finishPage();
  }

  private void handleOutcome(AttemptOutcome outcome) {
    if (!outcome.hasDecision()) {
      List<ByteString> lockedKeys =
          new ArrayList<>(
              Maps.filterValues(
                      locksByKey,
                      locks ->
                          Iterables.any(
                              locks, lock -> lock.getAttemptId() == outcome.getAttemptId()))
                  .keySet());
      settleExpiredAttempt(outcome.getAttemptId(), lockedKeys.iterator());
    } else {
      recordDecision(outcome.getAttemptId(), outcome.getDecision());
    }
  }

  /**
   * R10: if an attempt with no decision record has committed, a quorum of each of its records has
   * applied it. A current record at or below the pin's timestamp therefore makes its lock
   * redundant.
   */
  private void settleExpiredAttempt(long attemptId, Iterator<ByteString> lockedKeys) {
    if (!lockedKeys.hasNext()) {
      recordDecision(attemptId, Records.ABANDON);
      return;
    }
    CommittedRead read =
        CommittedRead.fetchRecord(
            context,
            lockedKeys.next(),
            record -> {
              if (record == null || record.getTimestamp() > pin.getRequest().getTimestamp()) {
                failRead("a record has changed under a lock whose decision record has expired");
              } else {
                mergeRecord(record);
                settleExpiredAttempt(attemptId, lockedKeys);
              }
            });
    timers.add(read::close);
  }

  private void mergeRecord(Record record) {
    recordsByKey.merge(
        context.routes().getLayout().hashKey(record.getKey()),
        record,
        (first, second) ->
            (first.getVersion() >= second.getVersion() ? first : second)
                .toBuilder()
                    .setKey(Keys.isHashedKey(first.getKey()) ? second.getKey() : first.getKey())
                    .build());
  }

  private void recordDecision(long attemptId, Decision decision) {
    queriesByAttempt.remove(attemptId);
    decisionsByAttempt.put(attemptId, decision);
    if (queriesByAttempt.isEmpty()) {
      cancel();
      finishPage();
    }
  }

  private void finishPage() {
    Map<ByteString, Record> page = new LinkedHashMap<>(recordsByKey);
    for (Map.Entry<ByteString, List<RecordLock>> entry : locksByKey.entrySet()) {
      Record record = requireNonNull(page.get(entry.getKey()));
      Map<Long, RecordLock> commitsByAttempt = new HashMap<>();
      for (RecordLock lock : entry.getValue()) {
        Decision decision = requireNonNull(decisionsByAttempt.get(lock.getAttemptId()));
        if (decision.getCommitTimestamp() > record.getTimestamp()
            && decision.getCommitTimestamp() <= pin.getRequest().getTimestamp()) {
          commitsByAttempt.merge(
              lock.getAttemptId(),
              lock.markCommitted(decision.getCommitTimestamp()),
              (first, second) -> first.hasChange() ? first : second);
        }
      }
      if (hasAllChanges) {
        commitsByAttempt
            .values()
            .removeIf(lock -> !lock.hasChange() && Keys.isMemberId(lock.getTransactionId()));
      }
      if (!Iterables.all(commitsByAttempt.values(), RecordLock::hasChange)) {
        if (rescanCount == 1 && !hasAllChanges) {
          checkEpoch(entry.getKey());
        } else {
          scanAgain();
        }
        return;
      }
      page.put(entry.getKey(), Records.foldUpdates(record, commitsByAttempt.values()));
    }
    page.values().removeIf(Records::isUnwritten);
    listener.handlePage(ImmutableList.copyOf(page.values()), pageEnd);
  }

  /**
   * Every honest commit at or below the pin was decided before the rescan. If the pin's epoch is
   * still current, a quorum of its owners had each change by then, so a missing one is forged.
   */
  private void checkEpoch(ByteString key) {
    CommittedRead read =
        CommittedRead.fetchRecord(
            context.withEpochObserver(
                (unused, epoch) -> highestReplyEpoch = Math.max(highestReplyEpoch, epoch)),
            key,
            record -> {
              hasAllChanges = record != null && highestReplyEpoch == pin.getRequest().getEpoch();
              if (hasAllChanges) {
                finishPage();
              } else {
                scanAgain();
              }
            });
    timers.add(read::close);
  }

  /** The scan saw only the read lock of a commit. Its change has reached a quorum since. */
  private void scanAgain() {
    if (++rescanCount > pin.getOwners().size()) {
      failRead("no owner of the snapshot has the value of a commit");
      return;
    }
    context.countEvent("export_pages_rescanned");
    pin.demoteOwner(pin.getOwners().get(0));
    restartScan();
  }

  private void restartScan() {
    askedOwners.clear();
    answeredOwners.clear();
    silentOwners.clear();
    replies.clear();
    earlierParts.clear();
    recordsByKey.clear();
    locksByKey.clear();
    pageEnd = end;
    start();
  }

  private void failRead(String problem) {
    cancel();
    listener.handleFailure(
        "cannot export shard \""
            + Shards.formatPrefix(pin.getRequest().getRange())
            + "\": "
            + problem);
  }
}
