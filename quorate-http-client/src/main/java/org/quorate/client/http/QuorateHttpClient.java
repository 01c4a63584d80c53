package org.quorate.client.http;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransportClient;
import org.quorate.client.UnavailableException;
import org.quorate.protocol.Staleness;

/**
 * A client of a network's gateways. It uses only version 1 of the HTTP API, so it works with every
 * later release, and where UDP is blocked.
 *
 * <pre>{@code
 * List<URI> gateways = List.of(URI.create("https://a.example.org"), URI.create("https://b.example.org"));
 * try (RecordClient client = QuorateHttpClient.connect(gateways, inviteText)) {
 *   client.runTransaction(transaction -> transaction.put("calendar/drill", "ada"));
 * }
 * }</pre>
 *
 * <p>A request that fails, or gets no answer for 5 s, also goes to the next gateway. It differs
 * from {@link QuorateClient} in these ways:
 *
 * <ul>
 *   <li>Every ID is portable and comes from a gateway. Without one, creating an ID throws {@link
 *       UnavailableException}, as does a transaction that is given no ID. Other transactions are
 *       then {@code Unknown}.
 *   <li>A function's reads take no locks, so it reruns more often on busy records.
 *   <li>{@link #watch} waits up to 3 s for a gateway's answer, to throw a rejection. Each watch
 *       takes a thread.
 *   <li>A write has no {@code minVersion}.
 * </ul>
 */
public final class QuorateHttpClient extends TransportClient {
  private QuorateHttpClient(HttpTransport transport, ClientOptions options) throws IOException {
    super(transport, options);
  }

  private QuorateHttpClient(QuorateHttpClient original, Duration timeout) {
    super(original, timeout);
  }

  private QuorateHttpClient(QuorateHttpClient original, Staleness staleness) {
    super(original, staleness);
  }

  /**
   * Connects with {@link ClientOptions#DEFAULT}. See {@link #connect(List, String, ClientOptions)}.
   */
  public static QuorateHttpClient connect(List<URI> gateways, String invite) throws IOException {
    return connect(gateways, invite, ClientOptions.DEFAULT);
  }

  /**
   * Returns a client without waiting for a gateway.
   *
   * @param gateways root URLs, in order of preference. Each gets {@code invite}, so it must be the
   *     operator's own, and use HTTPS unless it is on loopback.
   * @param invite the text of an invite of this release or a later one
   * @throws IllegalArgumentException if a URL or the invite is invalid, or {@code options} has a
   *     local address
   * @throws IOException if the outbox is unreadable or in use by another client
   */
  public static QuorateHttpClient connect(List<URI> gateways, String invite, ClientOptions options)
      throws IOException {
    return new QuorateHttpClient(new HttpTransport(gateways, invite, options), options);
  }

  @Override
  public QuorateHttpClient withTimeout(Duration timeout) {
    return new QuorateHttpClient(this, timeout);
  }

  @Override
  public QuorateHttpClient withMaxStaleness(Duration maxStaleness) {
    return new QuorateHttpClient(this, createStaleness(maxStaleness));
  }
}
