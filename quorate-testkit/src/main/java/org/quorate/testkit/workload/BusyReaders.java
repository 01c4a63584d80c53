package org.quorate.testkit.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The readers and watchers of the busy accounts. Their clients make no booking. */
final class BusyReaders {
  private final Workload workload;
  private final ClientPool pool;
  private final Watchers watchers;
  private final List<String> keys;

  private @Nullable Client reader;

  BusyReaders(Workload workload, ClientPool pool, Watchers watchers) {
    this.workload = workload;
    this.pool = pool;
    this.watchers = watchers;
    this.keys = workload.dataset().listBusyAccountKeys();
  }

  /** Returns the keys of one snapshot. */
  List<String> getKeys() {
    return keys;
  }

  /** Returns the client of all snapshots, or null at the limit of open sockets. */
  @Nullable Client findReader() {
    if (reader == null) {
      reader = pool.acquireClient();
    }
    return reader;
  }

  void startWatches(int watchCount) {
    for (int index = 0; index < watchCount; index++) {
      Client client = pool.acquireClient();
      if (client != null) {
        client.startWatch(watchers.createWatcher(pool.createClientId(), keys));
      }
    }
  }
}
