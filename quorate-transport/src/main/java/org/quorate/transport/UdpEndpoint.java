package org.quorate.transport;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnresolvedAddressException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

/**
 * A {@link DatagramTransport} on a UDP socket. The {@link Network} methods and {@link #rebind} are
 * called on the endpoint's loop; the others are thread-safe.
 */
public final class UdpEndpoint implements Network, AutoCloseable {
  /** Requested for each direction; the operating system may grant less. */
  private static final int SOCKET_BUFFER_BYTES = 4 * 1024 * 1024;

  /** Reading is far cheaper than processing, so a flood is moved out of the socket buffer. */
  private static final int MAX_READS_PER_BATCH = 1_024;

  private static final int MAX_DELAYED_DATAGRAMS = 65_536;
  private static final long DELAY_RESOLUTION_MILLIS = 4;
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private final EventLoop loop;
  private final InetSocketAddress bindAddress;
  private final Counters counters;
  private final DurationHistogram batchWaits;
  private final DatagramTransport transport;
  private final FairQueue<byte[]> inbound;
  private final SourceSockets sourceSockets;
  private volatile DatagramChannel channel;
  private volatile Peer localPeer;
  private volatile @Nullable NetworkConditions conditions;
  private volatile @Nullable MessageHandler handler;
  private boolean batchScheduled;
  private int delayedCount;
  private long readDatagramCount;

  private UdpEndpoint(
      EventLoop loop,
      InetSocketAddress bindAddress,
      Membership membership,
      TransportContext context)
      throws IOException {
    this.loop = loop;
    this.bindAddress = bindAddress;
    counters = context.counters();
    batchWaits = counters.getHistogram("batch_wait");
    inbound = new FairQueue<>(counters);
    transport =
        new DatagramTransport(context, membership, this::sendDatagram, this::deliverMessage);
    sourceSockets = new SourceSockets(loop, this::handleReadable);
    channel = openChannel(bindAddress);
    localPeer =
        new Peer(membership.identity.getPublicKey(), (InetSocketAddress) channel.getLocalAddress());
  }

  /** Like the other overload, with {@link TransportOptions#DEFAULT}. */
  public static UdpEndpoint open(
      EventLoop loop, InetSocketAddress bindAddress, Membership membership, Counters counters)
      throws IOException {
    return open(loop, bindAddress, membership, counters, TransportOptions.DEFAULT);
  }

  /**
   * Binds a socket. Nothing is received before {@link #start}.
   *
   * @param bindAddress a wildcard address serves IPv4 and IPv6; port 0 selects a free port
   * @param counters receives the {@link TransportCounters}, on {@code loop}
   * @throws BindException if the port is in use or the address is not local
   */
  public static UdpEndpoint open(
      EventLoop loop,
      InetSocketAddress bindAddress,
      Membership membership,
      Counters counters,
      TransportOptions options)
      throws IOException {
    TransportContext context = new TransportContext(loop, SECURE_RANDOM, counters, options);
    return new UdpEndpoint(loop, bindAddress, membership, context);
  }

  /** Starts passing messages to {@code messageHandler}. A later call replaces the handler. */
  public void start(MessageHandler messageHandler) {
    handler = messageHandler;
    loop.execute(this::registerChannel);
  }

  /** Returns the public key and the bound address, which may be a wildcard. */
  public Peer getLocalPeer() {
    return localPeer;
  }

  /** Returns a sentence about a recent peer with another wire version, or null. */
  public @Nullable String findVersionMismatch() {
    return transport.findVersionMismatch();
  }

  /**
   * Calls {@code listener}, on the loop, for each datagram of a member with another wire version.
   */
  public void setMismatchListener(Consumer<VersionMismatch> listener) {
    transport.setMismatchListener(listener);
  }

  /** Installs injected delay and loss for outgoing datagrams, or removes them if null. */
  public void setNetworkConditions(@Nullable NetworkConditions networkConditions) {
    conditions = networkConditions;
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    loop.checkInLoop();
    transport.send(peer, message, expectedReplyBytes);
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    loop.checkInLoop();
    transport.sendFromFreshPort(peer, message);
  }

