package org.quorate.node.revocation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Credentials;
import org.quorate.protocol.runtime.Storage;
import org.quorate.protocol.wire.Revocation;

/**
 * The signed revocations that a node knows, under storage keys that start with {@code v}. Each
 * subject has at most one for each secret, the one with the latest cutoff, so tables converge in
 * any order. Memory holds only digests, a filter and a bounded cache.
 */
public final class RevocationTable {
  /** The most subjects that one full invite can revoke. */
  static final int MAX_SUBJECT_COUNT = 250_000;

  static final int BUCKET_COUNT = Credentials.REVOCATION_BUCKET_COUNT;

  private static final byte KEY_PREFIX = 'v';
  private static final int FILTER_INDEX_MASK = (1 << 21) - 1;
  private static final int MAX_CACHED_SUBJECT_COUNT = 1_024;
  private static final ByteString ADMINISTRATOR_HASH = Credentials.hashSubject("");

  private final Storage storage;
  private final Predicate<Revocation> isAuthentic;
  private final long[] bucketDigests = new long[BUCKET_COUNT];
  private final Multiset<Integer> secretNumbers = HashMultiset.create();

  /** A clear bit shows that a subject has no revocation, without a read. */
  private final BitSet filter = new BitSet();

  private final Map<String, List<Revocation>> cache = new BoundedMap<>(MAX_CACHED_SUBJECT_COUNT);

  /** By subject hash, the latest date of a credential that was in use before that date. */
  private final Map<ByteString, Long> postdatedMillisBySubject =
      new BoundedMap<>(MAX_CACHED_SUBJECT_COUNT);

  private int minSecretNumber;
  private long latestCutoffMillis;

  /** Loads the revocations in {@code storage}. New ones must satisfy {@code isAuthentic}. */
  public RevocationTable(Storage storage, Predicate<Revocation> isAuthentic) {
    this.storage = storage;
    this.isAuthentic = isAuthentic;
    scanRevocations(createBucketKey(0), createBucketKey(BUCKET_COUNT), this::indexRevocation);
  }

  /** Adds revocations whose signatures the caller has verified. Does not sync. */
  public static void storeRevocations(Storage storage, Set<Revocation> authenticRevocations) {
    authenticRevocations.forEach(new RevocationTable(storage, revocation -> true)::addRevocation);
  }

  /** Returns the latest cutoff of any revocation, or 0 if there is none. */
  public long getLatestCutoffMillis() {
    return latestCutoffMillis;
  }

  /** Returns the number of the oldest secret whose replacement is not finished. */
  int getMinSecretNumber() {
    return minSecretNumber;
  }

  /**
   * Returns a revocation that ends the credential of the member or node {@code holder}, or null.
   */
  @Nullable Revocation findRevocation(Principal holder) {
    if (filter.isEmpty()) {
      return null;
    }
    for (Revocation revocation : cache.computeIfAbsent(holder.subject(), this::readSubject)) {
      if (holder.secretNumber() < revocation.getSecretNumber()
          || (holder.secretNumber() == revocation.getSecretNumber()
              && holder.issuedMillis() <= revocation.getCutoffMillis())) {
        return revocation;
      }
    }
    return null;
  }

  /** Notes that the credential of {@code holder} is dated after the network time. */
  void recordPostdatedCredential(Principal holder) {
    postdatedMillisBySubject.merge(
        Credentials.hashSubject(holder.subject()), holder.issuedMillis(), Math::max);
  }

  /** Returns the latest such date among the subjects of {@code revocations}, or 0. */
  long getPostdatedMillis(List<Revocation> revocations) {
    return revocations.stream()
        .mapToLong(
            revocation -> postdatedMillisBySubject.getOrDefault(revocation.getSubjectHash(), 0L))
        .max()
        .orElse(0);
  }

