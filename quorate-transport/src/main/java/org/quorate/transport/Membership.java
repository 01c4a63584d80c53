package org.quorate.transport;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.Credential;
import org.quorate.protocol.wire.InviteData;
import org.quorate.transport.SigningKey.Context;

/** The identity of one endpoint, and the credential that proves its principal. Immutable. */
public final class Membership {
  final Invite invite;
  final Identity identity;
  final Credential credential;

  /** A node checks the credential of every peer. A client trusts the keys that routes name. */
  final boolean isNode;

  /** Null for a member, whose invite certifies one X25519 key and can sign nothing. */
  final @Nullable SigningKey signingKey;

  /**
   * Creates the membership of {@code identity}, which for a member has the key of {@code invite}.
   */
  public Membership(Invite invite, Identity identity, boolean isNode) {
    this.invite = invite;
    this.identity = identity;
    this.isNode = isNode;
    InviteData data = invite.getData();
    Principal principal = invite.getPrincipal();
    if (principal.isMember()) {
      signingKey = null;
      credential = data.getCredential();
      return;
    }
    boolean isFull = principal.kind() == Principal.Kind.ADMINISTRATOR;
    signingKey =
        isFull
            ? SigningKey.deriveAuthorityKey(data.getSecret())
            : new SigningKey(data.getPrivateKey());
    Credential.Builder signed = data.getCredential().toBuilder();
    if (!data.hasCredential()) {
      signed.setClaims(Credentials.encodeClaims(principal));
    }
    ByteString content = identity.getPublicKey().concat(signed.getClaims());
    ByteString signature = signingKey.signContent(Context.IDENTITY, content);
    if (isFull) {
      signed.setSignature(signature).setMac(signingKey.computeMac(content));
    } else {
      signed.setIdentitySignature(signature);
    }
    credential = signed.build();
  }

  /** Returns a client with a new identity. Any number of clients may share {@code invite}. */
  public static Membership createClient(Invite invite) {
    Identity identity =
        invite.getPrincipal().isMember()
            ? Identity.createInstance(
                invite.getData().getPrivateKey().toByteArray(), new SecureRandom().nextInt())
            : Identity.generate();
    return new Membership(invite, identity, /* isNode= */ false);
  }
}
