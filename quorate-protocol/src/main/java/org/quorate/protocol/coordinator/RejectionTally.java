package org.quorate.protocol.coordinator;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;

/** The overload rejections that one call has received. */
final class RejectionTally {
  /** For the public key of each owner that has sent a rejection: whether it was sustained. */
  private final Map<ByteString, Boolean> rejectionsByOwner = new HashMap<>();

  void addRejection(Peer owner, boolean isSustained) {
    rejectionsByOwner.put(owner.publicKey(), isSustained);
  }

  int countRejections(boolean requiresSustained) {
    return requiresSustained
        ? Collections.frequency(rejectionsByOwner.values(), true)
        : rejectionsByOwner.size();
  }

  boolean hasRejection(Peer owner) {
    return rejectionsByOwner.containsKey(owner.publicKey());
  }

  /** Returns whether a majority of the owners of {@code target} has sent only rejections. */
  boolean isRejected(QuorumCall.Target<?> target, boolean requiresSustained) {
    List<Peer> owners = target.getOwners();
    int rejectionCount = 0;
    for (int index = 0; index < owners.size(); index++) {
      Boolean rejection = rejectionsByOwner.get(owners.get(index).publicKey());
      if (rejection != null
          && (rejection || !requiresSustained)
          && target.getTally().getReply(target.getEpoch(), index) == null) {
        rejectionCount++;
      }
    }
    return rejectionCount >= Shards.getQuorumSize(owners.size());
  }
}
