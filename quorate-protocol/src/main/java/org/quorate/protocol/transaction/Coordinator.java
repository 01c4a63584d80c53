package org.quorate.protocol.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.RecordPage;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Records;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.Staleness;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.origin.IdOrigins;
import org.quorate.protocol.transaction.read.CommittedRead;
import org.quorate.protocol.transaction.read.OrderedRead;
import org.quorate.protocol.transaction.read.PageSources;
import org.quorate.protocol.transaction.read.PartitionRead;
import org.quorate.protocol.transaction.watch.WatchRegistry;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.Record;

/**
 * Runs reads and transactions for one peer. Every method is called on the event loop, and each
 * callback runs once, within the timeout, possibly before the method returns.
 */
public final class Coordinator {
  /** A network in which no node answers for this long counts as unreachable. */
  private static final long CONNECT_TIMEOUT_MILLIS = 8_000;

  private final PeerContext context;
  private final BoundIds ids;
  private final IdOrigins origins;
  private final Map<TransactionId, TransactionCall> firstCalls = new HashMap<>();
  private final UnfinishedAborts unfinishedAborts;
  private final WatchRegistry watches;
  private final PageSources pageSources;
  private boolean isExemptFromShedding;
  private boolean permitsStagedCommit = true;

  /** Creates a coordinator with no call in progress. */
  public Coordinator(PeerContext context, IdScope idScope) {
    this.context = context;
    this.pageSources = new PageSources(context);
    this.watches = new WatchRegistry(context.routes().getLayout(), context.clock());
    this.ids = new BoundIds(context, idScope);
    this.origins = new IdOrigins(context, idScope, ids::hasNetworkTag);
    this.unfinishedAborts = new UnfinishedAborts(context, origins::checkOrigin);
  }

  public IdOrigins getIdOrigins() {
    return origins;
  }

  public WatchRegistry getWatches() {
    return watches;
  }

  /**
   * Keeps overloaded owners from rejecting this coordinator's calls. For a bulk job, which waits
   * for its calls and so slows down by itself.
   */
  public void exemptFromShedding() {
    isExemptFromShedding = true;
  }

  /** Sets whether later calls may use staged commits, as they do by default. */
  public void setStagedCommitPermitted(boolean isPermitted) {
    permitsStagedCommit = isPermitted;
  }

  /** Returns the unknown IDs that this coordinator will abort, with the milliseconds until then. */
  public Map<TransactionId, Long> getUnfinishedAborts() {
    return unfinishedAborts.getDelays();
  }

  /** Takes over the {@link #getUnfinishedAborts} of a coordinator that is about to close. */
  public void addUnfinishedAborts(Map<TransactionId, Long> delayMillisById) {
    delayMillisById.forEach(unfinishedAborts::addId);
  }

  /** Returns a new ID in network time that only this coordinator may commit (R9). */
  public TransactionId createTransactionId() {
    return ids.createId(ImmutableList.of());
  }

  /**
   * Passes a new ID for a transaction on {@code keys}, in local time if no node answers within the
   * timeout. A client that lacks the time gets it in one round trip with the routes of the keys,
   * and the ID then needs no other route.
   */
  public void createTransactionId(
      Collection<String> keys, long timeoutMillis, Consumer<TransactionId> callback) {
    context
        .resolver()
        .synchronizeClock(keys, timeoutMillis, unused -> callback.accept(ids.createId(keys)));
  }

  /** Returns a new ID in network time that any coordinator of the network may commit. */
  public TransactionId createPortableTransactionId() {
    return ids.createPortableId(ImmutableList.of());
  }

  /** Remembers that the bound ID {@code id} was just created for this coordinator. */
  public void adoptUnusedId(TransactionId id) {
    ids.openId(id);
  }

  /** Reads {@code keys} in one snapshot; passes null if a quorum is unavailable. */
  public void readSnapshot(
      List<String> keys,
      long timeoutMillis,
      Consumer<@Nullable Map<String, VersionedValue>> callback) {
    readSnapshot(keys, /* staleness= */ null, timeoutMillis, callback);
  }

  /** Like the other overload, but the snapshot is stale unless {@code staleness} is null. */
  public void readSnapshot(
      List<String> keys,
      @Nullable Staleness staleness,
      long timeoutMillis,
      Consumer<@Nullable Map<String, VersionedValue>> callback) {
    readSnapshot(keys, staleness, Integer.MAX_VALUE, timeoutMillis, retryCount -> {}, callback);
  }

