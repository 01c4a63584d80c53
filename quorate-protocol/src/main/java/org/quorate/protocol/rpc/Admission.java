package org.quorate.protocol.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionRequest;

/**
 * One call's wait for overloaded owners, during which it holds no lock. It first waits in its
 * client's {@link CallWindow}, and then until its rank, which it draws anew after each rejection,
 * is within the owners' limit. Under a sustained overload it is refused within about 2 s.
 */
public final class Admission {
  /**
   * The longest wait in the window; at most a quarter of the timeout. A call waits twice as long
   * for owners whose overload is not sustained.
   */
  private static final long MAX_WAIT_MILLIS = 5_000;

  /** Owners count older calls as a standing queue, and an older read has a transaction's rank. */
  private static final long OVERDUE_MILLIS = 2_500;

  /** A retry waits once to twice this long. So does a refusal, so that its caller backs off. */
  private static final long MIN_DELAY_MILLIS = 250;

  /** A longer call waits for a lock, a lost shard or its function, and makes room for others. */
  private static final int MAX_WINDOW_ROUND_TRIP_COUNT = 5;

  private static final long SILENCE_CHECK_MILLIS = 250;

  private enum State {
    NEW,
    QUEUED,
    /** In the window. The owners may reject its requests by their rank. */
    RANKED,
    /** A query has found it within the limit of every shard. */
    ADMITTED,
    EXEMPT
  }

  private final PeerContext context;
  private final int firstRank;
  private final long maxWaitMillis;
  private Runnable onRefused = () -> {};
  private State state;
  private int rank;
  private int retryCount;
  private int pageLimit;
  private long startMillis;
  private boolean wasDeferred;
  private boolean isDelegated;
  private @Nullable AdmissionLimit rejection;
  private Collection<ByteString> keys = ImmutableList.of();
  private @Nullable Runnable step;
  private Timer wait = Timer.NONE;
  private CallWindow window;
  private Timer windowEntry = Timer.NONE;
  private Timer windowTimer = Timer.NONE;

  /**
   * Creates the admission of a new call.
   *
   * @param firstRank from {@link SheddingRanks#computeRank}, or exempt
   */
  public Admission(PeerContext context, int firstRank, long timeoutMillis) {
    this.context = context;
    this.firstRank = firstRank;
    this.rank = firstRank;
    this.window = context.requester().getCalls();
    this.maxWaitMillis =
        firstRank == SheddingRanks.EXEMPT ? 0 : Math.min(timeoutMillis / 4, MAX_WAIT_MILLIS);
    this.startMillis = context.getMonotonicMillis();
    this.state = firstRank == SheddingRanks.EXEMPT ? State.EXEMPT : State.NEW;
  }

  /** Returns the admission of a call that never waits and is never rejected. */
  public static Admission createExempt(PeerContext context) {
    return new Admission(context, SheddingRanks.EXEMPT, /* timeoutMillis= */ 0);
  }

  /**
   * Returns the admission of a delegate's call, whose member has waited and has {@code rank}. The
   * first rejection refuses it; see {@link #findRejection}.
   */
  public static Admission createDelegated(PeerContext context, int rank) {
    Admission admission = new Admission(context, rank, /* timeoutMillis= */ 0);
    admission.isDelegated = true;
    admission.state =
        switch (rank) {
          case SheddingRanks.EXEMPT -> State.EXEMPT;
          case SheddingRanks.ADMITTED -> State.ADMITTED;
          default -> State.RANKED;
        };
    return admission;
  }

  /** Sets what runs in place of the waiting step if the call is shed. */
  public void setRefusalHandler(Runnable handler) {
    onRefused = handler;
  }

  /** Makes the call weigh as much as a page of up to {@code limit} records. */
  public void setPageLimit(int limit) {
    pageLimit = limit;
  }

  /** Runs {@code next}, which sends requests for {@code nextKeys}, now or once it is admitted. */
  public void runWhenAdmitted(Collection<ByteString> nextKeys, Runnable next) {
    cancelStep();
    keys = nextKeys;
    step = next;
    if (state == State.NEW) {
      state = State.QUEUED;
      submitCall(selectWindow());
      waitForWindow(maxWaitMillis);
    } else if (state != State.QUEUED) {
      checkLimit();
    }
  }

  /** Drops the waiting step. */
  public void cancelStep() {
    wait.cancel();
    step = null;
  }

  /** Exempts the rest of the call, so that none of the owners' work for it is wasted. */
  public void exemptCall() {
    if (state == State.QUEUED) {
      leaveWindow();
    }
    state = State.EXEMPT;
  }

  /** Ends the call, and makes room for another. */
  public void close() {
    cancelStep();
    if (state != State.QUEUED && windowEntry != Timer.NONE && !wasDeferred) {
      window.adaptLimit(getWeight(), context.environment().load().isOverloaded());
    }
    leaveWindow();
  }

  /** Makes the next step wait, because some owners had no room for the call's locks. */
  public void recordFullOwners() {
    recordRejection(AdmissionLimit.newBuilder().setIsFull(true).build());
  }

  /** Returns the limit that has ended a delegate's call, or null. */
  public @Nullable AdmissionLimit findRejection() {
    return rejection;
  }

  /** Returns the rank of a request that is sent now. */
  public int getRank() {
    return switch (state) {
      case EXEMPT -> SheddingRanks.EXEMPT;
      case ADMITTED -> SheddingRanks.ADMITTED;
      case NEW, QUEUED, RANKED -> rank;
    };
  }

  /** Makes the next step wait, because owners with {@code limit} have rejected a round. */
  public void recordRejection(AdmissionLimit limit) {
    if (firstRank != SheddingRanks.EXEMPT && !isDelegated) {
      context.requester().getPolicy().recordLimit(limit);
    }
    state = State.RANKED;
    rejection = limit;
  }

