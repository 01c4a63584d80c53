package org.quorate.client;

import com.google.common.collect.ImmutableList;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.CredentialException;
import org.quorate.api.ForbiddenException;
import org.quorate.api.KeyLocation;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.StripedCounter;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

/**
 * Reads, transactions and watches on one network, over any transport. {@link QuorateClient} uses
 * UDP. The artifact {@code quorate-http-client} has a client of gateways, and one that uses both;
 * their documentation lists what differs over HTTP.
 *
 * <h2>Results and retries</h2>
 *
 * <p>Committed transactions are strictly serializable, and each ID is applied at most once, however
 * many calls and clients use it.
 *
 * <ul>
 *   <li>{@link TransactionResult.Committed}: this call or an earlier one with the ID is applied,
 *       and is durable at a quorum of every record.
 *   <li>{@link TransactionResult.Refused}: the ID has not committed and never will. If the refusal
 *       is retryable, retry with a new ID.
 *   <li>{@link TransactionResult.Unknown}: the timeout expired or the client was closed first.
 *       Retry with the <em>same</em> ID, or call {@link #resolveOutcome}.
 *   <li>{@link TransactionResult.Expired}: the ID is older than the network's retention period, or
 *       has no outcome here and may have committed before an adoption or an import. Or it has
 *       committed, and its receipt does not tell whether that was this request.
 * </ul>
 *
 * <p>With a member's invite, a transaction beyond its rights is refused as {@code FORBIDDEN}. Any
 * other such call, and one with an ID that the member has not created, throws {@link
 * org.quorate.api.ForbiddenException}.
 *
 * <h2>Outbox</h2>
 *
 * <p>With a {@link ClientOptions#stateDirectory}, every ID is stored durably before its first use,
 * and {@link #resolveUnfinishedTransactions} reports after a restart what became of it. An ID from
 * {@link #createTransactionId(String)} stays until {@link #acknowledgeTransaction}; any other one
 * only until a call returns its final result. If 4,096 IDs are stored or the disk fails or hangs, a
 * new transaction throws an unchecked exception, having sent nothing.
 *
 * <h2>Threading</h2>
 *
 * <p>Thread-safe; share one client. A blocking method returns within the timeout (or when its
 * transaction function returns, if that is later), and defers an interrupt until then. Transaction
 * functions and the callbacks of returned futures never run on the event loop, so they may block.
 * An {@code Async} method fails its future with {@link
 * java.util.concurrent.RejectedExecutionException}, having sent nothing, if {@link
 * ClientOptions#maxAsyncCallCount} calls are in flight. Cancelling a future does not stop its call.
 * Every call after {@link #close} throws {@link IllegalStateException}.
 *
 * <h2>Credentials</h2>
 *
 * <p>Once nodes have rejected the client's credential, as expired or revoked, the calls in flight
 * and all later ones throw {@link CredentialException}.
 */
public interface RecordClient extends AutoCloseable {
  /** Returns a view of this client with another timeout. Closing either one closes both. */
  RecordClient withTimeout(Duration timeout);

  /**
   * Returns a view of this client whose snapshots, sums and watches are <em>stale</em>. Such a read
   * usually takes one round trip, and delays no writer. Its result never shows part of a
   * transaction. It has every commit that was acknowledged {@code maxStaleness} before the call,
   * and no version below one that this client has read or committed. Of two unrelated commits
   * within that time, it may have only the later one. All other calls of the view are unchanged.
   *
   * <p>A stale snapshot may have {@link Limits#MAX_STALE_RECORD_COUNT} keys. With a {@link
   * ClientOptions#stateDirectory}, it also has what earlier clients of that directory have seen.
   *
   * @throws IllegalArgumentException if {@code maxStaleness} is negative
   */
  RecordClient withMaxStaleness(Duration maxStaleness);

  /** Returns how long one call may take. */
  Duration getTimeout();