  /**
   * Like the other overload, but passes no records if its downloads exceed {@code maxValueBytes}.
   * At a timeout, {@code onTimeout} first gets the number of retries that concurrent commits
   * caused.
   */
  public void readSnapshot(
      List<String> keys,
      @Nullable Staleness staleness,
      int maxValueBytes,
      long timeoutMillis,
      IntConsumer onTimeout,
      Consumer<@Nullable Map<String, VersionedValue>> callback) {
    MemberRights.checkReadable(context.environment().network().getLocalPrincipal(), keys);
    if (keys.isEmpty()) {
      callback.accept(ImmutableMap.of());
      return;
    }
    Deadline deadline = new Deadline(timeoutMillis, () -> callback.accept(null));
    Admission admission =
        new Admission(context, computeSheddingRank(RankClass.READ, keys.hashCode()), timeoutMillis);
    admission.setRefusalHandler(deadline::expire);
    OrderedRead read =
        new OrderedRead(
            context,
            new LinkedHashSet<>(encodeKeys(keys)),
            records -> {
              deadline.timer.cancel();
              admission.close();
              if (records == null) {
                callback.accept(null);
                return;
              }
              Map<String, VersionedValue> values =
                  decodeRecords(records.isEmpty() ? ImmutableList.of() : keys, records);
              reportRecords(values, deadline, () -> callback.accept(values));
            });
    read.limitValueBytes(maxValueBytes);
    read.setStaleness(staleness);
    deadline.startWhenConnected(
        keys,
        () -> admission.runWhenAdmitted(encodeKeys(keys), () -> read.start(admission)),
        () -> {
          read.cancel();
          admission.close();
          onTimeout.accept(read.getRetryCount());
        });
  }

  /** Reads one page of a partition; passes null if a quorum is unavailable. */
  public void listRecords(
      PageRequest request, long timeoutMillis, Consumer<@Nullable RecordPage> callback) {
    context.routes().getLayout().checkListable();
    MemberRights.checkListable(
        context.environment().network().getLocalPrincipal(), request.partition());
    Deadline deadline = new Deadline(timeoutMillis, () -> callback.accept(null));
    Admission admission =
        new Admission(
            context,
            computeSheddingRank(RankClass.READ, request.partition().hashCode()),
            timeoutMillis);
    admission.setRefusalHandler(deadline::expire);
    PartitionRead read =
        new PartitionRead(
            context,
            request,
            pageSources,
            admission,
            page -> {
              deadline.timer.cancel();

              reportRecords(
                  page == null ? ImmutableMap.of() : page.records(),
                  deadline,
                  () -> callback.accept(page));
            });
    deadline.startWhenConnected(ImmutableList.of(request.partition()), read::start, read::cancel);
  }

  private void reportRecords(
      Map<String, VersionedValue> records, Deadline deadline, Runnable report) {
    watches.runAfterDelivery(
        records.keySet(),
        deadline.getRemainingMillis(),
        () -> {
          watches.observeRecords(records);
          report.run();
        });
  }

  /** Runs {@code body} with the default options and no listener. */
  public void runTransaction(
      TransactionId id,
      long timeoutMillis,
      TransactionBody body,
      Consumer<TransactionResult> callback) {
    runTransaction(id, timeoutMillis, new CallSpec(body), callback);
  }

  /**
   * Executes the body of {@code spec} until it commits, is refused or runs out of time. A bound ID
   * that this coordinator may not commit is resolved instead.
   */
  public void runTransaction(
      TransactionId id, long timeoutMillis, CallSpec spec, Consumer<TransactionResult> callback) {
    if (origins.isForeignId(id)) {
      origins.checkForeignIdExpired(
          id,
          timeoutMillis,
          isExpired ->
              callback.accept(
                  Boolean.TRUE.equals(isExpired)
                      ? new TransactionResult.Expired(id)
                      : new TransactionResult.Unknown(id)));
    } else if (origins.hasEarlierTag(id)) {
      readFinalResult(id, timeoutMillis, spec, callback);
    } else if (!ids.mayCommit(id)) {
      commitOrResolve(id, timeoutMillis, spec, callback);
    } else if (origins.isCurrentId(id)) {
      startCall(id, timeoutMillis, spec, callback);
    } else {
      unfinishedAborts.removeId(id);
      origins.checkOrigin(
          id,
          timeoutMillis,
          result -> {
            if (result instanceof TransactionResult.Unknown) {
              unfinishedAborts.addId(id);
            }
            callback.accept(result);
          },
          remainingMillis -> commitAfterDate(id, remainingMillis, spec, callback));
    }
  }

