package org.quorate.testkit.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.node.NodeSettings;
import org.quorate.node.NodeStateMachine;
import org.quorate.node.replica.DrainMode;
import org.quorate.node.replica.StartLineage;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.Genesis;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.disk.SimulatedStorage;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedInvites;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

/** A storage node and its disk. Each method is something that happens to a real node. */
public final class SimulatedNode extends SimulatedPeer {
  private static final long QUIT_TIMEOUT_MILLIS = 5_000;
  private static final long QUIT_POLL_MILLIS = 100;

  /** The incarnations whose acknowledged writes are all on the current disk. */
  private final Set<Long> intactIncarnations = new HashSet<>();

  private final List<Record> archivedRecords = new ArrayList<>();

  private DiskImage stoppedImage = DiskImage.EMPTY;
  private @Nullable SimulatedStorage storage;
  private @Nullable NodeStateMachine stateMachine;
  private Consumer<Storage> storePreparation = unused -> {};
  private Duration syncLatency;
  private List<Peer> bootstrapPeers = List.of();
  private boolean storeAuthentic = true;
  private boolean isStoreSuspect;

  /** Whether the disk has an unused founding permit. That of an image has been used. */
  private boolean hasFoundingPermit;

  private boolean diskFull;
  private boolean isArchiveFailing;
  private boolean hasEvaluator = true;
  private long serialHash = 1;
  private long location = 1;
  private long machineId;
  private String zone = "";

  SimulatedNode(SimulatedCluster cluster, SimulatedHost host) {
    super(cluster, host);
    syncLatency = cluster.getSettings().syncLatency();
  }

  /** Makes this node a sibling, before its first start. */
  void setMachineId(long firstNodePosition) {
    machineId = firstNodePosition;
  }

  /** Returns the position of the first node of this node's machine. */
  public long getMachineId() {
    return machineId == 0 ? getHost().getPeer().computePosition() : machineId;
  }

  /** Sets the name of the zone for later starts, as {@code --zone} does; empty for none. */
  public void setZone(String name) {
    zone = name;
  }

  public String getZone() {
    return zone;
  }

  public boolean isVolunteer() {
    return getHost().getPrincipal().isVolunteer();
  }

  /** Gives later starts the credential of a volunteer. */
  public void markAsVolunteer() {
    getHost()
        .setPrincipal(
            new Principal(
                Principal.Kind.NODE, "volunteer", List.of(), 0, Principal.NO_EXPIRY, 0, "", true));
  }

  /** Starts a process on the node's disk, with the cluster's current bootstrap addresses. */
  public void start() {
    logEvent("starts");
    bootstrapPeers = cluster.getBootstrapPeers(this);
    NodeStateMachine machine = startProcess(this::createStateMachine);
    stateMachine = machine;
    getProcess().setCorruptionHandler(exception -> replaceCorruptStore());
    if (hasFoundingPermit) {
      hasFoundingPermit = false;
      machine.getFoundingGate().grantPermit();
    }
    execute(machine::start);
    intactIncarnations.add(machine.getStatus().getNode().getIncarnation());
  }

  /** Cuts the power: the disk keeps a random prefix of the unsynced writes. */
  public void crash() {
    if (storage != null) {
      logEvent("crashes");
      stoppedImage = storage.captureCrashImage();
      getProcess().crash();
      storage = null;
      stateMachine = null;
    }
  }

  /** Does what {@code quorate found} does. */
  public void permitFounding() {
    logEvent("may found its network");
    if (stateMachine == null) {
      hasFoundingPermit = true;
    } else {
      execute(stateMachine.getFoundingGate()::grantPermit);
    }
  }

  /** Returns whether the node is running, and needs {@link #permitFounding} to found a network. */
  public boolean awaitsFoundingPermit() {
    return stateMachine != null && stateMachine.getFoundingGate().awaitsPermit();
  }

  /** Crashes the node if it is running, and starts it. */
  public void restart() {
    crash();
    start();
  }

  /** Crashes the node and empties its disk. It keeps its identity. */
  public void wipeDisk() {
    replaceDisk(DiskImage.EMPTY, /* authentic= */ true, "loses its disk");
  }

  /** Returns a backup of what is durable now. */
  public DiskImage captureDisk() {
    return storage == null ? stoppedImage : storage.captureDurableImage();
  }

  /** Crashes the node and restores its files from {@code image}, which its next start detects. */
  public void restoreFiles(DiskImage image) {
    replaceDisk(image, /* authentic= */ false, "has its files restored");
  }

  /** Crashes the node and writes {@code image} over its files, as {@code cp -a} does. */
  public void restoreFilesInPlace(DiskImage image) {
    replaceDisk(image, /* authentic= */ false, "has its files restored in place");
    isStoreSuspect = true;
  }

