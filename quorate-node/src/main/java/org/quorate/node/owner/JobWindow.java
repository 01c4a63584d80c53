package org.quorate.node.owner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Timer;

/**
 * Limits how many background calls of one kind run at a time. Each call retransmits, so without a
 * limit a backlog of them delays every reply, which starts more of them and never ends.
 *
 * <p>Jobs wait in one queue per shard, and the queues get equal parts of the window, so that the
 * backlog of an unavailable shard cannot starve the others. A job that outlasts a time slice is
 * stalled, and moves to a second queue of its shard, which gets a smaller part. A {@linkplain
 * PeerContext#isShardLost lost} shard has one job at a time, which notices its return.
 *
 * <p>The window grows while jobs finish quickly and others wait, so that the round trip does not
 * limit the throughput. It has no such growth under overload (R11); the wait of its jobs then
 * limits new calls.
 */
public final class JobWindow {
  /** The priority of a job for which a client's request waits. */
  public static final long AWAITED_PRIORITY = Long.MIN_VALUE;

  /** Restarting a call resets its backoff, so a job within its queue's part runs this long. */
  private static final long MIN_FAIR_SLICE_MILLIS = 10_000;

  private static final long MIN_SLICE_MILLIS = 3_000;
  private static final int SLICE_ROUND_TRIP_COUNT = 6;

  /** A running job of a stalled queue counts this many times towards the queue's part. */
  private static final int STALLED_WEIGHT = 8;

  private static final int MAX_EXTRA_COUNT = 1_024;

  /** Two wide-area round trips take less, so a longer job has waited in another owner's queue. */
  private static final long CONGESTED_JOB_MILLIS = 2_000;

  /** What a job would replace may only be waiting in this many queues like this node's (R11). */
  private static final int HOP_COUNT = 3;

  /** Stands for the shard of jobs whose route is unknown. A first time slice normally finds it. */
  private static final long UNKNOWN_SHARD = -1;

  private record QueueId(long shard, boolean isStalled) {}

  private final PeerContext context;
  private final int baseRunningCount;
  private final long maxSliceMillis;
  private final SetMultimap<QueueId, Job> waitingJobs =
      MultimapBuilder.linkedHashKeys()
          .treeSetValues(
              Comparator.<Job>comparingLong(job -> job.priority)
                  .thenComparingLong(job -> job.sequence))
          .build();
  private final Multiset<QueueId> runningQueues = HashMultiset.create();
  private final CoalescedTask dispatch;
  private int extraCount;
  private long nextSequence;

  /**
   * Creates an empty window.
   *
   * @param baseRunningCount the size of the window before it grows or shrinks
   * @param maxSliceMillis the time slice under overload. After its slice a job yields to waiting
   *     ones and is started again later, so that stalled calls cannot fill the window for good.
   */
  public JobWindow(PeerContext context, int baseRunningCount, long maxSliceMillis) {
    this.context = context;
    this.dispatch = new CoalescedTask(context.environment().scheduler(), 0, this::dispatchJobs);
    this.baseRunningCount = baseRunningCount;
    this.maxSliceMillis = maxSliceMillis;
  }

  /**
   * Runs {@code starter} in a later task, once there is room.
   *
   * @param position the position of the key that the call goes to
   * @param priority lower values start first. It is normally the monotonic time from which the 30 s
   *     of promise 4 run.
   * @param starter starts the call and returns a handle that stops it
   * @return a handle that ends the job; cancel it when the call has finished, too
   */
  public Timer submitJob(long position, long priority, Supplier<Timer> starter) {
    Job job = new Job(position, priority, starter);
    long delayMillis = HOP_COUNT * context.environment().load().getDelayMillis();
    job.sliceTimer = context.schedule(delayMillis, job::enqueue);
    return job;
  }

  /** Gives {@code handle} the {@link #AWAITED_PRIORITY}, if it is from {@link #submitJob}. */
  public static void expediteJob(Timer handle) {
    if (handle instanceof Job job) {
      job.setPriority(AWAITED_PRIORITY);
    }
  }

  public int getRunningCount() {
    return runningQueues.size();
  }

  private int getScaledCount() {
    return context.environment().load().scaleBudget(baseRunningCount);
  }

  private boolean hasRecentOverload() {
    return getScaledCount() < baseRunningCount;
  }

  private boolean hasRoom() {
    if (hasRecentOverload()) {
      extraCount = 0;
    }
    return runningQueues.size() < getScaledCount() + extraCount;
  }

  private void resizeWindow(boolean shouldGrow) {
    extraCount =
        shouldGrow ? Math.min(extraCount + 1, MAX_EXTRA_COUNT) : Math.max(extraCount - 1, 0);
  }

  private long computeSliceMillis() {
    return Math.min(
        maxSliceMillis,
        Math.max(MIN_SLICE_MILLIS, SLICE_ROUND_TRIP_COUNT * context.getSlowRoundTripMillis()));
  }

  private int getWeightedCount(QueueId queue) {
    return runningQueues.count(queue) * (queue.isStalled() ? STALLED_WEIGHT : 1);
  }

