package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.Route;

/** One event loop on which client identities run. */
public interface ClientHost {
  /**
   * A socket with its own key pair.
   *
   * @param counters the transport's counts of this socket
   * @param closer releases the socket
   */
  record Socket(ByteString publicKey, Network network, Counters counters, Runnable closer) {}

  /** Returns the loop's scheduler. */
  Scheduler getScheduler();

  /** Runs {@code task} on the loop. May be called from any thread. */
  void execute(Runnable task);

  /** Creates an identity whose messages go to {@code handler}. Called on the loop. */
  Socket openSocket(MessageHandler handler);

  /** Returns the bootstrap peers of a current invite. Called on the loop. */
  List<Peer> getBootstrapPeers();

  /** Returns the routes that a client gets in place of a download, or none. */
  default List<Route> getInstalledRoutes() {
    return List.of();
  }

  /** Returns how many clients may download the shard map at once. */
  default int getWarmUpConcurrency() {
    return 200;
  }
}
