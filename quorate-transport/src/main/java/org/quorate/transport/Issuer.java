package org.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.Credential;
import org.quorate.protocol.wire.Endorsement;
import org.quorate.protocol.wire.InviteData;
import org.quorate.protocol.wire.Revocation;
import org.quorate.transport.SigningKey.Context;

/**
 * Signs with the secret of a full invite. Immutable, and deterministic apart from its arguments.
 */
public final class Issuer {
  private final InviteData data;
  private final int secretNumber;
  private final SigningKey key;
  private final ByteString anyNodePublicKey;

  /**
   * Creates the issuer of {@code fullInvite}.
   *
   * @throws IllegalArgumentException if it is the invite of a member or a node
   */
  public Issuer(Invite fullInvite) {
    Principal holder = fullInvite.getPrincipal();
    checkArgument(
        holder.kind() == Principal.Kind.ADMINISTRATOR,
        "only a full invite manages credentials, but this is the invite of %s",
        holder.describeHolder());
    data = fullInvite.getData();
    secretNumber = holder.secretNumber();
    key = SigningKey.deriveAuthorityKey(data.getSecret());
    anyNodePublicKey = Identity.fromBytes(data.getAnyNodeKey().toByteArray()).getPublicKey();
  }

  /**
   * Returns the invite of the member or node {@code principal}.
   *
   * @param privateKey 32 random bytes
   * @throws IllegalArgumentException if the subject and the permissions are too large
   */
  public Invite issueInvite(Principal principal, byte[] privateKey) {
    ByteString claims = Credentials.encodeClaims(principal);
    checkArgument(
        claims.size() <= Credentials.MAX_CLAIMS_BYTES,
        "the subject and the permissions take %s bytes; the limit is %s. Use prefixes in place of single keys",
        claims.size(),
        Credentials.MAX_CLAIMS_BYTES);
    InviteData.Builder issued =
        data.toBuilder()
            .clearSecret()
            .setAuthorityKey(key.getPublicKey())
            .setPrivateKey(ByteString.copyFrom(privateKey));
    Credential.Builder credential = data.getCredential().toBuilder().setClaims(claims);
    if (principal.isMember()) {
      ByteString content = Identity.fromBytes(privateKey).getPublicKey().concat(claims);
      credential
          .clearEndorsement()
          .clearEarlierEndorsements()
          .setSignature(key.signContent(Context.IDENTITY, content))
          .setMac(key.computeMac(content));
      issued.setAnyNodeKey(anyNodePublicKey);
    } else {
      ByteString signingKey = new SigningKey(issued.getPrivateKey()).getPublicKey();
      credential
          .setSigningKey(signingKey)
          .setSignature(key.signContent(Context.DELEGATION, signingKey.concat(claims)));
    }
    return Invite.fromData(issued.setCredential(credential).build());
  }

  /** Returns the full invite that replaces this one; {@code newSecret} is 32 random bytes. */
  public Invite replaceSecret(byte[] newSecret) {
    ByteString secret = ByteString.copyFrom(newSecret);
    ByteString nextKey = SigningKey.deriveAuthorityKey(secret).getPublicKey();
    Principal holder =
        new Principal(
            Principal.Kind.ADMINISTRATOR,
            "",
            ImmutableList.of(),
            0,
            Principal.NO_EXPIRY,
            secretNumber + 1);
    List<Endorsement> earlier = Authority.listEndorsements(data.getCredential());
    return Invite.fromData(
        data.toBuilder()
            .setSecret(secret)
            .setPreviousAuthorityKey(key.getPublicKey())
            .setCredential(
                Credential.newBuilder()
                    .setClaims(Credentials.encodeClaims(holder))
                    .addAllEarlierEndorsements(
                        Iterables.skip(
                            earlier,
                            Math.max(0, earlier.size() + 1 - Authority.MAX_ENDORSEMENT_COUNT)))
                    .setEndorsement(
                        Endorsement.newBuilder()
                            .setAuthorityKey(nextKey)
                            .setSignature(key.signContent(Context.ENDORSEMENT, nextKey))))
            .build());
  }

  /** Returns the revocation of the credentials of {@code subject} up to {@code cutoffMillis}. */
  public Revocation signRevocation(String subject, long cutoffMillis) {
    Revocation unsigned =
        Revocation.newBuilder()
            .setSubjectHash(Credentials.hashSubject(subject))
            .setSecretNumber(secretNumber)
            .setCutoffMillis(cutoffMillis)
            .build();
    return unsigned.toBuilder()
        .setSignature(key.signContent(Context.REVOCATION, Authority.getSignedContent(unsigned)))
        .build();
  }
}
