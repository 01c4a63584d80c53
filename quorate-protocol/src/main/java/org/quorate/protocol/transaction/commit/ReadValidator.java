package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.read.ValidationRound;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Record;

/**
 * Decides when the records of one attempt need a {@link ValidationRound}, and runs it. An attempt
 * can lose its locks unnoticed, and then miss commits. This class does not rely on the locks, so it
 * also works after the attempt has ended. See model/FunctionReads.tla.
 *
 * <p>Invariant: every added version is committed, and each later commit of its key is above its
 * {@code maxTimestamp}.
 */
public final class ReadValidator {
  private record Version(long timestamp, long maxTimestamp, QuorumOrigin origin) {}

  private final PeerContext context;
  private final AttemptRequests requests;
  private final Map<ByteString, Version> versionsByKey = new LinkedHashMap<>();

  /** The keys whose version may have committed after a commit that the attempt has missed. */
  private final Set<ByteString> recentKeys = new HashSet<>();

  private boolean hasEarlierExecution;

  /**
   * The time at which a recovery and then two commits in sequence may have followed the first
   * grant. It only makes it rarer that a discarded execution contradicts real time (R1).
   */
  private long lockLossMillis;

  private boolean mayHaveLostLocks;

  ReadValidator(PeerContext context, AttemptRequests requests) {
    this.context = context;
    this.requests = requests;
  }

  /** Adds the {@code records} of {@code round}. The call has read {@code knownRecords} before. */
  void addRecords(
      ReadRound round,
      Map<ByteString, LockedRecord> records,
      Map<ByteString, Record> knownRecords) {
    if (versionsByKey.isEmpty()) {
      lockLossMillis =
          round.getStartMillis()
              + requests.getRecoveryDelayMillis()
              + 2 * context.requester().getRoundTrip().getMeanMillis();
    }
    mayHaveLostLocks = round.getLatestWriterMillis() > lockLossMillis;
    records.forEach(
        (key, locked) -> {
          long timestamp = locked.record().getTimestamp();
          long maxTimestamp = Math.max(timestamp, requests.getFirstReadBound(key));
          versionsByKey.put(key, new Version(timestamp, maxTimestamp, locked.origin()));
          if (timestamp
              != knownRecords.getOrDefault(key, Record.getDefaultInstance()).getTimestamp()) {
            recentKeys.add(key);
          }
        });
  }

  /** Notes that an execution begins, which must not miss a commit since the grants so far. */
  public void startExecution() {
    hasEarlierExecution = !versionsByKey.isEmpty();
  }

  /** Returns whether a function may see all records without a validation. */
  boolean permitsExecution() {
    return !hasEarlierExecution
        && (permitsResult(versionsByKey.keySet()) || !(exceedsReadBound() || mayHaveLostLocks));
  }

  /** Returns whether the records of {@code keys} are known to agree with real time. */
  public boolean permitsResult(Set<ByteString> keys) {
    return keys.size() <= 1 || Collections.disjoint(recentKeys, keys);
  }

  /** Otherwise the records are a snapshot at the lowest {@code maxTimestamp}. */
  private boolean exceedsReadBound() {
    long newestTimestamp = 0;
    long snapshotTimestamp = Long.MAX_VALUE;
    for (Map.Entry<ByteString, Version> entry : versionsByKey.entrySet()) {
      snapshotTimestamp = Math.min(snapshotTimestamp, entry.getValue().maxTimestamp());
      if (recentKeys.contains(entry.getKey())) {
        newestTimestamp = Math.max(newestTimestamp, entry.getValue().timestamp());
      }
    }
    return newestTimestamp > snapshotTimestamp;
  }

  /** Validates all records, and fails with SILENT if that takes over {@code timeoutMillis}. */
  Timer validateAll(long timeoutMillis, Consumer<@Nullable AttemptFailure> callback) {
    return startRound(
        "function_validations",
        versionsByKey.keySet(),
        timeoutMillis,
        failure -> {
          if (failure == null) {
            recentKeys.clear();
            hasEarlierExecution = false;
          }
          callback.accept(failure);
        });
  }

  /**
   * Validates the records of {@code keys}. Passes null if they are current, UNAVAILABLE if a quorum
   * is silent, and another failure if they may be stale.
   */
  public Timer validateResult(Set<ByteString> keys, Consumer<@Nullable AttemptFailure> callback) {
    return startRound("result_validations", keys, /* timeoutMillis= */ Long.MAX_VALUE, callback);
  }

  private Timer startRound(
      String counterPrefix,
      Set<ByteString> keys,
      long timeoutMillis,
      Consumer<@Nullable AttemptFailure> callback) {
    Round round =
        new Round(
            Maps.toMap(keys, key -> requireNonNull(versionsByKey.get(key))),
            timeoutMillis,
            failure -> {
              context.countEvent(counterPrefix + (failure == null ? "_passed" : "_failed"));
              callback.accept(failure);
            });
    round.start();
    return round::close;
  }

  /** A minority may keep an orphan's write lock for long, so one later write is no failure. */
  private final class Round extends ValidationRound {
    private final Map<ByteString, Version> versions;
    private final long timeoutMillis;
    private final Consumer<@Nullable AttemptFailure> callback;

    Round(
        Map<ByteString, Version> versions,
        long timeoutMillis,
        Consumer<@Nullable AttemptFailure> callback) {
      super(ReadValidator.this.context, Maps.transformValues(versions, Version::maxTimestamp));
      this.versions = versions;
      this.timeoutMillis = timeoutMillis;
      this.callback = callback;
    }

    @Override
    protected void handleQuorums() {
      boolean isFromFork =
          Iterables.any(
              versions.values(), version -> context.routes().isReplaced(version.origin()));
      callback.accept(isFromFork ? new AttemptFailure(Kind.CONFLICT) : null);
    }

    @Override
    protected void handleLaterWrite(long latestTimestamp) {
      if (Iterables.any(
          getTargets(), target -> target.getTally().hasQuorum(isCurrent -> !isCurrent))) {
        failRound(new AttemptFailure(Kind.RECOVERED));
      }
    }

    @Override
    protected void handleTimeout() {
      Target<Boolean> silent =
          Iterables.find(getTargets(), target -> !target.getTally().hasQuorum(reply -> true), null);
      if (getSendCount() > 1 && silent == null) {
        failRound(new AttemptFailure(Kind.CONFLICT));
      } else if (isStalled()) {
        failRound(new AttemptFailure(Kind.UNAVAILABLE));
      } else if (getSendCount() > 1 && getElapsedMillis() > timeoutMillis) {
        lookUpUnansweredRoutes();
        failRound(new AttemptFailure(Kind.SILENT, requireNonNull(silent).getKey()));
      }
    }

    private void failRound(AttemptFailure failure) {
      close();
      callback.accept(failure);
    }
  }
}
