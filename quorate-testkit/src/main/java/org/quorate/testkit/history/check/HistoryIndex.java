package org.quorate.testkit.history.check;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.quorate.api.Outcome;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;

/**
 * Groups the operations of a history by key and by transaction ID. Several threads may add them.
 */
final class HistoryIndex {

  static final Comparator<Observation> BY_VERSION = Comparator.comparingLong(Observation::version);

  final Timeline timeline;
  final Registry<String, RecordHistory> records = new Registry<>(RecordHistory::new);
  final Registry<UUID, TransactionHistory> transactions = new Registry<>(TransactionHistory::new);

  /** The reads that must be atomic: pages, and snapshots and executions with more than one read. */
  final List<ReadSet> atomicReadSets = Collections.synchronizedList(new ArrayList<>());

  final Map<ReadSet, Operation.Page> pagesByReadSet =
      Collections.synchronizedMap(new LinkedHashMap<>());

  /** The last request of each call that a guard refused. */
  final List<Candidate> guardRefusals = Collections.synchronizedList(new ArrayList<>());

  final List<Operation.Resolution> unansweredResolutions =
      Collections.synchronizedList(new ArrayList<>());
  final PrefixMap<Operation.ConservedSum> conservedSums = new PrefixMap<>();
  final List<Operation.PartialOutage> partialOutages = new ArrayList<>();
  final List<Operation.Changes> changePages = new ArrayList<>();
  final List<Long> lockCounts = new ArrayList<>();
  final LongAdder readCount = new LongAdder();

  private final Findings findings;
  private final PrefixMap<Operation.InitialRange> initialRanges = new PrefixMap<>();
  private final List<Read> initialReads = new ArrayList<>();

