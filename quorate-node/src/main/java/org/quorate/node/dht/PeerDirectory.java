package org.quorate.node.dht;

import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RouteResolver;
import org.quorate.protocol.wire.PeerInfo;

/** What shard management needs from the DHT. All calls and callbacks run on the event loop. */
public interface PeerDirectory extends RouteResolver {
  /** The most peers that a lookup returns. */
  int LOOKUP_SIZE = 16;

  /** How far from a shard's point an owner may be, if the closer peers own their share already. */
  int CANDIDATE_COUNT = 48;

  /** The fields of {@link PeerInfo} with these names. */
  record Load(float ownedFraction, float spareFraction, boolean isBusy) {}

  /** Returns this node as others should see it. */
  PeerInfo getSelf();

  /** Returns the number of peers in the local table. */
  int countRoutingEntries();

  /** Returns the number of machines in the routing table, without this node's own. */
  int countOtherMachines();

  /**
   * Returns up to {@code maxCount} eligible peers from the local table, this node included if
   * eligible, closest to {@code position} first. They may have failed since they were last heard.
   */
  List<PeerInfo> getClosestEligiblePeers(long position, int maxCount);

  /**
   * Like {@link #getClosestEligiblePeers}, followed by the more distant peers that a shard needs if
   * the closest are volunteers or are in too few named zones.
   */
  List<PeerInfo> getCandidates(long position, int closestCount);

  /**
   * Runs a lookup and passes up to {@link #LOOKUP_SIZE} eligible peers that answered it, this node
   * included if eligible, closest to {@code position} first. Always calls back, in a later task.
   *
   * @param extraPeers are asked too, and passed if they answer and are eligible, however distant.
   *     So are the distant peers of {@link #getCandidates}
   */
  void findClosestEligiblePeers(
      long position, List<Peer> extraPeers, Consumer<List<PeerInfo>> callback);

  /**
   * Looks for the current address of {@code peer}'s key, and calls back only if that key answers.
   */
  void findPeer(Peer peer, Consumer<Peer> callback);

  /** Removes a peer that has stopped answering from the local table. */
  void reportFailure(Peer peer);

  /** Stops or resumes offering this node as an owner. */
  void setDraining(boolean draining);

  /** Tells peers how much this node owns, and what it has room for. */
  void setLoad(Load load);

  /** Returns whether this node is ineligible because its processor is much slower than others. */
  boolean isSelfSlow();

  /** Makes this node a newcomer, because most of its co-owners have stopped answering it. */
  void reportLostContact();

  /** Returns the approximate number of eligible nodes in the network. */
  int getNodeCount();

  /** Returns a number that rises when the result of {@link #getClosestEligiblePeers} may change. */
  long getOfferChangeCount();
}
