package org.quorate.testkit.history.check;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.quorate.testkit.history.Mutation;

/** Checks reads by counts and sums, on records whose writes do not all have a known version. */
final class CounterCheck {
  private final Timeline timeline;
  private final Findings findings;

  CounterCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void checkRecord(RecordHistory record) {
    boolean hasAdds = false;
    boolean hasUnorderedWrites = false;
    for (Access access : record.accesses) {
      if (!access.candidate.isExcluded()) {
        hasAdds |= access.mutation instanceof Mutation.Add;
        hasUnorderedWrites |= !access.isCommittedAtKnownVersion();
      }
      if (access.candidate.committed && !access.hasVersion()) {
        findings.addUnchecked(Unchecked.UNORDERED_WRITE);
      }
    }
    if (record.uncountable || !(hasAdds || hasUnorderedWrites)) {
      return;
    }
    Counter counter = new Counter(record);
    UpdateWindow window = new UpdateWindow(counter.updates, timeline);
    List<Observation> reads = new ArrayList<>(record.observations);
    reads.sort(Comparator.comparingLong(read -> read.readSet().startMicros));
    for (Observation read : reads) {
      ReadSet readSet = read.readSet();
      UpdateWindow.Selection selection =
          window.selectUpdates(
              readSet.startMicros,
              readSet.endMicros,
              read.version(),
              readSet.kind == ReadSet.Kind.AUDIT);
      if (hasAdds) {
        checkBounds(read, counter);
      }
      if (readSet.kind == ReadSet.Kind.STALE_SNAPSHOT) {
        checkOwnUpdates(read, counter.updates);
      }
      if (selection == null) {
        findings.addUnchecked(Unchecked.UNVERIFIED_NUMBER);
      } else if (checkCount(read, selection) && hasAdds) {
        checkNumber(read, counter, selection);
      }
    }
  }

  /** The staleness of {@code read} does not apply to the updates of its own client. */
  private void checkOwnUpdates(Observation read, List<Update> updates) {
    ReadSet readSet = read.readSet();
    long lowestVersion = read.record().initialVersion;
    for (Update update : updates) {
      long micros = update.getAcknowledgedMicros();
      if (timeline.isBefore(micros, readSet.startMicros)
          || (update.transaction().acknowledgedClient == readSet.client
              && micros < readSet.ownMicros)) {
        lowestVersion++;
      }
    }
    if (read.version() < lowestVersion) {
      findings.addViolation(
          Rule.STALE_READ,
          "%s misses commits: its client's and those that precede it reach version %s",
          read,
          lowestVersion);
    }
  }

  private void checkBounds(Observation read, Counter counter) {
    Long number = read.value().number();
    if (counter.bounded
        && (number == null || number < counter.lowestNumber || number > counter.highestNumber)) {
      findings.addViolation(
          Rule.BOUND_BROKEN,
          "%s is outside the bounds %s..%s",
          read,
          counter.lowestNumber,
          counter.highestNumber);
    }
  }

  /** Returns whether the version of {@code read} is a possible count of updates. */
  private boolean checkCount(Observation read, UpdateWindow.Selection selection) {
    long lowestVersion = read.record().initialVersion + selection.requiredCount();
    long highestVersion = lowestVersion + selection.optionalDeltas().length;
    if (read.version() < lowestVersion) {
      findings.addViolation(
          read.getMissedCommitRule(),
          "%s misses commits: those that precede it reach version %s",
          read,
          lowestVersion);
      return false;
    }
    if (read.version() > highestVersion) {
      findings.addViolation(
          Rule.UNEXPLAINED_VERSION,
          "%s is above version %s, the highest that the requests so far can reach; a request was"
              + " applied twice or despite a refusal",
          read,
          highestVersion);
      return false;
    }
    return true;
  }

  private void checkNumber(Observation read, Counter counter, UpdateWindow.Selection selection) {
    Long number = read.value().number();
    if (!counter.hasKnownDeltas || number == null) {
      findings.addUnchecked(Unchecked.UNVERIFIED_NUMBER);
      return;
    }
    long requiredNumber = counter.initialNumber + selection.requiredSum();
    int count = (int) (read.version() - read.record().initialVersion - selection.requiredCount());
    long[] deltas = selection.optionalDeltas();
    SubsetSum.Answer answer =
        SubsetSum.findSubset(deltas, count, LongMath.saturatedSubtract(number, requiredNumber));
    if (answer == SubsetSum.Answer.IMPOSSIBLE) {
      findings.addViolation(
          Rule.UNEXPLAINED_NUMBER,
          "%s is not %s, from the updates that precede it, plus %s of the other deltas %s",
          read,
          requiredNumber,
          count,
          deltas.length <= 64 ? Arrays.toString(deltas) : "(" + deltas.length + " in all)");
    } else if (answer == SubsetSum.Answer.IN_RANGE) {
      findings.addUnchecked(Unchecked.APPROXIMATE_NUMBER);
    }
  }
}
