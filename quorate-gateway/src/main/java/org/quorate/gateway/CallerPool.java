package org.quorate.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.CredentialException;
import org.quorate.api.Invite;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.HttpError;
import org.quorate.gateway.json.JsonForms;

/**
 * One client for each invite that callers present, so that the owners enforce each caller's rights.
 * The limits on requests and watches bound the clients in use. Thread-safe.
 */
final class CallerPool implements AutoCloseable {
  /** Each has one socket. */
  static final int MAX_IDLE_CLIENT_COUNT = 256;

  /** An endpoint that gets its caller's client. */
  interface ClientEndpoint {
    void handleRequest(Exchange exchange, QuorateClient client) throws IOException;
  }

  private static final class SharedClient {
    final QuorateClient client;
    int userCount;

    SharedClient(QuorateClient client) {
      this.client = client;
    }
  }

  private final CallerClients connections;
  private final RemoteFunctions functions;
  private final Map<String, SharedClient> clientsInUse = new HashMap<>();

  /** Least recently used first. */
  private final Map<String, QuorateClient> idleClients = new LinkedHashMap<>();

  /** Evicted clients with unknown IDs that the gateway's own client may not abort, oldest first. */
  private final Deque<QuorateClient> abortingClients = new ArrayDeque<>();

  private boolean isClosed;

  CallerPool(QuorateClient gatewayClient, RemoteFunctions functions) {
    this.functions = functions;
    connections = new CallerClients(gatewayClient);
  }

  /** Runs {@code endpoint} with a client of {@code invite}. */
  void serveRequest(Exchange exchange, Invite invite, ClientEndpoint endpoint) throws IOException {
    String key = invite.withBootstrapAddresses(List.of()).encode();
    QuorateClient client = acquireClient(key);
    if (client == null) {
      // Connecting verifies a signature, so it must not hold the lock.
      client = addClient(key, connectCaller(invite));
    }
    try {
      connections.shareRoutes(client);
      endpoint.handleRequest(exchange, client);
    } finally {
      exchange.runAfterStream(
          () -> {
            QuorateClient surplus = releaseClient(key);
            if (surplus != null) {
              retireClient(surplus);
            }
          });
    }
  }

  /** Answers with the caller's own invite, converted to the gateway's generation. */
  void sendConvertedInvite(Exchange exchange) throws IOException {
    try {
      Invite converted = connections.convertInvite(AccessGuard.parseInvite(exchange));
      exchange.sendJson(200, JsonForms.formatFields(Map.of("invite", converted.encode())));
    } catch (CredentialException exception) {
      throw HttpError.createUnauthorized(exception);
    }
  }

  /** Closes every client, which ends the calls in flight. */
  @Override
  public synchronized void close() {
    isClosed = true;
    idleClients.values().forEach(QuorateClient::close);
    idleClients.clear();
    abortingClients.forEach(QuorateClient::close);
    abortingClients.clear();
    clientsInUse.values().forEach(shared -> shared.client.close());
    connections.close();
  }

  /** No node may have seen an unknown ID, which then settles only by its abort (promise 4). */
  private void retireClient(QuorateClient client) {
    QuorateClient surplus =
        connections.transferUnfinishedAborts(client) ? client : addAbortingClient(client);
    if (surplus != null) {
      surplus.close();
    }
  }

  /** Returns a client that is to be closed, or null. */
  private synchronized @Nullable QuorateClient addAbortingClient(QuorateClient client) {
    if (isClosed || CallerClients.isRejected(client)) {
      return client;
    }
    abortingClients.add(client);
    return abortingClients.size() > MAX_IDLE_CLIENT_COUNT ? abortingClients.remove() : null;
  }

  private QuorateClient connectCaller(Invite invite) {
    try {
      return connections.connectCaller(invite);
    } catch (IOException exception) {
      throw new HttpError(
          HttpError.Code.OVERLOADED,
          "the gateway cannot open a socket for this caller: " + exception.getMessage());
    }
  }

  private synchronized @Nullable QuorateClient acquireClient(String key) {
    QuorateClient idle = idleClients.remove(key);
    if (idle != null) {
      clientsInUse.put(key, new SharedClient(idle));
    }
    SharedClient shared = clientsInUse.get(key);
    if (shared == null) {
      return null;
    }
    shared.userCount++;
    return shared.client;
  }

  /** Acquires {@code connected}, or the client that a concurrent request has added meanwhile. */
  private synchronized QuorateClient addClient(String key, QuorateClient connected) {
    if (clientsInUse.containsKey(key) || idleClients.putIfAbsent(key, connected) != null) {
      connected.close();
    }
    return requireNonNull(acquireClient(key));
  }

  /** Returns a client that is to be closed, or null. */
  private synchronized @Nullable QuorateClient releaseClient(String key) {
    SharedClient shared = requireNonNull(clientsInUse.get(key));
    if (--shared.userCount > 0) {
      return null;
    }
    clientsInUse.remove(key);
    if (isClosed || CallerClients.isRejected(shared.client)) {
      return shared.client;
    }
    idleClients.put(key, shared.client);
    if (idleClients.size() <= MAX_IDLE_CLIENT_COUNT) {
      return null;
    }
    // The limit on functions with locks is below that on idle clients.
    return idleClients.remove(
        Maps.filterValues(idleClients, idle -> !functions.holdsLocks(idle))
            .keySet()
            .iterator()
            .next());
  }
}
