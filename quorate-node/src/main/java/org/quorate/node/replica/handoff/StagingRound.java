package org.quorate.node.replica.handoff;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.RecordTable;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StageReply;
import org.quorate.protocol.wire.StageRequest;

/** Asks the owners of planned successors to copy the shard, and waits until they have. */
final class StagingRound {
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  /** How long owners that are not essential get once the essential ones are ready. */
  private static final long STRAGGLER_MILLIS = 3_000;

  private static final long MAX_URGENT_BYTES = 512 * 1024;

  /** Receives the result. */
  interface Listener {
    void handleStaged(StagingRound round);

    /** The plan cannot go ahead because {@code peer} is silent, restarted or unwilling. */
    void handleStagingFailure(StagingRound round, Peer peer);
  }

  private final ShardContext context;
  private final Replica replica;
  private final HandoffPlanner.Plan plan;
  private final Listener listener;
  private final boolean isMove;
  private final List<Copy> copies = new ArrayList<>();
  private Timer stragglerTimer = Timer.NONE;

  StagingRound(ShardContext context, Replica replica, HandoffPlanner.Plan plan, Listener listener) {
    this.context = context;
    this.replica = replica;
    this.plan = plan;
    this.listener = listener;
    this.isMove = !plan.isRepair() && !plan.newOwners().isEmpty();
    for (Configuration successor : plan.successors().getConfigurationsList()) {
      List<Peer> owners = Configurations.decodeOwners(successor);
      for (int index = 0; index < owners.size(); index++) {
        ByteString key = owners.get(index).publicKey();
        if (!plan.skipped().contains(key)) {
          copies.add(new Copy(successor, owners.get(index), index, plan.mustCopy().contains(key)));
        }
      }
    }
  }

  HandoffPlanner.Plan getPlan() {
    return plan;
  }

  /** Returns whether {@code peer} is making a copy that is not ready. */
  boolean isWaitingFor(Peer peer) {
    return Iterables.any(
        copies,
        copy -> !copy.isReady && !copy.hasFailed && copy.peer.publicKey().equals(peer.publicKey()));
  }

  void start() {
    copies.forEach(Copy::sendRequest);
  }

  void close() {
    stragglerTimer.cancel();
    copies.forEach(copy -> copy.timer.cancel());
  }

  private void checkProgress(Copy latest) {
    boolean isAnyPending = false;
    boolean isSufficient = true;
    for (Copy copy : copies) {
      int quorumSize = Shards.getQuorumSize(copy.successor.getIncarnationsCount());
      if ((copy.isEssential && copy.hasFailed)
          || countCopies(copy.successor, other -> !other.hasFailed) < quorumSize) {
        close();
        listener.handleStagingFailure(this, latest.peer);
        return;
      }
      isAnyPending |= !copy.isReady && !copy.hasFailed && !hasMissedHeartbeat(copy.peer);
      isSufficient &=
          (copy.isReady || !(copy.isEssential || (copy.requiresOutcomes && !copy.hasFailed)))
              && countCopies(copy.successor, other -> other.isReady) >= quorumSize;
    }
    if (isSufficient && !isAnyPending) {
      finish();
    } else if (isSufficient && stragglerTimer == Timer.NONE) {
      stragglerTimer = context.peer().schedule(STRAGGLER_MILLIS, this::finish);
    }
  }

  /**
   * Returns whether the election should not wait for the copies. After it, the new owners can still
   * become active if more owners fail. Only a small shard qualifies, because that copy has no
   * budget.
   */
  private boolean isUrgent() {
    int unreliableCount = replica.getViews().size() - replica.countActivatedOwners();
    for (Replica.OwnerView view : replica.getViews()) {
      unreliableCount +=
          view.isActivated()
                  && !view.isFailed()
                  && (view.health.hasMissedHeartbeat() || view.health.isDraining())
              ? 1
              : 0;
    }
    if (!plan.isRepair()
        || plan.isRetirement()
        || unreliableCount < 2
        || unreliableCount >= replica.getQuorumSize()) {
      return false;
    }
    Region shard = Region.coverShard(replica.getShard());
    int period = Region.computePeriod(context.peer().clock().getIdMillis());
    RecordTable table = context.rows().getTable();
    return table.sumRegion(shard.withPeriod(Region.RECORD_PERIOD)).getByteCount()
            + table.sumRegion(shard.withPeriods(period - 1, Region.PERIOD_LIMIT)).getByteCount()
        <= MAX_URGENT_BYTES;
  }