  /**
   * Like {@link #restoreFilesInPlace}, but the batch file misses the restore, as after a power cut
   * that has undone its renames. The store is then only suspect.
   */
  public void restoreFilesUnrecognized(DiskImage image) {
    replaceDisk(image, /* authentic= */ true, "has its files restored without recognition");
    isStoreSuspect = true;
  }

  /** Crashes the node and makes its store suspect, with no loss. */
  public void changeFileOwner() {
    crash();
    logEvent("has the owner of its files changed");
    isStoreSuspect = true;
  }

  /** Crashes the node and rolls its block device back, which only other nodes can detect. */
  public void rollBackDisk(DiskImage image) {
    replaceDisk(image, /* authentic= */ true, "has its disk rolled back");
  }

  /** Crashes the node and adopts its store, as the operator's recovery command does. */
  public void adoptStore() {
    crash();
    storeAuthentic = true;
    storePreparation = NodeStateMachine::adoptStore;
  }

  /** Crashes the node and moves its disk, block by block, to another volume or machine. */
  public void changeLocation() {
    crash();
    location++;
  }

  /**
   * Crashes the node and gives its host other serial numbers, which is all that a container sees.
   */
  public void changeSerialNumbers() {
    crash();
    serialHash++;
  }

  /** Crashes the node and moves it to a new address. */
  public void changeAddress() {
    crash();
    logEvent("changes its address");
    cluster.getNetwork().changeAddress(getHost());
  }

  /** While {@code full}, no write becomes durable. Outlasts a restart. */
  public void setDiskFull(boolean full) {
    logEvent(full ? "has a full disk" : "has free disk space");
    diskFull = full;
    if (storage != null) {
      storage.setFull(full);
    }
  }

  /** While {@code isFailing}, no record can be set aside, although the store works. */
  public void setArchiveFailing(boolean isFailing) {
    isArchiveFailing = isFailing;
  }

  /** Sets the mean duration of this node's syncs. */
  public void setSyncLatency(Duration syncLatency) {
    this.syncLatency = syncLatency;
  }

  /**
   * Makes the running process find corruption at its first read at which {@code condition} holds.
   * The node then restarts on an empty store.
   */
  public void corruptDiskWhen(BooleanSupplier condition) {
    getStorage().failReadsWhen(condition);
  }

  /**
   * Stops the node with a store that has lost {@code storageKey} to a damaged page, and reports it.
   */
  public void loseStoredKey(ByteString storageKey) {
    crash();
    logEvent("loses a stored row");
    intactIncarnations.clear();
    storePreparation =
        storePreparation.andThen(
            store -> {
              store.delete(storageKey);
              store.put(
                  Storage.LOST_RANGE_PREFIX.concat(storageKey),
                  storageKey.concat(ByteString.copyFrom(new byte[1])));
            });
  }

  /** Hands off every shard and then stops; {@code leaving} lets a configuration shrink. */
  public void drain(boolean leaving) {
    logEvent(leaving ? "starts to leave" : "starts to drain");
    startDrain(leaving ? DrainMode.LEAVE_UNCONDITIONALLY : DrainMode.DRAIN);
  }

  /** Asks to be replaced, and stops once it has no shard. */
  public void startDrain(DrainMode mode) {
    NodeStateMachine machine = getStateMachine();
    execute(() -> machine.drain(mode, () -> getProcess().schedule(0, this::crash)));
  }

  /** Hands off shards as {@code quorate node} does on SIGTERM, stops, and runs {@code onExit}. */
  public void startQuit(Runnable onExit) {
    logEvent("starts to quit");
    startDrain(DrainMode.QUIT);
    pollQuit(QUIT_TIMEOUT_MILLIS, onExit);
  }

  private void pollQuit(long remainingMillis, Runnable onExit) {
    if (remainingMillis > 0
        && isRunning()
        && getStatus().getRolesList().stream().anyMatch(StatusReply.Role::getReplaceable)) {
      cluster
          .getQueue()
          .scheduleMillis(
              QUIT_POLL_MILLIS, () -> pollQuit(remainingMillis - QUIT_POLL_MILLIS, onExit));
    } else {
      hasFoundingPermit |= stateMachine != null && stateMachine.getFoundingGate().mayFoundNetwork();
      crash();
      onExit.run();
    }
  }

  /** Returns the running node's view of itself. */
  public StatusReply getStatus() {
    return getStateMachine().getStatus();
  }

  /**
   * Returns why a real node would stop because of its credential, or null. The simulated one runs
   * on.
   */
  public CredentialRejection.@Nullable Cause getOwnRejection() {
    return getStateMachine().getOwnRejection();
  }

