package org.quorate.api;

/** The answer to a request to resolve a transaction ID. */
public enum Outcome {
  /** The transaction is applied. Final. */
  COMMITTED,
  /** The transaction is not applied and never will be. Final. */
  ABORTED,
  /** The decision owners did not answer in time. Ask again. */
  UNKNOWN,
  /** The outcome cannot be told; see {@link TransactionResult.Expired}. */
  EXPIRED
}
