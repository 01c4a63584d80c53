package org.quorate.testkit.history.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.HashedKeys;
import org.quorate.protocol.Keys;
import org.quorate.testkit.history.Operation;

/**
 * Checks that each consumer that has caught up with the change feed got each key after its last
 * commit.
 */
final class ChangeCheck {
  private final HistoryIndex index;
  private final Findings findings;

  ChangeCheck(HistoryIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
  }

  /** Runs after the commits are inferred. */
  void checkConsumers() {
    Multimaps.index(index.changePages, Operation.Changes::client)
        .asMap()
        .forEach(this::checkConsumer);
  }

  private void checkConsumer(long client, Collection<Operation.Changes> pages) {
    if (pages.stream().noneMatch(Operation.Changes::caughtUp)) {
      return;
    }
    Map<ByteString, Long> reportMicrosByKeyHash = new HashMap<>();
    for (Operation.Changes page : pages) {
      for (String key :
          Iterables.concat(page.keys(), Lists.transform(page.keyHashes(), HashedKeys::parseHash))) {
        reportMicrosByKeyHash.merge(computeKeyHash(key), page.endMicros(), Math::max);
      }
    }
    for (RecordHistory record : index.records.getValues()) {
      Long reportMicros = reportMicrosByKeyHash.get(computeKeyHash(record.key));
      Evidence missed = findLaterChange(record, reportMicros);
      if (missed != null) {
        findings.addViolation(
            Rule.MISSED_CHANGE,
            "the change feed of client %s has not reported %s after %s",
            client,
            record,
            missed);
      }
    }
  }

  /** Returns a commit, or a snapshot that lacks the last one, after the last report. */
  private @Nullable Evidence findLaterChange(RecordHistory record, @Nullable Long reportMicros) {
    LongPredicate followsReport =
        micros -> reportMicros == null || index.timeline.isBefore(reportMicros, micros);
    long finalVersion =
        record.observations.stream().mapToLong(Observation::version).max().orElse(0);
    for (Access access : record.accesses) {
      if (access.candidate.committed && followsReport.test(access.candidate.submitMicros)) {
        return access;
      }
    }
    for (Observation read : record.observations) {
      if (read.readSet().kind == ReadSet.Kind.SNAPSHOT
          && read.version() < finalVersion
          && followsReport.test(read.readSet().startMicros)) {
        return read;
      }
    }
    return null;
  }

  private static ByteString computeKeyHash(String key) {
    return Keys.computeKeyHash(Keys.encodeKey(key));
  }
}
