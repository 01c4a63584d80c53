package org.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Random;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.jspecify.annotations.Nullable;

/** An X25519 key pair. Immutable. */
public final class Identity {
  private final byte[] privateKey;
  private final ByteString publicKey;
  private final int instanceId;

  private Identity(byte[] privateKey, int instanceId) {
    this.instanceId = instanceId;
    this.privateKey = privateKey;
    byte[] point = new byte[X25519.POINT_SIZE];
    X25519.generatePublicKey(privateKey, 0, point, 0);
    publicKey = applyInstanceId(ByteString.copyFrom(point), instanceId);
  }

  /**
   * Returns one of several identities that share {@code privateKey}, as the clients of one member
   * do. They are distinct peers, because their public keys differ by {@link #applyInstanceId}.
   */
  static Identity createInstance(byte[] privateKey, int instanceId) {
    return new Identity(privateKey, instanceId);
  }

  /** Converts an X25519 point to the public key of an instance, or back, by an exclusive or. */
  static ByteString applyInstanceId(ByteString key, int instanceId) {
    ByteBuffer bytes = ByteBuffer.wrap(key.toByteArray());
    return ByteString.copyFrom(bytes.putInt(0, bytes.getInt(0) ^ instanceId));
  }

  int getInstanceId() {
    return instanceId;
  }

  /** Generates a key pair from the system's secure random source. */
  public static Identity generate() {
    return generate(new SecureRandom());
  }

  /** Generates a key pair from {@code random}; a seeded source is for simulation only. */
  public static Identity generate(Random random) {
    byte[] privateKey = new byte[X25519.SCALAR_SIZE];
    random.nextBytes(privateKey);
    return new Identity(privateKey, 0);
  }

  /**
   * Restores the result of {@link #toBytes}.
   *
   * @throws IllegalArgumentException if {@code privateKey} does not have 32 bytes
   */
  public static Identity fromBytes(byte[] privateKey) {
    checkArgument(
        privateKey.length == X25519.SCALAR_SIZE,
        "private key has %s bytes; expected %s",
        privateKey.length,
        X25519.SCALAR_SIZE);
    return new Identity(privateKey.clone(), 0);
  }

  /** Returns the private key, which must be stored owner-only. */
  public byte[] toBytes() {
    return privateKey.clone();
  }

  /** Returns the public key. */
  public ByteString getPublicKey() {
    return publicKey;
  }

  /** Returns the shared secret, or null if {@code remoteKey} is a point of small order. */
  byte @Nullable [] computeSharedSecret(ByteString remoteKey) {
    byte[] secret = new byte[X25519.POINT_SIZE];
    boolean valid = X25519.calculateAgreement(privateKey, 0, remoteKey.toByteArray(), 0, secret, 0);
    return valid ? secret : null;
  }
}
