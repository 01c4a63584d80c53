package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ExportSummary;
import org.quorate.api.Invite;
import org.quorate.api.NodeAddress;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.SqliteEngine;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Peer;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.bulk.ExportOrigin;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Revocation;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.transport.ExportedRevocations;
import org.slf4j.LoggerFactory;

/**
 * A storage peer that runs inside this process. Thread-safe.
 *
 * <pre>{@code
 * Invite invite = QuorateNode.createNetwork(config);   // Once, on the first node only.
 * try (QuorateNode node = QuorateNode.start(config)) {
 *   node.awaitTermination();
 * }
 * }</pre>
 *
 * <p>A node runs until {@link #close}, on daemon threads, and recovers by itself. It retries writes
 * to a full or failing disk, and acknowledges nothing meanwhile. It keeps the intact rows of a
 * damaged store, and its co-owners replace the others. After any other internal error it restarts
 * from its store, with backoff. {@link #getStatus} reports each case.
 */
public final class QuorateNode implements AutoCloseable {
  static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(30);

  private static final long SHUTDOWN_POLL_MILLIS = 100;
  private static final Duration PAUSE_STOP_TIMEOUT = Duration.ofMillis(4_500);

  private final NodeSupervisor supervisor;
  private final Invite invite;

  /** The first node of this node's machine, or null unless {@link #startSibling} started it. */
  private final @Nullable QuorateNode firstNode;

  /** Completes with true once the node holds no shard, or with false when it is closed. */
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  private QuorateNode(NodeSupervisor supervisor, Invite invite, @Nullable QuorateNode firstNode) {
    this.firstNode = firstNode;

    this.supervisor = supervisor;
    this.invite = invite;
    var unused = supervisor.getRetirement().thenRun(() -> drained.complete(true));
  }

  /** Like the other overload, with {@link Invite#DEFAULT_GENESIS}. */
  public static Invite createNetwork(NodeConfig config) throws IOException {
    return createNetwork(config, Invite.DEFAULT_GENESIS);
  }

  /**
   * Like {@link #createNetwork(NodeConfig)}, for a network that serves requests with one node. That
   * node holds the only copy until two more have joined.
   */
  public static Invite createSingleNodeNetwork(NodeConfig config) throws IOException {
    return createNetwork(config, Invite.DEFAULT_GENESIS.toBuilder().setSingleNode(true).build());
  }

  /**
   * Creates a network whose only node is the one in the data directory, and returns its invite. The
   * node is not started; {@link #start} it with the same {@code config}. The network serves
   * requests once it has three nodes, unless {@code genesis} makes it a single-node network. See
   * {@link #permitFounding} for a crash or a reboot before then.
   *
   * @param genesis the parameters that are fixed for the life of the network
   * @throws IllegalArgumentException if {@code config} has an invite, {@code genesis} is invalid,
   *     or the data directory already has a store or an invite
   * @throws IOException if the directory is in use or inaccessible, or the listen address is in use
   */
  public static Invite createNetwork(NodeConfig config, Genesis genesis) throws IOException {
    return createFirstNode(
        config,
        Invite.create(List.of(), genesis),
        /* replacedInvite= */ null,
        (storage, self) ->
            NodeStateMachine.createNetwork(storage, self, genesis, new SecureRandom()));
  }

  /**
   * Like {@link #createNetwork(NodeConfig)}, for a new generation of the network of {@code
   * fullInvite}. It has the same ID, secret and genesis parameters, so every credential stays valid
   * unless {@code exports} revoke it. It serves no application until {@code quorate import} of a
   * full export has finished, or {@code quorate recover --open} has run. For 30 days, the node
   * keeps the nodes at the addresses of {@code fullInvite} from resuming a shard that has lost its
   * quorum.
   *
   * @param exports a full export of that network, and any later ones
   * @param highestVersion the highest version below 2^60 in {@code exports}. If their network had
   *     no partitions, the restored one gains them, and all its versions rise above this one
   * @throws IllegalArgumentException also if {@code fullInvite} is a member's or a node's, or an
   *     export is of another network or has a revocation with a wrong signature
   */
  public static Invite restoreNetwork(
      NodeConfig config, Invite fullInvite, List<ExportSummary> exports, long highestVersion)
      throws IOException {
    Invite invite = RestoredInvite.createInvite(fullInvite, exports);
    checkArgument(
        highestVersion >= 0 && highestVersion < VersionFloors.MIN_IGNORED_VERSION,
        "highestVersion must be in [0, 2^60), got %s",
        highestVersion);
    // A tombstone of the other layout may be a key's in a partition, whose position is unknown.
    long versionFloor =
        ExportOrigin.findLayout(exports) == KeyLayout.PARTITIONED
            ? 0
            : VersionFloors.computeFloor(highestVersion, exports.get(0).timestamp());
    long exportMillis = Collections.max(Lists.transform(exports, ExportSummary::timestamp)) / 1_000;
    Set<Revocation> revocations = ExportedRevocations.selectAuthentic(fullInvite, exports);
    return createFirstNode(
        config,
        invite,
        fullInvite,
        (storage, self) ->
            NodeStateMachine.restoreNetwork(
                storage,
                self,
                invite.getGenesis(),
                new SecureRandom(),
                versionFloor,
                exportMillis,
                revocations));
  }