  private void commitOrResolve(
      TransactionId id, long timeoutMillis, CallSpec spec, Consumer<TransactionResult> callback) {
    if (ids.mayCommit(id)) {
      startCall(id, timeoutMillis, spec, callback);
    } else {
      startResolution(
          id,
          timeoutMillis,
          spec,
          "was refused before, or is bound to the client that created it",
          callback);
    }
  }

  /** Resolves {@code id}, and explains a refusal by {@code cause}, which completes a sentence. */
  private void startResolution(
      TransactionId id,
      long timeoutMillis,
      CallSpec spec,
      String cause,
      Consumer<TransactionResult> callback) {
    TransactionResult refusal =
        new TransactionResult.Refused(
            id, RefusalReason.ABORTED, "the transaction ID " + cause + "; retry with a new ID");
    startCall(
        id,
        timeoutMillis,
        createResolution(spec),
        result -> callback.accept(result instanceof TransactionResult.Refused ? refusal : result));
  }

  /** The function never runs, so it cannot keep the ID open for a rerun. */
  private static CallSpec createResolution(CallSpec spec) {
    return spec.withBody(TransactionContext::cancel)
        .withOptions(spec.options().withRemoteFunction(RemoteFunction.NONE));
  }

  /**
   * Commits {@code id}, which a local clock has dated, only once network time has reached that
   * date. Every later import or revival then expires it.
   */
  private void commitAfterDate(
      TransactionId id, long timeoutMillis, CallSpec spec, Consumer<TransactionResult> callback) {
    long deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    connect(
        ImmutableList.of(),
        timeoutMillis,
        isConnected -> {
          long remainingMillis = Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
          long leadMillis = origins.computeLeadMillis(id);
          String cause = origins.describeWrongDate(id);
          if (!isConnected) {
            startCall(id, /* timeoutMillis= */ 0, createResolution(spec), callback);
          } else if (origins.precedesRetentionPeriod(id)) {
            startResolution(id, remainingMillis, spec, cause, callback);
          } else if (leadMillis <= 0) {
            commitOrResolve(id, remainingMillis, spec, callback);
          } else if (leadMillis <= remainingMillis / 2) {
            context.schedule(
                leadMillis,
                () -> commitAfterDate(id, remainingMillis - leadMillis, spec, callback));
          } else {
            startResolution(id, remainingMillis, spec, cause, callback);
          }
        });
  }

  /** Passes the stored outcome of {@code id}, which cannot lock here, or else expired. */
  private void readFinalResult(
      TransactionId id, long timeoutMillis, CallSpec spec, Consumer<TransactionResult> callback) {
    WatchedCall watched = new WatchedCall(watches);
    CallListener listener = watched.observeCall(spec).listener();
    Deadline deadline =
        new Deadline(timeoutMillis, () -> callback.accept(new TransactionResult.Unknown(id)));
    Consumer<TransactionResult> onResult =
        result -> {
          deadline.timer.cancel();
          watched.observeResult(result);
          callback.accept(result);
        };
    Consumer<Receipt> onReceipt =
        receipt -> {
          long fingerprint = receipt.getRequestFingerprint();
          if (receipt.getAborted()) {
            onResult.accept(
                origins.expireUnverifiedAbort(
                    id, AbortedReceipts.createResult(id, fingerprint, /* refusal= */ null)));
          } else {
            listener.handleEvent(new CallEvent.EarlierCommit(fingerprint));
            onResult.accept(DelegationCodec.decodeCommit(id, /* byEarlierCall= */ true, receipt));
          }
        };
    Timer[] read = {Timer.NONE};
    deadline.startWhenConnected(
        ImmutableList.of(),
        () -> read[0] = FinalReceiptRead.startRead(context, id, listener, onReceipt, onResult),
        () -> read[0].cancel());
  }

