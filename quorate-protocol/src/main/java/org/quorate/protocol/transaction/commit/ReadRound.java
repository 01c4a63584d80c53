package org.quorate.protocol.transaction.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.protocol.ConfigurationId;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;
import org.quorate.protocol.transaction.paxos.OutcomeSubscriptions;
import org.quorate.protocol.transaction.value.ValueDownloads;
import org.quorate.protocol.wire.Decision;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Vote;

/**
 * Round 1: read-locks keys and computes their records. An owner grants at once, even behind other
 * locks. This coordinator then subscribes to those predecessors, and counts their replies itself.
 */
final class ReadRound extends LockRound {
  private static final int EXPECTED_ENTRY_BYTES = 400;

  private final LockRequest request;
  private final ReadPlan plan;
  private final Consumer<ReadRound> onComplete;
  private final Map<ByteString, KeyGrants> grantsByKey = new HashMap<>();
  private final Map<ByteString, LockedRecord> records = new HashMap<>();
  private final Set<ByteString> skippedKeys = new HashSet<>();
  private final SetMultimap<ByteString, Long> forwardedAttemptsByKey = HashMultimap.create();
  private final OutcomeSubscriptions predecessors;
  private final ValueDownloads downloads;
  private long startMillis;
  private long latestWriterMillis;

  /** The elapsed time at which a predecessor last ended. */
  private long decisionMillis;

  // What the coordinator knew of the decision shard before it asked for any lock of this round.
  private final ConfigurationId knownDecisionId;
  private final ImmutableSet<Long> knownBarrierHashes;

  /** A revival's barrier may have passed between the start of this round and the receipt's lock. */
  private boolean mayFollowBarrier;

  private boolean isRepetition;

  /**
   * Creates a round for the {@code keys} that {@code plan} lacks, which may include the receipt's.
   */
  ReadRound(Attempt attempt, Set<ByteString> keys, ReadPlan plan, Consumer<ReadRound> onComplete) {
    super(attempt, keys, /* hasChanges= */ false);
    this.request = attempt.getRequests().createReadRequest(keys).build();
    this.plan = plan;
    this.onComplete = onComplete;
    this.knownDecisionId = findDecisionId();
    this.knownBarrierHashes = context.routes().getBarrierHashes();
    this.startMillis = context.getMonotonicMillis();
    this.latestWriterMillis = startMillis;
    this.predecessors = new OutcomeSubscriptions(context, this::handleDecision);
    this.downloads = new ValueDownloads(context, this::evaluateVotes);
    for (ByteString key : keys) {
      grantsByKey.put(key, new KeyGrants(key, predecessors));
    }
  }

  /** Returns whether predecessors have made this round slower than nearly any other. */
  boolean hasWaited() {
    return !predecessors.isEmpty() && getElapsedMillis() > context.getSlowRoundTripMillis();
  }

  /** Returns whether a revival of another shard may have missed this attempt's lock there. */
  boolean hasLateReceipt() {
    return mayFollowBarrier
        && !Iterables.all(
            records.values(),
            locked ->
                Shards.containsPosition(
                    locked.origin().getShard(), Keys.computePosition(attempt.getReceiptKey())));
  }

  /**
   * Returns whether this round is going to have a late receipt, and one that starts now is not.
   * {@link #hasLateReceipt} applies to that one too.
   */
  private boolean canRepeatEarly() {
    if (!mayFollowBarrier || isRepetition) {
      return false;
    }
    ByteString receiptKey = attempt.getReceiptKey();
    return findDecisionId().toOrigin().equals(getTarget(receiptKey).getTally().getOrigin())
        && context.routes().hasKeyOutsideShard(receiptKey, grantsByKey.keySet());
  }

  private ConfigurationId findDecisionId() {
    ShardRoute route = context.routes().findRoute(Keys.computePosition(attempt.getReceiptKey()));
    return route == null ? ConfigurationId.NONE : route.getId();
  }

