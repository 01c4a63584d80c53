package org.quorate.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.io.BaseEncoding;
import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.node.replica.Configurations;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.OpenedStore;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.RoleState;
import org.quorate.transport.EventLoop;
import org.quorate.transport.Identity;
import org.quorate.transport.Membership;
import org.quorate.transport.UdpEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop with the socket and the store that are opened on it. The first task that throws
 * closes all of them before another task runs, so that half of a task is never stored or acted on.
 */
final class NodeRuntime implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRuntime.class);

  private final DataDirectory directory;
  private final EventLoop loop = EventLoop.start("quorate-node");
  private final Counters counters = new Counters();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** Filled while the node starts, and closed on the loop. */
  private final Closer resources = Closer.create();

  private @Nullable Identity identity;
  private boolean stopped;

  NodeRuntime(DataDirectory directory) {
    this.directory = directory;
    loop.setExceptionHandler(this::handleException);
  }

  EventLoop getLoop() {
    return loop;
  }

  Counters getCounters() {
    return counters;
  }

  /** Completes, on the loop, with the exception that stopped this runtime. */
  CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  /** See {@link DataDirectory#verifyLock}. */
  void verifyDirectoryLock() {
    directory.verifyLock();
  }

  /** Opens the directory's store, which belongs to the network of {@code invite}. */
  OpenedStore openStore(Invite invite, StoreOptions options) throws IOException {
    OpenedStore store =
        directory.openStore(ByteString.copyFrom(invite.getNetworkId(), UTF_8), options, loop, loop);
    resources.register(store.getStorage());
    return store;
  }

  /**
   * Stores the identity of the endpoint, which is new if the directory had none.
   *
   * @throws IOException if {@code store} has a replica of another identity
   */
  void confirmIdentity(OpenedStore store) throws IOException {
    Identity own = requireNonNull(identity, "the endpoint is not open");
    List<RoleState> states =
        callOnLoop(
            () ->
                new NodeStore(store.getStorage(), () -> 0)
                    .loadTable(NodeStore.Table.ROLES, RoleState.parser()));
    for (RoleState state : states) {
      if (!state.getRetired()
          && Configurations.decodeOwners(state.getConfiguration()).stream()
              .noneMatch(owner -> owner.publicKey().equals(own.getPublicKey()))) {
        throw createIdentityError();
      }
    }
    writeIdentity(directory, own);
  }

  static void writeIdentity(DataDirectory directory, Identity identity) throws IOException {
    directory.writeText(TextFile.IDENTITY, BaseEncoding.base16().encode(identity.toBytes()));
  }

  /** See {@link SiblingSlot#readMachineId}. */
  long readMachineId() throws IOException {
    return SiblingSlot.readMachineId(directory);
  }

  /** Binds the listen address with the directory's identity, or a new one if it has none. */
  UdpEndpoint openEndpoint(NodeConfig config, Invite invite) throws IOException {
    identity = loadIdentity();
    Membership membership = new Membership(invite, identity, /* isNode= */ true);
    int port = config.listenAddress.getPort();
    if (port != 0) {
      return bindPort(config, port, membership);
    }
    // The invites and route caches that name this node stay valid if it keeps its port.
    String portText = directory.readText(TextFile.PORT);
    Integer previousPort = portText == null ? null : Ints.tryParse(portText);
    if (previousPort != null && previousPort > 0 && previousPort <= 0xffff) {
      try {
        return bindPort(config, previousPort, membership);
      } catch (BindException exception) {
        LOGGER.info("Selecting a new port: {}", exception.getMessage());
      }
    }
    UdpEndpoint endpoint = bindPort(config, 0, membership);
    directory.writeText(
        TextFile.PORT, Integer.toString(endpoint.getLocalPeer().address().getPort()));
    return endpoint;
  }

  /** Binds a free port of the listen address, with a new identity that is no node's. */
  UdpEndpoint openClientEndpoint(NodeConfig config, Invite invite) {
    try {
      return bindPort(config, 0, Membership.createClient(invite));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  /**
   * Runs {@code task} on the loop and returns its result. An exception stops the runtime and is
   * rethrown.
   *
   * @throws RejectedExecutionException if the runtime has stopped
   */
  <T> T callOnLoop(Supplier<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            result.complete(task.get());
          } catch (RuntimeException | Error exception) {
            result.completeExceptionally(exception);
            throw exception;
          }
        });
    try {
      return result.join();
    } catch (CompletionException exception) {
      Throwables.throwIfUnchecked(requireNonNull(exception.getCause()));
      throw exception;
    }
  }

  /** Runs {@code writes} in one task, and waits until all writes so far are durable. */
  void commitWrites(OpenedStore store, Runnable writes, Duration timeout) throws IOException {
    CountDownLatch synced =
        callOnLoop(
            () -> {
              CountDownLatch latch = new CountDownLatch(1);
              writes.run();
              store.getStorage().sync(latch::countDown);
              return latch;
            });
    if (!Uninterruptibles.awaitUninterruptibly(synced, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new IOException(
          "the store in "
              + directory.getPath()
              + " did not sync within "
              + timeout.toMillis()
              + " ms; its disk may be full",
          failure.getNow(null));
    }
  }

  /** Stops the loop and closes the store like a crash. Not called on the loop. Idempotent. */
  @Override
  public void close() {
    // Closing the resources first keeps the disk workers from posting to a closed loop.
    try {
      loop.execute(this::closeResources);
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("The event loop has already stopped", exception);
    }
    loop.close();
    closeResources();
  }

  private void handleException(Throwable exception) {
    // Tasks that were already queued find the store closed.
    if (!stopped) {
      closeResources();
      failure.complete(exception);
    }
  }

  private void closeResources() {
    stopped = true;
    try {
      resources.close();
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("Cannot close the store or socket of {}", directory.getPath(), exception);
    }
    loop.close();
  }

  private UdpEndpoint bindPort(NodeConfig config, int port, Membership membership)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(config.listenAddress.getAddress(), port);
    UdpEndpoint endpoint =
        UdpEndpoint.open(loop, address, membership, counters, config.transportOptions);
    resources.register(endpoint::close);
    endpoint.setNetworkConditions(config.networkConditions);
    return endpoint;
  }

  private Identity loadIdentity() throws IOException {
    String text = directory.readText(TextFile.IDENTITY);
    if (text == null) {
      return Identity.generate();
    }
    // The decoder's own error message would quote the key.
    if (text.length() != 2 * Peer.KEY_BYTES || !BaseEncoding.base16().canDecode(text)) {
      throw createIdentityError();
    }
    return Identity.fromBytes(BaseEncoding.base16().decode(text));
  }

  private IOException createIdentityError() {
    return new IOException(
        "the file named identity in "
            + directory.getPath()
            + " is damaged or missing; restore it, or start with an empty data directory");
  }
}