  private static Invite createFirstNode(
      NodeConfig config,
      Invite invite,
      @Nullable Invite replacedInvite,
      BiConsumer<Storage, Peer> storeInitializer)
      throws IOException {
    checkArgument(config.invite == null, "a new network has no invite yet, but the config has one");
    try (DataDirectory directory =
            DataDirectory.lockDirectory(config.dataDirectory, config.storeOptions.engine());
        NodeRuntime runtime = new NodeRuntime(directory)) {
      if (isCreationUnfinished(directory)) {
        directory.deleteStores();
      }
      checkArgument(
          !directory.hasStore() && directory.readText(TextFile.INVITE) == null,
          "data directory %s already belongs to a network; use an empty directory",
          directory.getPath());
      HostAddresses host =
          new HostAddresses(config, runtime.openEndpoint(config, invite).getLocalPeer());
      Peer self = host.createPolicy(host.listLocalAddresses()).configured();
      List<String> addresses =
          config.advertiseAddresses.isEmpty()
              ? Lists.transform(
                  host.listLocalAddresses(),
                  ip ->
                      NodeConfig.formatAddress(new InetSocketAddress(ip, self.address().getPort())))
              : config.formatInviteAddresses(self);
      Invite addressedInvite = addBootstrapAddresses(invite, addresses);
      directory.writeText(TextFile.PENDING_INVITE, addressedInvite.encode());
      OpenedStore store = runtime.openStore(invite, config.storeOptions);
      runtime.confirmIdentity(store);
      runtime.commitWrites(
          store,
          () -> {
            storeInitializer.accept(store.getStorage(), self);
            StoredGeneration.recordGeneration(store.getStorage(), invite);
            store.recordIdentity();
          },
          COMMIT_TIMEOUT);
      if (replacedInvite != null) {
        RestoreNotifier.recordRestore(directory, replacedInvite);
      }
      if (!invite.getGenesis().getSingleNode()) {
        FoundingPermit.locatePermit(directory.getPath()).writePermit();
      }
      // Last, so that an interrupted creation leaves no invite to a network without a shard.
      directory.moveText(TextFile.PENDING_INVITE, TextFile.INVITE);
      return addressedInvite;
    }
  }

  /**
   * Lets the first node found its network after a crash or a reboot that preceded three owners.
   * Until then the node waits, because it cannot tell those from a restored snapshot. It may be
   * running. Call this only if the network has never had three owners, and never at every start: a
   * restored node would found a second network, which stops the first when they meet.
   *
   * @throws IllegalArgumentException if {@code dataDirectory} has no store
   */
  public static void permitFounding(Path dataDirectory) throws IOException {
    checkArgument(
        DataDirectory.hasStore(dataDirectory),
        "%s is no data directory of a node, because it has no store",
        dataDirectory);
    FoundingPermit.locatePermit(dataDirectory).writePermit();
  }

  /**
   * Starts a node of an existing network; it never creates one. Returns once the store is verified
   * and the socket is bound. The node joins and takes over shards in the background.
   *
   * @throws IllegalArgumentException if neither {@code config} nor the data directory has an
   *     invite, or the directory belongs to another network than the invite in {@code config}, or
   *     its store to another generation than the invite that applies
   * @throws IOException if the directory is in use or inaccessible, its store has an unsupported
   *     format, or the listen address is in use
   */
  public static QuorateNode start(NodeConfig config) throws IOException {
    return startNode(config, /* firstNode= */ null);
  }

