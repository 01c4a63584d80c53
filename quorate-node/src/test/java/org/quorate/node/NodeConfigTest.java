package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.node.dht.AddressPolicy;
import org.quorate.protocol.Peer;

class NodeConfigTest {
  private final NodeConfig.Builder builder =
      NodeConfig.newBuilder().setDataDirectory(Path.of("data"));

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0:7000", "[::]:7000"})
  void learnsAddressUnlessAdvertiseAddressResolves(String listenAddress) {
    builder.setListenAddress(listenAddress);
    assertThat(createPolicy().learnsAddress()).isTrue();
    assertThat(createPolicy().configured().formatAddress()).isEqualTo("127.0.0.1:7000");

    // An IPv6 literal with a scope that does not exist fails without a DNS query.
    builder.setAdvertiseAddress("[fe80::1%absent0]:1");
    assertThat(createPolicy().learnsAddress()).isTrue();

    builder.setAdvertiseAddress("[::1]:0,127.0.0.2:7001");
    assertThat(createPolicy().learnsAddress()).isFalse();
    assertThat(Peer.decode(createPolicy().configured().encode()).getAddresses())
        .containsExactly(
            new InetSocketAddress("127.0.0.2", 7001), new InetSocketAddress("::1", 7000));
  }

  private AddressPolicy createPolicy() {
    NodeConfig config = builder.build();
    return new HostAddresses(config, new Peer(Peer.UNKNOWN_KEY, config.listenAddress))
        .createPolicy(List.of(InetAddress.getLoopbackAddress()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "127.0.0.1", ":7000", "127.0.0.1:65536", "127.0.0.1:port", "::1"})
  void refusesMalformedAddress(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.setListenAddress(address))
        .withMessage(
            "listen address must be HOST:PORT with a port from 0 to 65535, got \"%s\"", address);
  }

  @Test
  void refusesMissingAndInvalidSettings() {
    assertThatIllegalArgumentException()
        .isThrownBy(builder::build)
        .withMessage("listenAddress is required");
    assertThatIllegalArgumentException()
        .isThrownBy(NodeConfig.newBuilder()::build)
        .withMessage("dataDirectory is required");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.setDiskLimitBytes(0))
        .withMessage("diskLimitBytes must be positive, got 0");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.setListenAddress(InetSocketAddress.createUnresolved("a", 1)))
        .withMessage("the host of listen address a:1 does not resolve");
  }
}
