package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import com.offbynull.portmapper.gateway.Bus;
import com.offbynull.portmapper.gateways.network.NetworkGateway;
import com.offbynull.portmapper.gateways.network.internalmessages.KillNetworkRequest;
import com.offbynull.portmapper.mappers.pcp.PcpPortMapper;
import com.offbynull.portmapper.mappers.pcp.externalmessages.MapPcpRequest;
import com.offbynull.portmapper.mappers.pcp.externalmessages.MapPcpResponse;
import com.offbynull.portmapper.mappers.upnpigd.PortMapperUpnpIgdPortMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PortMappingTest {
  private static final InetAddress ROUTER_ADDRESS = InetAddresses.forString("127.53.51.1");
  private static final int PCP_PORT = 5351;
  private static final String UPNP_SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1";

  @Test
  void readsGatewaysOfRoutingTable(@TempDir Path directory) throws IOException {
    Path table = directory.resolve("route");
    assertThat(PortMapping.readGateways(table)).isEmpty();

    Files.write(
        table,
        List.of(
            "Iface\tDestination\tGateway \tFlags",
            "eth0\t00000000\t01B2A8C0\t0003",
            "eth0\t00B2A8C0\t00000000\t0001"));

    assertThat(PortMapping.readGateways(table))
        .containsExactly(InetAddresses.forString("192.168.178.1"));
  }

  @Test
  void repeatsItsNonceWhenItMapsPortAgain() throws Exception {
    Bus network = NetworkGateway.create().getBus();
    // A closed mapping maps its port once, and then removes the mapping.
    PortMapping mapping = new PortMapping();
    mapping.close();
    try (DatagramSocket socket = new DatagramSocket(PCP_PORT, ROUTER_ADDRESS)) {
      assertThat(mapPort(mapping, network, socket)).isEqualTo(mapPort(mapping, network, socket));
    } finally {
      network.send(new KillNetworkRequest());
    }
  }

  @Test
  void asksForPermanentLeaseIfRouterRefusesOthers() throws Exception {
    List<String> leases = new CopyOnWriteArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress(ROUTER_ADDRESS, 0), 0);
    server.createContext("/", exchange -> answerWithPermanentLeasesOnly(exchange, leases));
    server.start();
    Bus network = NetworkGateway.create().getBus();
    PortMapping mapping = new PortMapping();
    mapping.close();
    try {
      PortMapperUpnpIgdPortMapper router =
          new PortMapperUpnpIgdPortMapper(
              network,
              InetAddresses.forString("127.0.0.1"),
              URI.create("http:/" + server.getAddress() + "/control").toURL(),
              /* serverName= */ null,
              UPNP_SERVICE,
              Range.between(1L, 65_535L),
              Range.between(0L, 604_800L),
              /* hasAddAnyPortMappingMethod= */ false);

      assertThat(mapping.holdMapping(List.of(router), 7000)).isTrue();
      assertThat(leases).startsWith("600").endsWith("0");
    } finally {
      network.send(new KillNetworkRequest());
      server.stop(0);
    }
  }

  private static void answerWithPermanentLeasesOnly(HttpExchange exchange, List<String> leases)
      throws IOException {
    String action = exchange.getRequestHeaders().getFirst("SOAPAction").replaceAll(".*#|\"", "");
    Matcher lease =
        Pattern.compile("<NewLeaseDuration>(\\d+)")
            .matcher(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    boolean isRefused = lease.find() && leases.add(lease.group(1)) && !lease.group(1).equals("0");
    String content =
        isRefused
            ? "<s:Fault><errorCode>725</errorCode></s:Fault>"
            : "<u:%1$sResponse><NewExternalIPAddress>127.53.51.2</NewExternalIPAddress></u:%1$sResponse>"
                .formatted(action);
    byte[] body = ("<s:Envelope><s:Body>" + content + "</s:Body></s:Envelope>").getBytes(UTF_8);
    exchange.sendResponseHeaders(isRefused ? 500 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  /** Answers as a PCP router until the mapping is removed, and returns its nonce. */
  private static byte[] mapPort(PortMapping mapping, Bus network, DatagramSocket socket)
      throws Exception {
    PcpPortMapper router =
        new PcpPortMapper(network, InetAddresses.forString("127.0.0.1"), ROUTER_ADDRESS);
    FutureTask<Boolean> holder = new FutureTask<>(() -> mapping.holdMapping(List.of(router), 7000));
    new Thread(holder).start();
    byte[] nonce = null;
    while (true) {
      DatagramPacket packet = new DatagramPacket(new byte[1100], 1100);
      socket.receive(packet);
      MapPcpRequest request =
          new MapPcpRequest(Arrays.copyOf(packet.getData(), packet.getLength()));
      packet.setData(
          new MapPcpResponse(
                  request.getMappingNonce(),
                  request.getProtocol(),
                  7000,
                  7000,
                  ROUTER_ADDRESS,
                  0,
                  request.getLifetime(),
                  0)
              .dump());
      socket.send(packet);
      if (request.getLifetime() > 0) {
        nonce = request.getMappingNonce();
      } else if (nonce != null) {
        assertThat(holder.get()).isTrue();
        return nonce;
      }
    }
  }
}
