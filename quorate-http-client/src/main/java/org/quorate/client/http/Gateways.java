package org.quorate.client.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import okhttp3.ConnectionPool;
import okhttp3.ConnectionSpec;
import okhttp3.Dispatcher;
import okhttp3.HttpUrl;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.ObservedTimestamp;

/** A client's gateways, its connections to them, and the credential that they get. Thread-safe. */
final class Gateways {
  /** Has no thread while idle, so clients share it and never shut it down. */
  static final ExecutorService WORKERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setDaemon(true)
              .setNameFormat("quorate-http-client-%d")
              .build());

  private static final MediaType JSON_TYPE = MediaType.get("application/json");

  /** Below the 30 s after which a gateway closes an idle connection. */
  private static final long IDLE_CONNECTION_SECONDS = 25;

  private static final int MAX_IDLE_CONNECTION_COUNT = 16;

  private final List<HttpUrl> urls;
  private final String invite;

  /** A change of networks replaces it, together with its connection pool. */
  private volatile OkHttpClient http;

  /** The gateway that answered last. */
  private volatile int preferredIndex;

  /** The clock of the gateway that answered last, minus the monotonic one. */
  private volatile long clockOffsetMillis = System.currentTimeMillis() - getMonotonicMillis();

  private volatile boolean hasClock;

  private final ObservedTimestamp observed = new ObservedTimestamp();

  /** Describes the latest transient error response since the latest answer. */
  private volatile @Nullable String latestError;

  private final AtomicInteger replacementCount = new AtomicInteger();
  private volatile boolean isClosed;

  Gateways(List<URI> gateways, String invite) {
    checkArgument(!gateways.isEmpty(), "gateways is empty; expected at least 1 URL");
    urls = ImmutableList.copyOf(Lists.transform(gateways, Gateways::parseUrl));
    // The invite's checksum has matched, so any other character is whitespace.
    this.invite = CharMatcher.inRange('!', '~').retainFrom(invite);
    // The callers' threads and the limits on asynchronous calls and watches bound the requests.
    Dispatcher dispatcher = new Dispatcher(WORKERS);
    dispatcher.setMaxRequests(Integer.MAX_VALUE);
    dispatcher.setMaxRequestsPerHost(Integer.MAX_VALUE);
    http =
        new OkHttpClient.Builder()
            .dispatcher(dispatcher)
            .connectionPool(createConnectionPool())
            .connectionSpecs(
                ImmutableSet.copyOf(
                        Lists.transform(
                            urls,
                            url ->
                                url.isHttps()
                                    ? ConnectionSpec.MODERN_TLS
                                    : ConnectionSpec.CLEARTEXT))
                    .asList())
            .proxySelector(new TlsProxySelector(ProxySelector.getDefault()))
            .socketFactory(new DirectSocketFactory())
            .addNetworkInterceptor(GatewayCall::countTransmission)
            .addNetworkInterceptor(new ConnectionMonitor(this::getHttp))
            .followRedirects(false)
            .readTimeout(0, TimeUnit.MILLISECONDS)
            .writeTimeout(0, TimeUnit.MILLISECONDS)
            .build();
  }

  private static ConnectionPool createConnectionPool() {
    return new ConnectionPool(MAX_IDLE_CONNECTION_COUNT, IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS);
  }

  private static HttpUrl parseUrl(URI gateway) {
    HttpUrl url = HttpUrl.parse(gateway.toString());
    checkArgument(
        gateway.getRawUserInfo() == null, "a gateway URL must have no user name or password");
    if (url == null || url.query() != null || url.fragment() != null) {
      throw new IllegalArgumentException(
          "a gateway URL must be https://HOST[:PORT][/PATH], got " + gateway);
    }
    String host = url.host();
    checkArgument(
        url.isHttps()
            || host.equals("localhost")
            || (InetAddresses.isInetAddress(host)
                && InetAddresses.forString(host).isLoopbackAddress()),
        "gateway URL %s must use https, because each request has the invite; http is only for loopback",
        gateway);
    return url.newBuilder().addPathSegments("v1/").build();
  }

  ObservedTimestamp getObserved() {
    return observed;
  }

  /** Notes the timestamp of an answer or an event. A gateway of an earlier release sends none. */
  void recordTimestamp(@Nullable String text) {
    Long timestamp = Longs.tryParse(String.valueOf(text));
    if (timestamp != null) {
      observed.raiseTimestamp(timestamp);
    }
  }

  OkHttpClient getHttp() {
    return http;
  }

  String getInvite() {
    return invite;
  }

  int getCount() {
    return urls.size();
  }

  int getPreferredIndex() {
    return preferredIndex;
  }

  void recordAnswer(int index) {
    preferredIndex = index;
    latestError = null;
  }

  void recordError(int index, IOException error) {
    latestError =
        "Gateway "
            + urls.get(index).resolve("/")
            + " last answered with an error: "
            + error.getMessage();
  }

  @Nullable String findLatestError() {
    return latestError;
  }

  void recordClock(Response response) {
    Long clockMillis = Longs.tryParse(String.valueOf(response.header("Quorate-Clock-Ms")));
    if (clockMillis != null) {
      clockOffsetMillis = clockMillis - getMonotonicMillis();
      hasClock = true;
    }
  }

  /** Returns whether a gateway has reported its clock. */
  boolean hasClock() {
    return hasClock;
  }

  long getClockMillis() {
    return getMonotonicMillis() + clockOffsetMillis;
  }

  /** A step of the wall clock must not postpone a deadline. */
  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Makes each running call end when it would next repeat its request. */
  void stopRetries() {
    replacementCount.incrementAndGet();
  }

  int getReplacementCount() {
    return replacementCount.get();
  }

  /** Returns {@code request} for the gateway at {@code index}. */
  Request createRequest(int index, GatewayRequest request) {
    return new Request.Builder()
        .url(requireNonNull(urls.get(index).resolve(request.target())))
        .header("Authorization", "Bearer " + invite)
        .method(
            request.method(),
            request.method().equals("GET") ? null : RequestBody.create(request.body(), JSON_TYPE))
        .build();
  }

  /**
   * Returns a random delay whose limit doubles with {@code retryCount}, up to {@code maxMillis}.
   */
  static long drawBackoffMillis(int retryCount, long maxMillis) {
    return ThreadLocalRandom.current()
        .nextLong(Math.min(20L << Math.min(retryCount, 20), maxMillis));
  }

  /** Closes every connection. The requests and watches on them start over. */
  synchronized void closeConnections() {
    OkHttpClient previous = http;
    // A pool evicts no connection whose cancelled call is still open, and would reuse it.
    http = previous.newBuilder().connectionPool(createConnectionPool()).build();
    previous.dispatcher().cancelAll();
    // Closing a TLS connection writes to it, which Android forbids on its main thread.
    WORKERS.execute(previous.connectionPool()::evictAll);
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    closeConnections();
  }
}