  private void submitCall(CallWindow selected) {
    window = selected;
    windowEntry = selected.submitCall(getWeight(), this::enterWindow);
  }

  /** Once its own shards reply again, a queued call leaves the window of the silent shards. */
  private void waitForWindow(long remainingMillis) {
    if (state != State.QUEUED) {
      return;
    }
    if (window != context.requester().getSilentShardCalls()
        || remainingMillis <= SILENCE_CHECK_MILLIS) {
      windowTimer = context.schedule(remainingMillis, this::refuseCall);
      return;
    }
    windowTimer =
        context.schedule(
            SILENCE_CHECK_MILLIS,
            () -> {
              if (Iterables.all(keys, key -> context.routes().findSilentShard(key) == null)) {
                windowEntry.cancel();
                submitCall(context.requester().getCalls());
              }
              waitForWindow(remainingMillis - SILENCE_CHECK_MILLIS);
            });
  }

  /** Only a reply ends a silence, so one call of each silent shard waits for no other shard's. */
  private CallWindow selectWindow() {
    CallWindow selected = context.requester().getCalls();
    for (ByteString key : keys) {
      Long silentShard = context.routes().findSilentShard(key);
      if (silentShard != null) {
        CallWindow probeWindow = context.requester().getProbeWindow(silentShard);
        if (probeWindow.isIdle()) {
          return probeWindow;
        }
        selected = context.requester().getSilentShardCalls();
      }
    }
    return selected;
  }

  private void enterWindow(Timer entry) {
    windowEntry = entry;
    windowTimer.cancel();
    state = State.RANKED;
    startMillis = context.getMonotonicMillis();
    if (step != null) {
      checkLimit();
    }
  }

  private void leaveWindow() {
    windowTimer.cancel();
    windowEntry.cancel();
    windowEntry = Timer.NONE;
  }

  private void checkLimit() {
    if (isDelegated && rejection != null) {
      refuseCall();
    } else if (state == State.RANKED && rejection != null) {
      deferStep(rejection);
    } else if (state == State.RANKED
        && !isDelegated
        && (retryCount > 0
            || context.requester().getPolicy().hasRecentLimit(RankClass.findClass(rank)))) {
      queryOwners();
    } else {
      runStep();
    }
  }

  private void queryOwners() {
    List<Long> positions =
        new ArrayList<>(Collections2.transform(keys, context.routes()::computePosition));
    positions.removeIf(position -> context.routes().findRoute(position) == null);
    if (positions.isEmpty()) {
      runStep();
      return;
    }
    context.countEvent("admission_queries");
    AdmissionQuery query =
        new AdmissionQuery(
            context,
            positions.subList(0, Math.min(positions.size(), Limits.MAX_RECORD_COUNT)),
            AdmissionRequest.newBuilder()
                .setRank(rank)
                .setPageLimit(pageLimit)
                .setRetryCount(retryCount)
                .setIsOverdue(getAgeMillis() >= OVERDUE_MILLIS)
                .build(),
            this::handleLimit);
    wait = query::close;
    query.start();
  }

  private void handleLimit(@Nullable AdmissionLimit limit) {
    if (limit != null && rank > limit.getMaxRank()) {
      deferStep(limit);
    } else {
      state = limit != null && state == State.RANKED ? State.ADMITTED : state;
      runStep();
    }
  }

  /** Locks that do not fit may never fit, so their wait is shorter. */
  private boolean isWaitTooLong(AdmissionLimit limit, long ageMillis) {
    return limit.getIsFull()
        ? ageMillis >= maxWaitMillis / 2
        : ageMillis >= 2 * maxWaitMillis
            || (firstRank > limit.getMaxDeferredRank() && ageMillis >= limit.getMaxWaitMillis());
  }

  private void deferStep(AdmissionLimit limit) {
    recordDeferral();
    rejection = null;
    windowTimer.cancel();
    long ageMillis = getAgeMillis();
    long delayMillis = MIN_DELAY_MILLIS + context.drawDelayMillis(MIN_DELAY_MILLIS);
    if (isWaitTooLong(limit, ageMillis)) {
      delayMillis = Math.max(Math.min(delayMillis, maxWaitMillis) - ageMillis, 0);
      wait = context.schedule(delayMillis, this::refuseCall);
      return;
    }
    context.countEvent("calls_deferred");
    retryCount++;
    double fraction = context.environment().random().nextDouble();
    rank =
        RankClass.findClass(firstRank) == RankClass.READ && ageMillis < OVERDUE_MILLIS
            ? RankClass.READ.interpolateRank(fraction)
            : RankClass.TRANSACTION.interpolateRank(fraction / retryCount);
    delayMillis += context.drawDelayMillis(ageMillis / 4 + 1);
    wait = context.schedule(Math.min(delayMillis, 2 * maxWaitMillis - ageMillis), this::checkLimit);
  }

  private void recordDeferral() {
    if (!wasDeferred) {
      wasDeferred = true;
      window.adaptLimit(getWeight(), /* isOverloaded= */ true);
    }
  }

  private void runStep() {
    Runnable next = requireNonNull(step);
    step = null;
    if (state != State.EXEMPT) {
      windowTimer.cancel();
      windowTimer =
          context.schedule(
              MAX_WINDOW_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis(),
              () -> {
                if (state != State.EXEMPT) {
                  recordDeferral();
                }
                leaveWindow();
              });
    }
    next.run();
  }

  private void refuseCall() {
    context.countEvent("calls_shed");
    cancelStep();
    exemptCall();
    onRefused.run();
  }

  private int getWeight() {
    return PageRequest.computeWeight(pageLimit);
  }

  private long getAgeMillis() {
    return context.getMonotonicMillis() - startMillis;
  }
}
