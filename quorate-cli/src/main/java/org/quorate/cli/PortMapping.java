package org.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.offbynull.portmapper.gateway.Bus;
import com.offbynull.portmapper.gateways.network.NetworkGateway;
import com.offbynull.portmapper.gateways.network.internalmessages.KillNetworkRequest;
import com.offbynull.portmapper.gateways.process.ProcessGateway;
import com.offbynull.portmapper.gateways.process.internalmessages.KillProcessRequest;
import com.offbynull.portmapper.mapper.MappedPort;
import com.offbynull.portmapper.mapper.PortMapper;
import com.offbynull.portmapper.mapper.PortType;
import com.offbynull.portmapper.mappers.natpmp.NatPmpPortMapper;
import com.offbynull.portmapper.mappers.pcp.PcpPortMapper;
import com.offbynull.portmapper.mappers.upnpigd.PortMapperUpnpIgdPortMapper;
import com.offbynull.portmapper.mappers.upnpigd.UpnpIgdPortMapper;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a UDP port forwarded on the local router, through PCP, NAT-PMP or UPnP. */
final class PortMapping implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PortMapping.class);

  /** The library logs each unanswered request with a stack trace. The field keeps the level set. */
  private static final java.util.logging.Logger LIBRARY_LOGGER =
      java.util.logging.Logger.getLogger("com.offbynull");

  private static final long LIFETIME_SECONDS = 600;

  /** Far below the lifetime, because a router forgets its mappings when it restarts. */
  private static final long RENEWAL_MILLIS = 10_000;

  private static final long MAX_DISCOVERY_DELAY_MILLIS = 300_000;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final CountDownLatch closed = new CountDownLatch(1);
  private final long nonceSeed = new SecureRandom().nextLong();
  private @Nullable Thread thread;
  private volatile int externalPort;

  /** Starts to map {@code localPort}, in the background. */
  void startMapping(int localPort) {
    LIBRARY_LOGGER.setLevel(Level.OFF);
    // The library's threads die when a local address disappears, and their callers wait for ever.
    ThreadGroup threads =
        new ThreadGroup("quorate-port-mapping") {
          @Override
          public void uncaughtException(Thread failed, Throwable exception) {
            LOGGER.debug("Thread {} failed", failed.getName(), exception);
            requireNonNull(thread).interrupt();
          }
        };
    thread = new Thread(threads, () -> maintainMapping(localPort), "quorate-port-mapping");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns the forwarded port of the router, or 0. */
  int getExternalPort() {
    return externalPort;
  }

  /** Removes the mapping if the router answers soon. Otherwise it stays until its lease ends. */
  @Override
  public void close() {
    closed.countDown();
    if (thread != null) {
      Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }
  }

  private void maintainMapping(int localPort) {
    long delayMillis = 0;
    while (!Uninterruptibles.awaitUninterruptibly(closed, delayMillis, TimeUnit.MILLISECONDS)) {
      if (discoverAndMap(localPort)) {
        delayMillis = 0;
        continue;
      }
      if (delayMillis == 0) {
        LOGGER.warn(
            "No router has mapped port {} through PCP, NAT-PMP or UPnP; retrying", localPort);
      }
      delayMillis =
          Longs.constrainToRange(2 * delayMillis, RENEWAL_MILLIS, MAX_DISCOVERY_DELAY_MILLIS);
    }
  }

  /** Returns once there is no mapping, and whether there has been one. */
  private boolean discoverAndMap(int localPort) {
    Bus network = NetworkGateway.create().getBus();
    Bus processes = ProcessGateway.create().getBus();
    try {
      InetAddress[] gateways = readGateways(Path.of("/proc/net/route"));
      return holdMapping(UpnpIgdPortMapper.identify(network), localPort)
          || holdMapping(NatPmpPortMapper.identify(network, processes, gateways), localPort)
          || holdMapping(PcpPortMapper.identify(network, processes, gateways), localPort);
    } catch (InterruptedException | IOException | RuntimeException exception) {
      LOGGER.debug("Port mapping failed", exception);
      return externalPort != 0;
    } finally {
      externalPort = 0;
      network.send(new KillNetworkRequest());
      processes.send(new KillProcessRequest());
    }
  }

  /**
   * Returns the gateways in Linux's routing table. The library finds them only with netstat and
   * similar commands, which many Linux hosts lack.
   */
  static InetAddress[] readGateways(Path routingTable) throws IOException {
    if (!Files.isReadable(routingTable)) {
      return new InetAddress[0];
    }
    return Files.readAllLines(routingTable, ISO_8859_1).stream()
        .skip(1)
        .map(line -> Integer.parseUnsignedInt(Splitter.on('\t').splitToList(line).get(2), 16))
        .filter(address -> address != 0)
        .map(address -> ByteBuffer.allocate(4).order(ByteOrder.nativeOrder()).putInt(address))
        .map(bytes -> InetAddresses.fromInteger(Ints.fromByteArray(bytes.array())))
        .toArray(InetAddress[]::new);
  }

  /**
   * Makes {@code router} send one nonce with every request. The library draws a new one each time
   * and has no setting for it, but a PCP router may refuse a renewal with another nonce.
   */
  private void pinNonce(PcpPortMapper router) {
    Random repeatingRandom =
        new Random() {
          @Override
          public void nextBytes(byte[] bytes) {
            new Random(nonceSeed).nextBytes(bytes);
          }
        };
    try {
      Field field = PcpPortMapper.class.getDeclaredField("random");
      field.setAccessible(true);
      field.set(router, repeatingRandom);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("PcpPortMapper has no field named random", exception);
    }
  }

  /** Returns once there is no mapping through {@code routers}, and whether there has been one. */
  boolean holdMapping(List<? extends PortMapper> routers, int localPort)
      throws InterruptedException {
    for (PortMapper router : routers) {
      if (router instanceof PcpPortMapper pcpRouter) {
        pinNonce(pcpRouter);
      }
      tryMapping(router, localPort);
      // The library hides the error code with which a router demands a permanent lease.
      if (externalPort == 0 && router instanceof PortMapperUpnpIgdPortMapper upnpRouter) {
        tryMapping(new PermanentLeaseMapper(upnpRouter), localPort);
      }
      if (externalPort != 0) {
        return true;
      }
    }
    return false;
  }

  private void tryMapping(PortMapper router, int localPort) throws InterruptedException {
    try {
      if (router.getSourceAddress() instanceof Inet4Address) {
        renewUntilClosed(router, localPort);
      }
    } catch (IllegalStateException | IllegalArgumentException exception) {
      LOGGER.debug("Mapping through {} failed", router, exception);
    }
  }

  private void renewUntilClosed(PortMapper router, int localPort) throws InterruptedException {
    MappedPort mapping;
    do {
      mapping =
          router.mapPort(
              PortType.UDP,
              localPort,
              externalPort == 0 ? localPort : externalPort,
              LIFETIME_SECONDS);
      if (mapping.getExternalPort() != externalPort) {
        LOGGER.info(
            "The router forwards its port {} to port {} ({})",
            mapping.getExternalPort(),
            localPort,
            router.getClass().getSimpleName());
      }
      externalPort = mapping.getExternalPort();
    } while (!closed.await(RENEWAL_MILLIS, TimeUnit.MILLISECONDS));
    router.unmapPort(mapping);
  }
}