  /** Returns the node's roles and warnings as lines of text, for a failure report. */
  public String describeState() {
    if (!isRunning()) {
      return this + " is stopped";
    }
    StatusReply status = getStatus();
    StringBuilder text = new StringBuilder(this + " holds " + status.getLockCount() + " locks");
    for (StatusReply.Role role : status.getRolesList()) {
      Configuration configuration = role.getConfiguration();
      text.append(
          "%n  shard '%s' epoch %d %s, owners %s"
              .formatted(
                  Shards.formatPrefix(configuration.getRoute().getShard()),
                  configuration.getRoute().getEpoch(),
                  role.getPhase().name(),
                  Streams.zip(
                          configuration.getRoute().getOwnersList().stream().map(Peer::decode),
                          configuration.getIncarnationsList().stream(),
                          this::describeOwner)
                      .toList()));
    }
    status.getWarningsList().forEach(warning -> text.append("\n  ").append(warning));
    return text.toString();
  }

  /** Makes the running node take account of the entries installed in its store. */
  public void reloadDigests() {
    getStateMachine().reloadDigests();
  }

  /** See {@link NodeStateMachine#isRepaired}. */
  public boolean isRepaired() {
    return getStateMachine().isRepaired();
  }

  /** Returns the running node's store. */
  public SimulatedStorage getStorage() {
    return requireNonNull(storage, () -> this + " is not running");
  }

  /** Returns the records, and the results of write locks, that the node has set aside. */
  public List<Record> getArchivedRecords() {
    return List.copyOf(archivedRecords);
  }

  /** Returns the addresses that the latest start was given. */
  public List<Peer> getBootstrapPeers() {
    return bootstrapPeers;
  }

  /** Returns whether the disk holds everything that {@code incarnation} has synced. */
  public boolean hasIntactState(long incarnation) {
    return intactIncarnations.contains(incarnation);
  }

  /** Makes the next start create a network. */
  void createNetwork() {
    hasFoundingPermit = true;
    storePreparation =
        store ->
            NodeStateMachine.createNetwork(
                store,
                getHost().getPeer(),
                cluster.getSettings().genesis(),
                cluster.createRandom());
  }

  private String describeOwner(Peer owner, long incarnation) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.hasIntactState(incarnation)) {
        if (!node.isRunning()) {
          return node + " (stopped)";
        }
        boolean restarted = node.getStatus().getNode().getIncarnation() != incarnation;
        return node
            + (node.getHost().getPeer().equals(owner) ? "" : " (moved)")
            + (restarted ? " (restarted)" : "");
      }
    }
    return Objects.toString(cluster.getNetwork().findHost(owner.address()), owner.toString())
        + " (state lost)";
  }

  private NodeStateMachine getStateMachine() {
    return requireNonNull(stateMachine, () -> this + " is not running");
  }

  private NodeStateMachine createStateMachine(Environment environment) {
    SimulatedStorage offlineStorage =
        openStorage(new SimulatedProcess(new EventQueue(), () -> 0, 0));
    storePreparation.accept(offlineStorage);
    storePreparation = unused -> {};
    stoppedImage = offlineStorage.captureSyncedImage();

    storage = openStorage(getProcess());
    storage.setFull(diskFull);
    storage.setScanListener(getHost()::chargeScannedEntry);
    BiConsumer<ByteString, @Nullable ByteString> checker = cluster.createDurabilityListener(this);
    storage.getVisibleEntries().forEach(checker);
    storage.setDurabilityListener(
        (key, value) -> {
          // A start records the identity of its files with its first write.
          storeAuthentic = true;
          isStoreSuspect = false;
          checker.accept(key, value);
        });
    stoppedImage = DiskImage.EMPTY;
    if (isStoreSuspect) {
      StartLineage.suspectStarts(storage);
    }
    StartLineage.recordLocation(storage, location, serialHash);
    Genesis genesis = cluster.getSettings().genesis();
    return new NodeStateMachine(
        environment,
        storage,
        new NodeSettings(
            getHost().getPeer(),
            machineId,
            zone,
            cluster.getIdScope(),
            genesis,
            () -> bootstrapPeers,
            storeAuthentic,
            SimulatedInvites.AUTHORITY::isAuthentic,
            (kind, records) -> !diskFull && !isArchiveFailing && archivedRecords.addAll(records),
            hasEvaluator
                ? cluster.getProcedures().createLoader(cluster.getRecorder(), getHost().getIndex())
                : null));
  }

  /** Makes later starts lack the evaluator of procedures. */
  public void removeEvaluator() {
    hasEvaluator = false;
  }

  private SimulatedStorage openStorage(SimulatedProcess process) {
    Random random = cluster.createRandom();
    return new SimulatedStorage(
        cluster.getQueue(),
        process,
        random,
        () -> (long) (syncLatency.toNanos() / 1e3 * random.nextDouble(0.5, 1.5)),
        stoppedImage);
  }

  private void replaceDisk(DiskImage image, boolean authentic, String description) {
    crash();
    logEvent(description);
    stoppedImage = image;
    storeAuthentic = authentic;
    hasFoundingPermit = false;
    isStoreSuspect = false;
    intactIncarnations.clear();
  }

  private void replaceCorruptStore() {
    getCounters().increment("simulated_corruption_detected");
    replaceDisk(DiskImage.EMPTY, /* authentic= */ true, "finds its store corrupt");
    start();
  }
}
