package org.quorate.protocol.transaction;

/** The application's part of a transaction, in callback form. Runs on the event loop. */
@FunctionalInterface
public interface TransactionBody {
  /**
   * Starts one execution, which ends with {@code commit} or {@code cancel} on {@code context}, now
   * or in a later task. Called again, with a new context, after each conflict.
   */
  void execute(TransactionContext context);
}
