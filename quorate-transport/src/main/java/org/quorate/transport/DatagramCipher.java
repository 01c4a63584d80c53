package org.quorate.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.modes.ChaCha20Poly1305;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;
import org.jspecify.annotations.Nullable;

/** ChaCha20-Poly1305 over a datagram's payload, with its header as associated data. */
final class DatagramCipher {
  static final int TAG_BYTES = 16;

  private final ChaCha20Poly1305 encryptor = new ChaCha20Poly1305();
  private final ChaCha20Poly1305 decryptor = new ChaCha20Poly1305();
  private final byte[] openedPayload = new byte[DatagramTransport.MAX_DATAGRAM_BYTES];

  /** Encrypts {@code payload} into {@code datagram} after its header; returns the total length. */
  int sealPayload(byte[] key, byte[] datagram, int headerBytes, byte[] payload, int payloadBytes) {
    initialize(encryptor, true, key, datagram, headerBytes);
    int length =
        headerBytes + encryptor.processBytes(payload, 0, payloadBytes, datagram, headerBytes);
    try {
      return length + encryptor.doFinal(datagram, length);
    } catch (InvalidCipherTextException exception) {
      throw new IllegalStateException("encryption verifies no tag and cannot fail", exception);
    }
  }

  /**
   * Returns the payload, which the next call overwrites, or null if {@code datagram} was not sealed
   * with {@code key}.
   */
  @Nullable ByteBuffer openPayload(byte[] key, byte[] datagram, int headerBytes) {
    initialize(decryptor, false, key, datagram, headerBytes);
    int sealedBytes = datagram.length - headerBytes;
    int length = decryptor.processBytes(datagram, headerBytes, sealedBytes, openedPayload, 0);
    try {
      return ByteBuffer.wrap(openedPayload, 0, length + decryptor.doFinal(openedPayload, length));
    } catch (InvalidCipherTextException exception) {
      return null;
    }
  }

  private static void initialize(
      ChaCha20Poly1305 cipher, boolean encrypt, byte[] key, byte[] datagram, int headerBytes) {
    byte[] nonce =
        Arrays.copyOfRange(datagram, Header.NONCE_OFFSET, Header.NONCE_OFFSET + Header.NONCE_BYTES);
    cipher.init(encrypt, new ParametersWithIV(new KeyParameter(key), nonce));
    cipher.processAADBytes(datagram, 0, headerBytes);
  }
}
