package org.quorate.testkit.workload;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Vote;

/**
 * The nodes that are known to have stored a lock of one call, and so to owe its ID an outcome.
 * Thread-safe.
 */
final class CallGrants {
  private final Set<ByteString> ownerKeys = new HashSet<>();

  /** Counts a reply to one of the call's lock requests. */
  synchronized void addReply(Peer sender, Message reply) {
    if (reply.getDelegationReply().getState() != DelegationReply.State.UNKNOWN) {
      ownerKeys.add(sender.publicKey());
    }
    for (Vote vote : reply.getVotes().getVotesList()) {
      if (vote.getKind() == Vote.Kind.GRANTED) {
        ownerKeys.add(sender.publicKey());
      }
    }
  }

  synchronized boolean isEmpty() {
    return ownerKeys.isEmpty();
  }

  synchronized boolean isKnownOnlyTo(Predicate<ByteString> isVictim) {
    return !isEmpty() && ownerKeys.stream().allMatch(isVictim);
  }
}
