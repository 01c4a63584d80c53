package org.quorate.client;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.api.CredentialException;
import org.quorate.api.Invite;
import org.quorate.api.VersionedValue;
import org.quorate.transport.Authority;
import org.quorate.transport.Membership;

/** Opens the clients and watches of a server that acts for its callers. */
public final class CallerClients {
  private CallerClients() {}

  /**
   * Connects with {@code callerInvite}, which need not be trusted. The result has the timeout and
   * the bootstrap addresses and some routes of {@code serverClient}, whatever that invite names.
   *
   * @throws CredentialException if the network's full invite has not signed {@code callerInvite}
   */
  public static QuorateClient connectCaller(QuorateClient serverClient, Invite callerInvite)
      throws IOException {
    Invite own = serverClient.getConnection().getInvite();
    if (!MessageDigest.isEqual(callerInvite.getSecret(), own.getSecret())
        || !Authority.createForCallers(own).isAuthentic(Membership.createClient(callerInvite))) {
      throw new CredentialException(
          callerInvite.getPrincipal(), CredentialException.Reason.UNKNOWN_ISSUER);
    }
    QuorateClient caller =
        QuorateClient.connect(
            callerInvite.withBootstrapAddresses(own.getBootstrapAddresses()),
            ClientOptions.DEFAULT.withTimeout(serverClient.getTimeout()));
    serverClient.getConnection().copyRoutesTo(caller.getConnection());
    return caller;
  }

  /**
   * Like {@link QuorateClient#watch}, but passes an empty map in place of downloading more than
   * {@code maxValueBytes} in all. A snapshot that the listener then reads has the change. The watch
   * may report one such change twice.
   */
  public static Watch watchSmallSnapshots(
      QuorateClient client,
      Collection<String> keys,
      int maxValueBytes,
      Consumer<Map<String, VersionedValue>> listener) {
    ClientConnection connection = client.getConnection();
    connection.checkCallable();
    Objects.requireNonNull(listener, "listener");
    List<String> distinctKeys = QuorateClient.checkKeys(keys);
    CompletableFuture<Optional<Watch>> watch =
        connection.startOperation(
            Optional.empty(),
            (session, callback) ->
                callback.accept(
                    Optional.of(
                        new Watch(connection, session, distinctKeys, maxValueBytes, listener))));
    return ClientConnection.waitForResult(watch).orElseThrow(ClientConnection::createClosedError);
  }
}
