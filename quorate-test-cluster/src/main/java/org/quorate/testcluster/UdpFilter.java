package org.quorate.testcluster;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.api.Invite;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;
import org.quorate.transport.EventLoop;
import org.quorate.transport.NetworkConditions;
import org.quorate.transport.UdpEndpoint;

/** Can drop the nodes' datagrams to all but other nodes and exempt clients. Thread-safe. */
final class UdpFilter extends ClientInstrumentation implements NetworkConditions {
  private final Set<ByteString> nodeKeys = ConcurrentHashMap.newKeySet();
  private final Map<ByteString, UdpEndpoint> exemptEndpointsByKey =
      new MapMaker().weakValues().makeMap();
  private volatile boolean isBlocked;

  void setBlocked(boolean isBlocked) {
    this.isBlocked = isBlocked;
  }

  QuorateClient connectExemptClient(Invite invite, ClientOptions options) throws IOException {
    return connectClient(invite, options);
  }

  @Override
  protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
    exemptEndpointsByKey.put(endpoint.getLocalPeer().publicKey(), endpoint);
    return endpoint;
  }

  @Override
  public long getDelayMillis(Peer local, Peer remote, int datagramBytes) {
    nodeKeys.add(local.publicKey());
    ByteString key = remote.publicKey();
    return !isBlocked || nodeKeys.contains(key) || exemptEndpointsByKey.containsKey(key) ? 0 : DROP;
  }
}
