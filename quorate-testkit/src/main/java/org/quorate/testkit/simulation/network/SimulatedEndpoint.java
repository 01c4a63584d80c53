package org.quorate.testkit.simulation.network;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.transport.FairQueue;

/** The socket of one process. Applies the network's observers and rules to its messages. */
public abstract class SimulatedEndpoint implements Network {
  final SimulatedNetwork network;
  final SimulatedHost host;
  final SimulatedProcess process;
  final ByteString publicKey;
  final Counters counters;
  private final Principal principal;
  private final FairQueue<Runnable> inbound;
  private MessageHandler handler = (sender, message) -> {};
  private boolean isBatchScheduled;

  SimulatedEndpoint(
      SimulatedNetwork network, SimulatedHost host, SimulatedProcess process, Counters counters) {
    this.counters = counters;
    this.inbound = new FairQueue<>(counters);
    this.network = network;
    this.host = host;
    this.process = process;
    this.publicKey = host.getPublicKey();
    this.principal = host.getPrincipal();
  }

  @Override
  public final Principal getLocalPrincipal() {
    return principal;
  }

  /** Makes this the host's socket, and passes its messages to {@code handler}. */
  public final void listen(MessageHandler handler) {
    this.handler = handler;
    host.setEndpoint(this);
  }

  @Override
  public final void send(Peer peer, Message message, int expectedReplyBytes) {
    recordSend(peer, message);
    if (peer.publicKey().equals(publicKey)) {
      process.schedule(0, () -> receiveMessage(host, host.getPeer(), message));
    } else {
      transmit(peer, message, expectedReplyBytes);
    }
  }

  @Override
  public final void sendFromFreshPort(Peer peer, Message message) {
    recordSend(peer, message);
    transmitFromFreshPort(peer, message);
  }

  @Override
  public final long getQueueDelayMillis() {
    return host.getQueueDelayMillis() + inbound.getServedDelayMillis();
  }

  @Override
  public final void setMaxRank(int maxRank) {
    inbound.setMaxRank(maxRank);
  }

  @Override
  public final int getRepresentedCount() {
    return inbound.getRepresentedCount();
  }

  @Override
  public final void prioritizeSender(Peer peer) {
    inbound.prioritizeSource(peer.address());
  }

  abstract void transmit(Peer peer, Message message, int expectedReplyBytes);

  abstract void transmitFromFreshPort(Peer peer, Message message);

  /**
   * Sends a packet whose delay, or {@link LinkModel#LOST}, {@code delaySampler} draws per copy.
   *
   * @param messages the packet's content, or an empty list if it is encrypted
   */
  final void sendPacket(
      InetSocketAddress source,
      InetSocketAddress destination,
      List<Message> messages,
      ToLongBiFunction<SimulatedHost, Random> delaySampler,
      Consumer<SimulatedEndpoint> onArrival) {
    chargeCpuTime(CpuCosts.DATAGRAM_MICROS);
    for (MessageObserver observer : network.getObservers()) {
      observer.observePacket(host, destination);
    }
    SimulatedHost recipient = network.findHost(destination);
    if (recipient == null || !process.isAlive()) {
      return;
    }
    if (source.equals(host.getAddress())) {
      host.recordOutboundDatagram(recipient);
    }
    Random random = network.getPacketRandomness().createRandom(host, recipient, messages);
    for (int copy = network.sampleCopyCount(random); copy > 0; copy--) {
      long delayMicros = delaySampler.applyAsLong(recipient, random);
      if (delayMicros != LinkModel.LOST) {
        network.scheduleArrival(
            host, source, recipient, process.getBusyMicros() + delayMicros, onArrival);
      }
    }
  }

  /** Runs {@code delivery} for an arriving packet, unless the inbound queue drops it. */
  final void receivePacket(InetSocketAddress source, int byteCount, int rank, Runnable delivery) {
    if (host.getCpuSlowdown() == 0) {
      process.execute(delivery);
    } else if (process.isPaused()) {
      // The packet waits in the socket buffer, where its time is not measured.
      process.execute(() -> receivePacket(source, byteCount, rank, delivery));
    } else if (process.isAlive()) {
      inbound.addDatagram(source, delivery, byteCount, rank, process.getMonotonicMillis());
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    if (!isBatchScheduled && !inbound.isEmpty()) {
      isBatchScheduled = true;
      process.execute(this::processBatch);
    }
  }

  private void processBatch() {
    isBatchScheduled = false;
    inbound.serveBatch(
        process.getMonotonicMillis(),
        (source, delivery) -> {
          if (process.isAlive()) {
            chargeCpuTime(CpuCosts.DATAGRAM_MICROS);
            delivery.run();
          }
        });
    scheduleBatch();
  }

  final void chargeCpuTime(double durationMicros) {
    process.chargeCpuTime(Math.round(durationMicros * host.getCpuSlowdown()));
  }

  /** Delivers an arriving message unless a rule withholds it. Runs in a task of the process. */
  final void receiveMessage(SimulatedHost senderHost, Peer sender, Message message) {
    Envelope envelope = new Envelope(senderHost, host, message);
    for (MessageRule rule : network.getRules()) {
      if (rule.interceptMessage(envelope, () -> deliverLate(sender, envelope))) {
        return;
      }
    }
    deliverMessage(sender, envelope);
  }

  private void deliverLate(Peer sender, Envelope envelope) {
    SimulatedEndpoint current = requireNonNull(host.getEndpoint());
    current.process.execute(() -> current.deliverMessage(sender, envelope));
  }

  private void deliverMessage(Peer sender, Envelope envelope) {
    for (MessageObserver observer : network.getObservers()) {
      observer.observeDelivery(envelope);
    }
    if (process.isAlive()) {
      chargeCpuTime(CpuCosts.computeMessageMicros(envelope.message()));
      try {
        handler.handleMessage(sender, envelope.message());
      } catch (IllegalArgumentException exception) {
        if (!envelope.sender().isDishonest()) {
          throw exception;
        }
        counters.increment("dishonest_messages_malformed");
      }
    }
  }

  private void recordSend(Peer peer, Message message) {
    if (message.getSerializedSize() > MAX_MESSAGE_BYTES) {
      throw new SimulationFailure(
          "message_size",
          "%s sent a %s of %d bytes; the limit is %d"
              .formatted(
                  host, message.getBodyCase(), message.getSerializedSize(), MAX_MESSAGE_BYTES));
    }
    if (process.isAlive() && !host.isDishonest()) {
      chargeCpuTime(CpuCosts.computeMessageMicros(message));
      for (MessageObserver observer : network.getObservers()) {
        observer.observeSend(host, peer, message);
      }
    }
  }
}
