package org.quorate.testkit.workload;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.Map;
import org.quorate.api.VersionedValue;

/** When the bookings of one process were acknowledged, by the keys that they read. Thread-safe. */
public final class CommitTimes {
  record Commit(long version, long acknowledgedMicros) {}

  private final ListMultimap<String, Commit> commitsByKey = ArrayListMultimap.create();

  /** Records a commit, which has raised each version in {@code reads} by 1. */
  synchronized void recordCommit(Map<String, VersionedValue> reads, long acknowledgedMicros) {
    reads.forEach(
        (key, read) ->
            commitsByKey.put(key, new Commit(read.getVersion() + 1, acknowledgedMicros)));
  }

  synchronized List<Commit> listCommits(String key) {
    return List.copyOf(commitsByKey.get(key));
  }
}
