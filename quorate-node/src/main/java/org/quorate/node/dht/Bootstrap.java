package org.quorate.node.dht;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.BootstrapPeers;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.FindPeersRequest;

/**
 * Connects this node to the network through bootstrap, remembered and failed peers. It retries with
 * backoff while the routing table has no other machine. Otherwise it tries one address that is
 * missing from the table at long intervals, which merges the halves of a healed partition. A node
 * that knows too few machines for a full configuration tries every missing address.
 */
final class Bootstrap {
  private static final long MIN_RETRY_MILLIS = 500;
  private static final long MAX_RETRY_MILLIS = 8_000;
  private static final long MERGE_INTERVAL_MILLIS = 30_000;
  private static final int ADDRESSES_PER_SOURCE = 8;

  /** Most merge attempts try only failed peers: a live address costs a lookup and rarely helps. */
  private static final int MERGES_PER_FULL_CHECK = 10;

  private final Environment environment;
  private final Peer self;
  private final RoutingTable table;
  private final PeerQueries queries;
  private final RememberedPeers rememberedPeers;
  private final Consumer<Contact> responderListener;
  private final Runnable aloneListener;

  private final BootstrapPeers bootstrapPeers;

  /** The addresses at which this node itself answered last. They may pass to another node. */
  private final Set<InetSocketAddress> ownAddresses = new HashSet<>();

  private Timer timer = Timer.NONE;
  private long retryMillis = MIN_RETRY_MILLIS;
  private long contactMillis;
  private long mergeCount;
  private int pendingCount;
  private boolean answered;
  private boolean connected;

  /**
   * Creates the state machine.
   *
   * @param responderListener receives each peer that answers
   * @param aloneListener runs if there is no other bootstrap peer and no remembered peer answers
   */
  Bootstrap(
      Environment environment,
      Peer self,
      BootstrapPeers bootstrapPeers,
      RoutingTable table,
      PeerQueries queries,
      RememberedPeers rememberedPeers,
      Consumer<Contact> responderListener,
      Runnable aloneListener) {
    this.environment = environment;
    this.self = self;
    this.table = table;
    this.queries = queries;
    this.rememberedPeers = rememberedPeers;
    this.responderListener = responderListener;
    this.aloneListener = aloneListener;
    this.bootstrapPeers = bootstrapPeers;
    ownAddresses.add(self.address());
  }

  /** Contacts peers now, and resets the backoff. */
  void restart() {
    retryMillis = MIN_RETRY_MILLIS;
    contactPeers(this::contactAddress);
  }

  /** Resumes the frequent retries if the routing table has lost its last other machine. */
  void checkConnection() {
    if (connected && !table.hasOtherMachine()) {
      answered = false;
      restart();
    }
    connected = table.hasOtherMachine();
  }

  /**
   * Tries the missing addresses before their interval has passed, because a lookup has not found a
   * peer or an owner that this node needs. A partition may have hidden it.
   */
  void mergeIfDue() {
    if (environment.getMonotonicMillis() - contactMillis >= MAX_RETRY_MILLIS) {
      contactPeers(this::contactAddress);
    }
  }

  /** Returns a warning while this node waits for its first answer, or null. */
  @Nullable String getWarning() {
    if (answered || describeOtherAddresses().isEmpty() || table.hasOtherMachine()) {
      return null;
    }
    return "No bootstrap peer has answered at "
        + String.join(", ", describeOtherAddresses())
        + ", so this node keeps retrying: check that one of them runs, accepts UDP, uses the same"
        + " wire format version and belongs to the network of this invite.";
  }

  /** Returns the bootstrap addresses that are neither this node's own nor in the table. */
  private List<String> describeOtherAddresses() {
    // A name that resolves between the two calls must appear in one of their results.
    List<String> addresses =
        new ArrayList<>(
            Lists.transform(
                bootstrapPeers.getUnresolvedAddresses(), name -> name + " (does not resolve)"));
    for (Peer peer : bootstrapPeers.getPeers()) {
      if (!ownAddresses.contains(peer.address()) && !table.containsAddress(peer.address())) {
        addresses.add(peer.formatAddress());
      }
    }
    return addresses;
  }

  /** If the routing table has another machine, {@code merger} gets the addresses to try. */
  private void contactPeers(Consumer<InetSocketAddress> merger) {
    contactMillis = environment.getMonotonicMillis();
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    // Until the first merge interval has passed, the table of a joining node is still filling.
    boolean isTableSmall = mergeCount > 0 && table.countOtherMachines() < Shards.OWNER_COUNT - 1;
    if (!table.hasOtherMachine() || ++mergeCount % MERGES_PER_FULL_CHECK == 0 || isTableSmall) {
      addresses.addAll(chooseAddresses(bootstrapPeers.getPeers()));
      addresses.addAll(chooseAddresses(rememberedPeers.getPeers()));
    }
    addresses.addAll(chooseAddresses(table.getFailedPeers()));
    long delayMillis = retryMillis;
    if (!table.hasOtherMachine()) {
      addresses.forEach(this::contactAddress);
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
      checkAlone();
    } else {
      if (isTableSmall) {
        addresses.forEach(merger);
      } else if (!addresses.isEmpty()) {
        merger.accept(
            ImmutableList.copyOf(addresses).get(environment.random().nextInt(addresses.size())));
      }
      delayMillis = MERGE_INTERVAL_MILLIS;
    }
    timer.cancel();
    timer = environment.scheduler().schedule(delayMillis, () -> contactPeers(this::probeAddress));
  }

  /** Returns a random sample of the addresses of {@code peers} that the table lacks. */
  private List<InetSocketAddress> chooseAddresses(Collection<Peer> peers) {
    List<InetSocketAddress> addresses =
        new ArrayList<>(Collections2.transform(peers, Peer::address));
    addresses.removeIf(address -> address.equals(self.address()) || table.containsAddress(address));
    Collections.shuffle(addresses, environment.random());
    return addresses.subList(0, Math.min(addresses.size(), ADDRESSES_PER_SOURCE));
  }

  /** Queries whichever member listens at {@code address}, since its key may have changed. */
  private void contactAddress(InetSocketAddress address) {
    pendingCount++;
    queries.sendQuery(
        new Peer(Peer.UNKNOWN_KEY, address),
        FindPeersRequest.newBuilder(),
        response -> {
          pendingCount--;
          handleResponse(address, response);
          checkAlone();
        });
  }

  /** Does so throughout a merge interval, because a partition may end at any time. */
  private void probeAddress(InetSocketAddress address) {
    queries.sendProbes(
        new Peer(Peer.UNKNOWN_KEY, address),
        MERGE_INTERVAL_MILLIS,
        response -> handleResponse(address, response));
  }

  private void handleResponse(InetSocketAddress address, PeerQueries.@Nullable Response response) {
    if (response == null) {
      return;
    }
    table.clearFailures(address);
    if (response.contact().position() == table.getOwnPosition()) {
      ownAddresses.add(address);
    } else {
      ownAddresses.remove(address);
      answered = true;
      responderListener.accept(response.contact());
    }
  }

  private void checkAlone() {
    if (pendingCount == 0
        && !answered
        && describeOtherAddresses().isEmpty()
        && table.getEntries().isEmpty()) {
      aloneListener.run();
    }
  }
}