  /** Returns a round that asks for the same locks again. Their age counts from this one's start. */
  ReadRound createRepetition() {
    ReadRound repetition =
        new ReadRound(
            attempt,
            ImmutableSet.copyOf(Iterables.transform(getTargets(), Target::getKey)),
            plan,
            onComplete);
    repetition.startMillis = startMillis;
    repetition.isRepetition = true;
    return repetition;
  }

  /** Returns the records of the keys that are locked so far. */
  Map<ByteString, LockedRecord> getRecords() {
    return records;
  }

  long getStartMillis() {
    return startMillis;
  }

  /** Returns a monotonic time at which the writer of every record had begun. */
  long getLatestWriterMillis() {
    return latestWriterMillis;
  }

  @Override
  void cancel() {
    close();
    predecessors.close();
    downloads.close();
  }

  @Override
  protected LockRequest.Builder createRequest() {
    return request.toBuilder();
  }

  @Override
  protected LockRequest.Entry.Builder createEntry(ByteString key) {
    LockRequest.Entry.Builder entry =
        LockRequest.Entry.newBuilder()
            .setMode(LockRequest.Mode.READ)
            .setSkippable(plan.isSkippable(key));
    Long credit = attempt.getCredits().get(key);
    return credit == null ? entry : entry.setCredit(credit);
  }

  @Override
  protected int estimateReplyBytes(List<Target<Vote>> owned) {
    return EXPECTED_ENTRY_BYTES
        * Iterables.size(Iterables.filter(owned, target -> !Keys.isReceiptKey(target.getKey())));
  }

  @Override
  protected void observeVote(Peer sender, Vote vote) {
    if (vote.getKind() == Vote.Kind.SKIPPED) {
      skippedKeys.add(vote.getKey());
    }
    if (!isGrant(vote) || isSatisfied(getTarget(vote.getKey()))) {
      return;
    }
    if (vote.getKey().equals(attempt.getReceiptKey())) {
      observeReceiptGrant(vote);
    }
    KeyGrants grants = getGrants(vote.getKey());
    if (grants.namesNewWriter(vote)) {
      latestWriterMillis = context.getMonotonicMillis();
    }
    grants.addGrant(vote);
    if (predecessors.addWriter(vote.getRecord())) {
      decisionMillis = getElapsedMillis();
    }
    grants.addValue(plan.knownRecords().getOrDefault(vote.getKey(), Record.getDefaultInstance()));
    if (vote.getOmittedValueBytes() > 0
        && grants.lacksValue()
        && (plan.needsValue(vote.getKey()) || grants.hasSharedPredecessor())
        && attempt.getListener().admitValue(vote.getKey(), vote.getOmittedValueBytes())) {
      downloads.addSource(
          sender,
          ReadReply.Entry.newBuilder()
              .setVoter(vote.getVoter())
              .setRecord(vote.getRecord().toBuilder().setKey(vote.getKey()))
              .setOmittedValueBytes(vote.getOmittedValueBytes())
              .build());
    }
  }

  @Override
  protected void evaluateVotes() {
    if (canRepeatEarly()) {
      cancel();
      attempt.replaceRound(createRepetition());
      return;
    }
    for (Target<Vote> target : getTargets()) {
      if (isSatisfied(target)) {
        continue;
      }
      ByteString key = target.getKey();
      getGrants(key).addValue(downloads.getRecord(key));
      LockedRecord locked = getGrants(key).findRecord(target.getTally());
      if (locked == null) {
        subscribeToPredecessors(target);
        forwardCommits(target);
      } else if (!locked.lacksValue() || !plan.needsValue(key)) {
        records.put(key, locked);
      }
    }
    if (Iterables.all(getTargets(), this::isSatisfied)) {
      cancel();
      onComplete.accept(this);
    }
  }

  @Override
  protected boolean isSatisfied(Target<Vote> target) {
    return records.containsKey(target.getKey()) || skippedKeys.contains(target.getKey());
  }