  @Override
  public Principal getLocalPrincipal() {
    return transport.getLocalPrincipal();
  }

  @Override
  public long getQueueDelayMillis() {
    return inbound.getServedDelayMillis();
  }

  @Override
  public void setMaxRank(int maxRank) {
    inbound.setMaxRank(maxRank);
  }

  @Override
  public int getRepresentedCount() {
    return inbound.getRepresentedCount();
  }

  @Override
  public void prioritizeSender(Peer peer) {
    inbound.prioritizeSource(peer.address());
  }

  @Override
  public boolean isReceivingFrom(Peer peer) {
    return transport.isReceivingFrom(peer);
  }

  @Override
  public long getReceivedBytes(Peer peer) {
    return transport.getReceivedBytes(peer);
  }

  @Override
  public long getPendingBytes() {
    return transport.getPendingBytes();
  }

  /**
   * Returns the number of datagrams read from the sockets, plus that of messages sent to this
   * endpoint by itself. While it is unchanged, the handler gets only messages that had arrived
   * before. Called on the loop.
   */
  public long getArrivalCount() {
    return readDatagramCount + transport.getLocalMessageCount();
  }

  /**
   * Moves a client to a new socket on a free port, after its network changed. Keys and transfers
   * are kept. If binding fails, the old socket stays in use.
   */
  public void rebind() throws IOException {
    loop.checkInLoop();
    DatagramChannel previous = channel;
    checkState(previous.isOpen(), "endpoint %s is closed", localPeer);
    channel = openChannel(getEphemeralAddress());
    localPeer = new Peer(localPeer.publicKey(), (InetSocketAddress) channel.getLocalAddress());
    transport.resetLocalAddress();
    if (handler != null) {
      registerChannel();
    }
    loop.closeChannel(previous);
  }

  /**
   * Sends the queued small messages and releases the port, waiting for the loop if necessary.
   * Datagrams that {@link NetworkConditions} still delay are lost. Idempotent.
   */
  @Override
  public void close() {
    if (loop.isInLoop()) {
      transport.close();
      closeChannel();
      return;
    }
    try {
      loop.submit(
              () -> {
                close();
                return true;
              })
          .join();
    } catch (RejectedExecutionException exception) {
      closeChannel();
    }
  }

  /**
   * Makes a wildcard endpoint answer from whichever of {@code localAddresses} a peer has sent to,
   * and otherwise send from {@code advertised} if that is one of them. Called on the loop.
   */
  public void setLocalAddresses(List<InetAddress> localAddresses, InetAddress advertised) {
    try {
      if (bindAddress.getAddress().isAnyLocalAddress() && channel.isOpen()) {
        sourceSockets.updateSockets(channel, localAddresses, advertised);
      }
    } catch (IOException exception) {
      counters.increment(TransportCounters.SOCKET_ERRORS);
    }
  }

  static DatagramChannel createChannel() throws IOException {
    DatagramChannel created = DatagramChannel.open();
    created.configureBlocking(false);
    return created
        .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        .setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
  }

  private static DatagramChannel openChannel(InetSocketAddress address) throws IOException {
    DatagramChannel opened = createChannel();
    try {
      return opened.bind(address);
    } catch (SocketException | UnsupportedAddressTypeException exception) {
      opened.close();
      BindException failure =
          new BindException(
              "cannot listen on UDP port "
                  + address.getPort()
                  + " of "
                  + address.getHostString()
                  + ": "
                  + (exception.getMessage() == null ? exception : exception.getMessage()));
      failure.initCause(exception);
      throw failure;
    }
  }

  private InetSocketAddress getEphemeralAddress() {
    return new InetSocketAddress(bindAddress.getAddress(), 0);
  }