  private static QuorateNode startNode(NodeConfig config, @Nullable QuorateNode firstNode)
      throws IOException {
    DataDirectory directory =
        DataDirectory.lockDirectory(config.dataDirectory, config.storeOptions.engine());
    NodeSupervisor supervisor;
    Invite invite;
    try {
      String retiredTime = directory.readText(TextFile.RETIRED);
      checkArgument(
          retiredTime == null,
          "the node in %s is retired: it left its network at %s. To join again, use an empty data directory",
          directory.getPath(),
          retiredTime);
      checkArgument(
          !isCreationUnfinished(directory),
          "the creation of a network in %s was interrupted; run init again, or use an empty directory",
          directory.getPath());
      invite = selectInvite(directory, config.invite);
      checkArgument(
          !invite.getPrincipal().isMember(),
          "the invite of %s cannot run a node; issue one with `quorate credential create --node`",
          invite.getPrincipal().describeHolder());
      if (directory.hasStore() && !hasIntactInvite(directory)) {
        StoredGeneration.checkGenerationIsRecorded(directory, invite, config.storeOptions);
      }
      supervisor = new NodeSupervisor(directory, config, invite);
    } catch (IOException | RuntimeException | Error exception) {
      directory.close();
      throw exception;
    }
    supervisor.startSupervising();
    try {
      // Only now has the store confirmed that the invite is to its network.
      directory.writeText(TextFile.INVITE, invite.encode());
      supervisor.createControlFile().writeFile(directory);
    } catch (IOException exception) {
      supervisor.stop();
      throw exception;
    }
    return new QuorateNode(supervisor, invite, firstNode);
  }

  /**
   * Starts a further node on this node's machine, to use a further core. No two nodes of a machine
   * own the same shard. Stop or close each of them by itself.
   *
   * @param index from 1 to 15, in the order of creation. 2, 4, 8 or 16 nodes share the load evenly
   * @param config has a data directory and a port of its own, and an invite as for {@link #start}
   * @throws IllegalArgumentException also if the directory has a node that is no sibling of this
   *     one
   */
  public QuorateNode startSibling(int index, NodeConfig config) throws IOException {
    SiblingSlot slot = new SiblingSlot(getPeer().computePosition(), index);
    try (DataDirectory directory =
        DataDirectory.lockDirectory(config.dataDirectory, config.storeOptions.engine())) {
      slot.prepareDirectory(directory);
    }
    return startNode(config, this);
  }

  /** Like {@link #adopt(Path, SqliteEngine)}, with the default storage engine. */
  public static void adopt(Path dataDirectory) throws IOException {
    adopt(dataDirectory, new JdbcSqliteEngine());
  }

  /**
   * Vouches for the store of a stopped node, after its whole network was moved or restored. At its
   * next start the node resumes the replicas that the store holds.
   *
   * <p>Every transaction that committed after the store was copied may be lost. The adopted network
   * cannot reach the original, and its clients need the invite from {@link #getInvite}.
   *
   * @throws IllegalArgumentException if {@code dataDirectory} has no store or no invite, or if the
   *     network has several owners, which need {@link #adopt(Path, SqliteEngine, long)}
   * @throws org.quorate.protocol.runtime.CorruptStoreException if the store is damaged
   * @throws IOException if the directory is in use or inaccessible
   */
  public static void adopt(Path dataDirectory, SqliteEngine engine) throws IOException {
    Adoption.adoptStore(dataDirectory, engine, OptionalLong.empty(), ImmutableList.of());
  }

  /**
   * Like {@link #adopt(Path, SqliteEngine)}, for a network of any size.
   *
   * @param generation a new, positive random number. Every node of this copy of the network gets
   *     the same one, and no other copy does.
   */
  public static void adopt(Path dataDirectory, SqliteEngine engine, long generation)
      throws IOException {
    Adoption.adoptStore(dataDirectory, engine, OptionalLong.of(generation), ImmutableList.of());
  }

  /** Returns this node's ID and advertised address. */
  public NodeAddress getAddress() {
    return getPeer().toNodeAddress();
  }

  Peer getPeer() {
    return supervisor.getPeer();
  }

  /** Returns the UDP port that this node has bound. */
  public int getListenPort() {
    return supervisor.createControlFile().boundPeer().address().getPort();
  }

