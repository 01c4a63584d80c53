package org.quorate.node.dht;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerQueries.Response;
import org.quorate.node.dht.RoutingTable.Entry;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.FindPeersRequest;

/**
 * Fills the routing table and keeps it current.
 *
 * <p>A refresh, run on joining, looks up this node's position and each sparse bucket. Afterwards a
 * periodic exchange with one peer checks that peer's liveness and fetches the neighbors that this
 * node lacks. Exchanges are frequent after a change among the neighbors and back off when idle.
 */
final class TableMaintenance {
  private static final long MIN_EXCHANGE_INTERVAL_MILLIS = 250;
  private static final long MAX_EXCHANGE_INTERVAL_MILLIS = 15_000;
  private static final int EXCHANGE_PEER_COUNT = 8;
  private static final long BUCKET_CHECK_INTERVAL_MILLIS = 60_000;
  private static final int MIN_BUCKET_ENTRY_COUNT = 4;

  private final Environment environment;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final LookupFactory lookups;
  private final Runnable periodicTask;
  private Timer exchangeTimer = Timer.NONE;
  private long exchangeIntervalMillis = MIN_EXCHANGE_INTERVAL_MILLIS;
  private long observedChangeCount;
  private long exchangeCount;
  private boolean refreshing;

  /** Creates the state machine. {@code periodicTask} runs before each exchange. */
  TableMaintenance(
      Environment environment,
      RoutingTable table,
      PeerQueries queries,
      LookupFactory lookups,
      Runnable periodicTask) {
    this.environment = environment;
    this.table = table;
    this.queries = queries;
    this.lookups = lookups;
    this.periodicTask = periodicTask;
  }

  void start() {
    scheduleExchange();
    environment.scheduler().schedule(BUCKET_CHECK_INTERVAL_MILLIS, this::checkBuckets);
  }

  /** Sends this node's state to its neighbors. */
  void announceState() {
    table.getNeighbors().forEach(entry -> queries.sendPing(entry.contact().peer()));
  }

  /** Shortens the exchange interval if the neighbors have changed. */
  void checkNeighborChanges() {
    if (observedChangeCount != table.getNeighborChangeCount()) {
      observedChangeCount = table.getNeighborChangeCount();
      if (exchangeIntervalMillis > MIN_EXCHANGE_INTERVAL_MILLIS) {
        exchangeIntervalMillis = MIN_EXCHANGE_INTERVAL_MILLIS;
        scheduleExchange();
      }
    }
  }

  /**
   * Looks up this node's position through {@code contact} alone, which may belong to a part of the
   * network that the table lacks, and refreshes the table if that yields new neighbors.
   */
  void joinThrough(Contact contact) {
    if (table.getEntries().size() <= 1) {
      refreshTable();
    }
    long changeCount = table.getNeighborChangeCount();
    Lookup lookup = lookups.createLookup(table.getOwnPosition(), MIN_BUCKET_ENTRY_COUNT);
    lookup.addSeed(contact);
    lookup.start(
        results -> {
          if (changeCount != table.getNeighborChangeCount()) {
            refreshTable();
          }
        });
  }

  private void refreshTable() {
    if (refreshing) {
      return;
    }
    refreshing = true;
    Lookup lookup = lookups.createLookup(table.getOwnPosition(), RoutingTable.NEIGHBOR_COUNT);
    lookup.addTableSeeds();
    lookup.start(
        results -> {
          refreshing = false;
          fillSparseBuckets();
        });
  }

  private void checkBuckets() {
    fillSparseBuckets();
    environment.scheduler().schedule(BUCKET_CHECK_INTERVAL_MILLIS, this::checkBuckets);
  }

  /** Looks up a random position in each sparse bucket that lies beyond the neighbors. */
  private void fillSparseBuckets() {
    for (int index = 0; index < table.estimateDepth(RoutingTable.NEIGHBOR_COUNT / 2); index++) {
      if (table.countBucketEntries(index) < MIN_BUCKET_ENTRY_COUNT) {
        Lookup lookup =
            lookups.createLookup(table.drawBucketPosition(index), MIN_BUCKET_ENTRY_COUNT);
        lookup.addTableSeeds();
        lookup.start(results -> {});
      }
    }
  }

  private void scheduleExchange() {
    exchangeTimer.cancel();
    exchangeTimer = environment.scheduler().schedule(exchangeIntervalMillis, this::runExchange);
  }

  private void runExchange() {
    exchangeIntervalMillis = Math.min(exchangeIntervalMillis * 3 / 2, MAX_EXCHANGE_INTERVAL_MILLIS);
    scheduleExchange();
    periodicTask.run();
    List<Entry> entries = exchangeCount++ % 2 == 0 ? table.getNeighbors() : table.getEntries();
    if (entries.isEmpty()) {
      return;
    }
    FindPeersRequest.Builder request =
        FindPeersRequest.newBuilder()
            .setPosition(table.getOwnPosition())
            .setMaxDistance(table.getNeighborRadius())
            .setMaxPeerCount(EXCHANGE_PEER_COUNT);
    table.getNeighbors().forEach(e -> request.addKnownFingerprints(e.contact().fingerprint()));
    Entry oldest = Collections.min(entries, Comparator.comparingLong(Entry::heardAtMillis));
    queries.sendQuery(oldest.contact().peer(), request, this::handleExchangeResult);
  }

  private void handleExchangeResult(@Nullable Response response) {
    checkNeighborChanges();
    if (response != null) {
      for (Contact contact : response.peers()) {
        if (!table.isSuspected(contact.peer())) {
          queries.sendPing(contact.peer());
        }
      }
    }
  }
}
