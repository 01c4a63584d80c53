package org.quorate.client;

/** The application's part of a transaction. See {@link RecordClient#runTransaction}. */
@FunctionalInterface
public interface TransactionFunction {
  /**
   * Reads and writes through {@code transaction}. Runs again after each conflict, even if it has
   * declined or thrown, so it has no side effect that must happen only once.
   */
  void run(Transaction transaction);
}
