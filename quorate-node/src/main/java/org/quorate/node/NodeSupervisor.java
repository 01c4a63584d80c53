package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.Invite;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.storage.DamagedFileException;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.files.DirectoryLock.LostLockException;
import org.quorate.protocol.runtime.CorruptStoreException;
import org.quorate.protocol.wire.LeaveRequest;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.StatusReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an incarnation running. It replaces one that fails, after an exponential backoff, and sets
 * the store aside first if no part of it can be kept. Thread-safe.
 */
final class NodeSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final long MIN_BACKOFF_MILLIS = 100;

  /**
   * With the wait of a resumption, this is within the 30 s after a fault in which commits resume.
   * An incarnation that runs this long also resets the backoff.
   */
  private static final long MAX_BACKOFF_MILLIS = 10_000;

  private static final long DAMAGED_DATA_CHECK_MILLIS = 2_000;

  private final DataDirectory directory;
  private final NodeConfig config;
  private final Invite invite;
  private final CountDownLatch stopRequested = new CountDownLatch(1);

  /** Released when the current incarnation fails, or a pause or a stop is requested. */
  private final Semaphore wakeUps = new Semaphore(0);

  private final Thread thread = new Thread(this::superviseIncarnations, "quorate-supervisor");

  /** The latest incarnation, which may have failed. */
  private volatile NodeIncarnation incarnation;

  private final String leaveSecret = UUID.randomUUID().toString();

  private final CompletableFuture<Void> retirement = new CompletableFuture<>();
  private volatile boolean hasLeft;

  /** A request to stop the incarnation until {@code resumed} completes. */
  record Pause(
      CompletableFuture<Void> drainEnded,
      CompletableFuture<Void> stopped,
      CompletableFuture<Void> resumed) {
    Pause() {
      this(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    }
  }

  private final AtomicReference<@Nullable Pause> pause = new AtomicReference<>();
  private final AtomicLong restartCount = new AtomicLong();
  private volatile @Nullable String failureWarning;
  private volatile @Nullable String corruptionWarning;

  /** Why the store has to be set aside before the next start. Used by the starting thread. */
  private @Nullable CorruptStoreException pendingCorruption;

  /** Applied to every later incarnation. Guarded by this. */
  private Consumer<NodeIncarnation> drainRequest = unused -> {};

  /** The modes that were requested. Guarded by this. */
  private final Set<DrainMode> drainModes = new HashSet<>();

  /** Starts the first incarnation, and owns {@code directory} once it has returned. */
  NodeSupervisor(DataDirectory directory, NodeConfig config, Invite invite) throws IOException {
    this.directory = directory;
    this.config = config;
    this.invite = invite;
    incarnation = startIncarnation();
  }

  static long computeNextBackoffMillis(long backoffMillis) {
    return Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }

  void startSupervising() {
    thread.setDaemon(true);
    thread.start();
  }

  List<String> formatInviteAddresses() {
    return config.formatInviteAddresses(getPeer());
  }

  Peer getPeer() {
    return incarnation.getPeer();
  }

  StatusReply getStatus() {
    StatusReply running = incarnation.readStatus();
    if (running != null) {
      return running;
    }
    StatusReply.Builder status =
        StatusReply.newBuilder()
            .setRelease(Release.VERSION)
            .setWireVersion(Release.WIRE_VERSION)
            .setNode(PeerInfo.newBuilder().setPeer(getPeer().encode()))
            .addWarnings(pause.get() == null ? "The node is not running." : "The node is paused.");
    describeRestarts(status);
    return status.build();
  }

  CompletableFuture<Boolean> checkReplaceableRoles() {
    return incarnation.checkReplaceableRoles();
  }

  ControlFile createControlFile() {
    return new ControlFile(
        NodeConfig.formatAddress(config.listenAddress),
        String.join(",", config.formatAdvertiseAddresses(0)),
        incarnation.getBoundPeer(),
        leaveSecret,
        config.zone);
  }

  /** Drains the current incarnation, and each later one. Ignores a repeat with the same mode. */
  synchronized void startDrain(DrainMode mode, Runnable onDrained) {
    if (drainModes.add(mode)) {
      Consumer<NodeIncarnation> request = target -> target.startDrain(mode, onDrained);
      drainRequest = drainRequest.andThen(request);
      request.accept(incarnation);
    }
  }

  /** Hands off every shard, and then stops the node, deletes its records and marks it retired. */
  void startLeaving(boolean allowsLowerFaultTolerance) {
    startDrain(
        allowsLowerFaultTolerance ? DrainMode.LEAVE_UNCONDITIONALLY : DrainMode.LEAVE,
        () -> {
          hasLeft = true;
          requestStop();
        });
  }

  /** Returns whether this node was asked to leave at the cost of fault tolerance. */
  synchronized boolean isLeavingUnconditionally() {
    return drainModes.contains(DrainMode.LEAVE_UNCONDITIONALLY);
  }

  /** Completes once the node is retired, and is cancelled if it stops before. */
  CompletableFuture<Void> getRetirement() {
    return retirement;
  }

  /** Drains the current incarnation for a pause, which {@link #resumeNode} can end from now on. */
  Pause startPause(Runnable onDrained) {
    Pause request =
        requireNonNull(pause.updateAndGet(current -> current == null ? new Pause() : current));
    var unused = request.resumed().thenRun(onDrained);
    incarnation.startDrain(DrainMode.QUIT, onDrained);
    return request;
  }

  /**
   * Stops the incarnation until {@code request} is resumed. The result completes after the stop,
   * which waits for the disk operations in progress. Idempotent.
   */
  CompletableFuture<?> pauseNode(Pause request) {
    if (request.drainEnded().complete(null)) {
      wakeUps.release();
    }
    return CompletableFuture.anyOf(
        request.stopped(), request.resumed(), retirement.exceptionally(error -> null));
  }

  void resumeNode() {
    Pause request = pause.getAndSet(null);
    if (request != null) {
      request.resumed().complete(null);
    }
  }

  /** Stops the node, unlocks the directory and waits for both. Idempotent. */
  void stop() {
    requestStop();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private void requestStop() {
    stopRequested.countDown();
    resumeNode();
    wakeUps.release();
  }

  private void retireDirectory() {
    try {
      directory.deleteStores();
      directory.writeText(TextFile.RETIRED, Instant.now().toString());
      retirement.complete(null);
    } catch (IOException | UncheckedIOException | LostLockException exception) {
      retirement.completeExceptionally(exception);
    }
  }

  /** Damaged files may hold values that are deleted later, so a repaired owner keeps none. */
  private void deleteDamagedDataIfRepaired() {
    if (!incarnation.isRepaired()) {
      return;
    }
    try {
      directory.deleteDamagedData();
      corruptionWarning = null;
      LOGGER.info("The store is repaired; deleted the damaged files in {}", directory.getPath());
    } catch (IOException | UncheckedIOException | LostLockException exception) {
      corruptionWarning = "Cannot delete the damaged files: " + exception + ".";
    }
  }

  private boolean handleLeaveRequest(LeaveRequest request) {
    boolean isAuthorized =
        MessageDigest.isEqual(request.getSecret().getBytes(UTF_8), leaveSecret.getBytes(UTF_8));
    if (isAuthorized) {
      startLeaving(request.getAllowsLowerFaultTolerance());
    }
    return isAuthorized;
  }

  private void describeRestarts(StatusReply.Builder status) {
    status.putCounters("node_restarts", restartCount.get());
    Stream.of(failureWarning, corruptionWarning)
        .filter(Objects::nonNull)
        .forEach(status::addWarnings);
    if (directory.hasDamagedData()) {
      status.addWarnings(
          "The remains of a damaged store are kept in "
              + directory.getPath()
              + " until co-owners have repaired this node. With one owner, or after a revival,"
              + " remove damaged-* and store/damaged-pages yourself.");
    }
  }

  private void superviseIncarnations() {
    try (DataDirectory unused = directory) {
      long backoffMillis = MIN_BACKOFF_MILLIS;
      while (true) {
        long startNanos = System.nanoTime();
        Throwable failure = awaitFailure();
        if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= MAX_BACKOFF_MILLIS) {
          backoffMillis = MIN_BACKOFF_MILLIS;
        }
        while (failure != null) {
          if (failure instanceof CredentialException || failure instanceof LostLockException) {
            LOGGER.error("Node {} stops: {}", getPeer(), failure.getMessage());
            failureWarning = "The node has stopped: " + failure.getMessage() + ".";
            retirement.completeExceptionally(failure);
            stopRequested.countDown();
            break;
          }
          LOGGER.error("Node {} failed and restarts in {} ms", getPeer(), backoffMillis, failure);
          failureWarning = "The node was restarted after a failure: " + failure + ".";
          var unusedWakeUp =
              Uninterruptibles.tryAcquireUninterruptibly(
                  wakeUps, backoffMillis, TimeUnit.MILLISECONDS);
          backoffMillis = computeNextBackoffMillis(backoffMillis);
          failure = servePause();
          restartCount.addAndGet(failure == null ? 1 : 0);
        }
        if (stopRequested.getCount() == 0) {
          incarnation.stop();
          if (hasLeft) {
            retireDirectory();
          }
          retirement.cancel(/* mayInterruptIfRunning= */ false);
          return;
        }
      }
    } catch (IOException exception) {
      LOGGER.warn("Cannot unlock data directory {}", directory.getPath(), exception);
    }
  }

  /**
   * Returns the exception that stopped the incarnation, or null after a pause or a stop request.
   */
  private @Nullable Throwable awaitFailure() {
    CompletableFuture<Throwable> failure = incarnation.getFailure();
    var unused = failure.thenRun(wakeUps::release);
    boolean isAwake = false;
    while (!isAwake && directory.hasDamagedData()) {
      isAwake =
          Uninterruptibles.tryAcquireUninterruptibly(
              wakeUps, DAMAGED_DATA_CHECK_MILLIS, TimeUnit.MILLISECONDS);
      deleteDamagedDataIfRepaired();
    }
    if (!isAwake) {
      wakeUps.acquireUninterruptibly();
    }
    if (!failure.isDone()) {
      return servePause();
    }
    incarnation.stop();
    // Opening the store finds the extent of damage to a file, but no value that fails to parse.
    if (failure.join() instanceof CorruptStoreException corruption
        && !(corruption instanceof DamagedFileException)) {
      pendingCorruption = corruption;
    }
    return failure.join();
  }

  /** Restarts the node after any pause. Returns null, or the exception that prevented the start. */
  private @Nullable Throwable servePause() {
    Pause request = pause.get();
    if (stopRequested.getCount() == 0) {
      return null;
    }
    // Even a pause that has already ended has started a drain, which only a new incarnation ends.
    incarnation.stop();
    if (request != null) {
      request.stopped().complete(null);
      request.resumed().join();
    }
    return stopRequested.getCount() == 0 ? null : restartIncarnation();
  }

  /** Returns null, or the exception that prevented the start. */
  private @Nullable Throwable restartIncarnation() {
    try {
      NodeIncarnation next = startIncarnation();
      synchronized (this) {
        incarnation = next;
        drainRequest.accept(next);
      }
      return null;
    } catch (IOException | RuntimeException | Error exception) {
      return exception;
    }
  }

  private NodeIncarnation startIncarnation() throws IOException {
    if (pendingCorruption == null) {
      try {
        return NodeIncarnation.start(
            directory, config, invite, this::describeRestarts, this::handleLeaveRequest);
      } catch (DamagedFileException exception) {
        // One failed read shows this too. The next opening finds whether the damage is real.
        throw new IOException(exception.getMessage(), exception);
      } catch (CorruptStoreException exception) {
        pendingCorruption = exception;
      }
    }
    Path copy = directory.quarantineStore();
    String warning =
        "The store was corrupt ("
            + pendingCorruption.getMessage()
            + ") and was moved to "
            + copy
            + "; the node continues with an empty store.";
    LOGGER.error(warning);
    corruptionWarning = warning;
    pendingCorruption = null;
    return NodeIncarnation.start(
        directory, config, invite, this::describeRestarts, this::handleLeaveRequest);
  }
}
