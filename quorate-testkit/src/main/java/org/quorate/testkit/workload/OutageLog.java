package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;

/** The outages of a run so far, with the routes at their starts. Thread-safe. */
public final class OutageLog {
  /** An outage of {@code sample}, whose members keep running only if it is a partition. */
  record Entry(
      String name,
      Interval interval,
      PeerSample sample,
      boolean isPartition,
      List<ShardRoute> routes) {
    boolean hasQuorum(ShardRoute route, boolean isInSample) {
      return route.owners().stream()
              .filter(owner -> sample.containsPeer(owner.publicKey()) == isInSample)
              .count()
          >= Shards.getQuorumSize(route.owners().size());
    }

    private boolean reachesQuorum(ByteString clientKey, String key) {
      long position = Keys.computePosition(ByteString.copyFromUtf8(key));
      return routes.stream()
          .anyMatch(
              route ->
                  Shards.containsPosition(route.getShard(), position)
                      && hasQuorum(route, isPartition && sample.containsPeer(clientKey)));
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  /** Returns the prefix of the measurements of a profile's outage. */
  public static String formatName(int outageIndex) {
    return "outage_" + outageIndex;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
  }

  /** Measures a booking that started in an outage, if its client reached a quorum of each key. */
  void recordBooking(Arrival arrival, ByteString clientKey, List<String> keys, int latencyMillis) {
    for (Entry entry : entries) {
      if (entry.interval().containsTime(arrival.scheduledMicros())
          && keys.stream().allMatch(key -> entry.reachesQuorum(clientKey, key))) {
        arrival.addLatency(entry.name(), latencyMillis);
      }
    }
  }
}
