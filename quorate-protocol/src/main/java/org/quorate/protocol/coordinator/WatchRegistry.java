package org.quorate.protocol.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.api.VersionedValue;

/**
 * The open watches of one client. It tells them what the client's other calls return, so that no
 * watch delivers a version below one that its client has read or committed.
 */
public final class WatchRegistry {
  private static final int MAX_WATCH_COUNT = 4_096;

  /** A commit's result names no version, so only a read that begins later is known to have it. */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private final Set<KeyWatch> watches = new LinkedHashSet<>();
  private final SetMultimap<String, KeyWatch> watchesByKey =
      MultimapBuilder.linkedHashKeys().linkedHashSetValues().build();

  WatchRegistry() {}

  /** Notes that a call of this client is about to return {@code records}. */
  public void observeRecords(Map<String, VersionedValue> records) {
    if (!watches.isEmpty()) {
      records.forEach((key, record) -> requireVersion(key, record.getVersion()));
    }
  }

  /** Notes a commit that this client is about to report; {@code keys} is empty if not known. */
  void observeCommit(Set<String> keys) {
    for (String key : keys.isEmpty() ? watchesByKey.keySet() : keys) {
      requireVersion(key, UNKNOWN_VERSION);
    }
  }

  void addWatch(KeyWatch watch) {
    checkState(
        watches.size() < MAX_WATCH_COUNT,
        "%s watches are open, which is the limit",
        MAX_WATCH_COUNT);
    watches.add(watch);
    watch.getKeys().forEach(key -> watchesByKey.put(key, watch));
  }

  void removeWatch(KeyWatch watch) {
    watches.remove(watch);
    watch.getKeys().forEach(key -> watchesByKey.remove(key, watch));
  }

  void renewSubscriptions() {
    ImmutableList.copyOf(watches).forEach(KeyWatch::renewSubscriptions);
  }

  private void requireVersion(String key, long version) {
    watchesByKey.get(key).forEach(watch -> watch.requireVersion(key, version));
  }
}
