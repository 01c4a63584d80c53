package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.Response;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.RecordClient;
import org.quorate.client.UnavailableException;
import org.quorate.transport.PortReservation;

/** The client against real gateway and nginx processes. */
@Tag("slow")
class DeploymentTest extends NetworkTest {
  private static final int WRITER_COUNT = 8;
  private static final int COMMIT_COUNT = 20;

  @Test
  void anotherGatewayTakesTheCommitsOfAKilledOne() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process gateway =
        startProcess(
            java,
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            TestNetwork.class.getName(),
            network.invite.encode());
    RecordClient client =
        network.connectHttp(
            network.invite, URI.create(gateway.inputReader().readLine()), network.gateway);
    AtomicInteger startedCount = new AtomicInteger();
    ExecutorService threads = Executors.newCachedThreadPool();
    network.addResource(threads::shutdownNow);
    List<Callable<Object>> writers = new ArrayList<>();

    for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
      TransactionRequest request =
          TransactionRequest.newBuilder()
              .append("ledger/" + writerIndex, "x")
              .add("total", 1, 0, Long.MAX_VALUE)
              .build();
      // With their IDs at hand, the writers have nothing but commits in flight.
      List<TransactionId> ids =
          Stream.generate(client::createTransactionId).limit(COMMIT_COUNT).toList();
      writers.add(
          Executors.callable(
              () -> {
                for (TransactionId id : ids) {
                  if (startedCount.incrementAndGet() == WRITER_COUNT * COMMIT_COUNT / 2) {
                    gateway.destroyForcibly();
                  }
                  assertThat(client.commit(id, request))
                      .isEqualTo(new TransactionResult.Committed(id));
                }
              }));
    }

    for (Future<?> writer : threads.invokeAll(writers)) {
      writer.get();
    }
    assertThat(readValue("total")).isEqualTo(Integer.toString(WRITER_COUNT * COMMIT_COUNT));
    for (int writerIndex = 0; writerIndex < WRITER_COUNT; writerIndex++) {
      assertThat(readValue("ledger/" + writerIndex)).hasSize(COMMIT_COUNT);
    }
  }

  @Test
  @RestoreSystemProperties
  void worksThroughNginxOnlyWithTrustedCertificate() throws Exception {
    URI url = startNginx();
    Invite member = network.createMember("ada");
    RecordClient distrusting = network.connectHttp(member, url).withTimeout(Duration.ofSeconds(3));
    trustCertificate();
    RecordClient client = network.connectHttp(member, url);
    List<String> keys = List.of("calendar/a", "calendar/b", "calendar/c");
    BlockingQueue<Map<String, VersionedValue>> snapshots = new LinkedBlockingQueue<>();
    client.watch(keys, snapshots::add);
    snapshots.take();

    // Each zero byte is a 6-byte escape, so the body has 4.5 MiB.
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    TransactionResult result =
        client.runTransaction(
            transaction ->
                transaction.getAll(keys).keySet().forEach(key -> transaction.put(key, value)));

    assertThat(result.isCommitted()).isTrue();
    assertThat(snapshots.take().values()).containsOnly(new VersionedValue(1, value));
    assertThatThrownBy(distrusting::getNetworkTime)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("certification path");
  }

  @Test
  @RestoreSystemProperties
  void replacesHttp2ConnectionThatDropsEveryPacket() throws Exception {
    TcpRelay relay = startNginxBehindRelay();
    RecordClient client = network.connectHttp(network.invite, relay.getUrl());
    client.getNetworkTime();

    relay.holdOpenConnections();

    assertThat(client.withTimeout(Duration.ofSeconds(40)).getRecord("a").isPresent()).isFalse();
  }

  /** Each zero byte is a 6-byte escape, so the body of 6 MB fills the socket's buffers. */
  @Test
  @RestoreSystemProperties
  void replacesHttp2ConnectionWithBlockedUpload() throws Exception {
    TcpRelay relay = startNginxBehindRelay("http2_body_preread_size 8m;");
    RecordClient client = network.connectHttp(network.invite, relay.getUrl());
    TransactionId id = client.createTransactionId();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    List.of("a", "b", "c", "d").forEach(key -> request.put(key, new byte[250_000]));

    relay.holdOpenConnections();

    assertThat(client.withTimeout(Duration.ofSeconds(40)).commit(id, request.build()))
        .isEqualTo(new TransactionResult.Committed(id));
  }

  /** The open response stands for a watch whose thread has not released its call yet. */
  @Test
  @RestoreSystemProperties
  void replacesHttp2ConnectionWithOpenResponseAfterNetworkChange() throws Exception {
    TcpRelay relay = startNginxBehindRelay();
    Gateways gateways = new Gateways(List.of(relay.getUrl()), network.invite.encode());
    network.addResource(gateways::close);
    Request request =
        gateways.createRequest(
            0, new GatewayRequest("POST", "watch", ApiJson.encodeKeys(List.of("a"))));

    try (Response watch = gateways.getHttp().newCall(request).execute()) {
      assertThat(watch.protocol()).isEqualTo(Protocol.HTTP_2);
      gateways.closeConnections();
      gateways.getHttp().newCall(request).execute().close();
    }

    assertThat(relay.getConnectionCount()).isEqualTo(2);
  }

  /** The download takes 32 s, so the reply to a ping would wait behind it. */
  @Test
  @RestoreSystemProperties
  void keepsHttp2ConnectionDuringSlowDownload() throws Exception {
    TcpRelay relay = startNginxBehindRelay();
    relay.limitResponseRate(8_192);
    String value = "x".repeat(Limits.MAX_VALUE_BYTES);
    putValue("large", value);
    RecordClient client =
        network.connectHttp(network.invite, relay.getUrl()).withTimeout(Duration.ofSeconds(90));

    assertThat(client.getRecord("large").getString()).isEqualTo(value);
    assertThat(relay.getConnectionCount()).isOne();
  }

  /** Returns a relay without connections, once nginx answers. */
  private TcpRelay startNginxBehindRelay(String... serverDirectives) throws Exception {
    URI url = startNginx(serverDirectives);
    trustCertificate();
    network.connectHttp(network.invite, url).getNetworkTime();
    return network.addResource(new TcpRelay(url));
  }

  private URI startNginx(String... serverDirectives) throws Exception {
    String openssl =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem";
    assertThat(startProcess(openssl.split(" ")).waitFor()).isZero();
    int port;
    try (PortReservation ports =
        PortReservation.reservePorts(InetAddress.getLoopbackAddress(), 1)) {
      port = ports.getFirstPort();
    }
    String location =
        Files.readString(Path.of("../release/nginx-location.conf"))
            .replace("127.0.0.1:8080", network.gateway.getAuthority());
    Files.writeString(
        directory.resolve("nginx.conf"),
        """
        daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
        http {
          access_log off; client_body_temp_path body; proxy_temp_path proxy;
          fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
          server {
            listen 127.0.0.1:%s ssl http2;
            ssl_certificate certificate.pem; ssl_certificate_key key.pem;
            %s
          }
        }
        """
            .formatted(port, String.join("\n", serverDirectives) + location));
    startProcess("nginx", "-p", directory.toString(), "-c", "nginx.conf");
    return URI.create("https://127.0.0.1:" + port);
  }

  /** Makes the clients that are created from now on trust nginx. */
  private void trustCertificate() throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    Path file = directory.resolve("trusted.jks");
    try (InputStream input = Files.newInputStream(directory.resolve("certificate.pem"));
        OutputStream output = Files.newOutputStream(file)) {
      store.setCertificateEntry(
          "nginx", CertificateFactory.getInstance("X.509").generateCertificate(input));
      store.store(output, new char[0]);
    }
    System.setProperty("javax.net.ssl.trustStore", file.toString());
  }

  private Process startProcess(String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    network.addResource(() -> process.destroyForcibly().waitFor());
    return process;
  }
}
