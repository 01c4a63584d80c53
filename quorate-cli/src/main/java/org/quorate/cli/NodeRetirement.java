package org.quorate.cli;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.client.OperatorCalls;
import org.quorate.client.QuorateClient;
import org.quorate.client.status.LeaveCheck;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.node.ControlFile;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.StatusReply;

/** Retires the running or stopped node of one data directory. */
final class NodeRetirement {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(8);

  /** How long after its start a node may still be finding its peers. */
  private static final Duration DISCOVERY_TIME = Duration.ofSeconds(5);

  private final Path directory;
  private final @Nullable String listenAddress;
  private final Duration timeout;
  private final boolean allowsLowerFaultTolerance;
  private final PrintWriter errors;
  private final long deadlineNanos;

  NodeRetirement(
      Path directory,
      @Nullable String listenAddress,
      Duration timeout,
      boolean allowsLowerFaultTolerance,
      PrintWriter errors) {
    this.directory = directory;
    this.listenAddress = listenAddress;
    this.timeout = timeout;
    this.allowsLowerFaultTolerance = allowsLowerFaultTolerance;
    this.errors = errors;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /**
   * Returns once the node is retired.
   *
   * @param machineStays whether the node is a sibling that leaves alone, and so shrinks no shard
   */
  void retireNode(boolean machineStays) throws IOException {
    if (!isRetired()) {
      String inviteText = DataDirectory.readText(directory, TextFile.INVITE);
      if (inviteText == null || DataDirectory.readText(directory, TextFile.IDENTITY) == null) {
        throw new IllegalArgumentException(directory + " is not the data directory of a node");
      }
      try (QuorateNode startedNode = machineStays ? null : startIfStopped()) {
        requestLeave(
            Invite.parse(inviteText), /* keepsRunning= */ startedNode == null, machineStays);
      }
    }
  }

  /**
   * For a sibling that leaves alone, waits until the first node of its machine can take its shards.
   *
   * @return whether the node is a sibling, and the first node of its machine stays
   */
  boolean waitForFirstNode() throws IOException {
    String machineId = isRetired() ? null : DataDirectory.readText(directory, TextFile.MACHINE);
    if (machineId == null) {
      return false;
    }
    Path firstDirectory = directory.toAbsolutePath().resolve("..").normalize();
    ControlFile control = ControlFile.readFile(firstDirectory);
    if (control == null
        || DataDirectory.isRetired(firstDirectory)
        || !machineId.equals(Long.toString(control.getLocalPeer().computePosition()))) {
      return false;
    }
    Peer firstNode = control.getLocalPeer();
    String advice =
        "a sibling leaves alone only while the node of %s runs and is eligible; nothing was changed. Run that node with its previous --nodes, and repeat this command"
            .formatted(firstDirectory);
    Invite invite =
        InviteOption.readInvite(firstDirectory.resolve("invite"))
            .withBootstrapAddresses(List.of(firstNode.formatAddress()));
    errors.println("Waiting for the node of " + firstDirectory + " to be eligible");
    try (QuorateClient connected = QuorateClient.connect(invite)) {
      OperatorCalls calls = connected.withTimeout(DISCOVERY_TIME).getOperatorCalls();
      while (true) {
        StatusReply first = calls.getNodeStatus(firstNode);
        if (first == null || isPastDeadline()) {
          throw new IOException(advice);
        }
        StatusReply sibling = calls.getNodeStatus(readControlFile().getLocalPeer());
        if (isRetired()) {
          return true;
        }
        if (first.getNode().getEligible() && sibling != null && hasSuccessor(sibling, firstNode)) {
          checkDirectoryIsInUse();
          return true;
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /** A copy's control file has the address and the secret of its running original. */
  private void checkDirectoryIsInUse() throws IOException {
    try {
      DataDirectory.lockDirectory(directory).close();
    } catch (DataDirectory.InUseException exception) {
      checkLockIsNotLinked();
      return;
    }
    if (!isRetired()) {
      throw createCopyError();
    }
  }

  /** A copy made of hard links shares the lock file of its original. */
  private void checkLockIsNotLinked() throws IOException {
    if (ControlFile.isCopied(directory)) {
      throw createCopyError();
    }
  }

  private IOException createCopyError() throws IOException {
    return new IOException(
        "%s is a copy: node %s runs in another directory; nothing was changed"
            .formatted(directory, readControlFile().getLocalPeer()));
  }

  /** A full list of eligible neighbors may omit {@code firstNode} because of its distance. */
  private static boolean hasSuccessor(StatusReply sibling, Peer firstNode) {
    return sibling.getNeighborsCount() >= PeerDirectory.LOOKUP_SIZE - 1
        || sibling.getNeighborsList().stream()
            .anyMatch(peer -> Peer.decode(peer).computePosition() == firstNode.computePosition());
  }

  /** Returns the node that this call has started, or null if another process runs it. */
  private @Nullable QuorateNode startIfStopped() throws IOException {
    NodeConfig.Builder config = NodeConfig.newBuilder().setDataDirectory(directory);
    ControlFile lastStart = ControlFile.readFile(directory);
    config.setZone(lastStart == null ? null : lastStart.zone());
    if (listenAddress != null) {
      config.setListenAddress(listenAddress);
    } else {
      ControlFile control = readControlFile();
      config.setListenAddress(control.listenAddress());
      if (!control.advertiseAddress().isEmpty()) {
        config.setAdvertiseAddress(control.advertiseAddress());
      }
    }
    try {
      QuorateNode node = QuorateNode.start(config.build());
      errors.println("Started the stopped node " + node.getAddress());
      return node;
    } catch (DataDirectory.InUseException exception) {
      checkLockIsNotLinked();
      return null;
    }
  }

  private void requestLeave(Invite invite, boolean keepsRunning, boolean machineStays)
      throws IOException {
    List<String> addresses = List.of(readControlFile().getLocalPeer().formatAddress());
    try (QuorateClient connected =
        QuorateClient.connect(invite.withBootstrapAddresses(addresses))) {
      QuorateClient client = connected.withTimeout(REQUEST_TIMEOUT);
      waitForOtherNode(client, invite.getGenesis().getEligibilityMillis());
      if (!machineStays) {
        waitForSubstitutes(connected.withTimeout(STATUS_TIMEOUT));
      }
      String remaining = "unknown, because the node does not answer";
      while (!isRetired()) {
        ControlFile control = readControlFile();
        StatusReply status =
            client
                .getOperatorCalls()
                .requestLeave(
                    control.getLocalPeer(),
                    control.leaveSecret(),
                    allowsLowerFaultTolerance && !machineStays);
        if (status != null && status.getRolesCount() > 0 && !remaining.equals(listShards(status))) {
          remaining = listShards(status);
          errors.println("Shards to hand off: " + remaining);
        }
        if (isPastDeadline() && !isRetired()) {
          throw new IOException(
              "the node has not left within %s ms. Remaining shards: %s. Nothing was lost: keep %s, check 'quorate status' and run this command again.%s"
                  .formatted(
                      timeout.toMillis(),
                      remaining,
                      directory,
                      keepsRunning
                          ? " Until it is restarted, the node keeps trying to leave."
                          : ""));
        }
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  /**
   * Waits for an eligible peer, which after a restart of all nodes takes {@code eligibilityMillis}.
   * Refuses, before the node is asked to leave, if it has neither such a peer nor a co-owner.
   */
  private void waitForOtherNode(QuorateClient client, long eligibilityMillis) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    boolean hasReportedWait = false;
    while (!isRetired()) {
      Peer peer = readControlFile().getLocalPeer();
      StatusReply status = client.getOperatorCalls().getNodeStatus(peer);
      if (status != null && (status.getNeighborsCount() > 0 || !holdsRecords(status))) {
        return;
      }
      if (status == null && isPastDeadline()) {
        throw new IOException(
            "node %s did not answer within %s ms; nothing was changed"
                .formatted(peer, timeout.toMillis()));
      }
      if (status != null
          && status.getRoutingEntryCount() > 0
          && !isPastDeadline()
          && stopwatch.elapsed(TimeUnit.MILLISECONDS) - DISCOVERY_TIME.toMillis()
              < eligibilityMillis) {
        if (!hasReportedWait) {
          hasReportedWait = true;
          errors.println(
              "Waiting for another node to become eligible, which takes up to "
                  + eligibilityMillis
                  + " ms");
        }
      } else if (status != null
          && (isPastDeadline() || status.getUptimeMillis() > DISCOVERY_TIME.toMillis())) {
        if (status.getRolesList().stream().anyMatch(role -> role.getActiveOwnerCount() > 1)) {
          return;
        }
        throw new IOException(
            "the last node of a network cannot leave, and node %s knows no other running node that may own shards (a new node may after %s ms); nothing was changed"
                .formatted(peer, eligibilityMillis));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /**
   * Waits for the running nodes that can take over the shards once they are eligible. Without such
   * nodes or the operator's consent, refuses before the node is asked to leave.
   */
  private void waitForSubstitutes(QuorateClient client) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    boolean hasReportedWait = false;
    while (!isRetired()) {
      NetworkStatus status = client.getNetworkStatus();
      long machineId = status.getNode(readControlFile().getLocalPeer()).getMachineId();
      Optional<String> loss = LeaveCheck.findLoss(status, machineId, NodeStatus::isEligible);
      if (loss.isEmpty()) {
        return;
      }
      if (!isPastDeadline()
          && LeaveCheck.findLoss(status, machineId, NodeStatus::isOrBecomesEligible).isEmpty()) {
        // A node can take seconds from the end of its delay until it is eligible.
        stopwatch.reset().start();
        if (!hasReportedWait) {
          hasReportedWait = true;
          errors.println(
              "Waiting for a running node to become eligible, so that it can replace this one");
        }
      } else if (isPastDeadline()
          || stopwatch.elapsed(TimeUnit.MILLISECONDS) > DISCOVERY_TIME.toMillis()) {
        if (LeaveCheck.isLastServer(status, machineId)) {
          throw new IOException(
              "the last node that is no volunteer cannot leave, because volunteers get no majority; nothing was changed");
        }
        if (allowsLowerFaultTolerance) {
          errors.println(
              "Lowering the fault tolerance, because " + TextForms.escapeText(loss.get()));
          return;
        }
        throw new IOException(
            "leaving would lower the fault tolerance, because %s; nothing was changed. Start a replacement and repeat this command, or pass --allow-lower-fault-tolerance"
                .formatted(TextForms.escapeText(loss.get())));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** A node without a role may still have the last copy of a shard. */
  private boolean holdsRecords(StatusReply status) {
    return status.getRolesCount() + status.getFormerRolesCount() + status.getOrphanedShardsCount()
            > 0
        || DataDirectory.hasDamagedData(directory);
  }

  private ControlFile readControlFile() throws IOException {
    ControlFile control = ControlFile.readFile(directory);
    if (control == null) {
      throw new IllegalArgumentException(
          "no node has run in " + directory + ", so its address is unknown; pass --listen");
    }
    return control;
  }

  private boolean isRetired() {
    return DataDirectory.isRetired(directory);
  }

  private boolean isPastDeadline() {
    return System.nanoTime() - deadlineNanos > 0;
  }

  private static String listShards(StatusReply status) {
    return status.getRolesList().stream()
        .map(role -> TextForms.formatShard(role.getConfiguration().getRoute().getShard()))
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
  }
}
