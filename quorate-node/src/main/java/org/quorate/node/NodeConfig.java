package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.node.storage.DiskQuota;
import org.quorate.node.storage.JdbcSqliteEngine;
import org.quorate.node.storage.SqliteEngine;
import org.quorate.node.storage.StoreOptions;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Zones;
import org.quorate.transport.NetworkConditions;
import org.quorate.transport.TransportOptions;

/**
 * The settings of a {@link QuorateNode}. Immutable.
 *
 * <pre>{@code
 * NodeConfig config =
 *     NodeConfig.newBuilder()
 *         .setDataDirectory(Paths.get("/var/lib/quorate"))
 *         .setListenAddress("0.0.0.0:7000")
 *         .setInvite(Invite.parse(text))
 *         .build();
 * }</pre>
 */
public final class NodeConfig {
  final Path dataDirectory;
  final InetSocketAddress listenAddress;
  final List<InetSocketAddress> advertiseAddresses;
  final IntSupplier mappedPortSource;
  final @Nullable Invite invite;
  final @Nullable String zone;
  final StoreOptions storeOptions;
  final TransportOptions transportOptions;
  final @Nullable NetworkConditions networkConditions;

  private NodeConfig(Builder builder) {
    if (builder.dataDirectory == null || builder.listenAddress == null) {
      throw new IllegalArgumentException(
          (builder.dataDirectory == null ? "dataDirectory" : "listenAddress") + " is required");
    }
    dataDirectory = builder.dataDirectory;
    listenAddress = builder.listenAddress;
    advertiseAddresses = ImmutableList.copyOf(builder.advertiseAddresses);
    mappedPortSource = builder.mappedPortSource;
    invite = builder.invite;
    zone = builder.zone;
    storeOptions =
        new StoreOptions(
            builder.storageEngine == null ? new JdbcSqliteEngine() : builder.storageEngine,
            builder.diskQuota == null ? new DiskQuota(builder.diskLimitBytes) : builder.diskQuota);
    transportOptions = TransportOptions.DEFAULT.withBulkBytesPerSecond(builder.bulkBytesPerSecond);
    networkConditions = builder.networkConditions;
  }

  /** Returns a builder. The data directory and the listen address are required. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /**
   * Parses and resolves HOST:PORT.
   *
   * @param name what the address is for, such as "listen"; it appears in the error
   * @throws IllegalArgumentException if {@code address} is malformed or does not resolve
   */
  public static InetSocketAddress resolveAddress(String name, String address) {
    return Builder.checkResolved(name, Builder.parseAddress(name, address));
  }

  /** Returns the advertise addresses as HOST:PORT, with {@code boundPort} in place of port 0. */
  List<String> formatAdvertiseAddresses(int boundPort) {
    return Lists.transform(
        advertiseAddresses,
        address ->
            HostAndPort.fromParts(
                    address.getHostString(), address.getPort() == 0 ? boundPort : address.getPort())
                .toString());
  }

  /**
   * Returns what an invite lists for this node, whose current addresses are those of {@code self}.
   */
  List<String> formatInviteAddresses(Peer self) {
    return advertiseAddresses.isEmpty()
        ? Lists.transform(self.getAddresses(), NodeConfig::formatAddress)
        : formatAdvertiseAddresses(self.address().getPort());
  }

  /** Returns HOST:PORT, with the host name of {@code address} if it was given as a name. */
  static String formatAddress(InetSocketAddress address) {
    return HostAndPort.fromParts(address.getHostString(), address.getPort()).toString();
  }

  /** Builds a {@link NodeConfig}. Setters throw IllegalArgumentException for an invalid value. */
  public static final class Builder {
    private @Nullable Path dataDirectory;
    private @Nullable InetSocketAddress listenAddress;
    private List<InetSocketAddress> advertiseAddresses = ImmutableList.of();
    private IntSupplier mappedPortSource = () -> 0;
    private @Nullable Invite invite;
    private @Nullable String zone;
    private long diskLimitBytes = Long.MAX_VALUE;
    private @Nullable DiskQuota diskQuota;
    private long bulkBytesPerSecond = TransportOptions.UNLIMITED;
    private @Nullable SqliteEngine storageEngine;
    private @Nullable NetworkConditions networkConditions;

    private Builder() {}

    /** Sets the directory of the node's identity, invite and store. It is created if necessary. */
    @CanIgnoreReturnValue
    public Builder setDataDirectory(Path directory) {
      dataDirectory = directory;
      return this;
    }

    /**
     * Sets the name of the node's failure zone, such as its data center. No zone gets a majority of
     * a shard where the nodes allow that. A zone in the node's credential overrides it, and the
     * default is the node's IPv4 /16 or IPv6 /32.
     *
     * @param name 1 to 64 ASCII letters, digits, '.', '_' or '-'; null for the default
     */
    @CanIgnoreReturnValue
    public Builder setZone(@Nullable String name) {
      zone = name == null ? null : Zones.checkName(name);
      return this;
    }