  @Override
  protected void handleLongWait(Target<Vote> target) {
    Target<Vote> silent = Iterables.find(getTargets(), this::isSilentRecord, null);
    if (silent == null && getElapsedMillis() - decisionMillis <= attempt.getMaxWaitMillis()) {
      // The queue is moving, and a new attempt would start at its end.
      return;
    }
    boolean awaitsValue = target.getTally().hasQuorum(getGrants(target.getKey())::isEffective);
    if (awaitsValue || attempt.getOwners().hasGrantedOtherRecord(target.getKey())) {
      // The next attempt waits for this key alone, so it would replace only one stale route.
      lookUpUnansweredRoutes();
      keepDownloads();
      attempt.abandon(
          silent != null
              ? new AttemptFailure(Kind.SILENT, silent.getKey())
              : new AttemptFailure(
                  awaitsValue ? Kind.NEEDS_SNAPSHOT : Kind.BLOCKED, target.getKey()));
    }
  }

  /** Passes the finished downloads to the next attempt, whose rounds all start after them. */
  private void keepDownloads() {
    for (ByteString key : plan.valueKeys()) {
      Record downloaded = downloads.getRecord(key);
      if (downloaded.getVersion() > 0) {
        plan.knownRecords().put(key, downloaded);
      }
    }
  }

  private void handleDecision() {
    decisionMillis = getElapsedMillis();
    evaluateVotes();
  }

  private void subscribeToPredecessors(Target<Vote> target) {
    boolean isFirstWait = predecessors.isEmpty();
    for (Vote grant : target.getTally().getReplies(LockRound::isGrant)) {
      if (getGrants(target.getKey()).countUndecided(grant) <= Records.MAX_PREDECESSOR_COUNT) {
        for (Vote.Predecessor predecessor : grant.getPredecessorsList()) {
          predecessors.subscribe(RecordLock.decode(predecessor.getLock()));
        }
      }
    }
    if (isFirstWait && !predecessors.isEmpty() && context.getCopyCount() > 1) {
      // Rivals split the owners, so each of them may need the reply of every owner.
      sendDuplicates(ImmutableList.of(target));
    }
  }

  /**
   * Sends the owners of {@code target} the commits that they have yet to show. This coordinator
   * usually counts those before the learner does. A member may announce only its own attempts.
   */
  private void forwardCommits(Target<Vote> target) {
    if (context.environment().network().getLocalPrincipal().isMember()) {
      return;
    }
    for (RecordLock commit : getGrants(target.getKey()).listCommitsUnknownToOwners()) {
      ByteString transactionId = commit.getTransactionId();
      ShardRoute route =
          context.routes().findRoute(Keys.computePosition(Keys.getReceiptKey(transactionId)));
      if (route != null && forwardedAttemptsByKey.put(target.getKey(), commit.getAttemptId())) {
        Decision decision = requireNonNull(predecessors.findDecision(commit));
        Message.Builder announcement =
            Message.newBuilder()
                .setOutcomeAnnouncement(
                    Records.createOutcome(transactionId, commit.getAttemptId(), decision))
                .setOutcomeOrigin(route.getId().toOrigin());
        target.getOwners().forEach(owner -> context.send(owner, announcement));
      }
    }
  }

  /** An owner forgets its barriers with its epoch, which a restart ends too (R7). */
  private void observeReceiptGrant(Vote grant) {
    long hash = grant.getBarrierHash();
    if (hash != 0 && !knownBarrierHashes.contains(hash)) {
      mayFollowBarrier = true;
      context.routes().addBarrierHash(hash);
    }
    mayFollowBarrier |= !knownDecisionId.hasSameOwners(ConfigurationId.fromVoter(grant.getVoter()));
  }

  private KeyGrants getGrants(ByteString key) {
    return requireNonNull(grantsByKey.get(key));
  }
}
