package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContactCacheTest {
  private static final ByteString CLAIMS = ByteString.copyFromUtf8("claims");

  @Test
  void fullBucketEvictsOldestEntryAndKeepsEachSecretWithItsPoint() {
    ContactCache cache = new ContactCache(/* bucketCount= */ 1);
    for (int index = 0; index <= ContactCache.MAX_BUCKET_ENTRY_COUNT; index++) {
      cache.addSharedSecret(createPoint(index), createSecret(index));
    }

    assertThat(cache.findSharedSecret(createPoint(0))).isNull();
    for (int index = 1; index <= ContactCache.MAX_BUCKET_ENTRY_COUNT; index++) {
      assertThat(cache.findSharedSecret(createPoint(index))).isEqualTo(createSecret(index));
    }
  }

  @Test
  void claimsAreVerifiedOnlyForTheirOwnPoint() {
    ContactCache cache = new ContactCache(/* bucketCount= */ 1);
    cache.addSharedSecret(createPoint(1), createSecret(1));
    cache.setVerifiedClaims(createPoint(1), CLAIMS);
    cache.addSharedSecret(createPoint(2), createSecret(2));
    cache.setVerifiedClaims(createPoint(3), CLAIMS);

    assertThat(cache.hasVerifiedClaims(createPoint(1), CLAIMS)).isTrue();
    assertThat(cache.hasVerifiedClaims(createPoint(1), CLAIMS.substring(1))).isFalse();
    assertThat(cache.hasVerifiedClaims(createPoint(2), CLAIMS)).isFalse();
    assertThat(cache.hasVerifiedClaims(createPoint(2), ByteString.EMPTY)).isFalse();
    assertThat(cache.hasVerifiedClaims(createPoint(3), CLAIMS)).isFalse();
  }

  @Test
  void nodeKeepsNearlyAllOf40000Points() {
    ContactCache cache = new ContactCache(ContactCache.NODE_BUCKET_COUNT);
    Random random = new Random(1);
    byte[] bytes = new byte[32];
    List<ByteString> points =
        Stream.generate(
                () -> {
                  random.nextBytes(bytes);
                  return ByteString.copyFrom(bytes);
                })
            .limit(40_000)
            .toList();

    points.forEach(point -> cache.addSharedSecret(point, createSecret(0)));

    assertThat(points.stream().filter(point -> cache.findSharedSecret(point) == null).count())
        .isLessThan(400);
  }

  /** Returns points that differ only in their last byte. */
  private static ByteString createPoint(int index) {
    byte[] point = new byte[32];
    point[31] = (byte) index;
    return ByteString.copyFrom(point);
  }

  private static byte[] createSecret(int index) {
    byte[] secret = new byte[32];
    Arrays.fill(secret, (byte) ~index);
    return secret;
  }
}
