package org.quorate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.quorate.client.ImportSelection.computeHash;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.bulk.MarkerKeys;

/**
 * Remembers the hashed deletions of an export under a prefix that have matched no record. Their
 * keys may be outside the prefix, so they get no tombstone, and a later commit to such a key starts
 * below the deletion's version. A marker keeps a repeated import from deleting that commit. It is
 * an internal tombstone, which exports pass on. Thread-safe.
 */
final class DeletionMarkers {
  /**
   * A hashed deletion of an export under a prefix.
   *
   * @param isMatched whether the input or the store has a record of its key under that prefix
   */
  record Deletion(String key, long version, String network, String prefix, boolean isMatched) {
    /**
     * The same deletion has the same marker in every export of its network and prefix. It has the
     * position of {@code key}, so that a shard which loses the key's history loses the marker too.
     */
    String computeMarkerKey() {
      HashCode name =
          Hashing.sha256()
              .newHasher()
              .putBytes(computeHash(key).toByteArray())
              .putLong(version)
              .putString(network + " " + prefix, UTF_8)
              .hash();
      return Keys.decodeKey(
          MarkerKeys.createKey(
              Keys.computePosition(Keys.encodeKey(key)), ByteString.copyFrom(name.asBytes())));
    }
  }

  private record KeyVersion(ByteString keyHash, long version) {}

  /** At most one for each matched deletion of the input. */
  private final Set<KeyVersion> markedDeletions = ConcurrentHashMap.newKeySet();

  /**
   * Reads the markers of {@code batch}, and returns the request that creates those of its unmatched
   * deletions.
   */
  TransactionRequest readMarkers(QuorateClient client, List<Deletion> batch) {
    List<String> markerKeys =
        ImmutableList.copyOf(Lists.transform(batch, Deletion::computeMarkerKey));
    Map<String, VersionedValue> stored =
        client.getSnapshot(ImmutableSet.copyOf(markerKeys).asList());
    Map<String, Long> expectedVersions = new HashMap<>();
    for (int index = 0; index < batch.size(); index++) {
      Deletion deletion = batch.get(index);
      long version = requireNonNull(stored.get(markerKeys.get(index))).getVersion();
      boolean isMarked = version == KeyLayout.RETIRED_ORPHAN_VERSION;
      if (isMarked && deletion.isMatched()) {
        markedDeletions.add(new KeyVersion(computeHash(deletion.key()), deletion.version()));
      } else if (!isMarked && !deletion.isMatched()) {
        expectedVersions.put(markerKeys.get(index), version);
      }
    }
    TransactionRequest.Builder builder = TransactionRequest.newBuilder();
    expectedVersions.forEach(
        (key, version) ->
            builder
                .expect(key, version)
                .write(key, new Write.Delete(KeyLayout.RETIRED_ORPHAN_VERSION)));
    return builder.build();
  }

  /** Returns whether an earlier import of the deletion {@code record} has matched no record. */
  boolean isMarked(String key, VersionedValue record) {
    return !record.isPresent()
        && markedDeletions.contains(new KeyVersion(computeHash(key), record.getVersion()));
  }
}
