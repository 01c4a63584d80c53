package org.quorate.testkit.history.check;

import static org.quorate.testkit.history.check.HistoryBuilder.createRead;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.quorate.api.HashedKeys;
import org.quorate.protocol.KeyLayout;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;

/** Pages of a partition in which one key exists from 1 s, and is moved between 10 s and 20 s. */
class PageCheckTest {
  private static final Read OLD = createRead("p/~/old", 1, "t1");
  private static final Read NEW = createRead("p/~/new", 1, "moved");

  private final HistoryBuilder history =
      new HistoryBuilder()
          .addCreation(1, 0, 1, CallResult.COMMITTED, OLD.key(), "other/~/key")
          .addCall(
              2,
              10,
              20,
              CallResult.COMMITTED,
              HistoryBuilder.createExecution(
                  10,
                  List.of(OLD, createRead(NEW.key(), 0, null)),
                  new Mutation.Delete(OLD.key(), 0),
                  HistoryBuilder.createPut(NEW.key(), "moved")));

  @Test
  void acceptsEitherSideOfConcurrentCommit() {
    addPage(5, null, null, OLD);
    addPage(12, null, null, OLD);
    addPage(15, null, null, NEW);
    addPage(25, null, null, NEW).assertValid();
  }

  @Test
  void reportsPageWithNeitherKey() {
    addPage(15, null, null).assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsPageWithBothKeys() {
    addPage(15, null, null, OLD, NEW).assertViolations(Rule.NON_ATOMIC_READ);
  }

  @Test
  void reportsStalePage() {
    addPage(25, null, null, OLD).assertViolations(Rule.STALE_READ, Rule.WRONG_PAGE);
  }

  @Test
  void expectsOnlyKeysBetweenCursors() {
    addPage(5, null, formatCursor(OLD)).assertValid();
    addPage(5, formatCursor(OLD), null).assertViolations(Rule.WRONG_PAGE);
  }

  @Test
  void reportsKeyThatNextPageRepeats() {
    addPage(5, null, formatCursor(OLD), OLD).assertViolations(Rule.WRONG_PAGE);
  }

  /** The checker searches for SNAPSHOT_OUT_OF_ORDER only if a snapshot has several keys. */
  @Test
  void acceptsPageWithOnlyLaterOfTwoUnrelatedCommits() {
    Read later = createRead("p/~/later", 1, "t3");
    long endMicros = HistoryBuilder.toMicros(25);
    history
        .addCreation(3, 21, 22, CallResult.COMMITTED, later.key())
        .addOperation(new Operation.Page(9, 0, endMicros, "p/~/", null, null, List.of(OLD, later)))
        .addSnapshot(26, 27, NEW, later)
        .assertValid();
  }

  private static String formatCursor(Read read) {
    return HashedKeys.formatHash(KeyLayout.PARTITIONED.hashKey(read.key()));
  }

  private HistoryBuilder addPage(
      int start, @Nullable String cursor, @Nullable String nextCursor, Read... reads) {
    return history.addOperation(
        new Operation.Page(
            start,
            HistoryBuilder.toMicros(start),
            HistoryBuilder.toMicros(start + 1),
            "p/~/",
            cursor,
            nextCursor,
            List.of(reads)));
  }
}
