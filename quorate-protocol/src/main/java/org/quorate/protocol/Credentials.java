package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.EnumSet;
import java.util.Set;
import org.quorate.api.CredentialException;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.Right;
import org.quorate.protocol.wire.CredentialClaims;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.Revocation;

/** Converts principals to and from their wire form. */
public final class Credentials {
  /** The largest encoded claims, so that a credential fits in one datagram. */
  public static final int MAX_CLAIMS_BYTES = 1_024;

  /** How far an issuer's clock may be ahead of the network time. */
  public static final long MAX_ISSUER_LEAD_MILLIS = 60_000;

  /** The longest subject, in UTF-8 bytes. */
  public static final int MAX_SUBJECT_BYTES = 256;

  /** The length of {@link #hashSubject}. */
  public static final int SUBJECT_HASH_BYTES = 16;

  /** The first byte of a subject's hash selects the bucket of its revocations. */
  public static final int REVOCATION_BUCKET_COUNT = 256;

  /** A notice with this many revocations fits one datagram. */
  public static final int MAX_NOTICE_REVOCATION_COUNT = 10;

  private static final int MAX_REVOCATION_LENGTH = 256;

  private static final ImmutableList<Right> RIGHTS = ImmutableList.copyOf(Right.values());

  private Credentials() {}

  /** Returns the bytes that the credential of {@code principal} signs. */
  public static ByteString encodeClaims(Principal principal) {
    CredentialClaims.Builder claims =
        CredentialClaims.newBuilder()
            .setKind(CredentialClaims.Kind.valueOf(principal.kind().name()))
            .setSubject(principal.subject())
            .setIssuedMillis(principal.issuedMillis())
            .setSecretNumber(principal.secretNumber())
            .setZone(principal.zone())
            .setVolunteer(principal.isVolunteer());
    if (principal.expiryMillis() != Principal.NO_EXPIRY) {
      claims.setExpiryMillis(principal.expiryMillis());
    }
    for (Permission permission : principal.permissions()) {
      int bits = 0;
      for (Right right : permission.rights()) {
        bits |= 1 << RIGHTS.indexOf(right);
      }
      claims.addPermissions(
          CredentialClaims.Entry.newBuilder().setRights(bits).setKeys(permission.keys()));
    }
    return claims.build().toByteString();
  }

  /**
   * Reverses {@link #encodeClaims}.
   *
   * @throws IllegalArgumentException if {@code encoded} is malformed
   */
  public static Principal decodeClaims(ByteString encoded) {
    CredentialClaims claims;
    try {
      claims = CredentialClaims.parseFrom(encoded);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("the credential's claims are malformed", exception);
    }
    return new Principal(
        Principal.Kind.valueOf(claims.getKind().name()),
        claims.getSubject(),
        Lists.transform(claims.getPermissionsList(), Credentials::decodePermission),
        claims.getIssuedMillis(),
        claims.getExpiryMillis() == 0 ? Principal.NO_EXPIRY : claims.getExpiryMillis(),
        claims.getSecretNumber(),
        claims.getZone().isEmpty() ? "" : Zones.checkName(claims.getZone()),
        claims.getVolunteer());
  }

  /**
   * Checks the name of a member or a node.
   *
   * @throws IllegalArgumentException if it is empty or too long, or has a control character
   */
  public static void checkSubject(String subject) {
    int byteCount = Utf8.encodedLength(subject);
    checkArgument(
        byteCount > 0 && byteCount <= MAX_SUBJECT_BYTES,
        "subject must have 1 to %s bytes, got %s",
        MAX_SUBJECT_BYTES,
        byteCount);
    int controlIndex = CharMatcher.javaIsoControl().indexIn(subject);
    checkArgument(controlIndex < 0, "subject has a control character at index %s", controlIndex);
  }

  /** Returns the form in which a revocation names {@code subject}. */
  public static ByteString hashSubject(String subject) {
    return ByteString.copyFrom(
        Hashing.sha256().hashString(subject, UTF_8).asBytes(), 0, SUBJECT_HASH_BYTES);
  }

  /** Returns the error that tells {@code holder} about {@code cause}. */
  public static CredentialException createError(Principal holder, CredentialRejection.Cause cause) {
    return new CredentialException(holder, CredentialException.Reason.valueOf(cause.name()));
  }

  private static Permission decodePermission(CredentialClaims.Entry entry) {
    Set<Right> rights = EnumSet.allOf(Right.class);
    rights.removeIf(right -> (entry.getRights() & 1 << RIGHTS.indexOf(right)) == 0);
    return new Permission(rights, entry.getKeys());
  }

  /** Returns the form in which an export holds {@code revocation}. */
  public static String encodeRevocation(Revocation revocation) {
    return BaseEncoding.base64().encode(revocation.toByteArray());
  }

  /**
   * Parses the result of {@link #encodeRevocation}, without checking its signature.
   *
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  public static Revocation decodeRevocation(String text) {
    checkArgument(
        text.length() <= MAX_REVOCATION_LENGTH,
        "the revocation has %s characters; the limit is %s",
        text.length(),
        MAX_REVOCATION_LENGTH);
    Revocation revocation;
    try {
      revocation = Revocation.parseFrom(BaseEncoding.base64().decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      throw new IllegalArgumentException("the revocation is malformed", exception);
    }
    checkArgument(
        revocation.getSubjectHash().size() == SUBJECT_HASH_BYTES
            && !revocation.getSignature().isEmpty(),
        "the revocation lacks its subject or its signature");
    return revocation;
  }
}
