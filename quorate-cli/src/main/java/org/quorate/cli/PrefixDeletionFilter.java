package org.quorate.cli;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.quorate.api.ExportOptions;
import org.quorate.client.QuorateClient;

/**
 * The changes under a prefix include the deletions of all keys, whose text is unknown. This keeps
 * their import from deleting a record outside the prefix.
 */
final class PrefixDeletionFilter {
  private final QuorateClient client;
  private final Map<String, long[]> sortedHashesByPrefix = new HashMap<>();

  PrefixDeletionFilter(QuorateClient client) {
    this.client = client;
  }

  /** Returns whether {@code hashedKey} names a stored record under {@code prefix}. */
  boolean hasRecord(String prefix, String hashedKey) {
    long[] hashes = sortedHashesByPrefix.computeIfAbsent(prefix, this::fetchSortedHashes);
    return Arrays.binarySearch(hashes, ImportFile.hashKey(hashedKey).asLong()) >= 0;
  }

  private long[] fetchSortedHashes(String prefix) {
    LongStream.Builder hashes = LongStream.builder();
    client.getOperatorCalls().startImport();
    client.exportRecords(
        ExportOptions.DEFAULT.withPrefix(prefix),
        (key, record) -> hashes.add(ImportFile.hashKey(key).asLong()));
    return hashes.build().sorted().toArray();
  }
}
