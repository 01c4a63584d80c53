package org.quorate.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.testkit.simulation.network.SimulatedEndpoint;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

/** What nodes and clients have in common: a host that runs at most one process at a time. */
public abstract sealed class SimulatedPeer permits SimulatedNode, SimulatedClient {
  private static final long MAX_MONOTONIC_ORIGIN_MILLIS = 1_000_000_000;

  final SimulatedCluster cluster;
  private final SimulatedHost host;
  private final Counters counters = new Counters();
  private @Nullable SimulatedProcess process;

  SimulatedPeer(SimulatedCluster cluster, SimulatedHost host) {
    this.cluster = cluster;
    this.host = host;
  }

  /** Returns the machine. */
  public final SimulatedHost getHost() {
    return host;
  }

  /** Returns the counters of all processes that have run on the host. */
  public final Counters getCounters() {
    return counters;
  }

  /** Returns whether a process exists, paused or not. */
  public final boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Returns whether a process exists and is paused. */
  public final boolean isPaused() {
    return isRunning() && getProcess().isPaused();
  }

  /** Returns whether the task that is running keeps the process busy beyond the target delay. */
  public final boolean isInLongTask() {
    return getProcess().getBusyMicros() > LoadMonitor.TARGET_DELAY_MILLIS * 1_000;
  }

  /** Keeps the event loop busy for {@code duration}, as another program's load would. */
  public final void chargeCpuTime(Duration duration) {
    execute(() -> getProcess().chargeCpuTime(duration.toNanos() / 1_000));
  }

  /** Runs {@code task} on the process's event loop. Use it for every call into a state machine. */
  public final void execute(Runnable task) {
    getProcess().execute(task);
  }

  /** Stops the process as SIGSTOP does. */
  public final void pause() {
    logEvent("pauses");
    getProcess().pause();
  }

  /** Suspends the client as a sleeping device does: its monotonic clock stops. */
  public final void sleepFor(Duration duration) {
    logEvent("sleeps for " + duration);
    getProcess().sleepFor(duration.toMillis());
  }

  /** Like {@link #sleepFor}, until {@link #resume}. */
  public final void startSleep() {
    logEvent("sleeps");
    getProcess().startSleep();
  }

  /** Continues a paused process. */
  public final void resume() {
    if (isPaused()) {
      logEvent("resumes");
      getProcess().resume();
    }
  }

  /** Sets the error of the host's wall clock. */
  public final void setClockOffset(Duration offset) {
    logEvent("has a clock error of " + offset);
    host.setClockOffset(offset);
  }

  @Override
  public final String toString() {
    return host.toString();
  }

  final SimulatedProcess getProcess() {
    return requireNonNull(process, () -> this + " has never started");
  }

  final void logEvent(String description) {
    cluster.logEvent(this + " " + description);
  }

  /** Starts a process whose messages go to the state machine that {@code factory} creates. */
  final <T extends MessageHandler> T startProcess(Function<Environment, T> factory) {
    checkState(!isRunning(), "%s is already running", this);
    Random random = cluster.createRandom();
    long originMillis = random.nextBoolean() ? 0 : random.nextLong(MAX_MONOTONIC_ORIGIN_MILLIS);
    process = new SimulatedProcess(cluster.getQueue(), host::getWallClockMillis, originMillis);
    process.setCpuSlowdown(host::getCpuSlowdown);
    SimulatedEndpoint endpoint = cluster.createEndpoint(host, process, counters);
    Random idRandom = new Random(random.nextLong());
    T handler =
        factory.apply(
            new Environment(
                process, endpoint, random, idRandom, counters, new LoadMonitor(process)));
    endpoint.listen(handler);
    return handler;
  }
}
