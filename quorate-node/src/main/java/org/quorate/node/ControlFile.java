package org.quorate.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.node.storage.DataDirectory;
import org.quorate.node.storage.DataDirectory.TextFile;
import org.quorate.protocol.Peer;

/**
 * What a local command needs to reach a running node, or to start a stopped one. Each start writes
 * it, owner-only, to the data directory.
 *
 * @param advertiseAddress empty if the node learns its address
 * @param boundPeer the node's key and the address of its socket, which may be a wildcard
 * @param leaveSecret authorizes a request to leave, until the node stops
 * @param zone the zone in the node's configuration, or null
 */
public record ControlFile(
    String listenAddress,
    String advertiseAddress,
    Peer boundPeer,
    String leaveSecret,
    @Nullable String zone) {

  /** Returns the file in {@code dataDirectory}, or null if no node has started there. */
  public static @Nullable ControlFile readFile(Path dataDirectory) throws IOException {
    String text = DataDirectory.readText(dataDirectory, TextFile.CONTROL);
    if (text == null) {
      return null;
    }
    List<String> lines = Splitter.on('\n').splitToList(text);
    checkArgument(
        lines.size() >= 4,
        "the file named control in %s is damaged; restart the node to rewrite it",
        dataDirectory);
    Peer peer = Peer.decode(ByteString.copyFrom(BaseEncoding.base16().decode(lines.get(2))));
    return new ControlFile(
        lines.get(0),
        lines.get(1),
        peer,
        lines.get(3),
        Strings.emptyToNull(Iterables.get(lines, 5, "")));
  }

  /** Returns whether the file in {@code dataDirectory} was written in another directory. */
  public static boolean isCopied(Path dataDirectory) throws IOException {
    String text = Strings.nullToEmpty(DataDirectory.readText(dataDirectory, TextFile.CONTROL));
    List<String> lines = Splitter.on('\n').splitToList(text);
    // The file of an earlier release has no inode number.
    return lines.size() >= 5 && !lines.get(4).equals(DataDirectory.readInode(dataDirectory));
  }

  /** Returns the node as a process on the same machine reaches it. */
  public Peer getLocalPeer() {
    InetSocketAddress address = boundPeer.address();
    return address.getAddress().isAnyLocalAddress()
        ? new Peer(
            boundPeer.publicKey(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort()))
        : boundPeer;
  }

  void writeFile(DataDirectory directory) throws IOException {
    String peer = BaseEncoding.base16().encode(boundPeer.encode().toByteArray());
    directory.writeText(
        TextFile.CONTROL,
        String.join(
            "\n",
            listenAddress,
            advertiseAddress,
            peer,
            leaveSecret,
            DataDirectory.readInode(directory.getPath()),
            Strings.nullToEmpty(zone)));
  }

  @Override
  public String toString() {
    return "control file of " + boundPeer;
  }
}
