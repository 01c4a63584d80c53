package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;

class BootstrapAddressesTest {
  @Test
  void separatesResolvedAndUnresolvedHosts() {
    // An IPv6 literal with a scope that does not exist fails without a DNS query.
    BootstrapAddresses addresses =
        new BootstrapAddresses(List.of("[fe80::1%absent0]:1", "127.0.0.1:9"));

    assertThat(addresses.getPeers())
        .containsExactly(new Peer(Peer.UNKNOWN_KEY, new InetSocketAddress("127.0.0.1", 9)));
    assertThat(addresses.getUnresolvedAddresses()).containsExactly("[fe80::1%absent0]:1");
  }
}
