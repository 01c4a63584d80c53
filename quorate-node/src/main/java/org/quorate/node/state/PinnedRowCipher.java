package org.quorate.node.state;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.util.Random;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the copies that an export has pinned, which may hold deleted values. The key is only in
 * memory, because a pin does not survive a restart.
 */
final class PinnedRowCipher {
  private static final int BLOCK_BYTES = 16;

  private final Supplier<SecretKeySpec> secretKey;

  PinnedRowCipher(Random random) {
    secretKey =
        Suppliers.memoize(
                () -> {
                  byte[] bytes = new byte[BLOCK_BYTES];
                  random.nextBytes(bytes);
                  return new SecretKeySpec(bytes, "AES");
                })
            ::get;
  }

  /** Encrypts or decrypts the value of {@code storageKey}, which is written only once. */
  ByteString applyKeyStream(ByteString storageKey, ByteString value) {
    byte[] counter = Hashing.sha256().hashBytes(storageKey.toByteArray()).asBytes();
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE, secretKey.get(), new IvParameterSpec(counter, 0, BLOCK_BYTES));
      return UnsafeByteOperations.unsafeWrap(cipher.doFinal(value.toByteArray()));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the platform lacks AES in counter mode", exception);
    }
  }
}
