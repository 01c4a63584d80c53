package org.quorate.testkit.history.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;

/**
 * Checks the keys that pages lack. If only one version can explain an absence, it becomes a read of
 * the page, which {@link SerializabilityCheck} then orders like the others.
 */
final class PageCheck {
  private final HistoryIndex index;
  private final Findings findings;
  private final Map<String, List<RecordHistory>> recordsByPartition = new HashMap<>();

  PageCheck(HistoryIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
  }

  /** Runs after the commits are inferred. */
  void checkPages() {
    index.pagesByReadSet.forEach(this::checkPage);
    recordsByPartition.values().stream()
        .flatMap(List::stream)
        .forEach(record -> record.observations.sort(HistoryIndex.BY_VERSION));
  }

  private void checkPage(ReadSet reads, Operation.Page page) {
    Set<RecordHistory> listed = new HashSet<>();
    for (Observation read : reads.observations) {
      listed.add(read.record());
      if (!page.coversKey(read.record().key)) {
        findings.addViolation(Rule.WRONG_PAGE, "%s is outside the range of its page", read);
      }
    }
    for (RecordHistory record :
        recordsByPartition.computeIfAbsent(page.partition(), this::listRecords)) {
      if (!listed.contains(record) && page.coversKey(record.key)) {
        checkAbsence(reads, record);
      }
    }
  }

  private List<RecordHistory> listRecords(String partition) {
    return index.records.getValues().stream()
        .filter(record -> record.key.startsWith(partition))
        .toList();
  }

  private void checkAbsence(ReadSet reads, RecordHistory record) {
    List<Long> versions = listAbsentVersions(reads, record);
    if (record.uncountable || versions.size() > 1) {
      findings.addUnchecked(Unchecked.AMBIGUOUS_ABSENCE);
    } else if (versions.isEmpty()) {
      findings.addViolation(Rule.WRONG_PAGE, "%s had a value throughout the %s", record, reads);
    } else {
      Observation absence = new Observation(reads, record, versions.get(0), Values.ABSENT);
      reads.observations.add(absence);
      record.addObservation(absence);
    }
  }

  /** Returns the versions that {@code record} may have had during {@code reads} without a value. */
  private List<Long> listAbsentVersions(ReadSet reads, RecordHistory record) {
    long minVersion = record.initialVersion;
    long maxVersion = record.initialVersion;
    Set<Long> presentVersions = new HashSet<>();
    if (record.initialValue == null || !Values.isAbsent(record.initialValue)) {
      presentVersions.add(record.initialVersion);
    }
    for (Access access : record.accesses) {
      Candidate request = access.candidate;
      if (!request.isExcluded()
          && !index.timeline.isBefore(reads.endMicros, request.submitMicros)) {
        maxVersion++;
      }
      if (index.timeline.isBefore(request.getAcknowledgedMicros(), reads.startMicros)) {
        minVersion++;
      }
      if (access.isCommittedAtKnownVersion()
          && access.mutation != null
          && !(access.mutation instanceof Mutation.Delete)) {
        presentVersions.add(access.previousVersion + 1);
      }
    }
    for (Observation read : record.observations) {
      if (!Values.isAbsent(read.value())) {
        presentVersions.add(read.version());
      }
      if (index.timeline.isBefore(read.readSet().endMicros, reads.startMicros)) {
        minVersion = Math.max(minVersion, read.version());
      }
    }
    return LongStream.rangeClosed(minVersion, maxVersion)
        .filter(version -> !presentVersions.contains(version))
        .boxed()
        .toList();
  }
}
