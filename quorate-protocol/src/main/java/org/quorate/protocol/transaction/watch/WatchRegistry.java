package org.quorate.protocol.transaction.watch;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.NetworkClock;

/**
 * The open watches of one client. It tells them what the client's other calls return, so that no
 * watch delivers a version below one that its client has read or committed.
 */
public final class WatchRegistry {
  private record WatchedKey(KeyWatch watch, String key) {}

  private final Set<KeyWatch> watches = new LinkedHashSet<>();

  /**
   * By hashed key, which is the name of a tombstone in an export. Two keys can share a position.
   */
  private final SetMultimap<ByteString, WatchedKey> keysByHash =
      MultimapBuilder.linkedHashKeys().linkedHashSetValues().build();

  private final KeyLayout layout;
  private final NetworkClock clock;

  public WatchRegistry(KeyLayout layout, NetworkClock clock) {
    this.layout = layout;
    this.clock = clock;
  }

  /**
   * Runs {@code report}, which returns a call's result on {@code keys}. It first waits for a watch
   * of those keys that other results have overtaken, within the call's {@code remainingMillis}.
   */
  public void runAfterDelivery(Collection<String> keys, long remainingMillis, Runnable report) {
    for (KeyWatch watch : watches) {
      if (watch.getDeferredResults().isDeferring()
          && !Collections.disjoint(keys, watch.getKeys())) {
        watch.getDeferredResults().addResult(report, remainingMillis);
        return;
      }
    }
    report.run();
  }

  /** Notes that a call of this client is about to return {@code records}. */
  public void observeRecords(Map<String, VersionedValue> records) {
    if (!watches.isEmpty()) {
      records.forEach((key, record) -> requireVersion(key, record.getVersion()));
    }
  }

  /**
   * Notes a commit at or below {@code timestamp} that this client is about to report; {@code keys}
   * is empty if not known.
   */
  public void observeCommit(Set<String> keys, long timestamp) {
    clock.getObserved().raiseTimestamp(timestamp);
    if (keys.isEmpty()) {
      watches.forEach(watch -> watch.requireTimestamp(timestamp));
    } else if (!watches.isEmpty()) {
      for (String key : keys) {
        keysByHash
            .get(hashKey(key))
            .forEach(watched -> watched.watch().requireTimestamp(timestamp));
      }
    }
  }

  void addWatch(KeyWatch watch) {
    Limits.checkWatchCount(watches.size());
    watches.add(watch);
    watch.getKeys().forEach(key -> keysByHash.put(hashKey(key), new WatchedKey(watch, key)));
  }

  void removeWatch(KeyWatch watch) {
    watches.remove(watch);
    watch.getKeys().forEach(key -> keysByHash.remove(hashKey(key), new WatchedKey(watch, key)));
  }

  public void renewSubscriptions() {
    ImmutableList.copyOf(watches).forEach(KeyWatch::renewSubscriptions);
  }

  private void requireVersion(String key, long version) {
    keysByHash
        .get(hashKey(key))
        .forEach(watched -> watched.watch().requireVersion(watched.key(), version));
  }

  private ByteString hashKey(String key) {
    return layout.hashKey(Keys.encodeKey(key));
  }
}