    /**
     * Sets the UDP address to bind. Port 0 selects a free port, and the same one at later starts
     * for as long as it is free. A wildcard host serves IPv4 and IPv6.
     */
    @CanIgnoreReturnValue
    public Builder setListenAddress(InetSocketAddress address) {
      listenAddress = checkResolved("listen", address);
      return this;
    }

    /** Like the other overload, for HOST:PORT with IPv6 literals in brackets. Blocks on DNS. */
    @CanIgnoreReturnValue
    public Builder setListenAddress(String address) {
      return setListenAddress(parseAddress("listen", address));
    }

    /**
     * Sets the address at which peers reach this node; by default it learns it from them. Port 0
     * stands for the bound port. A host name may fail to resolve for a while, or change.
     */
    @CanIgnoreReturnValue
    public Builder setAdvertiseAddress(InetSocketAddress address) {
      advertiseAddresses = ImmutableList.of(address);
      return this;
    }

    /**
     * Like the other overload, for HOST:PORT with IPv6 literals in brackets. A comma separates an
     * IPv4 address from an IPv6 one. Blocks on DNS.
     */
    @CanIgnoreReturnValue
    public Builder setAdvertiseAddress(String address) {
      advertiseAddresses =
          ImmutableList.copyOf(
              Iterables.transform(
                  Splitter.on(',').split(address), part -> parseAddress("advertise", part)));
      return this;
    }

    /**
     * Sets the source of the external port that a router forwards to the listen port, for an app
     * that maps ports. It is polled, must not block, and returns 0 while there is no mapping.
     */
    @CanIgnoreReturnValue
    public Builder setMappedPortSource(IntSupplier source) {
      mappedPortSource = source;
      return this;
    }

    /**
     * Sets the network to join. Required at the first start, after which the data directory holds
     * the invite. A later invite to the same network replaces the bootstrap addresses.
     */
    @CanIgnoreReturnValue
    public Builder setInvite(@Nullable Invite networkInvite) {
      invite = networkInvite;
      return this;
    }

    /**
     * Sets the size of the stored rows above which the node refuses new values and hands off its
     * shards. By default there is no limit. Logs and damaged stores that were set aside come on
     * top.
     */
    @CanIgnoreReturnValue
    public Builder setDiskLimitBytes(long limitBytes) {
      checkArgument(limitBytes > 0, "diskLimitBytes must be positive, got %s", limitBytes);
      diskLimitBytes = limitBytes;
      return this;
    }

    /** Replaces the disk limit by one that several nodes share. No part of the supported API. */
    @CanIgnoreReturnValue
    public Builder setDiskQuota(DiskQuota quota) {
      diskQuota = quota;
      return this;
    }

    /**
     * Limits the outbound rate of messages that span several datagrams: shard copies and large
     * values. By default only congestion control limits it.
     */
    @CanIgnoreReturnValue
    public Builder setBandwidthLimitBytesPerSecond(long rate) {
      checkArgument(rate > 0, "bandwidthLimitBytesPerSecond must be positive, got %s", rate);
      bulkBytesPerSecond = rate;
      return this;
    }

    /** Sets the SQLite binding. The default, {@link JdbcSqliteEngine}, does not run on Android. */
    @CanIgnoreReturnValue
    public Builder setStorageEngine(SqliteEngine engine) {
      storageEngine = engine;
      return this;
    }

    /** Injects delay and loss into the node's outgoing datagrams, for tests and benchmarks. */
    @CanIgnoreReturnValue
    public Builder setNetworkConditions(@Nullable NetworkConditions conditions) {
      networkConditions = conditions;
      return this;
    }

    /**
     * Returns the configuration.
     *
     * @throws IllegalArgumentException if a required setting is missing
     */
    public NodeConfig build() {
      return new NodeConfig(this);
    }

    private static InetSocketAddress parseAddress(String name, String address) {
      String message =
          name + " address must be HOST:PORT with a port from 0 to 65535, got \"" + address + "\"";
      HostAndPort parsed;
      try {
        parsed = HostAndPort.fromString(address);
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(message, exception);
      }
      checkArgument(parsed.hasPort() && !parsed.getHost().isEmpty(), "%s", message);
      return new InetSocketAddress(parsed.getHost(), parsed.getPort());
    }

    private static InetSocketAddress checkResolved(String name, InetSocketAddress address) {
      checkArgument(
          !address.isUnresolved(),
          "the host of %s address %s does not resolve",
          name,
          formatAddress(address));
      return address;
    }
  }
}