  private void registerChannel() {
    try {
      if (channel.isOpen()) {
        loop.registerChannel(channel, () -> handleReadable(channel));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot register the socket of " + localPeer, exception);
    }
  }

  private void closeChannel() {
    try {
      sourceSockets.close();
      loop.closeChannel(channel);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot close the socket of " + localPeer, exception);
    }
  }

  private void deliverMessage(Peer sender, Message message) {
    MessageHandler current = handler;
    if (current != null) {
      current.handleMessage(sender, message);
    }
  }

  private void handleReadable(DatagramChannel readable) {
    readSocket(readable);
    if (!batchScheduled) {
      processBatch();
    }
  }

  private void readSocket(DatagramChannel readable) {
    // A datagram may have waited in the socket since the previous poll. On a slow or starved
    // machine that is most of its delay. The cap keeps the estimate alone from dropping it.
    long arrivalMillis =
        loop.getMonotonicMillis()
            - Math.min(loop.getPollGapMillis(), FairQueue.MAX_WAIT_MILLIS / 2);
    ByteBuffer buffer = loop.getSocketBuffer();
    try {
      for (int count = 0; count < MAX_READS_PER_BATCH; count++) {
        ((Buffer) buffer).clear();
        InetSocketAddress source = (InetSocketAddress) readable.receive(buffer);
        if (source == null) {
          return;
        }
        ((Buffer) buffer).flip();
        byte[] datagram = new byte[buffer.remaining()];
        buffer.get(datagram);
        readDatagramCount++;
        batchWaits.addSample(loop.getBatchWaitMillis());
        sourceSockets.recordArrival(source, readable);
        inbound.addDatagram(
            source,
            datagram,
            datagram.length,
            DatagramTransport.parseRank(datagram),
            arrivalMillis);
      }
    } catch (IOException exception) {
      counters.increment(TransportCounters.SOCKET_ERRORS);
    }
  }

  /** Processes a bounded batch, and leaves the rest until timers and other sockets have run. */
  private void processBatch() {
    batchScheduled = false;
    try {
      inbound.serveBatch(loop.getMonotonicMillis(), transport::receiveDatagram);
    } finally {
      if (!inbound.isEmpty()) {
        batchScheduled = true;
        loop.runInNextIteration(this::processBatch);
      }
    }
  }

  private void sendDatagram(Peer remote, byte[] buffer, int length, boolean freshPort) {
    NetworkConditions current = conditions;
    long delayMillis = current == null ? 0 : current.getDelayMillis(localPeer, remote, length);
    if (delayMillis == 0) {
      writeSocket(remote.address(), buffer, length, freshPort);
    } else if (delayMillis > 0 && delayedCount < MAX_DELAYED_DATAGRAMS) {
      byte[] copy = Arrays.copyOf(buffer, length);
      delayedCount++;
      // A real link does not wait for the sender's next batch.
      loop.scheduleUnbatched(
          roundDelayMillis(delayMillis),
          () -> {
            delayedCount--;
            writeSocket(remote.address(), copy, length, freshPort);
          });
    }
  }

  /** Lets long delays share wake-ups, without changing their mean. */
  private long roundDelayMillis(long delayMillis) {
    if (delayMillis < 10 * DELAY_RESOLUTION_MILLIS) {
      return delayMillis;
    }
    long nowMillis = loop.getMonotonicMillis();
    long endMillis = nowMillis + delayMillis + DELAY_RESOLUTION_MILLIS / 2;
    return endMillis - endMillis % DELAY_RESOLUTION_MILLIS - nowMillis;
  }

  /** Any failure, such as an unreachable network or a full socket buffer, is a lost datagram. */
  private void writeSocket(InetSocketAddress target, byte[] bytes, int length, boolean freshPort) {
    if (!channel.isOpen()) {
      return;
    }
    ByteBuffer buffer = loop.getSocketBuffer();
    ((Buffer) buffer).clear();
    ((Buffer) buffer.put(bytes, 0, length)).flip();
    try (DatagramChannel fresh = freshPort ? openChannel(getEphemeralAddress()) : null) {
      if ((fresh == null ? sourceSockets.selectChannel(target, channel) : fresh)
              .send(buffer, target)
          == 0) {
        counters.increment(TransportCounters.SOCKET_ERRORS);
      }
    } catch (IOException | UnsupportedAddressTypeException | UnresolvedAddressException exception) {
      counters.increment(TransportCounters.SOCKET_ERRORS);
    }
  }
}
