package org.quorate.client;

/**
 * What an import has done with its records.
 *
 * @param writtenCount records that it committed
 * @param unchangedCount records that the store already had
 * @param skippedCount records that differ from a stored one, which the {@link ImportMode} keeps
 */
public record ImportCounts(long writtenCount, long unchangedCount, long skippedCount) {
  /** The counts before the first record. */
  public static final ImportCounts ZERO = new ImportCounts(0, 0, 0);

  /** Returns the number of records that are finished. */
  public long getTotalCount() {
    return writtenCount + unchangedCount + skippedCount;
  }

  ImportCounts addCounts(ImportCounts other) {
    return new ImportCounts(
        writtenCount + other.writtenCount,
        unchangedCount + other.unchangedCount,
        skippedCount + other.skippedCount);
  }
}
