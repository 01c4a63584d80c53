package org.quorate.client;

import java.io.IOException;
import java.security.MessageDigest;
import org.quorate.api.CredentialException;
import org.quorate.api.Invite;
import org.quorate.transport.Authority;
import org.quorate.transport.Membership;

/** Opens the clients of a server that acts with its callers' credentials. */
public final class CallerClients {
  private CallerClients() {}

  /**
   * Connects with {@code callerInvite}, which need not be trusted. The result has the timeout and
   * the bootstrap addresses of {@code serverClient}, whatever that invite names.
   *
   * @throws CredentialException if the network's full invite has not signed {@code callerInvite}
   */
  public static QuorateClient connectCaller(QuorateClient serverClient, Invite callerInvite)
      throws IOException {
    Invite own = serverClient.getConnection().getInvite();
    if (!MessageDigest.isEqual(callerInvite.getSecret(), own.getSecret())
        || !new Authority(own).isAuthentic(Membership.createClient(callerInvite))) {
      throw new CredentialException(
          callerInvite.getPrincipal(), CredentialException.Reason.UNKNOWN_ISSUER);
    }
    return QuorateClient.connect(
        callerInvite.withBootstrapAddresses(own.getBootstrapAddresses()),
        ClientOptions.DEFAULT.withTimeout(serverClient.getTimeout()));
  }
}
