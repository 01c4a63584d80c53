package org.quorate.testkit.bench;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.quorate.api.Invite;
import org.quorate.api.TransactionId;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.RecordCodec;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.StatusReply;

/**
 * The outcomes of a network that has run for more than its retention period. Every machine computes
 * the same ones.
 *
 * @param endMillis the time of the latest ID
 */
public record AgedOutcomes(double outcomesPerSecond, long retentionMillis, long endMillis) {
  private static final long SLICE_MILLIS = 3_600_000;

  /** This part of a period is older than the retention, so that the watermarks delete it. */
  private static final double EXPIRED_FRACTION = 0.05;

  /**
   * Returns outcomes that end before the hour in which the network of {@code statuses} was founded.
   */
  static AgedOutcomes createBefore(List<StatusReply> statuses, double outcomesPerSecond) {
    long foundedMillis =
        statuses.stream()
            .flatMap(status -> status.getRolesList().stream())
            .flatMap(role -> role.getConfiguration().getClockHistoryList().stream())
            .filter(interval -> interval.getDurationMillis() > 0)
            .mapToLong(interval -> interval.getEndMillis() - interval.getDurationMillis())
            .min()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "aged stores need an owner on every machine, in a network of at least 3 nodes"));
    // The shards of different machines have slightly different histories.
    long endMillis = foundedMillis - foundedMillis % SLICE_MILLIS;
    return new AgedOutcomes(
        outcomesPerSecond, Invite.DEFAULT_GENESIS.getRetentionMillis(), endMillis);
  }

  int countSlices() {
    return (int) (retentionMillis * (1 + EXPIRED_FRACTION) / SLICE_MILLIS);
  }

  /** Returns the stored entries of one hour for each of the nodes of {@code statuses}, by key. */
  List<List<Map.Entry<ByteString, ByteString>>> createSlice(
      int sliceIndex, List<StatusReply> statuses) {
    ListMultimap<Long, Integer> nodeIndexesByShard = ArrayListMultimap.create();
    List<List<Map.Entry<ByteString, ByteString>>> entries = new ArrayList<>();
    for (StatusReply status : statuses) {
      status.getRolesList().stream()
          .filter(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)
          .forEach(
              role ->
                  nodeIndexesByShard.put(
                      role.getConfiguration().getRoute().getShard(), entries.size()));
      entries.add(new ArrayList<>());
    }
    List<Long> shards =
        nodeIndexesByShard.keySet().stream()
            .sorted(Comparator.comparingLong(Shards::getStart))
            .toList();
    long[] starts = shards.stream().mapToLong(Shards::getStart).toArray();
    Random random = new Random(new SplittableRandom(sliceIndex).nextLong());
    long startMillis = endMillis - (countSlices() - sliceIndex) * SLICE_MILLIS;
    for (long count = Math.round(outcomesPerSecond * SLICE_MILLIS / 1_000); count > 0; count--) {
      long millis = startMillis + random.nextInt((int) SLICE_MILLIS);
      ByteString key =
          Keys.getReceiptKey(
              ByteString.copyFrom(TransactionId.create(millis, random).toByteArray()));
      long position = Keys.computePosition(key);
      int found = Arrays.binarySearch(starts, position);
      int shardIndex = found >= 0 ? found : -found - 2;
      if (shardIndex >= 0 && Shards.containsPosition(shards.get(shardIndex), position)) {
        Map.Entry<ByteString, ByteString> entry = encodeOutcome(key, millis, position);
        nodeIndexesByShard
            .get(shards.get(shardIndex))
            .forEach(index -> entries.get(index).add(entry));
      }
    }
    entries.forEach(
        list ->
            list.sort(Map.Entry.comparingByKey(ByteString.unsignedLexicographicalComparator())));
    return entries;
  }

  /** Returns the stored {@code value}; a role gains a retention period of elapsed time. */
  ByteString ageValue(ByteString key, ByteString value) {
    if (!NodeStore.Table.ROLES.containsKey(key)) {
      return value;
    }
    RoleState state = NodeStore.parseValue(RoleState.parser(), value);
    ClockInterval elapsed =
        ClockInterval.newBuilder()
            .setDurationMillis(retentionMillis)
            .setEndMillis(endMillis)
            .build();
    return state.toBuilder()
        .setConfiguration(state.getConfiguration().toBuilder().addClockHistory(elapsed))
        .build()
        .toByteString();
  }

  private static Map.Entry<ByteString, ByteString> encodeOutcome(
      ByteString key, long millis, long position) {
    SplittableRandom random = new SplittableRandom(position);
    Record record =
        Record.newBuilder()
            .setKey(key)
            .setVersion(1)
            .setTimestamp(millis * 1_000 + random.nextInt(1_000_000))
            .setWriter(random.nextLong())
            .setValue(
                Receipt.newBuilder()
                    .setRequestFingerprint(random.nextLong())
                    .build()
                    .toByteString())
            .build();
    return Map.entry(RecordCodec.createStorageKey(key), RecordCodec.encodeValue(record));
  }
}
