package org.quorate.testkit.history.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.history.Value;

/** Checks the reads of one record against each other and against its commits in real time. */
final class FreshnessCheck {
  /** A time by which the record had passed the version under inspection. */
  private record Bound(long micros, Rule rule, Evidence evidence) {}

  private final RecordHistory record;
  private final Timeline timeline;
  private final Findings findings;

  /** One client has one clock, so its own bounds need no tolerance. */
  private final Map<Long, Bound> boundsByClient = new HashMap<>();

  private @Nullable Bound earliestBound;
  private @Nullable Observation earliestRead;

  FreshnessCheck(RecordHistory record, Timeline timeline, Findings findings) {
    this.record = record;
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Checks that versions do not decrease from one execution of a call to the next. */
  static void checkReruns(List<ReadSet> executions, Findings findings) {
    Map<String, Observation> lastReads = new HashMap<>();
    for (ReadSet execution : executions) {
      for (Observation read : execution.observations) {
        Observation last = lastReads.put(read.record().key, read);
        if (last != null && last.version() > read.version()) {
          findings.addViolation(Rule.VERSION_DECREASED, "%s follows %s", read, last);
        }
      }
    }
  }

  /** Checks that each version has one value, and the initial version the initial value. */
  static void checkValues(RecordHistory record, Findings findings) {
    Observation last = null;
    for (Observation read : record.observations) {
      if (last != null && last.version() == read.version()) {
        if (!Values.areEqual(last.value(), read.value())) {
          findings.addViolation(Rule.CONFLICTING_VALUES, "%s differs from %s", read, last);
        }
      } else if (read.version() < record.initialVersion) {
        findings.addViolation(
            read.getMissedCommitRule(),
            "%s is below the initial version %s",
            read,
            record.initialVersion);
      } else if (read.version() == record.initialVersion && !isInitialValue(record, read.value())) {
        findings.addViolation(Rule.CONFLICTING_VALUES, "%s differs from the initial value", read);
      }
      last = read;
    }
  }

  private static boolean isInitialValue(RecordHistory record, Value value) {
    if (record.initialValue != null) {
      return Values.areEqual(record.initialValue, value);
    }
    return !Values.isAbsent(value)
        && (record.initialNumber == null || record.initialNumber.equals(value.number()));
  }

  /** Visits reads and commits from the highest version down, keeping the earliest bounds. */
  void checkRealTime() {
    List<Observation> reads = record.observations;
    int accessIndex = record.accesses.size() - 1;
    int end = reads.size();
    while (end > 0) {
      long version = reads.get(end - 1).version();
      accessIndex = visitCommits(accessIndex, version);
      int start = end;
      while (start > 0 && reads.get(start - 1).version() == version) {
        checkRead(reads.get(--start));
      }
      for (int readIndex = start; readIndex < end; readIndex++) {
        addRead(reads.get(readIndex));
      }
      end = start;
    }
    visitCommits(accessIndex, 0);
  }

  /** Visits the commits that follow {@code version} or a higher one; returns the next index. */
  private int visitCommits(int startIndex, long version) {
    int index = startIndex;
    for (; index >= 0 && record.accesses.get(index).previousVersion >= version; index--) {
      Access access = record.accesses.get(index);
      if (access.candidate.committed) {
        addCommit(access);
      }
    }
    return index;
  }

  private void addCommit(Access access) {
    if (earliestRead != null
        && timeline.isBefore(earliestRead.readSet().endMicros, access.candidate.submitMicros)) {
      findings.addViolation(
          Rule.UNEXPLAINED_VERSION, "%s includes the later %s", earliestRead, access);
    }
    TransactionHistory transaction = access.candidate.transaction;
    addBound(
        transaction.acknowledgedClient,
        new Bound(transaction.acknowledgedMicros, Rule.STALE_READ, access));
    if (transaction.deadlineMicros < transaction.acknowledgedMicros) {
      addBound(
          TransactionHistory.NO_CLIENT,
          new Bound(transaction.deadlineMicros, Rule.LATE_SETTLEMENT, access));
    }
  }

  private void addRead(Observation read) {
    ReadSet readSet = read.readSet();
    if (earliestRead == null || readSet.endMicros < earliestRead.readSet().endMicros) {
      earliestRead = read;
    }
    addBound(readSet.client, new Bound(readSet.endMicros, Rule.STALE_READ, read));
  }

  private void addBound(long client, Bound bound) {
    earliestBound = earliestBound == null ? bound : getEarlierBound(earliestBound, bound);
    if (client != TransactionHistory.NO_CLIENT) {
      boundsByClient.merge(client, bound, FreshnessCheck::getEarlierBound);
    }
  }

  private static Bound getEarlierBound(Bound first, Bound second) {
    return first.micros() <= second.micros() ? first : second;
  }

  private void checkRead(Observation read) {
    long startMicros = read.readSet().startMicros;
    long clientMicros = read.readSet().ownMicros;
    Bound bound = earliestBound;
    if (bound == null || bound.micros() >= clientMicros) {
      return;
    }
    Bound clientBound = boundsByClient.get(read.readSet().client);
    if (clientBound != null && clientBound.micros() < clientMicros) {
      findings.addViolation(Rule.VERSION_DECREASED, "%s follows %s", read, clientBound.evidence());
    } else if (timeline.isBefore(bound.micros(), startMicros)) {
      findings.addViolation(
          bound.rule() == Rule.STALE_READ ? read.getMissedCommitRule() : bound.rule(),
          "%s misses %s, which had to be visible from %s us",
          read,
          bound.evidence(),
          bound.micros());
    }
  }
}