  /**
   * Returns whether the shard of {@code job} is lost, and has another running job. An awaited job
   * still gets its first time slice, because a surviving owner may know the answer.
   */
  private boolean isRedundant(Job job) {
    long shard = job.queue.shard();
    int runningCount =
        runningQueues.count(new QueueId(shard, /* isStalled= */ false))
            + runningQueues.count(new QueueId(shard, /* isStalled= */ true));
    return runningCount > (job.isRunning ? 1 : 0)
        && (job.queue.isStalled() || job.priority != AWAITED_PRIORITY)
        && context.isShardLost(job.position);
  }

  private void scheduleDispatch() {
    dispatch.scheduleIf(!waitingJobs.isEmpty() && hasRoom());
  }

  /**
   * Starts one of the jobs that are nearest to their deadline. Co-owners have the same backlog, so
   * in strict order they would all contend for one job.
   */
  private void dispatchJobs() {
    while (!waitingJobs.isEmpty() && hasRoom()) {
      Random random = context.environment().random();
      List<QueueId> queues = new ArrayList<>(waitingJobs.keySet());
      queues.removeIf(id -> isRedundant(waitingJobs.get(id).iterator().next()));
      if (queues.isEmpty()) {
        return;
      }
      Collections.shuffle(queues, random);
      QueueId queue = Collections.min(queues, Comparator.comparingInt(this::getWeightedCount));
      Set<Job> jobs = waitingJobs.get(queue);
      int candidateCount =
          jobs.iterator().next().priority == AWAITED_PRIORITY
              ? 1
              : Math.min(jobs.size(), baseRunningCount);
      Job job = requireNonNull(Iterables.get(jobs, random.nextInt(candidateCount)));
      jobs.remove(job);
      // The route may have become known, or the shard may have split, while the job waited.
      if (job.findShard() == queue.shard()) {
        job.startCall();
      } else {
        job.enqueue();
      }
    }
  }

  private final class Job implements Timer {
    private final long position;
    private final long sequence = nextSequence++;
    private final Supplier<Timer> starter;
    private long priority;
    private long enqueueMillis;
    private long startMillis;
    private QueueId queue = new QueueId(UNKNOWN_SHARD, /* isStalled= */ false);
    private Timer call = Timer.NONE;
    private Timer sliceTimer = Timer.NONE;
    private boolean isRunning;
    private boolean isCancelled;

    Job(long position, long priority, Supplier<Timer> starter) {
      this.position = position;
      this.priority = priority;
      this.starter = starter;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      sliceTimer.cancel();
      if (isRunning) {
        // Only a finished job counts, because fewer new calls do not help a shard with no quorum.
        if (!queue.isStalled() && hasRecentOverload()) {
          context.environment().load().addJobWait(startMillis - enqueueMillis);
        }
        long runMillis = context.getMonotonicMillis() - startMillis;
        // A job that ends in its starter has sent nothing, so it shows no spare capacity.
        if (call != Timer.NONE) {
          resizeWindow(
              /* shouldGrow= */ !waitingJobs.isEmpty() && runMillis < CONGESTED_JOB_MILLIS);
        }
        stopCall();
      } else {
        waitingJobs.remove(queue, this);
      }
    }

    void enqueue() {
      enqueueMillis = context.getMonotonicMillis();
      queue = new QueueId(findShard(), queue.isStalled());
      waitingJobs.put(queue, this);
      scheduleDispatch();
    }

    void setPriority(long newPriority) {
      boolean wasWaiting = waitingJobs.remove(queue, this);
      priority = newPriority;
      if (wasWaiting) {
        waitingJobs.put(queue, this);
      }
    }

    long findShard() {
      ShardRoute route = context.routes().findRoute(position);
      return route == null ? UNKNOWN_SHARD : route.getShard();
    }

    void startCall() {
      isRunning = true;
      startMillis = context.getMonotonicMillis();
      runningQueues.add(queue);
      scheduleSliceEnd();
      call = starter.get();
      if (isCancelled) {
        call.cancel();
      }
    }

    private void scheduleSliceEnd() {
      sliceTimer = context.schedule(computeSliceMillis(), this::endTimeSlice);
    }

    private void endTimeSlice() {
      long runMillis = context.getMonotonicMillis() - startMillis;
      boolean isOverloaded = hasRecentOverload() && !context.isShardLost(position);
      if (isOverloaded && runMillis < maxSliceMillis) {
        scheduleSliceEnd();
        return;
      }
      resizeWindow(/* shouldGrow= */ false);
      runningQueues.remove(queue);
      boolean hasHadTurn = runMillis >= Math.max(MIN_FAIR_SLICE_MILLIS, maxSliceMillis);
      // Under overload every call is slow, and restarting it would add work (R11).
      queue = new QueueId(findShard(), queue.isStalled() || hasHadTurn || !isOverloaded);
      runningQueues.add(queue);
      boolean shouldYield =
          hasHadTurn
              || Iterables.any(
                  waitingJobs.keySet(), other -> getWeightedCount(other) < getWeightedCount(queue));
      if ((waitingJobs.isEmpty() || !shouldYield) && !isRedundant(this)) {
        scheduleSliceEnd();
        // A lost shard may have returned.
        scheduleDispatch();
      } else {
        context.countEvent("background_calls_preempted");
        // Stalled jobs take turns, because the oldest may never finish.
        priority = context.getMonotonicMillis();
        waitingJobs.put(queue, this);
        stopCall();
      }
    }

    private void stopCall() {
      isRunning = false;
      runningQueues.remove(queue);
      sliceTimer.cancel();
      call.cancel();
      scheduleDispatch();
    }
  }
}
