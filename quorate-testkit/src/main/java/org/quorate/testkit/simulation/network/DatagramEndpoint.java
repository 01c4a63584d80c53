package org.quorate.testkit.simulation.network;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.quorate.transport.DatagramTransport;
import org.quorate.transport.TransportContext;

/** Runs the production transport, with its encoding, encryption and congestion control. */
public final class DatagramEndpoint extends SimulatedEndpoint {

  private static final int IPV6_AND_UDP_HEADER_BYTES = 48;
  private static final long MAX_QUEUE_DELAY_MICROS = 250_000;

  private final DatagramSettings settings;
  private final DatagramTransport transport;

  /** The host whose datagram the transport is handling. */
  private SimulatedHost senderHost;

  private long uplinkIdleMicros;

  /** Creates the socket of {@code process} on {@code host}. */
  public DatagramEndpoint(
      SimulatedNetwork network,
      SimulatedHost host,
      SimulatedProcess process,
      DatagramSettings settings,
      Random random,
      Counters counters) {
    super(network, host, process, counters);
    this.settings = settings;
    senderHost = host;
    transport =
        new DatagramTransport(
            new TransportContext(process, random, counters, host.getTransportOptions()),
            SimulatedInvites.createMembership(host),
            this::sendDatagram,
            (sender, message) -> receiveMessage(senderHost, sender, message));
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

  @Override
  void transmit(Peer peer, Message message, int expectedReplyBytes) {
    transport.send(peer, message, expectedReplyBytes);
  }

  @Override
  void transmitFromFreshPort(Peer peer, Message message) {
    transport.sendFromFreshPort(peer, message);
  }

  private void sendDatagram(Peer remote, byte[] buffer, int length, boolean freshPort) {
    long nowMicros = network.getQueue().getMicros();
    int packetBytes = length + IPV6_AND_UDP_HEADER_BYTES;
    if (packetBytes > settings.mtuBytes()) {
      counters.increment("simulated_mtu_drops");
    } else if (uplinkIdleMicros - nowMicros > MAX_QUEUE_DELAY_MICROS) {
      counters.increment("simulated_uplink_drops");
    } else {
      uplinkIdleMicros =
          Math.max(uplinkIdleMicros, nowMicros)
              + packetBytes
                  * 1_000_000L
                  / Math.min(settings.uplinkBytesPerSecond(), host.getMaxUplinkBytesPerSecond());
      long queueMicros = uplinkIdleMicros - nowMicros;
      InetSocketAddress source = freshPort ? network.allocateFreshPort(host) : host.getAddress();
      byte[] datagram = Arrays.copyOf(buffer, length);
      sendPacket(
          source,
          remote.address(),
          List.of(),
          (recipient, random) -> {
            if (packetBytes > Math.min(host.getPathMtuBytes(), recipient.getPathMtuBytes())) {
              return LinkModel.LOST;
            }
            long delayMicros = network.sampleDelayMicros(host, recipient, random);
            return delayMicros == LinkModel.LOST ? LinkModel.LOST : queueMicros + delayMicros;
          },
          endpoint -> ((DatagramEndpoint) endpoint).receiveDatagram(host, source, datagram));
    }
  }

  private void receiveDatagram(SimulatedHost sender, InetSocketAddress source, byte[] datagram) {
    receivePacket(
        source,
        datagram.length,
        DatagramTransport.parseRank(datagram),
        () -> {
          senderHost = sender;
          transport.receiveDatagram(source, datagram);
        });
  }
}
