package org.quorate.testkit.simulation.network;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.transport.Identity;

/** The hosts of a simulation and the links between them. Partitions apply on arrival. */
public final class SimulatedNetwork {
  private static final int FIRST_IP_ADDRESS = 10 << 24 | 1;
  private static final int LISTEN_PORT = 7000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final EventQueue queue;
  private final Random portRandom;
  private final PacketRandomness packetRandomness;

  /**
   * Indexed by IP address plus port, minus the first ones; null for an address that was given up.
   */
  private final List<@Nullable SimulatedHost> hostsByAddress = new ArrayList<>();

  private final List<BiPredicate<SimulatedHost, SimulatedHost>> partitions = new ArrayList<>();
  private final List<MessageRule> rules = new CopyOnWriteArrayList<>();
  private final List<MessageObserver> observers = new CopyOnWriteArrayList<>();
  private final List<LinkModel> impairments = new ArrayList<>();
  private LinkModel linkModel;
  private double duplicationProbability;
  private int hostCount;

  /** Creates a network with no hosts. */
  public SimulatedNetwork(EventQueue queue, Random random, LinkModel linkModel) {
    this.queue = queue;
    this.portRandom = random;
    this.packetRandomness = new PacketRandomness(random.nextLong());
    this.linkModel = linkModel;
  }

  /** Adds a host with an unused address. */
  public SimulatedHost addHost(String name, Identity identity) {
    SimulatedHost host = new SimulatedHost(queue, hostCount++, name, identity, allocateAddress());
    hostsByAddress.add(host);
    return host;
  }

  /** Moves {@code host} to an unused address. Datagrams to the old one are lost. */
  public void changeAddress(SimulatedHost host) {
    hostsByAddress.set(hostsByAddress.indexOf(host), null);
    host.setAddress(allocateAddress());
    hostsByAddress.add(host);
  }

  /** Moves {@code host} to an unused port of the IP address of {@code housemate}. */
  public void shareAddress(SimulatedHost host, SimulatedHost housemate) {
    changeAddress(host);
    InetSocketAddress shared = housemate.getAddress();
    int portOffset = hostsByAddress.indexOf(host) - hostsByAddress.indexOf(housemate);
    host.setAddress(new InetSocketAddress(shared.getAddress(), shared.getPort() + portOffset));
  }

  /** Returns the host at {@code address}, or null. */
  public @Nullable SimulatedHost findHost(InetSocketAddress address) {
    if (address.getPort() >= FIRST_EPHEMERAL_PORT
        || !(address.getAddress() instanceof Inet4Address ip)) {
      return null;
    }
    int index =
        Ints.fromByteArray(ip.getAddress()) - FIRST_IP_ADDRESS + address.getPort() - LISTEN_PORT;
    return index >= 0 && index < hostsByAddress.size() ? hostsByAddress.get(index) : null;
  }

  /** Replaces the delay and loss of all links. */
  public void setLinkModel(LinkModel linkModel) {
    this.linkModel = linkModel;
  }

  /** Sets the probability that a datagram is sent twice, with independent delays. */
  public void setDuplicationProbability(double probability) {
    duplicationProbability = probability;
  }

  /** Blocks each link whose sender and recipient match {@code isBlocked}. */
  public Partition blockLinks(BiPredicate<SimulatedHost, SimulatedHost> isBlocked) {
    partitions.add(isBlocked);
    return () -> partitions.remove(isBlocked);
  }

  /** Adds the delay and loss of {@code impairment} to those of the links, until it is healed. */
  public Partition impairLinks(LinkModel impairment) {
    impairments.add(impairment);
    return () -> impairments.remove(impairment);
  }

  /** Ends all partitions. */
  public void healPartitions() {
    partitions.clear();
  }

  /** Applies {@code action} to every arriving message that matches {@code predicate}. */
  public MessageRule addRule(MessageRule.Action action, Predicate<Envelope> predicate) {
    MessageRule rule = new MessageRule(this, action, predicate);
    rules.add(rule);
    return rule;
  }

  /** Shows every message from now on to {@code observer}. */
  public void addObserver(MessageObserver observer) {
    observers.add(observer);
  }

  /** Stops showing messages to {@code observer}. */
  public void removeObserver(MessageObserver observer) {
    observers.remove(observer);
  }

  EventQueue getQueue() {
    return queue;
  }

  List<MessageRule> getRules() {
    return rules;
  }

  List<MessageObserver> getObservers() {
    return observers;
  }

  void removeRule(MessageRule rule) {
    rules.remove(rule);
  }

  PacketRandomness getPacketRandomness() {
    return packetRandomness;
  }

  long sampleDelayMicros(SimulatedHost sender, SimulatedHost recipient, Random random) {
    long delayMicros = linkModel.sampleDelayMicros(sender, recipient, random);
    for (int index = 0; index < impairments.size() && delayMicros != LinkModel.LOST; index++) {
      long extraMicros = impairments.get(index).sampleDelayMicros(sender, recipient, random);
      delayMicros = extraMicros == LinkModel.LOST ? LinkModel.LOST : delayMicros + extraMicros;
    }
    return delayMicros;
  }

  int sampleCopyCount(Random random) {
    return duplicationProbability > 0 && random.nextDouble() < duplicationProbability ? 2 : 1;
  }

  InetSocketAddress allocateFreshPort(SimulatedHost host) {
    return new InetSocketAddress(
        host.getAddress().getAddress(),
        FIRST_EPHEMERAL_PORT + portRandom.nextInt(FIRST_EPHEMERAL_PORT));
  }

  /** Passes the recipient's endpoint to {@code onArrival} after the delay, if it is reachable. */
  void scheduleArrival(
      SimulatedHost sender,
      InetSocketAddress source,
      SimulatedHost recipient,
      long delayMicros,
      Consumer<SimulatedEndpoint> onArrival) {
    InetSocketAddress destination = recipient.getAddress();
    queue.scheduleMicros(
        delayMicros,
        () -> {
          SimulatedEndpoint endpoint = recipient.getEndpoint();
          if (endpoint != null
              && destination.equals(recipient.getAddress())
              && recipient.admitsSource(source)
              && !isBlocked(sender, recipient)) {
            onArrival.accept(endpoint);
          }
        });
  }

  /** Returns whether a partition cuts the link from {@code sender} to {@code recipient}. */
  public boolean isBlocked(SimulatedHost sender, SimulatedHost recipient) {
    for (BiPredicate<SimulatedHost, SimulatedHost> partition : partitions) {
      if (partition.test(sender, recipient)) {
        return true;
      }
    }
    return false;
  }

  private InetSocketAddress allocateAddress() {
    return new InetSocketAddress(
        InetAddresses.fromInteger(FIRST_IP_ADDRESS + hostsByAddress.size()), LISTEN_PORT);
  }
}
