package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.Zones;
import org.quorate.protocol.transaction.MemberRights;
import org.quorate.transport.Issuer;

/**
 * Issues and revokes the invites of members and nodes, as an app's sign-up service does. Issuing
 * contacts no node and stores nothing, but dates each credential by this machine's clock.
 * Thread-safe.
 *
 * <pre>{@code
 * Invite invite = new CredentialIssuer(fullInvite).createMemberInvite(
 *     "ada",
 *     List.of(Permission.parse("read,write:calendar/*"), Permission.parse("read,debit:deposit/ada")),
 *     Duration.ofDays(30));
 * }</pre>
 */
public final class CredentialIssuer {
  private static final int KEY_BYTES = 32;
  private static final Duration MAX_LIFETIME = Duration.ofDays(36_500);

  private final SecureRandom random = new SecureRandom();
  private final Invite fullInvite;
  private final Issuer issuer;
  private final int secretNumber;

  /**
   * Creates the issuer of {@code fullInvite}.
   *
   * @throws IllegalArgumentException if it is the invite of a member or a node
   */
  public CredentialIssuer(Invite fullInvite) {
    this.fullInvite = fullInvite;
    issuer = new Issuer(fullInvite);
    secretNumber = fullInvite.getPrincipal().secretNumber();
  }

  /**
   * Returns an invite that lets clients of {@code subject} use {@code permissions}, and no more.
   *
   * @param lifetime how long the invite is valid; null for as long as it is not revoked
   * @throws IllegalArgumentException if {@code subject} is empty or has over 256 bytes, or it and
   *     {@code permissions} take over 1,024 bytes, or the right {@code own} lacks {@code read} or
   *     overlaps another writing right
   */
  public Invite createMemberInvite(
      String subject, List<Permission> permissions, @Nullable Duration lifetime) {
    MemberRights.checkPermissions(permissions);
    return issueInvite(
        Principal.Kind.MEMBER,
        subject,
        permissions,
        lifetime,
        /* zone= */ "",
        /* isVolunteer= */ false);
  }

  /**
   * Returns an invite that runs nodes, and can be revoked. It allows no call on records, but
   * modified code can read and write them all.
   *
   * @param lifetime how long the invite is valid; null for as long as it is not revoked
   */
  public Invite createNodeInvite(String subject, @Nullable Duration lifetime) {
    return createNodeInvite(subject, lifetime, /* zone= */ null, /* isVolunteer= */ false);
  }

  /**
   * Like the other overload, for nodes that may fail together with others.
   *
   * @param zone the nodes' failure zone, which overrides their own setting; null for none
   * @param isVolunteer whether they are among the nodes that together get no majority of a shard
   * @throws IllegalArgumentException unless {@code zone} has 1 to 64 ASCII letters, digits, '.',
   *     '_' or '-'
   */
  public Invite createNodeInvite(
      String subject, @Nullable Duration lifetime, @Nullable String zone, boolean isVolunteer) {
    return issueInvite(
        Principal.Kind.NODE,
        subject,
        ImmutableList.of(),
        lifetime,
        zone == null ? "" : Zones.checkName(zone),
        isVolunteer);
  }

  /**
   * Ends every credential that was issued to the member or node {@code subject} up to now. Returns
   * once that is durable; every reachable node follows within 60 s. A credential that is issued
   * afterwards is valid. If a node has seen a credential of {@code subject} that is dated ahead,
   * this waits for up to a minute, until that date has passed.
   *
   * @param client a client of this issuer's invite
   * @throws UnavailableException if too few nodes have confirmed it; it may still take effect
   * @throws IllegalArgumentException if nodes run with a newer full invite, whose credentials this
   *     issuer cannot end
   */
  public void revokeCredentials(QuorateClient client, String subject) {
    Credentials.checkSubject(subject);
    checkArgument(
        publishRevocation(client, subject) <= secretNumber,
        "nodes run with a newer full invite, and the credentials that it has issued to \"%s\" are still valid; repeat the revocation with that invite",
        subject);
  }

  /**
   * Returns a full invite to the same network with a new secret. Nodes that are restarted with it,
   * or with invites that it issues, accept the credentials of both until {@link
   * #finishReplacement}. Each call draws another secret, so call it once.
   */
  public Invite createReplacementInvite() {
    return issuer.replaceSecret(generateKey());
  }

  /**
   * Ends the full invite that this issuer's has replaced, and every credential from it. A node that
   * still runs with one of those stops. Otherwise like {@link #revokeCredentials}.
   *
   * @return the full invite to keep from now on, which no longer trusts the replaced one
   */
  public Invite finishReplacement(QuorateClient client) {
    checkArgument(secretNumber > 0, "this invite replaces no other; pass the new full invite");
    publishRevocation(client, /* subject= */ "");
    return Invite.fromData(fullInvite.getData().toBuilder().clearPreviousAuthorityKey().build());
  }

  /** Returns the newest secret number that the nodes know. */
  private int publishRevocation(QuorateClient client, String subject) {
    ClientConnection connection = client.getConnection();
    connection.checkUnrestricted("a revocation");
    RevocationCall call =
        new RevocationCall(connection, issuer, subject, client.getTimeout().toMillis());
    call.publishRevocation();
    return call.getNewestSecretNumber();
  }

  private Invite issueInvite(
      Principal.Kind kind,
      String subject,
      List<Permission> permissions,
      @Nullable Duration lifetime,
      String zone,
      boolean isVolunteer) {
    Credentials.checkSubject(subject);
    checkArgument(
        lifetime == null
            || (lifetime.compareTo(Duration.ZERO) > 0 && lifetime.compareTo(MAX_LIFETIME) <= 0),
        "a credential's lifetime must be positive and at most %s days, got %s",
        MAX_LIFETIME.toDays(),
        lifetime);
    long nowMillis = System.currentTimeMillis();
    long expiryMillis = lifetime == null ? Principal.NO_EXPIRY : nowMillis + lifetime.toMillis();
    return issuer.issueInvite(
        new Principal(
            kind, subject, permissions, nowMillis, expiryMillis, secretNumber, zone, isVolunteer),
        generateKey());
  }

  private byte[] generateKey() {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    return key;
  }
}
