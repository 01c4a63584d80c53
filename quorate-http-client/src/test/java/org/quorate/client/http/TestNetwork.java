package org.quorate.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.gateway.Gateway;
import org.quorate.gateway.GatewayConfig;
import org.quorate.node.NodeConfig;
import org.quorate.node.QuorateNode;

/** One node behind a {@link UdpRelay}, a gateway, and whatever a test adds; all on loopback. */
final class TestNetwork implements AutoCloseable {
  static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  final UdpRelay relay = addResource(new UdpRelay());
  final QuorateNode node;
  final Invite invite;
  final QuorateClient operator;
  final URI gateway;

  TestNetwork(Path directory) throws IOException {
    NodeConfig config =
        NodeConfig.newBuilder()
            .setDataDirectory(directory)
            .setListenAddress(ANY_PORT)
            .setAdvertiseAddress(relay.getAddress())
            .build();
    QuorateNode.createNetwork(
        config,
        Invite.DEFAULT_GENESIS.toBuilder().setEligibilityMillis(0).setSingleNode(true).build());
    node = addResource(QuorateNode.start(config));
    relay.startForwarding(node.getListenPort());
    invite = node.getInvite();
    operator = addResource(QuorateClient.connect(invite));
    operator.getRecord("ready");
    gateway = addResource(startGateway(operator)).getUri();
  }

  /** Serves the invite in the first argument, and prints the URL. For tests that kill a gateway. */
  public static void main(String[] arguments) throws IOException {
    System.out.println(startGateway(QuorateClient.connect(Invite.parse(arguments[0]))).getUri());
    System.in.readAllBytes();
    System.exit(0);
  }

  private static Gateway startGateway(QuorateClient client) throws IOException {
    return new Gateway(
        client, new GatewayConfig(ANY_PORT, null, Set.of(), 64, 64, Duration.ofSeconds(30)));
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns the address of a new node with no relay. Of two nodes, only one is an owner. */
  String startSecondNode(Path directory) throws IOException {
    NodeConfig config =
        NodeConfig.newBuilder()
            .setDataDirectory(directory)
            .setListenAddress(ANY_PORT)
            .setInvite(invite)
            .build();
    return addResource(QuorateNode.start(config)).getAddress().address();
  }

  /** Returns the URL of a new gateway, which shares no client with the first one. */
  URI startSecondGateway() throws IOException {
    return addResource(startGateway(addResource(QuorateClient.connect(invite)))).getUri();
  }

  /** Returns an invite whose appends need a delegate. */
  Invite createMember(String subject) {
    return new CredentialIssuer(invite)
        .createMemberInvite(
            subject,
            List.of(
                Permission.parse("read,write:calendar/*"),
                Permission.parse("read,append:ledger/*")),
            null);
  }

  QuorateHttpClient connectHttp(Invite holder, URI... gateways) throws IOException {
    return addResource(QuorateHttpClient.connect(List.of(gateways), holder.encode()));
  }

  /** Returns a client whose {@code transport} is udp, http, or fallback with UDP blocked. */
  RecordClient connectOver(String transport, Invite holder) throws IOException {
    return connectOver(transport, holder, gateway);
  }

  /** Like the other overload, with {@code url} in place of the gateway's. */
  RecordClient connectOver(String transport, Invite holder, URI url) throws IOException {
    if (transport.equals("udp")) {
      return addResource(QuorateClient.connect(holder));
    }
    return transport.equals("http") ? connectHttp(holder, url) : connectWithUdpBlocked(holder, url);
  }

  /** Returns {@code holder}, once the gateway's client of it is safe from {@link UdpRelay}. */
  Invite exemptGateway(Invite holder) throws IOException {
    connectHttp(holder, gateway).getNetworkTime();
    relay.exemptClients();
    return holder;
  }

  FallbackClient connectWithUdpBlocked(Invite holder, URI url) throws IOException {
    exemptGateway(holder);
    relay.setBlocked(true);
    return addResource(FallbackClient.connect(holder, List.of(url)));
  }

  /** Returns the URL of a server that stands in for a gateway. */
  URI startMock(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(ANY_PORT, 0);
    server.createContext("/", handler);
    ExecutorService threads = Executors.newCachedThreadPool();
    addResource(threads::shutdownNow);
    server.setExecutor(threads);
    server.start();
    addResource(() -> server.stop(0));
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Returns the URL of a proxy of the gateway that disconnects in place of answering a PUT. */
  URI startLossyProxy() throws IOException {
    return startProxy(
        call -> {
          if (call.isCommit()) {
            call.fetchResponse().body().close();
          } else {
            call.forwardRequest();
          }
        });
  }

  /**
   * Returns the URL of a proxy of the gateway, which closes each exchange after {@code handler}.
   */
  URI startProxy(ProxyCall.Handler handler) throws IOException {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    return startMock(
        exchange -> {
          try (exchange) {
            handler.handleCall(new ProxyCall(http, gateway, exchange));
          }
        });
  }

  static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(json.getBytes(UTF_8));
    exchange.close();
  }

  /** Polls until the test's timeout. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }
}
