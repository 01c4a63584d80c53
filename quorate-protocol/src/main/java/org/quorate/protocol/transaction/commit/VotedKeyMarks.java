package org.quorate.protocol.transaction.commit;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.BreakMarks;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Vote;

/**
 * The {@link BreakMarks} of one call's voted keys. No grant precedes their changes, so the refusals
 * of one attempt give the marks of the next.
 */
public final class VotedKeyMarks {
  private final Map<ByteString, Long> marks = new HashMap<>();
  private final Set<ByteString> refusedKeys = new HashSet<>();
  private final Map<ByteString, Long> reportedMarks = new HashMap<>();

  /** Fixes the marks for a new attempt, because a grant holds for one change. */
  void startAttempt() {
    marks.keySet().removeAll(refusedKeys);
    marks.putAll(reportedMarks);
    refusedKeys.clear();
    reportedMarks.clear();
  }

  void addVote(Vote vote) {
    if (vote.getKind() == Vote.Kind.WRONG_MARK) {
      refusedKeys.add(vote.getKey());
      if (vote.hasBreakMark()) {
        reportedMarks.merge(vote.getKey(), vote.getBreakMark(), Math::max);
      }
    }
  }

  Change addMark(ByteString key, Change change) {
    Long mark = marks.get(key);
    return mark == null ? change : change.toBuilder().setBreakMark(mark).build();
  }
}
