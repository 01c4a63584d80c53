package org.quorate.node;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.NodeStore;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.node.storage.OpenedStore;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.StatusRequest;
import org.quorate.transport.UdpEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copied store at a new address, or beside its original's directory, out of the network
 * until an operator confirms that it replaces its original, and while that original is running. The
 * two have one identity and one secret, so the copy's clients would be routed to the original's
 * network. Every method runs on the event loop.
 */
final class CloneGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CloneGuard.class);
  private static final long TIMEOUT_MILLIS = 2_000;

  /** The address at which this store last took part in the network. */
  static final ByteString ADDRESS_KEY = NodeStore.createMetadataKey("address");

  /** The path of the data directory at that time. */
  private static final ByteString DIRECTORY_KEY = NodeStore.createMetadataKey("directory");

  /** Nonzero from the first start of a copy until the copy has joined the network. */
  private static final ByteString COPY_KEY = NodeStore.createMetadataKey("unchecked-copy");

  /** The value of {@link #COPY_KEY} for a copy that no operator has confirmed. */
  private static final long UNCONFIRMED = 1;

  /** Its value for a confirmed copy, and for a store that was restored or damaged in place. */
  private static final long JOINS_UNLESS_ORIGINAL_ANSWERS = 2;

  private final Scheduler scheduler;
  private final NodeStore store;
  private final Storage storage;
  private final Path directory;
  private @Nullable String warning;
  private ByteString recordedAddress;
  private boolean hasJoined;

  /**
   * Marks {@code opened} as a copy unless it is authentic, which it is from its second start.
   *
   * @param isRelocated whether it last ran on another volume or machine, where its directory may
   *     have had the same inode number
   */
  CloneGuard(Scheduler scheduler, OpenedStore opened, Path directory, boolean isRelocated) {
    this.scheduler = scheduler;
    this.directory = directory.toAbsolutePath();
    storage = opened.getStorage();
    store = new NodeStore(opened.getStorage(), () -> 0);
    recordedAddress = store.getMessage(ADDRESS_KEY, PeerInfo.parser()).getPeer();
    if (!opened.isAuthentic()) {
      boolean needsConfirmation =
          !opened.isConfirmed()
              && (opened.isInAnotherDirectory()
                  || isRelocated
                  || store.getNumber(COPY_KEY) == UNCONFIRMED);
      store.putNumber(COPY_KEY, needsConfirmation ? UNCONFIRMED : JOINS_UNLESS_ORIGINAL_ANSWERS);
    }
  }

  /** Lets the adopted {@code storage} start, since its generation cannot reach the original. */
  static void clearCopyMark(Storage storage) {
    storage.delete(COPY_KEY);
  }

  /**
   * Starts {@code machine}, possibly at once, unless its store is a copy at a new address that is
   * unconfirmed or whose original answers, or an unconfirmed copy whose original's directory
   * remains.
   *
   * @param endpoints opens an endpoint with another key, since a message to one's own stays local
   */
  void startUnlessCloned(NodeStateMachine machine, Supplier<UdpEndpoint> endpoints) {
    Peer self = machine.getSelf();
    Peer original = recordedAddress.isEmpty() ? self : Peer.decode(recordedAddress);
    Path originalDirectory =
        store.getNumber(COPY_KEY) == UNCONFIRMED && original.isIdenticalTo(self)
            ? findOriginalDirectory()
            : null;
    if (originalDirectory != null) {
      reportCopy("the node in " + originalDirectory);
      return;
    }
    if (store.getNumber(COPY_KEY) == 0
        || original.isIdenticalTo(self)
        || !original.publicKey().equals(self.publicKey())) {
      startMachine(machine);
      return;
    }
    UdpEndpoint endpoint = endpoints.get();
    Requester requester =
        new Requester(new Environment(scheduler, endpoint, new SecureRandom(), new Counters()));
    endpoint.start(requester::dispatchReply);
    requester.call(
        original,
        Message.newBuilder().setStatusRequest(StatusRequest.getDefaultInstance()),
        TIMEOUT_MILLIS,
        reply -> {
          scheduler.schedule(0, endpoint::close);
          if (reply == null || !reply.hasStatusReply()) {
            if (store.getNumber(COPY_KEY) == UNCONFIRMED) {
              reportCopy("node " + original);
            } else {
              startMachine(machine);
            }
          } else if (reply.getStatusReply().getNode().getIncarnation()
              == machine.getStatus().getNode().getIncarnation()) {
            // The earlier address is another address of this process.
            startMachine(machine);
          } else {
            reportCopy("the running node " + original);
          }
        });
  }

  /** Stores the address of a node that takes part in the network, for later copies. */
  void recordAddress(Peer self) {
    if (hasJoined && !self.encode().equals(recordedAddress)) {
      recordedAddress = self.encode();
      store.putMessage(ADDRESS_KEY, PeerInfo.newBuilder().setPeer(recordedAddress).build());
    }
  }

  List<String> getWarnings() {
    return warning == null ? ImmutableList.of() : ImmutableList.of(warning);
  }

  /** Returns the other directory in which this store last ran, if it still has this node. */
  private @Nullable Path findOriginalDirectory() {
    ByteString recorded = storage.get(DIRECTORY_KEY);
    if (recorded == null) {
      return null;
    }
    try {
      Path other = Paths.get(recorded.toStringUtf8());
      String identity = DataDirectory.readText(other, TextFile.IDENTITY);
      return identity != null
              && identity.equals(DataDirectory.readText(directory, TextFile.IDENTITY))
              && !Files.isSameFile(other, directory)
          ? other
          : null;
    } catch (IOException | InvalidPathException exception) {
      LOGGER.debug("Cannot read the directory in which this store last ran", exception);
      return null;
    }
  }

  private void startMachine(NodeStateMachine machine) {
    hasJoined = true;
    store.delete(COPY_KEY);
    storage.put(DIRECTORY_KEY, ByteString.copyFromUtf8(directory.toString()));
    recordAddress(machine.getSelf());
    machine.start();
  }

  private void reportCopy(String original) {
    warning =
        "This store is a copy of "
            + original
            + ", so this node stays out of the network. For a separate network, stop every copy and"
            + " run \"quorate recover --data-directory DIR --generation N --bootstrap HOST:PORT\" on each,"
            + " with one new random N. To replace that node, stop both, run"
            + " \"quorate recover --data-directory DIR --keep-invites\" here, and start this one.";
    LOGGER.error(warning);
  }
}
