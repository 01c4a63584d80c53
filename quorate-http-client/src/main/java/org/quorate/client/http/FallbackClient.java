package org.quorate.client.http;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.quorate.api.Invite;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.TransactionFunction;
import org.quorate.client.TransportClient;
import org.quorate.protocol.Staleness;

/**
 * A client that works like {@link QuorateClient} while nodes answer over UDP, and otherwise like
 * {@link QuorateHttpClient}.
 *
 * <p>It moves to the gateways once no node of its wire version has answered for 3 s and a gateway
 * has, or once a call waits for a node whose path drops large datagrams. It then probes UDP each
 * minute, after a failed call, and at {@link #handleNetworkChange}.
 *
 * <p>Calls in flight move too, and no ID applies twice. An ID that was created over UDP is bound,
 * so after a move it is only resolved: the result is its commit, or is refused as {@code ABORTED}
 * and can be retried with a new ID. {@link #runTransaction(TransactionFunction)} makes that retry
 * itself.
 */
public final class FallbackClient extends TransportClient {
  private FallbackClient(Invite invite, HttpTransport fallback, ClientOptions options)
      throws IOException {
    super(invite, fallback, options);
  }

  private FallbackClient(FallbackClient original, Duration timeout) {
    super(original, timeout);
  }

  private FallbackClient(FallbackClient original, Staleness staleness) {
    super(original, staleness);
  }

  /**
   * Connects with {@link ClientOptions#DEFAULT}. See {@link #connect(Invite, List, ClientOptions)}.
   */
  public static FallbackClient connect(Invite invite, List<URI> gateways) throws IOException {
    return connect(invite, gateways, ClientOptions.DEFAULT);
  }

  /**
   * Returns a client without waiting for a node or a gateway.
   *
   * @throws IllegalArgumentException as {@link QuorateHttpClient#connect(List, String,
   *     ClientOptions)} does
   * @throws IOException as {@link QuorateClient#connect(Invite, ClientOptions)} does
   */
  public static FallbackClient connect(Invite invite, List<URI> gateways, ClientOptions options)
      throws IOException {
    return new FallbackClient(
        invite, new HttpTransport(gateways, invite.encode(), options), options);
  }

  /** Returns whether new calls go to the gateways. */
  public boolean isUsingGateway() {
    return isUsingFallback();
  }

  @Override
  public FallbackClient withTimeout(Duration timeout) {
    return new FallbackClient(this, timeout);
  }

  @Override
  public FallbackClient withMaxStaleness(Duration maxStaleness) {
    return new FallbackClient(this, createStaleness(maxStaleness));
  }
}
