package org.quorate.testkit.history.check;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.api.HashedKeys;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Operation;

/** The reports of a key whose one commit runs from 10 s to 20 s. */
class ChangeCheckTest {
  private final HistoryBuilder history =
      new HistoryBuilder()
          .addCreation(1, 10, 20, CallResult.COMMITTED, "a")
          .addAudit(HistoryBuilder.createRead("a", 1, "t1"));

  @Test
  void acceptsReportDuringCommit() {
    addPage(15, false, List.of("a"), List.of());
    catchUp().assertValid();
  }

  @Test
  void acceptsHashOfKey() {
    addPage(30, true, List.of(), List.of(HashedKeys.formatHash("a"))).assertValid();
  }

  @Test
  void reportsMissingKeyOnlyOnceConsumerHasCaughtUp() {
    addPage(25, false, List.of("b"), List.of(HashedKeys.formatHash("c"))).assertValid();
    catchUp().assertViolations(Rule.MISSED_CHANGE);
  }

  @Test
  void rejectsReportBeforeCommit() {
    addPage(5, false, List.of("a"), List.of());
    catchUp().assertViolations(Rule.MISSED_CHANGE);
  }

  @Test
  void rejectsLastReportBeforeSnapshotWithoutCommit() {
    addPage(12, false, List.of("a"), List.of())
        .addSnapshot(14, 15, HistoryBuilder.createRead("a", 0, null));
    catchUp().assertViolations(Rule.MISSED_CHANGE);
  }

  private HistoryBuilder catchUp() {
    return addPage(30, true, List.of(), List.of());
  }

  private HistoryBuilder addPage(
      int start, boolean isCaughtUp, List<String> keys, List<String> keyHashes) {
    return history.addOperation(
        new Operation.Changes(
            99,
            HistoryBuilder.toMicros(start),
            HistoryBuilder.toMicros(start + 1),
            keys,
            keyHashes,
            isCaughtUp));
  }
}
