package org.quorate.client;

import org.quorate.api.TransactionId;

/**
 * Where one call of a transaction has spent its time, over all attempts. Each figure is rounded
 * down, so the five phases sum to the total within 5 ms.
 *
 * @param routeMillis connecting, and looking up owners
 * @param admissionMillis waiting for overloaded owners, or behind the client's other calls
 * @param lockMillis reading, locking and waiting for rivals
 * @param functionMillis running the transaction function, apart from its reads
 * @param commitMillis uploading and making the outcome durable, including all work of a gateway or
 *     a member's delegate
 * @param attemptCount the client's attempts, and its requests to a gateway or a delegate
 */
public record TransactionTimings(
    TransactionId id,
    long totalMillis,
    long routeMillis,
    long admissionMillis,
    long lockMillis,
    long functionMillis,
    long commitMillis,
    int attemptCount) {
  /** Returns a copy with {@code millis} more for routes, such as the time to create the ID. */
  public TransactionTimings addRouteMillis(long millis) {
    return new TransactionTimings(
        id,
        totalMillis + millis,
        routeMillis + millis,
        admissionMillis,
        lockMillis,
        functionMillis,
        commitMillis,
        attemptCount);
  }
}
