package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;

import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;

/** Reads whole partitions. */
final class Partitions {
  private Partitions() {}

  /** Returns the values by the part of their keys after {@code partition}. */
  static <T> SortedMap<String, T> listValues(
      RecordClient client, String partition, Codec<T> codec) {
    SortedMap<String, T> values = new TreeMap<>();
    client.listAllRecords(
        partition,
        (key, record) ->
            values.put(
                key.substring(partition.length()), requireNonNull(codec.decodeRecord(record))));
    return values;
  }
}
