package org.quorate.protocol.transaction.commit;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;

/** Tells the owners of an attempt's locks how it has ended, with one message for each owner. */
final class OutcomeAnnouncements {
  private OutcomeAnnouncements() {}

  /**
   * Sends {@code outcome} to the owners of {@code keys}.
   *
   * @param origin the configuration that has decided, so that an owner on another branch ignores
   *     the outcome (R7). Null for a release, which holds on every branch.
   */
  static void sendOutcome(
      Attempt attempt,
      AttemptOutcome outcome,
      Set<ByteString> keys,
      @Nullable QuorumOrigin origin) {
    PeerContext context = attempt.getContext();
    WritePhase writes = attempt.getWrites();
    Map<Peer, AttemptOutcome.Builder> outcomesByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      AttemptOutcome.Entry entry =
          writes == null
              ? AttemptOutcome.Entry.newBuilder().setKey(key).build()
              : writes.createOutcomeEntry(key, outcome.getDecision());
      // The decision owners owe the ID an outcome, even if they have shed it (promise 4).
      for (Peer owner :
          key.equals(attempt.getReceiptKey())
              ? context.routes().findOwners(key)
              : attempt.getOwners().findLockOwners(key, attempt.getRound())) {
        outcomesByOwner
            .computeIfAbsent(
                owner, unused -> attempt.getRequests().createAnnouncement(outcome, owner))
            .addEntries(entry);
      }
    }
    Message.Builder header = Message.newBuilder();
    if (origin != null) {
      header.setOutcomeOrigin(origin);
    }
    outcomesByOwner.forEach(
        (owner, addressed) ->
            context.send(owner, header.clone().setOutcomeAnnouncement(addressed)));
  }
}
