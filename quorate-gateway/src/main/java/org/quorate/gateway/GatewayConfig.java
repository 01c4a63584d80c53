package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;

/**
 * Settings of a {@link Gateway}.
 *
 * @param token what callers must present; required unless {@code listenAddress} is loopback
 * @param allowedHosts names that the Host header may have, besides localhost and IP addresses
 * @param allowedOrigins origins of web apps that may call the API with a bearer invite
 * @param maxRequestCount how many API requests may be in flight, apart from watches
 * @param maxWatchCount how many watches may be open
 * @param clientTimeout the time that a caller gets for its headers, its body, and each write
 */
public record GatewayConfig(
    InetSocketAddress listenAddress,
    @Nullable AccessToken token,
    Set<String> allowedHosts,
    Set<String> allowedOrigins,
    int maxRequestCount,
    int maxWatchCount,
    Duration clientTimeout) {
  /** Each request in flight takes a thread. */
  private static final int MAX_REQUEST_COUNT = 4_000;

  private static final Pattern ORIGIN =
      Pattern.compile("([a-z][a-z0-9+.-]*)://([a-z0-9_.-]+|\\[[0-9a-f:]+])(:[1-9][0-9]{0,4})?/?");
  private static final Set<String> DEFAULT_PORTS = Set.of("http:80", "https:443");

  /**
   * Validates the settings.
   *
   * @throws IllegalArgumentException if a required token is missing, an origin is malformed or a
   *     limit is out of range
   */
  public GatewayConfig {
    allowedHosts = Set.copyOf(allowedHosts);
    allowedOrigins =
        Set.copyOf(allowedOrigins.stream().map(GatewayConfig::normalizeOrigin).toList());
    checkArgument(
        token != null || listenAddress.getAddress().isLoopbackAddress(),
        "listen address %s is not loopback, so the gateway needs a token: pass --token-file FILE,"
            + " or set QUORATE_GATEWAY_TOKEN",
        listenAddress.getHostString());
    checkLimit("requests", maxRequestCount, MAX_REQUEST_COUNT);
    checkLimit("watches", maxWatchCount, Limits.MAX_WATCH_COUNT);
    checkArgument(
        clientTimeout.toMillis() >= 100,
        "the client timeout must be at least 100 ms, got %s ms",
        clientTimeout.toMillis());
  }

  /** Creates settings that allow no other origin. */
  public GatewayConfig(
      InetSocketAddress listenAddress,
      @Nullable AccessToken token,
      Set<String> allowedHosts,
      int maxRequestCount,
      int maxWatchCount,
      Duration clientTimeout) {
    this(
        listenAddress,
        token,
        allowedHosts,
        Set.of(),
        maxRequestCount,
        maxWatchCount,
        clientTimeout);
  }

  /** Returns the form that a browser sends: in lower case, without a slash or a default port. */
  private static String normalizeOrigin(String origin) {
    Matcher match = ORIGIN.matcher(Ascii.toLowerCase(origin));
    checkArgument(
        match.matches(),
        "an origin must be SCHEME://HOST[:PORT] in ASCII, without a path or a wildcard, got \"%s\"",
        origin);
    String port = Strings.nullToEmpty(match.group(3));
    return match.group(1)
        + "://"
        + match.group(2)
        + (DEFAULT_PORTS.contains(match.group(1) + port) ? "" : port);
  }

  private static void checkLimit(String name, int limit, int maxLimit) {
    checkArgument(
        limit >= 1 && limit <= maxLimit,
        "the limit on %s must be from 1 to %s, got %s",
        name,
        maxLimit,
        limit);
  }
}
