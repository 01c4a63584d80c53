package org.quorate.testkit.bench;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.testkit.workload.ClientHost;

/** Runs tasks on the event loops of a testbed's clients, from the thread that drives the run. */
final class ClientLoops {
  private final Testbed testbed;
  private final List<ClientHost> hosts;

  ClientLoops(Testbed testbed, List<ClientHost> hosts) {
    this.testbed = testbed;
    this.hosts = hosts;
  }

  void waitUntil(long micros) throws IOException {
    CompletableFuture<Boolean> reached = new CompletableFuture<>();
    ClientHost host = hosts.get(0);
    long delayMillis = Math.max(0, (micros - testbed.getMicros()) / 1_000);
    host.execute(() -> host.getScheduler().schedule(delayMillis, () -> reached.complete(true)));
    testbed.waitForResult(reached);
  }

  <T> T runOnFirstLoop(Supplier<CompletableFuture<T>> phase) throws IOException {
    return testbed.waitForResult(startOnLoop(hosts.get(0), phase));
  }

  void runOnLoop(ClientHost host, Runnable task) throws IOException {
    testbed.waitForResult(CompletableFuture.runAsync(task, host::execute));
  }

  <T> T computeOnLoop(ClientHost host, Supplier<T> task) throws IOException {
    return testbed.waitForResult(CompletableFuture.supplyAsync(task, host::execute));
  }

  <T> T computeOnFirstLoop(Supplier<T> task) throws IOException {
    return computeOnLoop(hosts.get(0), task);
  }

  static <T> CompletableFuture<T> startOnLoop(
      ClientHost host, Supplier<CompletableFuture<T>> phase) {
    return CompletableFuture.completedFuture(phase).thenComposeAsync(Supplier::get, host::execute);
  }
}
