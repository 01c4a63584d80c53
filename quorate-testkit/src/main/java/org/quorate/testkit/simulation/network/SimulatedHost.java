package org.quorate.testkit.simulation.network;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.transport.Identity;
import org.quorate.transport.TransportOptions;

/** A machine: the identity, address and wall clock that outlast the processes on it. */
public final class SimulatedHost {
  /** The true time at the start of every simulation. */
  public static final long START_EPOCH_MILLIS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private static final long NAT_TIMEOUT_MILLIS = 60_000;

  private final EventQueue queue;
  private final int index;
  private final String name;
  private final Identity identity;

  /** Keyed by the instances that {@link #getAddress} returns, which is faster. Never iterated. */
  private final IdentityHashMap<InetSocketAddress, Long> natExpiryMillis = new IdentityHashMap<>(0);

  private InetSocketAddress address;
  private Principal principal = Principal.ADMINISTRATOR;
  private boolean isNode;
  private int startCount;
  private boolean outboundOnly;
  private boolean dishonest;
  private TransportOptions transportOptions = TransportOptions.DEFAULT;
  private long maxUplinkBytesPerSecond = Long.MAX_VALUE;
  private int pathMtuBytes = Integer.MAX_VALUE;
  private long clockOffsetMillis;
  private long queueDelayMillis;
  private double cpuSlowdown;
  private @Nullable SimulatedEndpoint endpoint;

  SimulatedHost(
      EventQueue queue, int index, String name, Identity identity, InetSocketAddress address) {
    this.identity = identity;
    this.queue = queue;
    this.index = index;
    this.name = name;
    this.address = address;
  }

  /** Returns the number of hosts that were added to the network before this one. */
  public int getIndex() {
    return index;
  }

  /** Returns the key pair of the host's processes. */
  public Identity getIdentity() {
    return identity;
  }

  /** Returns the public key of the host's processes. */
  public ByteString getPublicKey() {
    return identity.getPublicKey();
  }

  /** Returns the identity with the current address and principal. */
  public Peer getPeer() {
    return new Peer(getPublicKey(), address, null, principal);
  }

  /** Returns what the host's credential says. */
  public Principal getPrincipal() {
    return principal;
  }

  /** Sets the credential of the processes that start from now on. The default is a full invite. */
  public void setPrincipal(Principal principal) {
    this.principal = principal;
  }

  /** Hides what this host sends from the invariants, and lets nodes drop its malformed messages. */
  public void markDishonest() {
    dishonest = true;
  }

  boolean isDishonest() {
    return dishonest;
  }

  /** Makes the host's transport check the credential of every peer, as a node's does. */
  public void markAsNode() {
    isNode = true;
  }

  boolean isNode() {
    return isNode;
  }

  /** Returns the current address. */
  public InetSocketAddress getAddress() {
    return address;
  }

  /** Makes this host's uplink slower than that of the {@link DatagramSettings}. */
  public void limitUplink(long bytesPerSecond) {
    maxUplinkBytesPerSecond = bytesPerSecond;
  }

  /** Gives each process that starts from now on the option {@code --bandwidth-limit}. */
  public void limitBandwidth(long bytesPerSecond) {
    transportOptions = transportOptions.withBulkBytesPerSecond(bytesPerSecond);
  }

  TransportOptions getTransportOptions() {
    return transportOptions;
  }

  /** Drops each larger packet from and to this host, in a cluster that uses datagrams. */
  public void limitPathMtu(int packetBytes) {
    pathMtuBytes = packetBytes;
  }

  int getPathMtuBytes() {
    return pathMtuBytes;
  }

  long getMaxUplinkBytesPerSecond() {
    return maxUplinkBytesPerSecond;
  }

  /** Puts the host behind a NAT, which admits only addresses that it has recently sent to. */
  public void setOutboundOnly(boolean outboundOnly) {
    this.outboundOnly = outboundOnly;
  }

  /** Returns whether the host is behind a NAT, as every client is. */
  public boolean isOutboundOnly() {
    return outboundOnly;
  }

  /** Sets the error of the wall clock. */
  public void setClockOffset(Duration offset) {
    clockOffsetMillis = offset.toMillis();
  }

  /** Returns the wall clock, with its error. */
  public long getWallClockMillis() {
    return START_EPOCH_MILLIS + queue.getMillis() + clockOffsetMillis;
  }

  /**
   * Makes the host's processes pay {@code factor} times the {@link CpuCosts}, and receive through
   * the production transport's bounded queue. With 0, the default, work takes no time.
   */
  public void setCpuSlowdown(double factor) {
    cpuSlowdown = factor;
  }

  /** Charges the running task, if there is one, for one entry of a scan of the store. */
  public void chargeScannedEntry() {
    if (endpoint != null && cpuSlowdown > 0 && endpoint.process.isInsideTask()) {
      endpoint.chargeCpuTime(CpuCosts.SCANNED_ENTRY_MICROS);
    }
  }

  /** Returns the factor of {@link #setCpuSlowdown}. */
  public double getCpuSlowdown() {
    return cpuSlowdown;
  }

  /** Adds to the inbound queueing delay that the host's socket reports. Delays no message. */
  public void setQueueDelay(Duration delay) {
    queueDelayMillis = delay.toMillis();
  }

  long getQueueDelayMillis() {
    return queueDelayMillis;
  }

  @Override
  public String toString() {
    return name;
  }

  void setAddress(InetSocketAddress address) {
    this.address = address;
    natExpiryMillis.clear();
  }

  /** Returns how many processes have started on the host. */
  public int getStartCount() {
    return startCount;
  }

  /** Returns the socket of the running process, or null. */
  public @Nullable SimulatedEndpoint getEndpoint() {
    return endpoint;
  }

  void setEndpoint(SimulatedEndpoint endpoint) {
    this.endpoint = endpoint;
    startCount++;
  }

  void recordOutboundDatagram(SimulatedHost recipient) {
    if (outboundOnly) {
      natExpiryMillis.put(recipient.address, queue.getMillis() + NAT_TIMEOUT_MILLIS);
    }
  }

  boolean admitsSource(InetSocketAddress source) {
    return !outboundOnly
        || requireNonNullElse(natExpiryMillis.get(source), -1L) >= queue.getMillis();
  }
}
