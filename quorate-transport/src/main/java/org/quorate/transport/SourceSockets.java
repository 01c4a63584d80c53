package org.quorate.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A socket for each address of a host that has several, beside its wildcard socket on the same
 * port. Java does not report a datagram's destination, and a NAT drops a reply from any other
 * address.
 */
final class SourceSockets {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSockets.class);

  private final EventLoop loop;
  private final Consumer<DatagramChannel> onReadable;
  private final Map<InetAddress, DatagramChannel> channelsByLocalAddress = new HashMap<>();
  private final Map<InetSocketAddress, DatagramChannel> channelsByRemote =
      new BoundedMap<>(ConnectionTable.MAX_CONNECTIONS);
  private @Nullable InetAddress preferredAddress;

  SourceSockets(EventLoop loop, Consumer<DatagramChannel> onReadable) {
    this.loop = loop;
    this.onReadable = onReadable;
  }

  /**
   * Opens and closes sockets to match {@code addresses}.
   *
   * @param preferred the source of datagrams to peers that have sent none, if it is local
   */
  void updateSockets(DatagramChannel wildcard, List<InetAddress> addresses, InetAddress preferred)
      throws IOException {
    preferredAddress = preferred;
    Set<InetAddress> required = new HashSet<>();
    for (Collection<InetAddress> family :
        Multimaps.index(addresses, Object::getClass).asMap().values()) {
      required.addAll(family.size() > 1 ? family : ImmutableList.of());
    }
    closeSockets(Sets.difference(channelsByLocalAddress.keySet(), required));
    for (InetAddress address :
        Sets.difference(required, channelsByLocalAddress.keySet()).immutableCopy()) {
      openSocket(wildcard, address);
    }
  }

  void recordArrival(InetSocketAddress remote, DatagramChannel channel) {
    if (!channelsByLocalAddress.isEmpty()) {
      channelsByRemote.put(remote, channel);
    }
  }

  DatagramChannel selectChannel(InetSocketAddress remote, DatagramChannel wildcard) {
    if (channelsByLocalAddress.isEmpty()) {
      return wildcard;
    }
    DatagramChannel channel = channelsByRemote.get(remote);
    if (channel != null && channel.isOpen()) {
      return channel;
    }
    return remote.getAddress().getClass().isInstance(preferredAddress)
        ? channelsByLocalAddress.getOrDefault(preferredAddress, wildcard)
        : wildcard;
  }

  void close() throws IOException {
    closeSockets(channelsByLocalAddress.keySet());
  }

  private void closeSockets(Set<InetAddress> addresses) throws IOException {
    for (InetAddress address : ImmutableList.copyOf(addresses)) {
      loop.closeChannel(requireNonNull(channelsByLocalAddress.remove(address)));
    }
  }

  /** The port is shared only during the bind, so that a second process still finds it in use. */
  private void openSocket(DatagramChannel wildcard, InetAddress address) throws IOException {
    DatagramChannel channel = UdpEndpoint.createChannel();
    wildcard.setOption(StandardSocketOptions.SO_REUSEADDR, true);
    try {
      channel
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(new InetSocketAddress(address, wildcard.socket().getLocalPort()))
          .setOption(StandardSocketOptions.SO_REUSEADDR, false);
      loop.registerChannel(channel, () -> onReadable.accept(channel));
      channelsByLocalAddress.put(address, channel);
    } catch (IOException | UnsupportedAddressTypeException exception) {
      LOGGER.debug("Cannot bind {}: {}", address, exception.toString());
      channel.close();
    } finally {
      wildcard.setOption(StandardSocketOptions.SO_REUSEADDR, false);
    }
  }
}
