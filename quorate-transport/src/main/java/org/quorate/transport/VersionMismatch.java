package org.quorate.transport;

import java.net.InetSocketAddress;
import java.util.Locale;
import org.quorate.protocol.Peer;

/** A member of the network at {@code address} that uses another wire version than this process. */
public record VersionMismatch(InetSocketAddress address, int localVersion, int remoteVersion) {
  /** Returns a sentence that says which side to upgrade. */
  public String formatDescription() {
    return String.format(
        Locale.ROOT,
        "The peer at %s uses wire version %d, and this process uses version %d: upgrade %s.",
        Peer.formatAddress(address),
        remoteVersion,
        localVersion,
        remoteVersion < localVersion ? "that peer" : "this process");
  }
}