  /**
   * Returns a new ID in network time. Waits up to 3 s, or half the timeout, if no node has told the
   * time yet, and then uses the local clock. Such an ID is refused if that clock is far ahead.
   *
   * <p>The ID is bound to this client, which can therefore report {@code Refused} in place of
   * {@code Unknown} when the network is unreachable. On any other client, as after a restart, a
   * call with the ID only resolves it: it returns the earlier commit, or is refused as {@code
   * ABORTED}.
   */
  default TransactionId createTransactionId() {
    return createTransactionId(ImmutableList.of());
  }

  /**
   * Like {@link #createTransactionId()}, given the keys that the transaction is likely to use. The
   * transaction then needs no shard but those of its keys, which saves a new client a round trip
   * and lets it commit in a partition.
   */
  TransactionId createTransactionId(Collection<String> keys);

  /** Starts {@link #createTransactionId(Collection)} and returns at once. The keys may be empty. */
  CompletableFuture<TransactionId> createTransactionIdAsync(Collection<String> keys);

  /**
   * Like {@link #createTransactionId()}, for an ID that any client of the network may commit. With
   * it, a call that cannot reach the network is {@code Unknown}, never {@code Refused}.
   */
  TransactionId createPortableTransactionId();

  /**
   * Returns a new ID that is stored in the outbox with {@code label} until it is acknowledged.
   *
   * @param label what the application needs to recognize the transaction, up to 4,096 UTF-8 bytes
   * @throws IllegalStateException if the client has no outbox, or the outbox is full
   */
  TransactionId createTransactionId(String label);

  /**
   * Returns the median of the nodes' clocks, whatever this device's clock says.
   *
   * @throws UnavailableException if no node tells the time within the timeout
   */
  Instant getNetworkTime();

  /**
   * Returns the unacknowledged transactions of earlier clients of the state directory, oldest
   * first, each with the result of {@link #resolveOutcome}. Call it again for an unknown outcome.
   * If this network was restored from an export, those of other networks come first, as {@link
   * Outcome#EXPIRED}.
   *
   * @throws IllegalStateException if the client has no outbox
   */
  List<UnfinishedTransaction> resolveUnfinishedTransactions();

  /**
   * Removes {@code id} from the outbox, once the application has recorded its outcome. After a
   * power loss it may be reported once more. Idempotent.
   *
   * @throws IllegalStateException if the client has no outbox
   */
  void acknowledgeTransaction(TransactionId id);

  /**
   * Runs {@code function} on the calling thread, and commits all of its writes or none, provided
   * that no record it read has changed. Reruns it after each conflict until the timeout. A commit
   * raises the version of every record that was read or written.
   *
   * <p>An exception from {@code function} cancels the transaction, and is rethrown in place of the
   * {@code Refused} result. If an earlier call with {@code id} has or may have committed, its
   * writes could have caused the exception, so that result is returned instead.
   *
   * <p>A transaction that {@code function} starts on a key which it has read throws {@link
   * IllegalStateException}, because each of its commits would rerun {@code function}. One that it
   * starts on another thread cannot be told from a concurrent one. So if a transaction of any
   * client in this process on such a key starts after the read, and commits while {@code function}
   * is running its own code, there is no rerun, and the result is {@code Refused} with {@code
   * CONFLICT}.
   *
   * @throws IllegalArgumentException if {@code id} is dated more than the retention period ahead
   * @throws TransactionIdReusedException if {@link #commit} has committed {@code id}, unless {@code
   *     function} runs and makes the same request
   */
  TransactionResult runTransaction(TransactionId id, TransactionFunction function);

  /**
   * Like the other overload, under a new ID from {@link #createTransactionId(Collection)} for the
   * first keys that {@code function} uses. After {@code Unknown}, retry with the result's ID.
   */
  TransactionResult runTransaction(TransactionFunction function);

  /** Starts {@link #runTransaction} on a worker thread. */
  CompletableFuture<TransactionResult> runTransactionAsync(
      TransactionId id, TransactionFunction function);

  /** Starts {@link #runTransaction(TransactionFunction)} on a worker thread. */
  CompletableFuture<TransactionResult> runTransactionAsync(TransactionFunction function);