  HistoryIndex(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void addOperation(Operation operation) {
    if (operation instanceof Operation.Call call) {
      updateTransaction(call.id(), transaction -> addCall(transaction, call));
    } else if (operation instanceof Operation.Snapshot snapshot) {
      addReads(
          new ReadSet(
              ReadSet.Kind.SNAPSHOT,
              snapshot.client(),
              snapshot.startMicros(),
              snapshot.endMicros(),
              null,
              snapshot.reads().size()),
          snapshot.reads());
    } else if (operation instanceof Operation.WatchEvent event) {
      addReads(
          new ReadSet(
              ReadSet.Kind.WATCH_EVENT,
              event.client(),
              event.startMicros(),
              event.endMicros(),
              null,
              event.reads().size()),
          event.reads());
    } else if (operation instanceof Operation.StaleSnapshot snapshot) {
      addStaleSnapshot(snapshot);
    } else if (operation instanceof Operation.Page page) {
      ReadSet readSet =
          new ReadSet(
              ReadSet.Kind.PAGE,
              page.client(),
              page.startMicros(),
              page.endMicros(),
              null,
              page.reads().size());
      addReads(readSet, page.reads());
      pagesByReadSet.put(readSet, page);
    } else if (operation instanceof Operation.Resolution resolution) {
      updateTransaction(resolution.id(), transaction -> addResolution(transaction, resolution));
    } else if (operation instanceof Operation.Settlement settlement) {
      updateTransaction(settlement.id(), transaction -> addSettlement(transaction, settlement));
    } else if (operation instanceof Operation.Audit audit) {
      addAudit(audit);
    } else {
      addDeclaration(operation);
    }
  }

  private synchronized void addDeclaration(Operation operation) {
    if (operation instanceof Operation.Outage outage) {
      timeline.addOutage(outage.startMicros(), outage.endMicros());
    } else if (operation instanceof Operation.PartialOutage outage) {
      partialOutages.add(outage);
    } else if (operation instanceof Operation.Changes page) {
      changePages.add(page);
    } else if (operation instanceof Operation.InitialRange range) {
      initialRanges.putEntry(range.keyPrefix(), range);
    } else if (operation instanceof Operation.InitialRecords initial) {
      initialReads.addAll(initial.reads());
    } else if (operation instanceof Operation.ConservedSum sum) {
      conservedSums.putEntry(sum.keyPrefix(), sum);
    } else if (!(operation instanceof Operation.Booking)) {
      lockCounts.add(((Operation.LockCount) operation).count());
    }
  }

  /** Assigns the initial states and sorts the observations, after the last operation. */
  void completeIndex() {
    records.forEachInParallel(this::completeRecord);
    for (Read read : initialReads) {
      RecordHistory record = getRecord(read.key());
      record.initialVersion = read.version();
      record.initialValue = Values.fromRead(read);
      record.initialNumber = record.initialValue.number();
    }
  }

  private void completeRecord(RecordHistory record) {
    record.observations.sort(BY_VERSION);
    List<Operation.InitialRange> ranges = initialRanges.findEntries(record.key);
    if (!ranges.isEmpty()) {
      record.initialVersion = ranges.get(0).version();
      record.initialValue = null;
      record.initialNumber = ranges.get(0).number();
    }
  }

  private RecordHistory getRecord(String key) {
    return records.getOrCreate(key);
  }

  private void updateTransaction(UUID id, Consumer<TransactionHistory> update) {
    TransactionHistory transaction = transactions.getOrCreate(id);
    synchronized (transaction) {
      update.accept(transaction);
    }
  }

  private void addCall(TransactionHistory transaction, Operation.Call call) {
    CallSummary summary =
        new CallSummary(call.client(), call.startMicros(), call.endMicros(), call.result());
    transaction.calls.add(summary);
    if (call.result() == CallResult.COMMITTED) {
      transaction.addOutcome(Outcome.COMMITTED, call.client(), call.endMicros());
    }
    List<ReadSet> readSets = new ArrayList<>();
    Candidate candidate = null;
    for (Execution execution : call.executions()) {
      long startMicros = Math.max(call.startMicros(), execution.startMicros());
      ReadSet readSet =
          new ReadSet(
              ReadSet.Kind.EXECUTION,
              call.client(),
              startMicros,
              execution.readEndMicros(),
              transaction,
              execution.reads().size());
      addReads(readSet, execution.reads());
      readSets.add(readSet);
      if (candidate != null && !candidate.isExcluded()) {
        candidate.exclusion =
            new Candidate.Exclusion(Rule.SUPERSEDED_APPLIED, "its function reran in the", summary);
      }
      if (execution.request() != null) {
        candidate =
            new Candidate(
                transaction,
                summary,
                startMicros,
                execution.request().submitMicros(),
                execution.request().writes().size());
        addAccesses(candidate, readSet, execution.request());
        readSet.candidate = candidate;
        transaction.candidates.add(candidate);
      }
    }
    if (!readSets.isEmpty()) {
      readSets.get(readSets.size() - 1).supportsRefusal =
          call.result().isRefused() && call.result() != CallResult.REFUSED_UNAVAILABLE;
    }
    if (readSets.size() > 1) {
      FreshnessCheck.checkReruns(readSets, findings);
    }
    if (call.result() == CallResult.REFUSED_GUARD && candidate != null) {
      guardRefusals.add(candidate);
    }
  }

  private void addAccesses(Candidate candidate, ReadSet readSet, Request request) {
    for (Observation observation : readSet.observations) {
      expectVersion(candidate, observation.record(), observation.version());
    }
    request.expected().forEach((key, version) -> expectVersion(candidate, getRecord(key), version));
    for (Mutation mutation : request.writes()) {
      findOrAddAccess(candidate, getRecord(mutation.key()), Access.UNKNOWN_VERSION)
          .setMutation(mutation);
    }
  }

  private static void expectVersion(Candidate candidate, RecordHistory record, long version) {
    if (findOrAddAccess(candidate, record, version).previousVersion != version) {
      candidate.exclusion =
          new Candidate.Exclusion(Rule.LOST_UPDATE, "it expects two versions of", record);
    }
  }

  private static Access findOrAddAccess(Candidate candidate, RecordHistory record, long version) {
    for (Access access : candidate.accesses) {
      if (access.record == record) {
        return access;
      }
    }
    Access access = new Access(candidate, record, version);
    candidate.accesses.add(access);
    return access;
  }

  private void addReads(ReadSet readSet, List<Read> reads) {
    for (Read read : reads) {
      RecordHistory record = getRecord(read.key());
      Observation observation =
          new Observation(readSet, record, read.version(), Values.fromRead(read));
      record.addObservation(observation);
      readSet.observations.add(observation);
    }
    readCount.add(reads.size());
    if (readSet.kind == ReadSet.Kind.PAGE
        || (readSet.kind != ReadSet.Kind.AUDIT && reads.size() > 1)) {
      atomicReadSets.add(readSet);
    }
  }

  private void addStaleSnapshot(Operation.StaleSnapshot snapshot) {
    ReadSet readSet =
        new ReadSet(
            ReadSet.Kind.STALE_SNAPSHOT,
            snapshot.client(),
            LongMath.saturatedSubtract(snapshot.startMicros(), snapshot.maxStalenessMicros()),
            snapshot.endMicros(),
            null,
            snapshot.reads().size());
    readSet.ownMicros = snapshot.watchEvent() ? snapshot.endMicros() : snapshot.startMicros();
    addReads(readSet, snapshot.reads());
  }

  private void addAudit(Operation.Audit audit) {
    ReadSet readSet =
        new ReadSet(
            ReadSet.Kind.AUDIT,
            TransactionHistory.NO_CLIENT,
            audit.startMicros(),
            audit.endMicros(),
            null,
            audit.reads().size());
    addReads(readSet, audit.reads());
  }

  private void addResolution(TransactionHistory transaction, Operation.Resolution resolution) {
    transaction.addOutcome(resolution.outcome(), resolution.client(), resolution.endMicros());
    if (resolution.outcome() == Outcome.UNKNOWN) {
      unansweredResolutions.add(resolution);
    }
  }

  private static void addSettlement(
      TransactionHistory transaction, Operation.Settlement settlement) {
    transaction.addOutcome(
        settlement.outcome(), TransactionHistory.NO_CLIENT, settlement.latestMicros());
    transaction.settledMicros = Math.min(transaction.settledMicros, settlement.latestMicros());
    transaction.unsettledMicros =
        Math.max(transaction.unsettledMicros, settlement.earliestMicros());
  }
}