  /** Returns the invite that this node runs with, with this node's address first. It is secret. */
  public Invite getInvite() {
    return addBootstrapAddresses(invite, supervisor.formatInviteAddresses());
  }

  /**
   * Returns the node's replicas, counters and warnings. While the node is restarting, and after
   * {@link #close}, the result has no replicas and a warning says so.
   */
  public StatusReply getStatus() {
    return supervisor.getStatus();
  }

  /**
   * Hands every shard to other nodes, so that stopping this node costs no redundancy. No
   * configuration shrinks: a shard that no other node can take stays here. The node keeps running
   * until {@link #close}, and keeps draining after a timeout.
   *
   * @return true once the node holds no shard; false if {@code timeout} expires or it is closed
   * @throws IllegalArgumentException if {@code timeout} is negative
   */
  public boolean drain(Duration timeout) throws InterruptedException {
    checkTimeout(timeout);
    supervisor.startDrain(DrainMode.DRAIN, () -> drained.complete(true));
    return awaitCompletion(drained, timeout) && drained.join();
  }

  /**
   * Closes the node after a {@link #drain} of at most {@code timeout}, which ends early once no
   * other node can take any of the remaining shards. A shard with six other healthy owners is not
   * handed off, because the node may be back in seconds.
   */
  public void shutDown(Duration timeout) throws InterruptedException {
    checkTimeout(timeout);
    try {
      supervisor.startDrain(DrainMode.QUIT, () -> drained.complete(true));
      awaitHandoffs(drained, timeout);
    } finally {
      close();
    }
  }

  /**
   * Hands off shards like {@link #shutDown}, and then stops all traffic, timers and disk access
   * until {@link #resume}, as for a low battery or a metered link. The data directory stays locked.
   * Returns within 5 s after {@code timeout}; a disk operation that hangs for longer ends in the
   * background. Idempotent.
   */
  public void pause(Duration timeout) throws InterruptedException {
    checkTimeout(timeout);
    CompletableFuture<Void> handedOff = new CompletableFuture<>();
    NodeSupervisor.Pause request = supervisor.startPause(() -> handedOff.complete(null));
    CompletableFuture<?> stopped;
    try {
      awaitHandoffs(handedOff, timeout);
    } finally {
      stopped = supervisor.pauseNode(request);
    }
    awaitCompletion(stopped, PAUSE_STOP_TIMEOUT);
  }

  /**
   * Ends a {@link #pause}, without waiting. The node rejoins the shards that it has kept, and takes
   * others after the eligibility delay. Idempotent.
   */
  public void resume() {
    supervisor.resumeNode();
  }

