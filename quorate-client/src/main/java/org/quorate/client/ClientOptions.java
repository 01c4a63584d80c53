package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.InetAddress;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link RecordClient}. Start from {@link #DEFAULT} and use the {@code with} methods.
 *
 * @param timeout how long one call may take, from 1 ms to 1 day; 20 s by default
 * @param maxAsyncCallCount how many asynchronous calls may be in flight; 256 by default
 * @param stateDirectory where the outbox and the route cache are kept, or null for neither
 * @param usesOutbox whether a state directory has an outbox, which only one client may use at a
 *     time; true by default
 * @param localAddress the IP address that the socket binds, or null for every address
 * @param timingListener see {@link #withTimingListener}; null by default
 * @param usesStagedCommits see {@link #withStagedCommits}; true by default
 * @param temporaryDirectory where imports and exports buffer records; {@code java.io.tmpdir} by
 *     default
 */
public record ClientOptions(
    Duration timeout,
    int maxAsyncCallCount,
    @Nullable Path stateDirectory,
    boolean usesOutbox,
    @Nullable InetAddress localAddress,
    @Nullable Consumer<TransactionTimings> timingListener,
    boolean usesStagedCommits,
    Path temporaryDirectory) {
  /** The options of {@link QuorateClient#connect(org.quorate.api.Invite)}. */
  public static final ClientOptions DEFAULT =
      new ClientOptions(
          Duration.ofSeconds(20),
          256,
          null,
          true,
          null,
          null,
          true,
          Paths.get(System.getProperty("java.io.tmpdir")));

  /**
   * Validates the options.
   *
   * @throws IllegalArgumentException if a value is out of range
   */
  public ClientOptions {
    checkArgument(
        timeout.compareTo(Duration.ofDays(1)) <= 0 && timeout.toMillis() > 0,
        "timeout must be between 1 ms and 1 day, got %s",
        timeout);
    checkArgument(
        maxAsyncCallCount > 0, "maxAsyncCallCount must be positive, got %s", maxAsyncCallCount);
  }

  /** Returns a copy with another timeout. */
  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /** Returns a copy with another limit on asynchronous calls. */
  public ClientOptions withMaxAsyncCallCount(int maxAsyncCallCount) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /** Returns a copy that keeps its state in {@code stateDirectory}, which is created if needed. */
  public ClientOptions withStateDirectory(Path stateDirectory) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /**
   * Returns a copy that passes the timings of each transaction call to {@code timingListener},
   * before the call returns. It may run on several threads at once. Its exceptions are only logged.
   */
  public ClientOptions withTimingListener(@Nullable Consumer<TransactionTimings> timingListener) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /** Returns a copy whose imports and exports buffer records in {@code temporaryDirectory}. */
  public ClientOptions withTemporaryDirectory(Path temporaryDirectory) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /** Returns a copy with or without the outbox. */
  public ClientOptions withOutbox(boolean usesOutbox) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /**
   * Returns a copy with or without staged commits. Without them a commit takes half a round trip
   * longer, but its records never wait for another record's shard that has lost its quorum, and a
   * revival can keep it although no owner has learned its outcome. A gateway has its own setting.
   */
  public ClientOptions withStagedCommits(boolean usesStagedCommits) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }

  /**
   * Returns a copy that sends only from {@code localAddress}, or from any address if it is null.
   */
  public ClientOptions withLocalAddress(@Nullable InetAddress localAddress) {
    return new ClientOptions(
        timeout,
        maxAsyncCallCount,
        stateDirectory,
        usesOutbox,
        localAddress,
        timingListener,
        usesStagedCommits,
        temporaryDirectory);
  }
}
