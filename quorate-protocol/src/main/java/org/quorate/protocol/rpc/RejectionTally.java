package org.quorate.protocol.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Message;

/** The overload rejections that one round has received, from owners that have not served it. */
final class RejectionTally {
  private final Map<ByteString, AdmissionLimit> limitsByOwnerKey = new HashMap<>();
  private final Set<ByteString> servingOwnerKeys = new HashSet<>();

  void addReply(Peer owner, Message reply) {
    if (!reply.hasOverloaded()) {
      servingOwnerKeys.add(owner.publicKey());
      limitsByOwnerKey.remove(owner.publicKey());
    } else if (!isServedBy(owner)) {
      limitsByOwnerKey.put(owner.publicKey(), reply.getOverloaded());
    }
  }

  /** Forgets the rejection of {@code owner}, which may serve the request that it now gets. */
  void removeRejection(Peer owner) {
    limitsByOwnerKey.remove(owner.publicKey());
  }

  boolean isEmpty() {
    return limitsByOwnerKey.isEmpty();
  }

  boolean isServedBy(Peer owner) {
    return servingOwnerKeys.contains(owner.publicKey());
  }

  int countServing(List<Peer> owners) {
    return Iterables.size(Iterables.filter(owners, this::isServedBy));
  }

  boolean isRejectedBy(Peer owner) {
    return limitsByOwnerKey.containsKey(owner.publicKey());
  }

  /**
   * Returns the highest limit of the rejecting {@code owners} if the round should end, or null.
   *
   * <p>Until some owner has served the round, it waits for all replies or its timeout, so that it
   * knows whether it has locks to release.
   */
  @Nullable AdmissionLimit findLimit(List<Peer> owners, boolean hasTimedOut) {
    List<AdmissionLimit> limits = new ArrayList<>();
    for (Peer owner : Iterables.filter(owners, this::isRejectedBy)) {
      limits.add(requireNonNull(limitsByOwnerKey.get(owner.publicKey())));
    }
    int minCount;
    if (hasTimedOut) {
      // The silent owners are probably too far behind even to reject it.
      minCount = 1 + countServing(owners);
    } else {
      minCount = servingOwnerKeys.isEmpty() ? owners.size() : Shards.getQuorumSize(owners.size());
    }
    if (limits.isEmpty() || limits.size() < minCount) {
      return null;
    }
    // A saturated owner may reply before the others, or they may only have sent a newer route.
    AdmissionLimit highest = Collections.max(limits, SheddingRanks.LIMIT_ORDER);
    long refusingCount =
        limits.stream()
            .filter(limit -> limit.getMaxWaitMillis() <= highest.getMaxWaitMillis())
            .count();
    return refusingCount >= Shards.getQuorumSize(owners.size())
        ? highest
        : SheddingRanks.removeRefusal(highest);
  }
}