  private void awaitHandoffs(CompletableFuture<?> handedOff, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!awaitCompletion(handedOff, Duration.ofMillis(SHUTDOWN_POLL_MILLIS))) {
      Duration remaining = timeout.minusNanos(System.nanoTime() - startNanos);
      CompletableFuture<Boolean> isReplaceable = supervisor.checkReplaceableRoles();
      if (remaining.isNegative()
          || !awaitCompletion(isReplaceable, remaining)
          || !isReplaceable.join()) {
        return;
      }
    }
  }

  /**
   * Retires this node for good, once other nodes have replaced it without lowering the fault
   * tolerance of any shard. Until then it stays an owner and keeps trying, also after a timeout.
   * After a result of true the node has stopped and its records are deleted; its data directory is
   * marked as retired and may be deleted too, unless it has a directory {@code set-aside}.
   */
  public boolean leave(Duration timeout) throws InterruptedException {
    return leave(timeout, /* allowsLowerFaultTolerance= */ false);
  }

  /**
   * Like the other overload. The last node of a network cannot leave.
   *
   * @param allowsLowerFaultTolerance whether a shard in which no eligible node can replace this one
   *     shrinks, from 7 owners to 5, 3 and 1, and whether one zone may get a shard's majority. A
   *     sibling ignores it, and follows what the first node of its machine has been asked
   */
  public boolean leave(Duration timeout, boolean allowsLowerFaultTolerance)
      throws InterruptedException {
    checkTimeout(timeout);
    supervisor.startLeaving(
        firstNode == null
            ? allowsLowerFaultTolerance
            : firstNode.supervisor.isLeavingUnconditionally());
    return awaitCompletion(supervisor.getRetirement(), timeout);
  }

  /**
   * Returns a future that completes once this node has left, by {@link #leave} or by {@code quorate
   * leave}, and fails if it is closed first. It fails with a {@link
   * org.quorate.api.CredentialException} if the node stops because its credential has ended. Its
   * callbacks must not block.
   */
  public CompletableFuture<Void> getRetirement() {
    return supervisor.getRetirement().thenApply(unused -> unused);
  }

  /** Blocks until another thread has closed this node. */
  public void awaitTermination() throws InterruptedException {
    supervisor.awaitTermination();
  }

  /**
   * Stops the node without handing off its shards, and releases its port and data directory. To its
   * peers this is a crash; call {@link #drain} first to avoid that. Idempotent.
   */
  @Override
  public void close() {
    supervisor.stop();
    drained.complete(false);
  }

  /** No node has run in such a directory, so its store holds no records. */
  private static boolean isCreationUnfinished(DataDirectory directory) throws IOException {
    return directory.readText(TextFile.PENDING_INVITE) != null
        && directory.readText(TextFile.INVITE) == null;
  }

  private static void checkTimeout(Duration timeout) {
    checkArgument(!timeout.isNegative(), "timeout must not be negative, got %s", timeout);
  }

  private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    try {
      future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (CancellationException | ExecutionException | TimeoutException exception) {
      return false;
    }
  }

  private static boolean hasIntactInvite(DataDirectory directory) throws IOException {
    try {
      Invite.parse(Strings.nullToEmpty(directory.readText(TextFile.INVITE)));
      return true;
    } catch (IllegalArgumentException exception) {
      return false;
    }
  }

  static Invite selectInvite(DataDirectory directory, @Nullable Invite configuredInvite)
      throws IOException {
    String text = directory.readText(TextFile.INVITE);
    if (text == null) {
      if (configuredInvite == null) {
        throw new IllegalArgumentException(
            "data directory "
                + directory.getPath()
                + " has no invite; supply the invite of a network to join, or create a network");
      }
      return configuredInvite;
    }
    Invite storedInvite;
    try {
      storedInvite = Invite.parse(text);
    } catch (IllegalArgumentException exception) {
      if (configuredInvite != null) {
        return configuredInvite;
      }
      throw new IOException(
          "the invite in "
              + directory.getPath()
              + " is damaged; supply the network's invite again: "
              + exception.getMessage(),
          exception);
    }
    if (configuredInvite == null) {
      return storedInvite;
    }
    checkArgument(
        configuredInvite.getNetworkId().equals(storedInvite.getNetworkId()),
        "data directory %s belongs to network %s, but the invite is to network %s",
        directory.getPath(),
        storedInvite.getNetworkId(),
        configuredInvite.getNetworkId());
    boolean isSameGeneration = configuredInvite.getGeneration() == storedInvite.getGeneration();
    if (!isSameGeneration) {
      LoggerFactory.getLogger(QuorateNode.class)
          .warn(
              "The invite is to generation {} of the network, but {} stays in generation {} and keeps its addresses. Start the node with the invite in that directory.",
              configuredInvite.getGeneration(),
              directory.getPath(),
              storedInvite.getGeneration());
    }
    return selectCredential(storedInvite, configuredInvite)
        .withGenerationOf(storedInvite)
        .withBootstrapAddresses(
            (isSameGeneration ? configuredInvite : storedInvite).getBootstrapAddresses());
  }

  /** Prefers {@code configured}, unless that would make the node trust a replaced secret again. */
  private static Invite selectCredential(Invite stored, Invite configured) {
    if (configured.getPrincipal().secretNumber() >= stored.getPrincipal().secretNumber()) {
      return configured;
    }
    LoggerFactory.getLogger(QuorateNode.class)
        .warn("The given invite was replaced, so the node keeps the one in its data directory.");
    return stored;
  }

  private static Invite addBootstrapAddresses(Invite invite, List<String> firstAddresses) {
    Set<String> addresses = new LinkedHashSet<>(firstAddresses);
    addresses.addAll(invite.getBootstrapAddresses());
    int addressCount = Math.min(addresses.size(), Invite.MAX_BOOTSTRAP_ADDRESSES);
    return invite.withBootstrapAddresses(new ArrayList<>(addresses).subList(0, addressCount));
  }
}
