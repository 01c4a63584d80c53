package org.quorate.node.owner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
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
 * backlog of an unavailable shard cannot starve the others.
 */
public final class JobWindow {
  /** Restarting a call resets its backoff, so a job within its queue's part runs this long. */
  private static final long MIN_FAIR_SLICE_MILLIS = 10_000;

  /** What a job would replace may only be waiting in this many queues like this node's (R11). */
  private static final int HOP_COUNT = 3;

  // The queues of jobs whose route is unknown. A first time slice normally finds the route.
  private static final long FIRST_SLICE_QUEUE = -1;
  private static final long UNROUTABLE_QUEUE = -2;

  private final PeerContext context;
  private final int maxRunningCount;
  private final long timeSliceMillis;
  private final ListMultimap<Long, Job> waitingJobs =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Multiset<Long> runningQueues = HashMultiset.create();
  private final CoalescedTask dispatch;

  /**
   * Creates an empty window.
   *
   * @param timeSliceMillis after this time a job yields to waiting ones and is started again later,
   *     so that calls to an unavailable shard cannot fill the window for good
   */
  public JobWindow(PeerContext context, int maxRunningCount, long timeSliceMillis) {
    this.context = context;
    this.dispatch = new CoalescedTask(context.environment().scheduler(), 0, this::dispatchJobs);
    this.maxRunningCount = maxRunningCount;
    this.timeSliceMillis = timeSliceMillis;
  }

  /**
   * Runs {@code starter} in a later task, once there is room.
   *
   * @param position the position of the key that the call goes to
   * @param starter starts the call and returns a handle that stops it
   * @return a handle that ends the job; cancel it when the call has finished, too
   */
  public Timer submitJob(long position, Supplier<Timer> starter) {
    Job job = new Job(position, starter);
    long delayMillis = HOP_COUNT * context.environment().load().getDelayMillis();
    job.sliceTimer = context.schedule(delayMillis, job::enqueue);
    return job;
  }

  private boolean hasRoom() {
    return runningQueues.size() < context.environment().load().scaleBudget(maxRunningCount);
  }

  private void scheduleDispatch() {
    dispatch.scheduleIf(!waitingJobs.isEmpty() && hasRoom());
  }

  /**
   * Starts one of the oldest jobs, as those are nearest to the deadline of promise 4. Co-owners
   * have the same backlog, so in strict order they would all contend for one job.
   */
  private void dispatchJobs() {
    while (!waitingJobs.isEmpty() && hasRoom()) {
      Random random = context.environment().random();
      List<Long> queues = new ArrayList<>(waitingJobs.keySet());
      Collections.shuffle(queues, random);
      long queue = Collections.min(queues, Comparator.comparingInt(runningQueues::count));
      List<Job> jobs = waitingJobs.get(queue);
      Job job = jobs.remove(random.nextInt(Math.min(jobs.size(), maxRunningCount)));
      // The route may have become known, or the shard may have split, while the job waited.
      long currentQueue = job.findQueue(queue);
      if (currentQueue == queue) {
        job.startCall(queue);
      } else {
        waitingJobs.put(currentQueue, job);
      }
    }
  }

  private final class Job implements Timer {
    private final long position;
    private final Supplier<Timer> starter;
    private long startMillis;
    private long runningQueue;
    private Timer call = Timer.NONE;
    private Timer sliceTimer = Timer.NONE;
    private boolean isRunning;
    private boolean isCancelled;

    Job(long position, Supplier<Timer> starter) {
      this.position = position;
      this.starter = starter;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      sliceTimer.cancel();
      stopCall();
    }

    void enqueue() {
      waitingJobs.put(findQueue(FIRST_SLICE_QUEUE), this);
      scheduleDispatch();
    }

    long findQueue(long queueWithoutRoute) {
      ShardRoute route = context.routes().findRoute(position);
      return route == null ? queueWithoutRoute : route.getShard();
    }

    void startCall(long queue) {
      if (isCancelled) {
        return;
      }
      isRunning = true;
      startMillis = context.getMonotonicMillis();
      runningQueue = queue;
      runningQueues.add(queue);
      sliceTimer = context.schedule(timeSliceMillis, this::endTimeSlice);
      call = starter.get();
      if (isCancelled) {
        call.cancel();
      }
    }

    private void endTimeSlice() {
      long queue = findQueue(UNROUTABLE_QUEUE);
      int runningCount = runningQueues.count(runningQueue);
      boolean shouldYield =
          queue != runningQueue
              || context.getMonotonicMillis() - startMillis >= MIN_FAIR_SLICE_MILLIS
              || Iterables.any(
                  waitingJobs.keySet(), other -> runningQueues.count(other) < runningCount);
      if (waitingJobs.isEmpty() || !shouldYield) {
        sliceTimer = context.schedule(timeSliceMillis, this::endTimeSlice);
      } else {
        context.countEvent("background_calls_preempted");
        waitingJobs.put(queue, this);
        stopCall();
      }
    }

    private void stopCall() {
      if (isRunning) {
        isRunning = false;
        runningQueues.remove(runningQueue);
        sliceTimer.cancel();
        call.cancel();
        scheduleDispatch();
      }
    }
  }
}
