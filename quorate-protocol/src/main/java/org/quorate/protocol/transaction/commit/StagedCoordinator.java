package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.transaction.paxos.StagedProof;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.OutcomeRequest;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RelayShard;
import org.quorate.protocol.wire.Vote;

/**
 * The coordinator's part of a staged commit: its count of the proof, its relays and its
 * renunciation.
 *
 * <p>Invariant: once a request has a renunciation, only the learner can count.
 */
final class StagedCoordinator {
  private final PeerContext context;
  private final ByteString transactionId;

  /** The keys for which another attempt waits. */
  private final Set<ByteString> awaitedKeys = new LinkedHashSet<>();

  private List<RelayShard> relayShards = ImmutableList.of();
  private QuorumOrigin receiptOrigin = QuorumOrigin.getDefaultInstance();
  private boolean isStaged;

  /** Null unless the attempt is staged and its coordinator counts. */
  private @Nullable StagedProof proof;

  StagedCoordinator(PeerContext context, ByteString transactionId) {
    this.context = context;
    this.transactionId = transactionId;
  }

  /** Notes the configuration that has granted the receipt's lock. */
  void setReceiptOrigin(QuorumOrigin origin) {
    receiptOrigin = origin;
  }

  void addAwaitedKey(ByteString key) {
    awaitedKeys.add(key);
  }

  Set<ByteString> getAwaitedKeys() {
    return awaitedKeys;
  }

  /** Makes the attempt a staged one, and fixes its relays. */
  void startProof() {
    isStaged = true;
    proof = new StagedProof(context, transactionId);
    // A local network gains too little from relays, and an overloaded one has no room for them.
    if (context.getCopyCount() > 1) {
      relayShards = selectRelayShards();
    }
  }

  private List<RelayShard> selectRelayShards() {
    Map<Long, RelayShard> relaysByShard = new LinkedHashMap<>();
    for (ByteString key : awaitedKeys) {
      long position = context.routes().computePosition(key);
      ShardRoute route = context.routes().findRoute(position);
      if (route != null && relaysByShard.size() < Proposals.MAX_RELAY_SHARD_COUNT) {
        relaysByShard.putIfAbsent(
            route.getShard(),
            RelayShard.newBuilder().setPosition(position).setEpoch(route.getEpoch()).build());
      }
    }
    return ImmutableList.copyOf(relaysByShard.values());
  }

  boolean isStaged() {
    return isStaged;
  }

  List<RelayShard> getRelayShards() {
    return relayShards;
  }

  void addVote(Vote vote) {
    if (proof != null) {
      proof.addVote(vote);
    }
  }

  void addRegisterReply(RegisterReply reply) {
    if (proof != null) {
      proof.addRegisterReply(reply);
    }
  }

  /** Returns the COMMIT that the count proves, or null. */
  @Nullable Decision findCommit() {
    return proof == null ? null : proof.findCommit();
  }

  /** Returns the configuration whose accepts prove {@link #findCommit}. */
  QuorumOrigin getProofOrigin() {
    return requireNonNull(proof).getOrigin();
  }

  /**
   * Stops counting. Unless a relay may count, {@code request} then lets {@code learner} abandon the
   * attempt without the owners of its keys.
   */
  void renounceProof(ByteString learner, OutcomeRequest.Builder request) {
    proof = null;
    if (isStaged && relayShards.isEmpty() && !learner.isEmpty()) {
      request.setRenunciation(
          OutcomeRequest.Renunciation.newBuilder().setLearner(learner).setOrigin(receiptOrigin));
    }
  }
}
