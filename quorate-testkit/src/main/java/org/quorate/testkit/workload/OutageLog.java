package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.testkit.history.ClientRange;
import org.quorate.testkit.profile.Profile;

/** The outages of a run so far, and the clients that they can cut off. Thread-safe. */
public final class OutageLog {
  /**
   * An outage, whose victims keep running only if it is a partition.
   *
   * @param interval as planned
   * @param endMicros when the victims answer again: those on this machine, or all if it has no
   *     nodes
   */
  record Entry(
      String name,
      Interval interval,
      Predicate<ByteString> isVictim,
      boolean isPartition,
      OutageQuorums quorums,
      CompletableFuture<Long> endMicros) {
    boolean cutsOffClient(ByteString clientKey) {
      return isPartition && isVictim.test(clientKey);
    }

    private boolean reachesQuorum(ByteString clientKey, String key) {
      long position = Keys.computePosition(ByteString.copyFromUtf8(key));
      return (cutsOffClient(clientKey) ? quorums.shardsInSample() : quorums.shardsOutsideSample())
          .stream().anyMatch(shard -> Shards.containsPosition(shard, position));
    }
  }

  private final List<Entry> entries = new CopyOnWriteArrayList<>();
  private final Map<Long, ByteString> keysByClient = new ConcurrentSkipListMap<>();

  private final long sharedSeed;

  /**
   * Creates an empty log. All machines pass the same {@code sharedSeed}, which draws the victims.
   */
  public OutageLog(long sharedSeed) {
    this.sharedSeed = sharedSeed;
  }

  /** Returns the prefix of the measurements of a profile's outage. */
  public static String formatName(int outageIndex) {
    return "outage_" + outageIndex;
  }

  PeerSample createSample(Profile profile, int outageIndex) {
    return new PeerSample(
        profile.repair().outages().get(outageIndex).fraction(),
        Objects.hash(sharedSeed, outageIndex));
  }

  void addEntry(Entry entry) {
    entries.add(entry);
  }

  void addClient(Client client) {
    keysByClient.put(client.getId(), client.getPublicKey());
  }

  boolean hasClients() {
    return !keysByClient.isEmpty();
  }

  List<ClientRange> listCutOffClients(Entry entry) {
    return keysByClient.entrySet().stream()
        .filter(client -> entry.cutsOffClient(client.getValue()))
        .map(client -> new ClientRange(client.getKey(), client.getKey()))
        .toList();
  }

  /** Returns the outages that have begun, and had not ended at {@code micros}. */
  List<Entry> listOutagesSince(long micros) {
    return entries.stream()
        .filter(entry -> entry.endMicros().getNow(Long.MAX_VALUE) > micros)
        .toList();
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
