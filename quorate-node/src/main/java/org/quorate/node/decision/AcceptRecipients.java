package org.quorate.node.decision;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;

/**
 * The peers that can use this owner's accept of a coordinator's ballot in a proof of COMMIT. If all
 * those of a quorum have renounced that, a recovery may abandon the attempt. See
 * model/Renunciation.tla.
 *
 * <p>Invariant: after {@link #addPromise}, the caller sends that accept to no further peer.
 */
final class AcceptRecipients {
  /** A value of {@code proving_owners} that no quorum covers. */
  static final int ALL_OWNERS = -1;

  private static final int MAX_WAITER_COUNT = 64;
  private static final long NO_EPOCH = -1;

  private record Waiter(ByteString publicKey, long requestId) {}

  private final Set<Waiter> waiters = new HashSet<>();

  /** The learner and the backups. Each renounces its proof with its own promise. */
  private final Set<ByteString> copyRecipientKeys = new HashSet<>();

  /**
   * The epoch that has granted the receipt, if this object has seen every recipient. A quorum of a
   * later epoch need not include an owner whose accept is part of a proof.
   */
  private long trackedEpoch = NO_EPOCH;

  private boolean hasOmittedWaiter;
  private boolean hasCoordinatorRenounced;
  private boolean hasPromised;

  /** Returns whether a quorum of {@code promises} shows that nobody can prove a COMMIT. */
  static boolean isRenounced(List<RegisterReply> promises) {
    int provingOwners = 0;
    int promisingOwners = 0;
    for (RegisterReply promise : promises) {
      if (promise.getRegister().hasAccepted() && !promise.hasProvingOwners()) {
        return false;
      }
      provingOwners |= promise.getProvingOwners();
      promisingOwners |= 1 << promise.getVoter().getIndex();
    }
    return (provingOwners & ~promisingOwners) == 0;
  }

  void addSubscriber(Peer sender, long requestId, OutcomeRequest request) {
    Waiter waiter = new Waiter(sender.publicKey(), requestId);
    if (request.getRenouncesProof()) {
      hasCoordinatorRenounced |= request.getStartsRecovery();
      waiters.remove(waiter);
    } else if (request.getEvidenceCopyCount() > 0 && !hasPromised) {
      hasOmittedWaiter |= waiters.size() == MAX_WAITER_COUNT;
      if (!hasOmittedWaiter) {
        waiters.add(waiter);
      }
    }
  }

  /**
   * Notes that the register at {@code position} had no value before it accepted {@code proposal}.
   */
  void addFirstAccept(Proposal proposal, long position) {
    trackedEpoch =
        proposal.getOriginsList().stream()
            .filter(origin -> Shards.containsPosition(origin.getShard(), position))
            .mapToLong(QuorumOrigin::getEpoch)
            .min()
            .orElse(NO_EPOCH);
  }

  void addCopyRecipients(Set<Peer> recipients) {
    recipients.forEach(recipient -> copyRecipientKeys.add(recipient.publicKey()));
  }

  void addPromise() {
    hasPromised = true;
  }

  boolean hasPromised() {
    return hasPromised;
  }

  /** Returns {@code promise}, with its {@code proving_owners} if there is no other recipient. */
  RegisterReply completePromise(Replica replica, RegisterReply promise) {
    Register register = promise.getRegister();
    Integer provingOwners = findProvingOwners(replica);
    return provingOwners == null || Ballots.isRecovery(register.getAcceptedBallot())
        ? promise
        : promise.toBuilder().setProvingOwners(provingOwners).build();
  }

  /** Returns whether no peer but the owner of {@code replica} has yet to renounce its proof. */
  boolean isRenouncedByOthers(Replica replica) {
    Integer provingOwners = findProvingOwners(replica);
    return provingOwners != null && (provingOwners & ~(1 << replica.getOwnerIndex())) == 0;
  }

  /** Returns the recipients as a bit for each owner, or null if there may be another one. */
  private @Nullable Integer findProvingOwners(Replica replica) {
    if (replica.getId().getEpoch() != trackedEpoch
        || !hasCoordinatorRenounced
        || !waiters.isEmpty()
        || hasOmittedWaiter) {
      return null;
    }
    int owners = 0;
    for (int index = 0; index < replica.getOwners().size(); index++) {
      if (copyRecipientKeys.contains(replica.getOwners().get(index).publicKey())) {
        owners |= 1 << index;
      }
    }
    return Integer.bitCount(owners) == copyRecipientKeys.size() ? owners : null;
  }
}
