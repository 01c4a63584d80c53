package org.quorate.gateway;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.gateway.http.Endpoint;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.http.HttpError.Code;

/**
 * Refuses requests that an unlisted origin makes through a browser, and those without the token.
 */
final class AccessGuard {
  private static final String SCHEME = "Bearer ";

  private final @Nullable AccessToken token;
  private final Set<String> allowedHosts = new HashSet<>();
  private final Set<String> allowedOrigins;

  AccessGuard(GatewayConfig config) {
    token = config.token();
    allowedOrigins = config.allowedOrigins();
    allowedHosts.add("localhost");
    allowedHosts.add(Ascii.toLowerCase(config.listenAddress().getHostString()));
    config.allowedHosts().forEach(host -> allowedHosts.add(Ascii.toLowerCase(host)));
  }

  /** Returns {@code endpoint} behind the checks of Host, Origin and Sec-Fetch-Site. */
  Endpoint requireAllowedOrigin(Endpoint endpoint) {
    return exchange -> {
      String host = exchange.getHeader("Host");
      if (host != null) {
        checkHost(HostAndPort.fromString(host).getHost());
      }
      String origin = exchange.getHeader("Origin");
      if (origin == null
          || Ascii.equalsIgnoreCase(origin, "http://" + host)
          || Ascii.equalsIgnoreCase(origin, "https://" + host)) {
        checkFetchSite(exchange);
        endpoint.handleRequest(exchange);
      } else {
        serveCrossOrigin(exchange, origin, endpoint);
      }
    };
  }

  /** Another origin never gets the gateway's own access, so no page needs to contain the token. */
  private void serveCrossOrigin(Exchange exchange, String origin, Endpoint endpoint)
      throws IOException {
    if (!allowedOrigins.contains(origin)) {
      throw new HttpError(
          Code.FORBIDDEN,
          "refused a cross-site request with Origin %s; the gateway's --allow-origin option permits an origin"
              .formatted(origin));
    }
    exchange.setHeader("Access-Control-Allow-Origin", origin);
    exchange.setHeader("Access-Control-Expose-Headers", "*");
    // The TypeScript client reads the HTTP version from the timing of a request.
    exchange.setHeader("Timing-Allow-Origin", origin);
    exchange.setHeader("Vary", "Origin");
    if (exchange.getMethod().equals("OPTIONS")) {
      exchange.setHeader("Access-Control-Allow-Methods", "GET, POST, PUT");
      // The wildcard does not cover Authorization.
      exchange.setHeader("Access-Control-Allow-Headers", "Authorization, Content-Type, *");
      exchange.setHeader("Access-Control-Max-Age", "7200");
      exchange.sendResponse(204, Exchange.JSON_TYPE, new byte[0]);
    } else if (hasInvite(exchange)) {
      endpoint.handleRequest(exchange);
    } else {
      throw new HttpError(
          Code.UNAUTHORIZED,
          "a cross-origin request needs the header \"Authorization: Bearer INVITE\"");
    }
  }

  /** Returns {@code endpoint} behind the check of the token, if there is one. */
  Endpoint requireToken(Endpoint endpoint) {
    return exchange -> {
      String bearer = findBearer(exchange);
      if (hasInvite(exchange)) {
        throw new HttpError(
            Code.FORBIDDEN, exchange.getPath() + " is for the operator, and takes no invite");
      } else if (token == null && bearer != null) {
        throw new HttpError(
            Code.UNAUTHORIZED, "the bearer value is no invite, and this gateway has no token");
      } else if (token != null && !token.matchesText(bearer == null ? "" : bearer)) {
        throw new HttpError(
            Code.UNAUTHORIZED,
            bearer != null
                ? "the token is wrong"
                : "missing header \"Authorization: Bearer TOKEN\"");
      }
      endpoint.handleRequest(exchange);
    };
  }

  /** Returns whether the caller presents an invite in place of the token. */
  boolean hasInvite(Exchange exchange) {
    String header = exchange.getHeader("Authorization");
    // A malformed header must not get the gateway's own access where there is no token.
    return header != null
        && header.contains("quorate:")
        && (token == null || !token.matchesText(String.valueOf(findBearer(exchange))));
  }

  /** Returns the invite that the caller presents. */
  static Invite parseInvite(Exchange exchange) {
    String bearer = findBearer(exchange);
    if (bearer == null) {
      throw new HttpError(
          Code.UNAUTHORIZED, "expected the header \"Authorization: Bearer INVITE\"");
    }
    try {
      return Invite.parse(bearer);
    } catch (IllegalArgumentException exception) {
      throw new HttpError(Code.UNAUTHORIZED, String.valueOf(exception.getMessage()));
    }
  }

  private static @Nullable String findBearer(Exchange exchange) {
    String header = exchange.getHeader("Authorization");
    return header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
        ? header.substring(SCHEME.length()).strip()
        : null;
  }

  /** DNS rebinding needs a name that the attacker controls, so an IP address is always safe. */
  private void checkHost(String name) {
    if (!InetAddresses.isInetAddress(name) && !allowedHosts.contains(Ascii.toLowerCase(name))) {
      throw new HttpError(
          Code.FORBIDDEN,
          "host \"%s\" is not allowed; the gateway's --allow-host option permits a name"
              .formatted(name),
          Map.of("host", name));
    }
  }

  private static void checkFetchSite(Exchange exchange) {
    String site = exchange.getHeader("Sec-Fetch-Site");
    // A link from another site may open the status page, which takes no input from its URL.
    boolean opensPage =
        exchange.getPath().equals("/") && "document".equals(exchange.getHeader("Sec-Fetch-Dest"));
    if (site != null && !site.equals("same-origin") && !site.equals("none") && !opensPage) {
      throw new HttpError(
          Code.FORBIDDEN, "refused a cross-site request with Sec-Fetch-Site " + site);
    }
  }
}
