package org.quorate.transport;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;

/** Derives and caches the keys of one identity in one network. */
final class KeyRing {
  private static final int KEY_BYTES = 32;
  private static final ByteString PAIR_LABEL = ByteString.copyFromUtf8("quorate 2 pair");
  private static final int MAX_ANY_NODE_PAIRINGS = 256;
  private static final int MAX_CACHED_CLAIMS_BYTES = 4 * 1024 * 1024;

  private final Identity identity;
  private final byte[] networkSecret;
  private final Counters counters;
  private final HashFunction membershipHash;

  /** The key pair that stands in for {@link Peer#UNKNOWN_KEY}. A member has only its public key. */
  private final @Nullable Identity anyNode;

  private final ByteString anyNodeKey;
  private final int maxCachedKeys;
  private final Map<ByteString, Pairing> pairings = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<ByteString, Pairing> anyNodePairings = new BoundedMap<>(MAX_ANY_NODE_PAIRINGS);
  private int cachedClaimsBytes;

  /** Null for a client, whose peers all fit in {@link #pairings}. Has no any-node secrets. */
  private final @Nullable ContactCache contacts;

  KeyRing(Membership membership, int maxCachedKeys, Counters counters) {
    identity = membership.identity;
    networkSecret = membership.invite.getSecret();
    this.maxCachedKeys = maxCachedKeys;
    this.counters = counters;
    contacts = membership.isNode ? new ContactCache(ContactCache.NODE_BUCKET_COUNT) : null;
    ByteString invitedKey = membership.invite.getData().getAnyNodeKey();
    anyNode =
        membership.invite.getPrincipal().isMember()
            ? null
            : Identity.fromBytes(invitedKey.toByteArray());
    anyNodeKey = anyNode == null ? invitedKey : anyNode.getPublicKey();
    ByteBuffer hashKey =
        ByteBuffer.wrap(deriveKeys(networkSecret, ByteString.copyFromUtf8("quorate 1 membership")));
    membershipHash = Hashing.sipHash24(hashKey.getLong(), hashKey.getLong());
  }

  ByteString getLocalKey() {
    return identity.getPublicKey();
  }

  int getLocalInstanceId() {
    return identity.getInstanceId();
  }

  /** Returns the tag that shows, without a key agreement, that a member wrote this header. */
  int computeMembershipTag(byte[] header, int length, ByteString receiverKey) {
    byte[] input = new byte[length + Peer.KEY_BYTES];
    System.arraycopy(header, 0, input, 0, length);
    receiverKey.copyTo(input, length);
    return membershipHash.hashBytes(input).asInt();
  }

  @Nullable Pairing findPairing(ByteString remoteKey, boolean isAnyNode) {
    return (isAnyNode ? anyNodePairings : pairings).get(remoteKey);
  }

  /** Returns the pairing under which to send to {@code remoteKey}, or null if that is invalid. */
  @Nullable Pairing getPairing(ByteString remoteKey, int remoteInstanceId) {
    Pairing pairing = pairings.get(remoteKey);
    if (pairing == null) {
      pairing = derivePairing(remoteKey, remoteInstanceId, /* isAnyNode= */ false);
      if (pairing != null) {
        storePairing(pairing, null);
      }
    }
    return pairing;
  }

  /** Returns a new pairing that is not cached, or null if no key can be agreed. */
  @Nullable Pairing derivePairing(ByteString remoteKey, int remoteInstanceId, boolean isAnyNode) {
    Identity local = isAnyNode ? anyNode : identity;
    if (local == null || remoteKey.size() != Peer.KEY_BYTES) {
      return null;
    }
    ByteString localKey = local.getPublicKey();
    ByteString boundKey = remoteKey.equals(Peer.UNKNOWN_KEY) ? anyNodeKey : remoteKey;
    byte[] sharedSecret =
        getSharedSecret(
            local, Identity.applyInstanceId(boundKey, remoteInstanceId), getContacts(isAnyNode));
    if (sharedSecret == null) {
      return null;
    }
    boolean isLocalFirst =
        ByteString.unsignedLexicographicalComparator().compare(localKey, boundKey) < 0;
    byte[] keys =
        deriveKeys(
            sharedSecret,
            PAIR_LABEL.concat(
                isLocalFirst ? localKey.concat(boundKey) : boundKey.concat(localKey)));
    byte[] first = Arrays.copyOf(keys, KEY_BYTES);
    // A node reaches itself through an address of its invite.
    byte[] second =
        localKey.equals(boundKey) ? first : Arrays.copyOfRange(keys, KEY_BYTES, keys.length);
    return new Pairing(
        remoteKey,
        remoteInstanceId,
        isAnyNode,
        isLocalFirst ? first : second,
        isLocalFirst ? second : first);
  }

  /** Sets the claims of {@code pairing}, and caches it in place of any other of its key. */
  void storePairing(Pairing pairing, @Nullable ByteString claims) {
    if (pairing.isAnyNode) {
      pairing.claims = claims;
      anyNodePairings.put(pairing.remoteKey, pairing);
      return;
    }
    Pairing replaced = pairings.put(pairing.remoteKey, pairing);
    cachedClaimsBytes -= replaced == null ? 0 : replaced.getClaimsBytes();
    pairing.claims = claims;
    cachedClaimsBytes += pairing.getClaimsBytes();
    Iterator<Pairing> leastRecentlyUsed = pairings.values().iterator();
    while (pairings.size() > maxCachedKeys || cachedClaimsBytes > MAX_CACHED_CLAIMS_BYTES) {
      cachedClaimsBytes -= leastRecentlyUsed.next().getClaimsBytes();
      leastRecentlyUsed.remove();
    }
  }

  /** Marks {@code pairing} as used. A connection bypasses the cache, which may have evicted it. */
  void retainPairing(Pairing pairing) {
    if (pairings.get(pairing.remoteKey) == null) {
      storePairing(pairing, pairing.claims);
    }
  }

  /** Returns the cache for pairings of this kind, if there is one. */
  @Nullable ContactCache getContacts(boolean isAnyNode) {
    return isAnyNode ? null : contacts;
  }

  private byte @Nullable [] getSharedSecret(
      Identity local, ByteString point, @Nullable ContactCache cache) {
    byte[] sharedSecret = cache == null ? null : cache.findSharedSecret(point);
    if (sharedSecret == null) {
      counters.increment(TransportCounters.KEY_AGREEMENTS);
      sharedSecret = local.computeSharedSecret(point);
      if (sharedSecret != null && cache != null) {
        cache.addSharedSecret(point, sharedSecret);
      }
    }
    return sharedSecret;
  }

  /** Returns two concatenated keys. */
  private byte[] deriveKeys(byte[] input, ByteString label) {
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(input, networkSecret, label.toByteArray()));
    byte[] keys = new byte[2 * KEY_BYTES];
    generator.generateBytes(keys, 0, keys.length);
    return keys;
  }
}