  private void startCall(
      TransactionId id, long timeoutMillis, CallSpec spec, Consumer<TransactionResult> callback) {
    WatchedCall watched = new WatchedCall(watches);
    boolean isFirstUse = ids.markUsed(id);
    long deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
    Consumer<TransactionResult> onResult =
        result -> {
          firstCalls.remove(id);
          if (!(result instanceof TransactionResult.Unknown)) {
            ids.closeId(id);
          }
          watches.runAfterDelivery(
              result.isCommitted() ? watched.getSubmittedKeys() : ImmutableSet.of(),
              deadlineMillis - context.getMonotonicMillis(),
              () -> {
                watched.observeResult(result);
                callback.accept(origins.expireUnverifiedAbort(id, result));
              });
        };
    TransactionCall call =
        new TransactionCall(
            context, id, isFirstUse, timeoutMillis, configureCall(spec, watched), onResult);
    int rank = computeSheddingRank(RankClass.TRANSACTION, Arrays.hashCode(id.toByteArray()));
    call.setAdmission(new Admission(context, rank, timeoutMillis));
    unfinishedAborts.removeId(id);
    call.setUnfinishedAbortListener(() -> unfinishedAborts.addId(id));
    TransactionCall firstCall = isFirstUse ? firstCalls.put(id, call) : firstCalls.remove(id);
    if (firstCall != null) {
      firstCall.markShared();
    }
    connect(
        ImmutableList.of(),
        timeoutMillis,
        isConnected -> {
          // Before its first request, an ID that is too old to lock can still be refused.
          TransactionResult refusal =
              isConnected && isFirstUse && firstCalls.containsKey(id)
                  ? origins.findOutdatedIdRefusal(id)
                  : null;
          if (refusal != null) {
            onResult.accept(refusal);
          } else {
            call.start(isConnected);
          }
        });
  }

  private CallSpec configureCall(CallSpec spec, WatchedCall watched) {
    CallSpec observed = watched.observeCall(spec);
    return permitsStagedCommit
        ? observed
        : observed.withOptions(spec.options().withStagedCommit(false));
  }

  /** Commits {@code request}. Only a mismatch of its own expected versions is a conflict. */
  public void commit(
      TransactionId id,
      TransactionRequest request,
      long timeoutMillis,
      Consumer<TransactionResult> callback) {
    runTransaction(id, timeoutMillis, transaction -> transaction.commit(request), callback);
  }

  /** Returns a new ID under which this node commits for {@code memberId}. */
  TransactionId createDelegateId(TransactionId memberId) {
    return ids.createDelegateId(memberId);
  }

  /** Passes the final outcome of {@code id}, first committing an aborted receipt if it has none. */
  public void resolveOutcome(TransactionId id, long timeoutMillis, Consumer<Outcome> callback) {
    if ((origins.isForeignId(id) && id.belongsToMember()) || origins.hasEarlierTag(id)) {
      runTransaction(
          id,
          timeoutMillis,
          TransactionContext::cancel,
          result -> callback.accept(getOutcome(result)));
      return;
    }
    origins.checkOrigin(
        id,
        timeoutMillis,
        result -> callback.accept(getOutcome(result)),
        remainingMillis -> {
          if (origins.isForeignId(id)) {
            peekDecidedOutcome(
                id, remainingMillis, callback, () -> callback.accept(Outcome.UNKNOWN));
          } else {
            abortId(id, remainingMillis, callback);
          }
        });
  }

  /** Resolves {@code id} as an ID of this network, with no check of its origin. */
  public void abortId(TransactionId id, long timeoutMillis, Consumer<Outcome> callback) {
    WatchedCall watched = new WatchedCall(watches);
    TransactionCall call =
        new TransactionCall(
            context,
            id,
            /* isOnlyUse= */ false,
            timeoutMillis,
            configureCall(new CallSpec(TransactionContext::cancel), watched),
            result -> {
              watched.observeResult(result);
              callback.accept(getOutcome(origins.expireUnverifiedAbort(id, result)));
            });
    connect(ImmutableList.of(), timeoutMillis, call::start);
  }

  /**
   * Passes the outcome in the receipt of {@code id}, or UNKNOWN. It neither prompts nor awaits a
   * recovery, so it shows when an ID has settled, and may miss a commit that was just reported.
   */
  public void peekOutcome(TransactionId id, long timeoutMillis, Consumer<Outcome> callback) {
    peekOutcome(id, timeoutMillis, callback, () -> callback.accept(Outcome.UNKNOWN));
  }

  /** Peeks at the outcome, but runs {@code onUnavailable} if no quorum answers. */
  public void peekOutcome(
      TransactionId id, long timeoutMillis, Consumer<Outcome> callback, Runnable onUnavailable) {
    readOutcome(
        id,
        timeoutMillis,
        (key, onReceipt) -> CommittedRead.fetchRecord(context, key, onReceipt),
        callback,
        onUnavailable);
  }

