package org.quorate.node;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Paths;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.replica.StartLineage;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.OpenedStore;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.LeaveRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.transport.Authority;
import org.quorate.transport.BootstrapAddresses;
import org.quorate.transport.UdpEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of the state machine, from opening the store until a task throws or the node closes. */
final class NodeIncarnation {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeIncarnation.class);
  private static final long ADDRESS_POLL_MILLIS = 2_000;
  private static final Duration FINAL_SYNC_TIMEOUT = Duration.ofSeconds(2);
  private static final int BATCHES_PER_ROUND_TRIP = 16;
  private static final Duration MAX_BATCHING_INTERVAL = Duration.ofMillis(16);
  private static final long BATCHING_UPDATE_MILLIS = 2_000;

  /** With fewer messages between two updates, few would share a batch. */
  private static final int MIN_BUSY_MESSAGE_COUNT = 100;

  private final NodeRuntime runtime;
  private final OpenedStore store;
  private final ArchiveDirectory archive;
  private final HostAddresses hostAddresses;
  private final UdpEndpoint endpoint;
  private final Consumer<StatusReply.Builder> statusExtension;
  private final Predicate<LeaveRequest> leaveHandler;
  private final NodeStateMachine stateMachine;
  private final CloneGuard cloneGuard;
  private final FoundingPermitKeeper permitKeeper;
  private volatile Peer peer;
  private boolean isStopped;
  private int recentMessageCount;
  private long verifiedArrivalCount;
  private final RejectionLog rejections;

  private NodeIncarnation(
      NodeRuntime runtime,
      NodeConfig config,
      Invite invite,
      Consumer<StatusReply.Builder> statusExtension,
      Predicate<LeaveRequest> leaveHandler)
      throws IOException {
    this.runtime = runtime;
    this.leaveHandler = leaveHandler;
    rejections = new RejectionLog(runtime.getLoop());
    this.statusExtension = statusExtension;
    endpoint = runtime.openEndpoint(config, invite);
    store = runtime.openStore(invite, config.storeOptions);
    runtime.confirmIdentity(store);
    archive =
        new ArchiveDirectory(DataDirectory.getArchivePath(config.dataDirectory.toAbsolutePath()));
    hostAddresses = new HostAddresses(config, endpoint.getLocalPeer());
    peer = hostAddresses.createPolicy(hostAddresses.listLocalAddresses()).configured();
    if (!store.isAuthentic()) {
      LOGGER.warn(
          "The store in {} was copied, restored or rolled back, so this node rejoins its shards"
              + " through handoffs. If the whole network was moved or restored, stop the nodes and"
              + " run `quorate recover --data-directory DIR --generation N` on each, with one new random N.",
          config.dataDirectory);
    }
    String certifiedZone = invite.getPrincipal().zone();
    if (config.zone != null && !certifiedZone.isEmpty() && !certifiedZone.equals(config.zone)) {
      LOGGER.warn(
          "Ignoring zone {}, because this node's credential names zone {}",
          config.zone,
          certifiedZone);
    }
    NodeSettings settings =
        new NodeSettings(
            peer,
            runtime.readMachineId(),
            Strings.nullToEmpty(config.zone),
            IdScope.fromInvite(invite),
            invite.getGenesis(),
            new BootstrapAddresses(invite.getBootstrapAddresses()),
            store.isAuthentic(),
            new Authority(invite)::isAuthentic,
            archive,
            BackgroundCompiler.findLoader(runtime.getLoop()));
    Environment environment =
        new Environment(runtime.getLoop(), endpoint, new SecureRandom(), runtime.getCounters());
    long location = StoreLocation.computeHash(config.dataDirectory);
    long serialHash = StoreLocation.hashSerialNumbers(config.dataDirectory, Paths.get("/sys"));
    cloneGuard =
        runtime.callOnLoop(
            () ->
                new CloneGuard(
                    runtime.getLoop(),
                    store,
                    config.dataDirectory,
                    StartLineage.hasOtherLocation(store.getStorage(), location, serialHash)));
    stateMachine =
        runtime.callOnLoop(
            () -> {
              StoredGeneration.checkGeneration(store.getStorage(), invite, config.dataDirectory);
              StoredGeneration.recordGeneration(store.getStorage(), invite);
              StartLineage.recordLocation(store.getStorage(), location, serialHash);
              if (store.isSuspect()) {
                LOGGER.info(
                    "Another program has changed the files of the store in {}",
                    config.dataDirectory);
                StartLineage.suspectStarts(store.getStorage());
              }
              NodeStateMachine machine =
                  new NodeStateMachine(environment, store.getStorage(), settings);
              // One task, so the store becomes authentic in the batch that distrusts its replicas.
              cloneGuard.startUnlessCloned(
                  machine, () -> runtime.openClientEndpoint(config, invite));
              store.recordIdentity();
              return machine;
            });
    permitKeeper =
        new FoundingPermitKeeper(
            runtime,
            FoundingPermit.locatePermit(config.dataDirectory),
            stateMachine.getFoundingGate());
    runtime.getLoop().execute(this::pollAddresses);
    endpoint.start(this::dispatchMessage);
    runtime.getLoop().execute(this::adaptBatching);
  }

  /**
   * Opens the socket and the store, and starts the state machine.
   *
   * @param statusExtension adds to each status; called on the event loop
   * @param leaveHandler starts to leave, and returns true, if it accepts a request's secret
   */
  static NodeIncarnation start(
      DataDirectory directory,
      NodeConfig config,
      Invite invite,
      Consumer<StatusReply.Builder> statusExtension,
      Predicate<LeaveRequest> leaveHandler)
      throws IOException {
    NodeRuntime runtime = new NodeRuntime(directory);
    try {
      NodeIncarnation incarnation =
          new NodeIncarnation(runtime, config, invite, statusExtension, leaveHandler);
      RestoreNotifier.startNotices(directory, runtime, config, invite.getGeneration());
      // Last, so that a start that fails leaves the permit.
      incarnation.permitKeeper.start();
      return incarnation;
    } catch (IOException | RuntimeException | Error exception) {
      runtime.close();
      throw exception;
    }
  }

  Peer getPeer() {
    return peer;
  }

  Peer getBoundPeer() {
    return endpoint.getLocalPeer();
  }

  CompletableFuture<Throwable> getFailure() {
    return runtime.getFailure();
  }

  /** Returns the state machine's status with the store's warnings, or null if it has stopped. */
  @Nullable StatusReply readStatus() {
    try {
      return runtime.callOnLoop(this::buildStatus);
    } catch (RuntimeException exception) {
      LOGGER.debug("The state machine stopped before it reported its status", exception);
      return null;
    }
  }

  /** Asks whether another node can take a shard. Completes when the event loop is free. */
  CompletableFuture<Boolean> checkReplaceableRoles() {
    try {
      return runtime
          .getLoop()
          .submit(
              () ->
                  buildStatus().getRolesList().stream().anyMatch(StatusReply.Role::getReplaceable));
    } catch (RejectedExecutionException exception) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /** Returns {@link NodeStateMachine#isRepaired}, or false if the state machine has stopped. */
  boolean isRepaired() {
    try {
      return runtime.callOnLoop(stateMachine::isRepaired);
    } catch (RuntimeException exception) {
      LOGGER.debug("The state machine stopped before it reported its repair", exception);
      return false;
    }
  }

  /** Starts {@link NodeStateMachine#drain}. Has no effect if the state machine has stopped. */
  void startDrain(DrainMode mode, Runnable onDrained) {
    try {
      runtime.getLoop().execute(() -> stateMachine.drain(mode, onDrained));
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("The state machine stopped before it could drain", exception);
    }
  }

  /**
   * Makes the unsynced writes durable if the disk allows, and releases the socket and the store.
   */
  void stop() {
    try {
      if (!isStopped && !getFailure().isDone()) {
        runtime.commitWrites(store, () -> {}, FINAL_SYNC_TIMEOUT);
      }
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("Stopping without the final sync: {}", exception.toString());
    } finally {
      isStopped = true;
      runtime.close();
      permitKeeper.passPermitOn();
    }
  }

  /** Batches events only for a time that is negligible against the network's round trip. */
  private void adaptBatching() {
    if (recentMessageCount >= MIN_BUSY_MESSAGE_COUNT) {
      stateMachine.sampleRoundTrip();
    }
    recentMessageCount = 0;
    Duration roundTrip = Duration.ofMillis(stateMachine.getRoundTripMillis());
    runtime
        .getLoop()
        .setBatchingInterval(
            Comparators.min(roundTrip.dividedBy(BATCHES_PER_ROUND_TRIP), MAX_BATCHING_INTERVAL));
    runtime.getLoop().schedule(BATCHING_UPDATE_MILLIS, this::adaptBatching);
  }

  /** Throws once the node's own credential has ended, which stops the node for good. */
  private void checkOwnCredential() {
    CredentialRejection.Cause cause = stateMachine.getOwnRejection();
    if (cause != null) {
      throw Credentials.createError(endpoint.getLocalPrincipal(), cause);
    }
  }

  private void pollAddresses() {
    List<InetAddress> localAddresses = hostAddresses.listLocalAddresses();
    stateMachine.setAddressPolicy(hostAddresses.createPolicy(localAddresses));
    peer = stateMachine.getSelf();
    cloneGuard.recordAddress(peer);
    endpoint.setLocalAddresses(localAddresses, peer.address().getAddress());
    runtime.getLoop().schedule(ADDRESS_POLL_MILLIS, this::pollAddresses);
  }

  private StatusReply buildStatus() {
    StatusReply.Builder status =
        stateMachine.getStatus().toBuilder().addAllWarnings(store.getStorage().getWarnings());
    status.addAllWarnings(rejections.getWarnings()).addAllWarnings(archive.getWarnings());
    status.addAllWarnings(cloneGuard.getWarnings());
    Optional.ofNullable(endpoint.findVersionMismatch()).ifPresent(status::addWarnings);
    statusExtension.accept(status.addAllWarnings(hostAddresses.getWarnings()));
    return status.build();
  }

  /**
   * A process that has taken over the store may have committed what this one lacks. One check
   * covers all messages that have arrived before it.
   */
  private void verifyLockAfterArrival() {
    long arrivalCount = endpoint.getArrivalCount();
    if (arrivalCount != verifiedArrivalCount) {
      runtime.verifyDirectoryLock();
      verifiedArrivalCount = arrivalCount;
    }
  }

  private void dispatchMessage(Peer sender, Message message) {
    verifyLockAfterArrival();
    if ((message.hasStatusRequest() || message.hasLeaveRequest())
        && !stateMachine.admitCredential(sender, message)) {
      return;
    }
    recentMessageCount++;
    if (!sender.principal().isMember()
        && message.getStatusRequest().getKnownRolesCount() == 0
        && (message.hasStatusRequest()
            || (message.hasLeaveRequest() && leaveHandler.test(message.getLeaveRequest())))) {
      // The state machine's own answer would lack the warnings about the disk and about restarts.
      Message.Builder reply = Message.newBuilder().setRequestId(message.getRequestId());
      endpoint.send(sender, reply.setStatusReply(buildStatus()).build());
      return;
    }
    if (store.getStorage().isBacklogFull()) {
      // Outcomes, repairs and copies are not refused, and would fill the heap while a disk hangs.
      runtime.getCounters().increment("messages_dropped_disk_backlog");
      return;
    }
    try {
      stateMachine.handleMessage(sender, message);
      checkOwnCredential();
    } catch (IllegalArgumentException exception) {
      runtime.getCounters().increment("malformed_messages");
      rejections.reportRejection(sender, message, exception);
    }
  }
}
