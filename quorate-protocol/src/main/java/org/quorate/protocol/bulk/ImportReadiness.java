package org.quorate.protocol.bulk;

import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;

/**
 * Whether an import may write the records of an export.
 *
 * @param foreignId an ID that forbids the import, because it has an outcome here and the export may
 *     hold its effects
 */
public record ImportReadiness(boolean isReady, @Nullable TransactionId foreignId) {
  /** A quorum of every shard has confirmed. */
  public static final ImportReadiness READY = new ImportReadiness(true, null);

  /** Some shard has not confirmed in time. */
  public static final ImportReadiness UNAVAILABLE = new ImportReadiness(false, null);
}
