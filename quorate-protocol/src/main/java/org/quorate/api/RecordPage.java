package org.quorate.api;

import com.google.common.collect.ImmutableMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a partition. It may be empty although more follow.
 *
 * @param records the records that have a value, by key, in the order of the keys' hashes
 * @param cursor requests the next page, or is null on the last one
 */
public record RecordPage(Map<String, VersionedValue> records, @Nullable String cursor) {
  /** Copies {@code records}. */
  public RecordPage {
    records = ImmutableMap.copyOf(records);
  }
}
