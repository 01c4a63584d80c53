package org.quorate.protocol.transaction.commit;

import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;

/**
 * Lets the appends of one attempt leave a chain of waiting appends. The <em>floor</em> is one
 * timestamp for the whole network. See journal/append-floor.md and model/Ordering.tla.
 *
 * <p>An attempt that has announced a check commits only if it finds the floor below its timestamp,
 * after it has all its votes and its earlier appends are ready or have announced a check too. Once
 * the floor has reached that timestamp, every transaction that can precede the attempt has
 * therefore started.
 */
public final class FloorCheck {
  /** The floor stays this far behind the network time, which is the time limit for a check. */
  public static final long LAG_MILLIS = 1_500;

  /** On slow links, the checks of other attempts need a longer lag. */
  private static final int LAG_ROUND_TRIP_COUNT = 4;

  /** The announcement, and the wait for those of the earlier appends. */
  private static final int ANNOUNCEMENT_ROUND_TRIP_COUNT = 2;

  private enum State {
    UNANNOUNCED,
    /** Asks whether a check could pass. */
    PROBING,
    ANNOUNCED,
    CHECKING,
    /** The check has passed, and the floor is being raised. */
    RAISING,
    /** The check has passed, and the floor was raised or is unavailable. */
    CHECKED
  }

  /** Receives the results of the rounds. */
  interface Listener {
    /** {@link #isAnnounced} or {@link #permitsCommit} has become true. */
    void handleProgress();

    /** The attempt must not commit at its timestamp. */
    void handleFailedCheck();

    /** The attempt need not wait for any earlier append. */
    void handleRaisedFloor();
  }

  private final PeerContext context;
  private final Listener listener;
  private State state = State.UNANNOUNCED;
  private Timer operation = Timer.NONE;

  FloorCheck(PeerContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** See {@code LockRequest.checks_floor}. */
  boolean isAnnounced() {
    return state != State.UNANNOUNCED && state != State.PROBING;
  }

  /** Returns false while an announced check has not passed. */
  boolean permitsCommit() {
    return state != State.ANNOUNCED && state != State.CHECKING;
  }

  /** Returns whether the wait is expected to end whatever the earlier appends do. */
  boolean expectsFloor() {
    return state == State.CHECKING || state == State.RAISING;
  }

  /** Announces a check, unless one at {@code timestamp} is likely to fail. */
  void startProbe(long timestamp) {
    if (state == State.UNANNOUNCED) {
      state = State.PROBING;
      startRound(
          FloorRound.createCheck(
              context,
              timestamp - ANNOUNCEMENT_ROUND_TRIP_COUNT * getRoundTripMillis() * 1_000,
              this::handleProbe));
    }
  }

  /** Runs the announced check at {@code timestamp}, and then raises the floor to it. */
  void startCheck(long timestamp) {
    if (state == State.ANNOUNCED) {
      state = State.CHECKING;
      startRound(
          FloorRound.createCheck(
              context, timestamp, hasPassed -> handleCheck(timestamp, hasPassed)));
    }
  }

  /** Stops all rounds and forgets their results. An announcement stays. */
  void cancelRounds() {
    operation.cancel();
    state = isAnnounced() ? State.ANNOUNCED : State.UNANNOUNCED;
  }

  private void handleProbe(boolean hasPassed) {
    if (hasPassed) {
      state = State.ANNOUNCED;
      listener.handleProgress();
    } else {
      operation = context.schedule(context.getSlowRoundTripMillis(), this::cancelRounds);
    }
  }

  private void handleCheck(long timestamp, boolean hasPassed) {
    if (!hasPassed) {
      context.countEvent("floor_checks_failed");
      listener.handleFailedCheck();
      return;
    }
    state = State.RAISING;
    long lagMillis = Math.max(LAG_MILLIS, LAG_ROUND_TRIP_COUNT * getRoundTripMillis());
    long delayMillis = timestamp / 1_000 + 1 + lagMillis - context.clock().getMillis();
    operation =
        context.schedule(
            Math.max(delayMillis, 0),
            () -> startRound(FloorRound.createRaise(context, timestamp, this::handleRaise)));
    listener.handleProgress();
  }

  private void handleRaise(boolean isRaised) {
    state = State.CHECKED;
    if (isRaised) {
      context.countEvent("floor_rounds");
      listener.handleRaisedFloor();
    }
  }

  private void startRound(FloorRound round) {
    operation = round::close;
    round.start();
  }

  private long getRoundTripMillis() {
    return context.requester().getRoundTrip().getMeanMillis();
  }
}
