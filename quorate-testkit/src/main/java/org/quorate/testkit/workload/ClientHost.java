package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Route;
import org.quorate.transport.NetworkConditions;

/** One event loop on which client identities run. */
public interface ClientHost {
  /** The lifetime of the credential of a client on a real socket. */
  Duration CREDENTIAL_LIFETIME = Duration.ofDays(30);

  /**
   * A socket with its own key pair.
   *
   * @param counters the transport's counts of this socket
   * @param closer releases the socket
   */
  record Socket(ByteString publicKey, Network network, Counters counters, Runnable closer) {}

  /** What a client with a real socket of its own needs. */
  record Access(Supplier<Invite> invites, NetworkConditions conditions) {}

  /** Returns that access, or null in the simulator. */
  default @Nullable Access findAccess() {
    return null;
  }

  /** Returns the loop's scheduler. */
  Scheduler getScheduler();

  /** Runs {@code task} on the loop. May be called from any thread. */
  void execute(Runnable task);

  /**
   * Creates an identity with the credential of {@code principal}, whose messages go to {@code
   * handler}. Called on the loop.
   */
  Socket openSocket(Principal principal, MessageHandler handler);

  /** Returns the bootstrap peers of a current invite. Called on the loop. */
  List<Peer> getBootstrapPeers();

  /** Returns the generation that transaction IDs are tagged with. */
  default IdScope getIdScope() {
    return IdScope.WITHOUT_INVITE;
  }

  /** Returns the routes that a client gets in place of a download, or none. */
  default List<Route> getInstalledRoutes() {
    return List.of();
  }

  /** Returns how many clients may download the shard map at once. */
  default int getWarmUpConcurrency() {
    return 200;
  }
}