  /**
   * Stores {@code revocation}, without a sync, and returns whether it was new.
   *
   * @throws IllegalArgumentException if it is not authentic, or the table is full
   */
  boolean addRevocation(Revocation revocation) {
    ByteString key = createKey(revocation);
    ByteString value = storage.get(key);
    Revocation stored = value == null ? null : NodeStore.parseValue(Revocation.parser(), value);
    if (revocation.equals(stored) || revocation.getSecretNumber() < minSecretNumber) {
      return false;
    }
    checkArgument(
        isAuthentic.test(revocation),
        "it is not signed by a full invite that the node knows; restart the node with its new invite");
    if (stored == null) {
      checkArgument(
          secretNumbers.count(revocation.getSecretNumber()) < MAX_SUBJECT_COUNT
              || endsEarlierSecrets(revocation),
          "this full invite has revoked %s subjects, which is the limit; replace it to start over",
          MAX_SUBJECT_COUNT);
    } else if (stored.getCutoffMillis() >= revocation.getCutoffMillis()) {
      return false;
    } else {
      removeRevocation(stored);
    }
    storage.put(key, revocation.toByteString());
    indexRevocation(revocation);
    cache.clear();
    if (endsEarlierSecrets(revocation)) {
      removeEarlierSecrets();
    }
    return true;
  }

  /** Returns a number that is equal for equal tables. */
  public long getDigest() {
    return Arrays.stream(bucketDigests).sum();
  }

  int getBucketDigest(int bucket) {
    return (int) bucketDigests[bucket];
  }

  List<Revocation> readBucket(int bucket) {
    List<Revocation> revocations = new ArrayList<>();
    scanRevocations(createBucketKey(bucket), createBucketKey(bucket + 1), revocations::add);
    return revocations;
  }

  /** Runs {@code callback} once every revocation so far is durable. */
  void syncRevocations(Runnable callback) {
    storage.sync(callback);
  }

  private List<Revocation> readSubject(String subject) {
    ByteString hash = Credentials.hashSubject(subject);
    List<Revocation> revocations = new ArrayList<>(0);
    if (filter.get(computeFilterIndex(hash))) {
      scanRevocations(createKey(hash, 0), createKey(hash, Integer.MAX_VALUE), revocations::add);
    }
    return revocations;
  }

  private void scanRevocations(ByteString start, ByteString end, Consumer<Revocation> visitor) {
    storage.scan(
        start,
        end,
        (key, value) -> {
          visitor.accept(NodeStore.parseValue(Revocation.parser(), value));
          return true;
        });
  }

  private void indexRevocation(Revocation revocation) {
    toggleDigest(revocation);
    secretNumbers.add(revocation.getSecretNumber());
    latestCutoffMillis = Math.max(latestCutoffMillis, revocation.getCutoffMillis());
    filter.set(computeFilterIndex(revocation.getSubjectHash()));
    if (endsEarlierSecrets(revocation)) {
      minSecretNumber = Math.max(minSecretNumber, revocation.getSecretNumber());
    }
  }

  private void removeEarlierSecrets() {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      for (Revocation revocation : readBucket(bucket)) {
        if (revocation.getSecretNumber() < minSecretNumber) {
          removeRevocation(revocation);
        }
      }
    }
  }

  private void removeRevocation(Revocation revocation) {
    storage.delete(createKey(revocation));
    toggleDigest(revocation);
    secretNumbers.remove(revocation.getSecretNumber());
  }

  /** An Ed25519 signature is a deterministic, pseudorandom function of what it signs. */
  private void toggleDigest(Revocation revocation) {
    bucketDigests[Byte.toUnsignedInt(revocation.getSubjectHash().byteAt(0))] ^=
        revocation.getSignature().asReadOnlyByteBuffer().getLong();
  }

  private static boolean endsEarlierSecrets(Revocation revocation) {
    return revocation.getSubjectHash().equals(ADMINISTRATOR_HASH);
  }

  private static int computeFilterIndex(ByteString subjectHash) {
    return subjectHash.asReadOnlyByteBuffer().getInt() & FILTER_INDEX_MASK;
  }

  private static ByteString createBucketKey(int bucket) {
    return ByteString.copyFrom(
        new byte[] {(byte) (KEY_PREFIX + bucket / BUCKET_COUNT), (byte) bucket});
  }

  private static ByteString createKey(Revocation revocation) {
    return createKey(revocation.getSubjectHash(), revocation.getSecretNumber());
  }

  private static ByteString createKey(ByteString subjectHash, int secretNumber) {
    return ByteString.copyFrom(
        Bytes.concat(
            new byte[] {KEY_PREFIX}, subjectHash.toByteArray(), Ints.toByteArray(secretNumber)));
  }
}
