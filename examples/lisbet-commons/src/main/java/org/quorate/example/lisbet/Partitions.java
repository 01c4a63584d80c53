package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.api.RecordPage;
import org.quorate.api.VersionedValue;
import org.quorate.client.Codec;
import org.quorate.client.RecordClient;

/** Reads whole partitions. */
final class Partitions {
  static final int PAGE_SIZE = 1_000;

  private Partitions() {}

  /** Returns the values by the part of their keys after {@code partition}. */
  static <T> SortedMap<String, T> listValues(
      RecordClient client, String partition, Codec<T> codec) {
    SortedMap<String, T> values = new TreeMap<>();
    String cursor = null;
    do {
      RecordPage page = client.listRecords(partition, PAGE_SIZE, cursor);
      for (Map.Entry<String, VersionedValue> record : page.records().entrySet()) {
        values.put(
            record.getKey().substring(partition.length()),
            requireNonNull(codec.decodeRecord(record.getValue())));
      }
      cursor = page.cursor();
    } while (cursor != null);
    return values;
  }
}
