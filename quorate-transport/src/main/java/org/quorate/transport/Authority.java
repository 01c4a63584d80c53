package org.quorate.transport;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.wire.Credential;
import org.quorate.protocol.wire.CredentialClaims;
import org.quorate.protocol.wire.Endorsement;
import org.quorate.protocol.wire.InviteData;
import org.quorate.protocol.wire.Revocation;
import org.quorate.transport.SigningKey.Context;
import org.quorate.transport.SigningKey.Verifier;

/** Verifies what the full invite of a network has signed. Immutable. */
public final class Authority {
  /** A node's credential with this many endorsements and the longest subject fits one datagram. */
  static final int MAX_ENDORSEMENT_COUNT = 5;

  private static final Verifier NO_KEY = new Verifier(ByteString.EMPTY);

  private final int secretNumber;
  private final Verifier currentKey;
  private final Verifier previousKey;

  /** Null unless the local invite is a full one. */
  private final @Nullable SigningKey ownKey;

  /**
   * Creates the authority that {@code invite}, of any kind, trusts. A member never learns that a
   * replacement is finished, so it trusts no node of the previous secret.
   */
  public Authority(Invite invite) {
    this(invite, /* trustsPreviousSecret= */ !invite.getPrincipal().isMember());
  }

  private Authority(Invite invite, boolean trustsPreviousSecret) {
    InviteData data = invite.getData();
    secretNumber = invite.getPrincipal().secretNumber();
    ownKey = data.getSecret().isEmpty() ? null : SigningKey.deriveAuthorityKey(data.getSecret());
    currentKey = new Verifier(ownKey == null ? data.getAuthorityKey() : ownKey.getPublicKey());
    previousKey = trustsPreviousSecret ? new Verifier(data.getPreviousAuthorityKey()) : NO_KEY;
  }

  /** Creates the authority for the callers of a server, whose credentials nodes check again. */
  public static Authority createForCallers(Invite serverInvite) {
    return new Authority(serverInvite, /* trustsPreviousSecret= */ true);
  }

  /** Returns whether {@code revocation} has the signature of the secret that it names. */
  public boolean isAuthentic(Revocation revocation) {
    return revocation.getSubjectHash().size() == Credentials.SUBJECT_HASH_BYTES
        && selectKey(revocation.getSecretNumber())
            .isAuthentic(
                Context.REVOCATION, getSignedContent(revocation), revocation.getSignature());
  }

  /** Returns whether the credential of {@code client} is authentic. It may have ended since. */
  public boolean isAuthentic(Membership client) {
    Identity identity = client.identity;
    try {
      return verifyCredential(
              client.credential,
              Identity.applyInstanceId(identity.getPublicKey(), identity.getInstanceId()))
          != null;
    } catch (InvalidProtocolBufferException exception) {
      return false;
    }
  }

  static ByteString getSignedContent(Revocation revocation) {
    return revocation.toBuilder().clearSignature().build().toByteString();
  }

  /**
   * Returns the key that has certified the X25519 key {@code holderKey}, or null if {@code
   * credential} does not belong to it.
   *
   * @throws InvalidProtocolBufferException if the claims are malformed
   */
  @Nullable Verifier verifyCredential(Credential credential, ByteString holderKey)
      throws InvalidProtocolBufferException {
    ByteString claims = credential.getClaims();
    if (ownKey != null
        && MessageDigest.isEqual(
            ownKey.computeMac(holderKey.concat(claims)).toByteArray(),
            credential.getMac().toByteArray())) {
      return currentKey;
    }
    int issuerNumber = CredentialClaims.parseFrom(claims).getSecretNumber();
    Verifier signer =
        issuerNumber > secretNumber
            ? verifyEndorsements(listEndorsements(credential), issuerNumber - secretNumber)
            : selectKey(issuerNumber);
    ByteString signature = credential.getSignature();
    ByteString signingKey = credential.getSigningKey();
    if (!signingKey.isEmpty()) {
      if (!signer.isAuthentic(Context.DELEGATION, signingKey.concat(claims), signature)) {
        return null;
      }
      signer = new Verifier(signingKey);
      signature = credential.getIdentitySignature();
    }
    return signer.isAuthentic(Context.IDENTITY, holderKey.concat(claims), signature)
        ? signer
        : null;
  }

  private Verifier selectKey(int issuerNumber) {
    if (issuerNumber == secretNumber) {
      return currentKey;
    }
    return issuerNumber == secretNumber - 1 ? previousKey : NO_KEY;
  }

  /** Returns the endorsements of {@code credential}, oldest first. */
  static List<Endorsement> listEndorsements(Credential credential) {
    List<Endorsement> endorsements = new ArrayList<>(credential.getEarlierEndorsementsList());
    if (credential.hasEndorsement()) {
      endorsements.add(credential.getEndorsement());
    }
    return endorsements;
  }

  /** Returns the key to which the last {@code replacementCount} links lead from the current one. */
  private Verifier verifyEndorsements(List<Endorsement> chain, int replacementCount) {
    if (replacementCount > Math.min(chain.size(), MAX_ENDORSEMENT_COUNT)) {
      return NO_KEY;
    }
    Verifier signer = currentKey;
    for (Endorsement endorsement : Iterables.skip(chain, chain.size() - replacementCount)) {
      ByteString key = endorsement.getAuthorityKey();
      if (!signer.isAuthentic(Context.ENDORSEMENT, key, endorsement.getSignature())) {
        return NO_KEY;
      }
      signer = new Verifier(key);
    }
    return signer;
  }
}