  /**
   * Commits all writes of {@code request} or none. The result is {@code Refused} with {@code
   * CONFLICT} if an expected version is not the current one.
   *
   * @throws IllegalArgumentException if {@code id} is dated more than the retention period ahead
   * @throws TransactionIdReusedException if {@code id} has committed a different request
   */
  TransactionResult commit(TransactionId id, TransactionRequest request);

  /** Starts {@link #commit}. */
  CompletableFuture<TransactionResult> commitAsync(TransactionId id, TransactionRequest request);

  /**
   * Has a node run the published procedure {@code name} as one transaction. A member needs the
   * right {@code call} on it, and none on its keys. A commit has the procedure's {@link
   * TransactionResult.Committed#result}, also when it is repeated. A failed {@code require} is
   * refused as {@code DECLINED}, with its {@link TransactionResult.Refused#requirement}.
   *
   * @param arguments a String, Long, Integer or Boolean for each parameter
   * @throws IllegalArgumentException if the call breaks a limit of {@link
   *     org.quorate.api.ProcedureCall}, or {@code id} is dated more than the retention period ahead
   * @throws TransactionIdReusedException if {@code id} has committed another call or a request
   * @throws IllegalStateException inside a transaction function that has read a key
   */
  TransactionResult callProcedure(TransactionId id, String name, Map<String, ?> arguments);

  /** Like the other overload, under a new ID. After {@code Unknown}, retry with the result's ID. */
  TransactionResult callProcedure(String name, Map<String, ?> arguments);

  /** Starts {@link #callProcedure(TransactionId, String, Map)}. */
  CompletableFuture<TransactionResult> callProcedureAsync(
      TransactionId id, String name, Map<String, ?> arguments);

  /**
   * Reads {@code keys} in one snapshot, which never shows part of a transaction and is strictly
   * serializable, except in a view from {@link #withMaxStaleness}.
   *
   * @return an entry for each key, in the same order
   * @throws IllegalArgumentException if {@code keys} breaks one of the {@link Limits}
   * @throws UnavailableException if the timeout expires or the client is closed first
   */
  Map<String, VersionedValue> getSnapshot(Collection<String> keys);

  /** See {@link #getSnapshot(Collection)}. */
  default Map<String, VersionedValue> getSnapshot(String... keys) {
    return getSnapshot(Arrays.asList(keys));
  }

  /** Reads one record. See {@link #getSnapshot(Collection)}. */
  default VersionedValue getRecord(String key) {
    return Objects.requireNonNull(getSnapshot(key).get(key));
  }

  /**
   * Returns the sum of {@code counter} in one snapshot. More than 64 stripes need {@link
   * #withMaxStaleness}.
   *
   * @throws IllegalArgumentException if a stripe or the sum is not a 64-bit integer
   * @throws UnavailableException if the timeout expires or the client is closed first
   */
  default long getSum(StripedCounter counter) {
    return counter.computeSum(getSnapshot(counter.listKeys()));
  }

  /** Starts {@link #getSnapshot(Collection)}. */
  CompletableFuture<Map<String, VersionedValue>> getSnapshotAsync(Collection<String> keys);

  /**
   * Reads one page of the records whose keys start with {@code partition}. A page never shows part
   * of a transaction, and has every commit that was acknowledged before the call. Pages are
   * separate reads: a key that exists throughout a listing appears exactly once.
   *
   * @param partition the text of the keys through their first {@code /~/}
   * @param limit the most records, from 1 to {@link Limits#MAX_PAGE_RECORD_COUNT}
   * @param cursor that of the previous page, or null for the first one
   * @throws IllegalArgumentException if an argument is invalid, or the network has no partitions
   * @throws ForbiddenException if the invite may not read the whole partition
   * @throws UnavailableException if the timeout expires or the client is closed first
   */
  RecordPage listRecords(String partition, int limit, @Nullable String cursor);

  /**
   * Reads every page of {@link #listRecords}, and passes each record to {@code listener} on the
   * calling thread. The timeout limits each page, so a call that throws may have passed some
   * records.
   */
  default void listAllRecords(String partition, BiConsumer<String, VersionedValue> listener) {
    String cursor = null;
    do {
      RecordPage page = listRecords(partition, Limits.MAX_PAGE_RECORD_COUNT, cursor);
      page.records().forEach(listener);
      cursor = page.cursor();
    } while (cursor != null);
  }

