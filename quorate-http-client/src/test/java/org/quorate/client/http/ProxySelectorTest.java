package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An app has installed a selector that names a proxy for the gateway's port. */
@Isolated
class ProxySelectorTest extends NetworkTest {
  @ParameterizedTest
  @EnumSource(names = {"HTTP", "SOCKS"})
  void sendsNoCleartextRequestToProxy(Proxy.Type type) throws Exception {
    installProxy(type);

    assertThat(network.connectHttp(network.invite, network.gateway).getRecord("a").isPresent())
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP", "SOCKS"})
  void sendsTlsRequestToProxy(Proxy.Type type) throws Exception {
    ServerSocket proxy = installProxy(type);
    URI url = URI.create("https://127.0.0.1:" + network.gateway.getPort());

    var unused = network.connectHttp(network.invite, url).getSnapshotAsync(List.of("a"));

    try (Socket connection = proxy.accept()) {
      assertThat(connection.getInputStream().read()).isNotNegative();
    }
  }

  /** Returns the socket of a proxy that never answers. */
  private ServerSocket installProxy(Proxy.Type type) throws IOException {
    ServerSocket socket =
        network.addResource(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    Proxy proxy = new Proxy(type, socket.getLocalSocketAddress());
    ProxySelector previous = ProxySelector.getDefault();
    network.addResource(() -> ProxySelector.setDefault(previous));
    ProxySelector.setDefault(
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI uri) {
            return List.of(uri.getPort() == network.gateway.getPort() ? proxy : Proxy.NO_PROXY);
          }

          @Override
          public void connectFailed(URI uri, SocketAddress address, IOException failure) {}
        });
    return socket;
  }
}
