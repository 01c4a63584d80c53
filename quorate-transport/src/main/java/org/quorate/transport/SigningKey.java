package org.quorate.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** An Ed25519ctx key pair (RFC 8032). Immutable. */
final class SigningKey {
  static final int SIGNATURE_BYTES = Ed25519.SIGNATURE_SIZE;
  private static final int MAC_BYTES = 16;

  /** What a signature states. A signature in one context is invalid in every other. */
  enum Context {
    /** The claims belong to an X25519 key. */
    IDENTITY,
    /** The claims belong to the signing key of a node's invite. */
    DELEGATION,
    ENDORSEMENT,
    REVOCATION,
    /** A peer has sent a message to any node. */
    MESSAGE;

    private byte[] getLabel() {
      return ("quorate 2 " + name()).getBytes(StandardCharsets.US_ASCII);
    }
  }

  /** A public key that is decoded once for all of its signatures. */
  static final class Verifier {
    private final Ed25519.@Nullable PublicPoint point;

    /** Creates a verifier, which accepts nothing if {@code publicKey} is invalid. */
    Verifier(ByteString publicKey) {
      point =
          publicKey.size() == Ed25519.PUBLIC_KEY_SIZE
              ? Ed25519.validatePublicKeyPartialExport(publicKey.toByteArray(), 0)
              : null;
    }

    boolean isAuthentic(Context context, ByteString content, ByteString signature) {
      return point != null
          && signature.size() == SIGNATURE_BYTES
          && Ed25519.verify(
              signature.toByteArray(),
              0,
              point,
              context.getLabel(),
              content.toByteArray(),
              0,
              content.size());
    }
  }

  private final byte[] privateKey;
  private final HashFunction macFunction;
  private final byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];

  SigningKey(ByteString privateKey) {
    this.privateKey = privateKey.toByteArray();
    Ed25519.generatePublicKey(this.privateKey, 0, publicKey, 0);
    macFunction = Hashing.hmacSha256(deriveKey(privateKey, "quorate credential mac"));
  }

  /** Returns the key with which the full invite with {@code secret} signs. */
  static SigningKey deriveAuthorityKey(ByteString secret) {
    return new SigningKey(ByteString.copyFrom(deriveKey(secret, "quorate authority")));
  }

  private static byte[] deriveKey(ByteString parentKey, String label) {
    return Hashing.hmacSha256(parentKey.toByteArray()).hashString(label, UTF_8).asBytes();
  }

  ByteString getPublicKey() {
    return ByteString.copyFrom(publicKey);
  }

  /** Returns a truncated HMAC-SHA256, which only a holder of the private key can verify. */
  ByteString computeMac(ByteString content) {
    return ByteString.copyFrom(
        macFunction.hashBytes(content.toByteArray()).asBytes(), 0, MAC_BYTES);
  }

  ByteString signContent(Context context, ByteString content) {
    byte[] signature = new byte[SIGNATURE_BYTES];
    Ed25519.sign(
        privateKey,
        0,
        publicKey,
        0,
        context.getLabel(),
        content.toByteArray(),
        0,
        content.size(),
        signature,
        0);
    return ByteString.copyFrom(signature);
  }
}
