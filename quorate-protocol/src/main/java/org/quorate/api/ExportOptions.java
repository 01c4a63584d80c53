package org.quorate.api;

import org.jspecify.annotations.Nullable;

/**
 * Which records an export has.
 *
 * @param prefix what a key must start with. The keys of deleted records are unknown, so with a
 *     prefix an export has none of them, or with {@code since} all that were deleted since
 * @param since an earlier export of this network, whose unchanged records are left out
 * @param allowsPartial whether the export goes on without the shards that are unavailable
 */
public record ExportOptions(String prefix, @Nullable ExportSummary since, boolean allowsPartial) {
  /** Every record. */
  public static final ExportOptions DEFAULT = new ExportOptions("", null, false);

  /** Returns a copy with {@code newPrefix}. */
  public ExportOptions withPrefix(String newPrefix) {
    return new ExportOptions(newPrefix, since, allowsPartial);
  }

  /** Returns a copy that selects the records that {@code earlier} lacks, or that changed since. */
  public ExportOptions withSince(ExportSummary earlier) {
    return new ExportOptions(prefix, earlier, allowsPartial);
  }

  /** Returns a copy with {@code isAllowed} as {@link #allowsPartial}. */
  public ExportOptions withPartialAllowed(boolean isAllowed) {
    return new ExportOptions(prefix, since, isAllowed);
  }
}