  /** Peeks, but waits for a proposed outcome, so that it misses none that was reported. */
  public void peekDecidedOutcome(
      TransactionId id, long timeoutMillis, Consumer<Outcome> callback, Runnable onUnavailable) {
    readOutcome(
        id,
        timeoutMillis,
        (key, onReceipt) -> CommittedRead.fetchDecidedReceipt(context, key, onReceipt),
        callback,
        onUnavailable);
  }

  private void readOutcome(
      TransactionId id,
      long timeoutMillis,
      BiFunction<ByteString, Consumer<@Nullable Record>, CommittedRead> starter,
      Consumer<Outcome> callback,
      Runnable onUnavailable) {
    if (origins.isForeignId(id) && id.belongsToMember()) {
      callback.accept(Outcome.UNKNOWN);
      return;
    }
    Deadline deadline = new Deadline(timeoutMillis, onUnavailable);
    CommittedRead read =
        starter.apply(
            Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())),
            receipt -> {
              deadline.timer.cancel();
              if (receipt == null) {
                onUnavailable.run();
              } else if (receipt.getVersion() == 0) {
                callback.accept(Outcome.UNKNOWN);
              } else if (Records.parseReceipt(receipt).getAborted()) {
                long fingerprint = Records.parseReceipt(receipt).getRequestFingerprint();
                callback.accept(
                    AbortedReceipts.isExpired(fingerprint) || origins.mayBeAbortedWrongly(id)
                        ? Outcome.EXPIRED
                        : Outcome.ABORTED);
              } else {
                watches.observeCommit(ImmutableSet.of(), receipt.getTimestamp());
                callback.accept(Outcome.COMMITTED);
              }
            });
    deadline.startTimer(read::close);
  }

  public static List<ByteString> encodeKeys(List<String> keys) {
    return new ArrayList<>(Lists.transform(keys, Keys::encodeKey));
  }

  public static Map<String, VersionedValue> decodeRecords(
      List<String> keys, Map<ByteString, Record> records) {
    Map<String, VersionedValue> values = new LinkedHashMap<>();
    for (String key : keys) {
      Record record = requireNonNull(records.get(Keys.encodeKey(key)));
      values.put(key, Records.toVersionedValue(record));
    }
    return Collections.unmodifiableMap(values);
  }

  /** The rank depends on the time too, so that a repeated call gets another one. */
  private int computeSheddingRank(RankClass rankClass, int callHash) {
    return isExemptFromShedding
        ? SheddingRanks.EXEMPT
        : SheddingRanks.computeRank(rankClass, context.clock().getTimestamp() + callHash);
  }

  private void connect(List<String> keys, long timeoutMillis, Consumer<Boolean> callback) {
    context
        .resolver()
        .synchronizeClock(keys, Math.min(timeoutMillis, CONNECT_TIMEOUT_MILLIS), callback);
  }

  public static Outcome getOutcome(TransactionResult result) {
    if (result instanceof TransactionResult.Committed) {
      return Outcome.COMMITTED;
    }
    if (result instanceof TransactionResult.Refused) {
      return Outcome.ABORTED;
    }
    return result instanceof TransactionResult.Expired ? Outcome.EXPIRED : Outcome.UNKNOWN;
  }

  /** Ends a read that outlasts its timeout. */
  private final class Deadline {
    private final long deadlineMillis;
    private final Runnable onTimeout;
    private Runnable onExpiry = () -> {};
    private Timer timer = Timer.NONE;

    Deadline(long timeoutMillis, Runnable onTimeout) {
      this.deadlineMillis = context.getMonotonicMillis() + timeoutMillis;
      this.onTimeout = onTimeout;
    }

    void startWhenConnected(List<String> keys, Runnable startRead, Runnable cancelRead) {
      connect(
          keys,
          getRemainingMillis(),
          isConnected -> {
            if (isConnected) {
              startTimer(cancelRead);
              startRead.run();
            } else {
              onTimeout.run();
            }
          });
    }

    void startTimer(Runnable cancelRead) {
      onExpiry = cancelRead;
      timer = context.schedule(getRemainingMillis(), this::expire);
    }

    void expire() {
      timer.cancel();
      onExpiry.run();
      onTimeout.run();
    }

    private long getRemainingMillis() {
      return Math.max(deadlineMillis - context.getMonotonicMillis(), 0);
    }
  }
}
