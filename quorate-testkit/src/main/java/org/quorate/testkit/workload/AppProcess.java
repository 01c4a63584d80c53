package org.quorate.testkit.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.ForwardingNetwork;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;

/**
 * The view that one {@code ClientSession} has of its device: a clock that may be wrong, and timers
 * and a network that stop when the device goes silent.
 */
final class AppProcess extends ForwardingNetwork implements Scheduler {
  private final Scheduler scheduler;
  private final Network network;
  private final long clockErrorMillis;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final List<Runnable> heldLockRequests = new ArrayList<>();
  private final Set<Long> lockRequestIds = new HashSet<>();
  private CallGrants grants = new CallGrants();
  private @Nullable BookingTimer bookingTimer;
  private boolean suspended;
  private Runnable onSuspension = () -> {};
  private Runnable onFirstLockRequest = () -> {};

  AppProcess(Scheduler scheduler, Network network, long clockErrorMillis) {
    super(network);
    this.scheduler = scheduler;
    this.network = network;
    this.clockErrorMillis = clockErrorMillis;
  }

  /** Defers timers and drops traffic. Messages that the transport already has still leave. */
  void suspend() {
    suspended = true;
    onSuspension.run();
  }

  void setOnSuspension(Runnable action) {
    onSuspension = action;
  }

  /** Sends a random strict subset of the lock requests that were dropped since the suspension. */
  void sendSomeLockRequests(Random random) {
    if (heldLockRequests.size() > 1) {
      Collections.shuffle(heldLockRequests, random);
      heldLockRequests
          .subList(0, random.nextInt(1, heldLockRequests.size()))
          .forEach(Runnable::run);
    }
    heldLockRequests.clear();
  }

  /** Ends a suspension and runs the timers that fell due during it. */
  void resume() {
    suspended = false;
    deferredTasks.forEach(task -> scheduler.schedule(0, task));
    deferredTasks.clear();
    heldLockRequests.clear();
  }

  /** Forgets the lock requests of earlier calls. */
  void startCall(CallGrants callGrants) {
    lockRequestIds.clear();
    grants = callGrants;
    onFirstLockRequest = () -> {};
  }

  /** Shows the messages from now on to {@code timer}. */
  void setTimer(BookingTimer timer) {
    bookingTimer = timer;
  }

  /**
   * Runs {@code action} just before the current call's first request for a record's lock leaves.
   */
  void setOnFirstLockRequest(Runnable action) {
    onFirstLockRequest = action;
  }

  /** Returns whether the current call has passed a lock request to this network. */
  boolean hasLockRequest() {
    return !lockRequestIds.isEmpty();
  }

  /** Sees each message that arrives, during a suspension too. */
  void observeMessage(Peer sender, Message message) {
    if (bookingTimer != null) {
      bookingTimer.observeReply(sender, message);
    }
    if (lockRequestIds.contains(message.getRequestId())) {
      grants.addReply(sender, message);
    }
  }

  boolean isSuspended() {
    return suspended;
  }

  @Override
  public long getMonotonicMillis() {
    return scheduler.getMonotonicMillis();
  }

  @Override
  public long getWallClockMillis() {
    return scheduler.getWallClockMillis() + clockErrorMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return new DeferrableTimer(delayMillis, task);
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    if (bookingTimer != null) {
      bookingTimer.observeRequest(peer, message);
    }
    if (requestsLocks(message)) {
      if (!locksOnlyReceipt(message)) {
        Runnable action = onFirstLockRequest;
        onFirstLockRequest = () -> {};
        action.run();
      }
      lockRequestIds.add(message.getRequestId());
    }
    if (!suspended) {
      network.send(peer, message, expectedReplyBytes);

    } else if (requestsLocks(message) && !message.hasLockRequest()) {
      // A delegation is one message, so it cannot be sent in part.
      network.send(peer, message, expectedReplyBytes);
    } else if (message.hasLockRequest()) {
      heldLockRequests.add(() -> network.send(peer, message, expectedReplyBytes));
    }
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    if (!suspended) {
      network.sendFromFreshPort(peer, message);
    }
  }

  private static boolean locksOnlyReceipt(Message message) {
    LockRequest request = message.getLockRequest();
    return request.getEntriesCount() == 1 && Keys.isReceiptKey(request.getEntries(0).getKey());
  }

  private static boolean requestsLocks(Message message) {
    return message.hasLockRequest()
        || message.getDelegationRequest().getEntriesCount() > 0
        || message.getDelegationRequest().getReadsCount() > 0
        || !message.getDelegationRequest().getProcedure().getName().isEmpty();
  }

  @Override
  public Principal getLocalPrincipal() {
    return network.getLocalPrincipal();
  }

  /** A timer that can still be cancelled while a suspension defers it. */
  private final class DeferrableTimer implements Timer, Runnable {
    private final Runnable task;
    private final Timer timer;
    private boolean cancelled;

    DeferrableTimer(long delayMillis, Runnable task) {
      this.task = task;
      timer = scheduler.schedule(delayMillis, this);
    }

    @Override
    public void cancel() {
      cancelled = true;
      timer.cancel();
    }

    @Override
    public void run() {
      if (suspended) {
        deferredTasks.add(this);
      } else if (!cancelled) {
        task.run();
      }
    }
  }
}
