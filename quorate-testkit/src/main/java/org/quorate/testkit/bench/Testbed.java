package org.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.workload.ClientHost;
import org.quorate.testkit.workload.Dataset;
import org.quorate.testkit.workload.NodeControl;

/** The nodes, event loops and clock that a run uses. Its methods are called off the loops. */
public interface Testbed {
  /** Returns the event loops of the clients. */
  List<ClientHost> getClientHosts();

  /** Returns the nodes that the run may kill. */
  NodeControl getNodes();

  /** Returns the history's clock. May be called from any thread. */
  long getMicros();

  /** Waits until every node has joined and every shard has its target owners. */
  void waitUntilReady() throws IOException;

  /**
   * Writes the initial records straight into their owners' stores, or returns false if it cannot.
   */
  default boolean installRecords(Dataset dataset) {
    return false;
  }

  /** Waits until every share has reached the same step. */
  interface Barrier {
    /** Blocks until then. */
    void awaitShares() throws IOException;
  }

  /**
   * Restarts the nodes with {@code outcomes} in their stores, and returns the number of rows.
   *
   * @param statuses those of all running nodes
   * @param barrier passed just before the nodes stop
   */
  long installOutcomes(AgedOutcomes outcomes, List<StatusReply> statuses, Barrier barrier)
      throws IOException;

  /** Turns the profile's delay and loss on or off. They are off at first. */
  void setNetworkConditionsEnabled(boolean enabled) throws IOException;

  /** Lets time pass until {@code future}, which an event loop completes, has its result. */
  <T> T waitForResult(CompletableFuture<T> future) throws IOException;

  /** Returns counts that only grow, such as CPU time, by name. */
  Map<String, Long> readResourceCounts();

  /** Samples this machine's time now, and returns all samples so far; none if it is simulated. */
  default List<MachineLog.Sample> sampleMachine() {
    return List.of();
  }

  /** Returns the resident set size of each node, if there is one. */
  List<Long> readResidentBytes();

  /** Returns the size of the nodes' data directories, if they have any. */
  default long readDiskBytes() {
    return 0;
  }

  /** Passes the failures of later tasks to {@code handler}, on any thread, and keeps running. */
  default void tolerateFailures(Consumer<Throwable> handler) {}

  /** Describes each node that exited although the run did not kill it. */
  List<String> describeExitedNodes() throws IOException;

  /** Waits for {@code future}, and throws an I/O failure without its wrapper. */
  static <T> T joinFuture(CompletableFuture<T> future) throws IOException {
    try {
      return future.join();
    } catch (CompletionException exception) {
      Throwable cause = requireNonNull(exception.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfInstanceOf(cause, UncheckedIOException.class);
      throw exception;
    }
  }
}
