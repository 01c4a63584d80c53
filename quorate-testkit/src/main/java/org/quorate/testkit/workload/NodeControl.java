package org.quorate.testkit.workload;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.quorate.protocol.Peer;

/** The nodes that a run may kill. Methods are called on an event loop and do not block. */
public interface NodeControl {
  /** The most addresses in a client's invite. */
  int BOOTSTRAP_PEER_COUNT = 8;

  /**
   * Returns the running nodes in the order of their indexes. Their keys may be {@link
   * Peer#UNKNOWN_KEY}.
   */
  Map<Integer, Peer> getRunningNodes();

  /**
   * Returns the addresses of an up-to-date invite: a few of the first {@code inviteNodeCount}
   * running nodes, or of all if it is 0.
   */
  default List<Peer> pickBootstrapPeers(int inviteNodeCount, Random random) {
    List<Peer> running = ImmutableList.copyOf(getRunningNodes().values());
    return random
        .ints(
            BOOTSTRAP_PEER_COUNT,
            0,
            inviteNodeCount == 0 ? running.size() : Math.min(inviteNodeCount, running.size()))
        .distinct()
        .mapToObj(index -> new Peer(Peer.UNKNOWN_KEY, running.get(index).address()))
        .toList();
  }

  /** Kills a node without warning. */
  void killNode(int index);

  /** Starts a new identity with an empty disk in place of a killed node. */
  void replaceNode(int index);

  /** Starts a killed node with its old disk and a new address. */
  void restartAtNewAddress(int index);

  /** Starts a killed node with its old disk and address. */
  void restartNode(int index);

  /** Stops or continues the process of a node. */
  void setPaused(int index, boolean isPaused);

  /** Drops all traffic between {@code side} and the other peers; an empty side ends that. */
  void setPartition(PeerSample side);
}
