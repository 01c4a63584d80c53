package org.quorate.protocol.transaction;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;

/** One execution of a {@link TransactionBody}. Calls on a superseded context are ignored. */
public interface TransactionContext {
  /**
   * Names keys that this execution expects to write. The next read locks them in the same round,
   * except those that are busy or large. Affects latency only.
   */
  void declareWrites(List<String> keys);

  /**
   * Declares a write that is expected to be a credit of {@code amount}; see {@link
   * org.quorate.protocol.Credits}. Its lock is shared. Affects latency only.
   */
  void declareCredit(String key, long amount);

  /**
   * Reads {@code keys} in one snapshot with everything that this execution has read before. Runs
   * exactly one of the callbacks. One read at a time.
   *
   * @param onDiscarded runs if an earlier read has become stale or the transaction has ended
   */
  void read(
      List<String> keys, Consumer<Map<String, VersionedValue>> onRecords, Runnable onDiscarded);

  /**
   * Commits {@code request} if every record that this execution read is unchanged. A mismatch with
   * the request's own expected versions refuses the transaction, and does not rerun the body.
   */
  void commit(TransactionRequest request);

  /** Has a delegate commit {@link CallOptions#procedureCall}, in place of reads and a request. */
  void callProcedure();

  /** Makes the call end within {@code timeoutMillis}, unless its timeout ends earlier. */
  void limitTimeout(long timeoutMillis);

  /** Ends the transaction without a write. The result is refused, unless the ID has committed. */
  void cancel();

  /** Ends the call as unknown and without a write, and leaves its ID open for another call. */
  void releaseLocks();
}