  private boolean hasMissedHeartbeat(Peer peer) {
    int index = Configurations.findOwnerIndex(replica.getOwners(), peer);
    return index >= 0 && replica.getViews().get(index).health.hasMissedHeartbeat();
  }

  /**
   * Until the other owners have the old outcomes, these are the quorum of old IDs and of the next
   * election. A move is not urgent, so it leaves one to spare.
   */
  private boolean hasTooFewBackfilledOwners(Configuration successor) {
    return countCopies(
            successor, copy -> !copy.hasFailed && (copy.requiresOutcomes || !copy.defersOutcomes))
        < Shards.getQuorumSize(successor.getIncarnationsCount()) + (isMove ? 1 : 0);
  }

  /** Returns whether the owners that are active now are no quorum of {@code successor}. */
  private boolean needsNewOwners(Configuration successor) {
    return countCopies(successor, copy -> !copy.hasFailed && isActivated(copy.peer))
        < Shards.getQuorumSize(successor.getIncarnationsCount());
  }

  private boolean isActivated(Peer peer) {
    int index = Configurations.findOwnerIndex(replica.getOwners(), peer);
    return index == replica.getOwnerIndex()
        || (index >= 0 && replica.getViews().get(index).isActivated());
  }

  private int countCopies(Configuration successor, Predicate<Copy> predicate) {
    return Iterables.size(
        Iterables.filter(copies, copy -> copy.successor.equals(successor) && predicate.test(copy)));
  }

  private void finish() {
    close();
    listener.handleStaged(this);
  }

  private final class Copy {
    private final Configuration successor;
    private final Peer peer;
    private final int ownerIndex;
    private final boolean isEssential;
    private boolean isReady;
    private boolean hasFailed;
    private boolean defersOutcomes;
    private boolean requiresOutcomes;
    private Timer timer = Timer.NONE;

    Copy(Configuration successor, Peer peer, int ownerIndex, boolean isEssential) {
      this.successor = successor;
      this.peer = peer;
      this.ownerIndex = ownerIndex;
      this.isEssential = isEssential;
    }

    void sendRequest() {
      StageRequest.Builder request =
          StageRequest.newBuilder()
              .setSource(replica.getConfiguration())
              .setExpectsRoom(plan.expectsRoom())
              .setRequiresOutcomes(requiresOutcomes)
              .setNeedsNewOwners(needsNewOwners(successor))
              .setShard(successor.getRoute().getShard())
              .setIsRepair(BackgroundBudget.computePriority(replica) < BackgroundBudget.MOVE);
      request.setByteCount(context.rows().getTable().estimateDiskBytes(request.getShard()));
      timer =
          context.call(
              peer,
              Message.newBuilder().setStageRequest(request),
              REQUEST_TIMEOUT_MILLIS,
              this::handleReply);
    }

    private boolean permitsElection(StageReply reply) {
      return reply.getReady() || (reply.getIsCopying() && !requiresOutcomes && isUrgent());
    }

    /** Keeps asking after the copy is ready: that keeps it current and notices a failure. */
    private void handleReply(@Nullable Message message) {
      hasFailed =
          message == null
              || message.getStageReply().getRefused()
              || message.getStageReply().getIncarnation() != successor.getIncarnations(ownerIndex);
      defersOutcomes = message != null && message.getStageReply().getDefersOutcomes();
      requiresOutcomes |=
          defersOutcomes && (plan.isRetirement() || hasTooFewBackfilledOwners(successor));
      isReady =
          !hasFailed
              && !(defersOutcomes && requiresOutcomes)
              && permitsElection(requireNonNull(message).getStageReply());
      if (!hasFailed) {
        timer =
            context.peer().schedule(POLL_INTERVAL_MILLIS * (isReady ? 8 : 1), this::sendRequest);
      }
      checkProgress(this);
    }
  }
}
