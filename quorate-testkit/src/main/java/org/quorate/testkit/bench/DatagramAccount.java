package org.quorate.testkit.bench;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Counts the datagrams of a simulated network by sender and message type. The messages in one
 * datagram have equal parts of it. A datagram that starts no message, such as a further chunk or an
 * acknowledgement, has the type {@code transport}.
 */
final class DatagramAccount implements MessageObserver {
  /** The prefix of the counts, which continues with the {@link Party} and the message type. */
  static final String PREFIX = "datagrams.";

  /** The count of one datagram. */
  static final long UNIT = 720_720;

  private static final int PAYLOAD_BYTES = 1_100;

  /** Who has sent a datagram. */
  enum Party {
    NODES,
    CLIENTS,
    /** The benchmark's own observers, and the nodes' replies to them. */
    OBSERVERS
  }

  private record Link(InetSocketAddress source, InetSocketAddress destination) {}

  private record Item(Party party, Message.BodyCase type) {}

  private final Map<InetSocketAddress, Party> partiesByAddress = new HashMap<>();

  /** The messages that wait for a datagram. The transport bounds them. */
  private final Map<Link, Queue<Message>> queuedMessages = new HashMap<>();

  private final Map<Item, Long> counts = new HashMap<>();

  /** Declares a host that is no node. */
  void addHost(SimulatedHost host, Party party) {
    partiesByAddress.put(host.getAddress(), party);
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (!recipient.publicKey().equals(sender.getPublicKey())) {
      queuedMessages
          .computeIfAbsent(
              new Link(sender.getAddress(), recipient.address()), unused -> new ArrayDeque<>(2))
          .add(message);
    }
  }

  @Override
  public void observePacket(SimulatedHost sender, InetSocketAddress destination) {
    Party party =
        partiesByAddress.get(destination) == Party.OBSERVERS
            ? Party.OBSERVERS
            : partiesByAddress.getOrDefault(sender.getAddress(), Party.NODES);
    List<Message.BodyCase> types = takeMessages(new Link(sender.getAddress(), destination));
    types.forEach(type -> counts.merge(new Item(party, type), UNIT / types.size(), Long::sum));
  }

  /** Returns the counts so far, in units of {@link #UNIT}. */
  Map<String, Long> getCounts() {
    Map<String, Long> named = new TreeMap<>();
    counts.forEach(
        (item, count) -> {
          String type = item.type == Message.BodyCase.BODY_NOT_SET ? "transport" : item.type.name();
          named.put((PREFIX + item.party + "." + type).toLowerCase(Locale.ROOT), count);
        });
    return named;
  }

  private List<Message.BodyCase> takeMessages(Link link) {
    Queue<Message> queue = queuedMessages.remove(link);
    if (queue == null) {
      return List.of(Message.BodyCase.BODY_NOT_SET);
    }
    List<Message.BodyCase> types = new ArrayList<>();
    int byteCount = 0;
    do {
      byteCount += queue.element().getSerializedSize();
      types.add(queue.remove().getBodyCase());
    } while (!queue.isEmpty() && byteCount + queue.element().getSerializedSize() <= PAYLOAD_BYTES);
    if (!queue.isEmpty()) {
      queuedMessages.put(link, queue);
    }
    return types;
  }
}