  /** Starts {@link #listRecords}. */
  CompletableFuture<RecordPage> listRecordsAsync(
      String partition, int limit, @Nullable String cursor);

  /**
   * Polls every shard once, and passes the keys that have changed after {@code cursor} to {@code
   * listener}, on the calling thread. After each commit, this call or a later one reports its keys
   * at least once, and a snapshot that follows the report includes the commit. There is no order
   * and no history. The timeout limits each page, not the whole call or {@code listener}, whose
   * exception ends the call.
   *
   * @param cursor the result of an earlier call, or null to get every key
   * @param prefix selects the keys, but not the deletions; may be empty
   * @return the cursor of the next call. That of an unavailable shard has not advanced.
   * @throws IllegalArgumentException if {@code cursor} is of another network or generation, or of a
   *     prefix that does not cover {@code prefix}
   * @throws ForbiddenException unless the client has the full invite
   * @throws UnavailableException if no node answers, or the client is closed first
   */
  ChangeCursor readChanges(
      @Nullable ChangeCursor cursor, String prefix, Consumer<ChangeEvent> listener);

  /** Reads one page of {@link #readChanges}, for a caller that stores a cursor after each. */
  ChangePage readChangePage(@Nullable ChangeCursor cursor, String prefix);

  /**
   * Passes a snapshot of {@code keys} to {@code listener}, and then a newer one after each change,
   * until the watch or the client is closed. Does not wait for the network, and retries for as long
   * as it is unreachable.
   *
   * <p>Each snapshot has the guarantees of {@link #getSnapshot(Collection)}. No version in it is
   * lower than in the one before, and at least one is higher, except when the watch returns from a
   * fork to the network's records (see docs/guarantees.md). Commits in quick succession may appear
   * as one change. The listener runs on a worker thread, one call at a time; if it is slow, it
   * skips to the newest snapshot. Whatever it throws is logged. {@link Watch#setStateListener}
   * reports outages.
   *
   * @throws IllegalArgumentException if {@code keys} is empty or breaks one of the {@link Limits}
   * @throws IllegalStateException if the client has 20,000 open watches
   */
  Watch watch(Collection<String> keys, Consumer<Map<String, VersionedValue>> listener);

  /**
   * Returns the final outcome of {@code id}. An ID that has not committed is <em>aborted</em> by
   * this call, so that it never can. Ask again after {@link Outcome#UNKNOWN}.
   *
   * @throws IllegalArgumentException if {@code id} has no outcome, and is dated more than the
   *     retention period ahead
   */
  Outcome resolveOutcome(TransactionId id);

  /** Starts {@link #resolveOutcome}. */
  CompletableFuture<Outcome> resolveOutcomeAsync(TransactionId id);

  /**
   * Returns the outcome of {@code id} if it has one, and otherwise {@link Outcome#UNKNOWN}. Unlike
   * {@link #resolveOutcome}, it changes nothing, so it is safe for a running transaction.
   */
  default Outcome peekOutcome(TransactionId id) {
    return tryPeekOutcome(id).orElse(Outcome.UNKNOWN);
  }

  /** Like {@link #peekOutcome}, but empty if no quorum answers within the timeout. */
  Optional<Outcome> tryPeekOutcome(TransactionId id);

  /**
   * Asks the network for the shard, epoch and owners of {@code key}.
   *
   * @throws UnavailableException if no node gives a route within the timeout
   */
  KeyLocation locate(String key);

  /**
   * Moves to a new socket and renews every watch, without waiting. Call it when the device has
   * changed networks or woken up. Otherwise the client moves by itself after 4 s of unanswered
   * requests, and a watch may lag until its next renewal, at most 20 s later.
   */
  void handleNetworkChange();

  /**
   * Releases the sockets, the threads and the state directory. Transactions in flight end as {@code
   * Unknown}, and the network settles them. Idempotent.
   */
  @Override
  void close();
}
