package org.quorate.node.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.Region;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.StageRequest;

/** Asks the owners of planned successors to copy the shard, and waits until they have. */
final class StagingRound {
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  /** How long owners that are not essential get once the essential ones are ready. */
  private static final long STRAGGLER_MILLIS = 3_000;

  /** Receives the result. */
  interface Listener {
    void handleStaged();

    /** The plan cannot go ahead because {@code peer} is silent, restarted or unwilling. */
    void handleStagingFailure(Peer peer);
  }

  private final ShardContext context;
  private final Role role;
  private final Listener listener;
  private final boolean expectsRoom;
  private final List<Copy> copies = new ArrayList<>();
  private Timer stragglerTimer = Timer.NONE;

  StagingRound(ShardContext context, Role role, HandoffPlanner.Plan plan, Listener listener) {
    this.context = context;
    this.role = role;
    this.listener = listener;
    this.expectsRoom = plan.expectsRoom();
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
        listener.handleStagingFailure(latest.peer);
        return;
      }
      isAnyPending |= !copy.isReady && !copy.hasFailed;
      isSufficient &=
          (copy.isReady || !copy.isEssential)
              && countCopies(copy.successor, other -> other.isReady) >= quorumSize;
    }
    if (isSufficient && !isAnyPending) {
      finish();
    } else if (isSufficient && stragglerTimer == Timer.NONE) {
      stragglerTimer = context.peer().schedule(STRAGGLER_MILLIS, this::finish);
    }
  }

  private int countCopies(Configuration successor, Predicate<Copy> predicate) {
    return Iterables.size(
        Iterables.filter(copies, copy -> copy.successor.equals(successor) && predicate.test(copy)));
  }

  private void finish() {
    close();
    listener.handleStaged();
  }

  private final class Copy {
    private final Configuration successor;
    private final Peer peer;
    private final int ownerIndex;
    private final boolean isEssential;
    private boolean isReady;
    private boolean hasFailed;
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
              .setSource(role.getConfiguration())
              .setExpectsRoom(expectsRoom)
              .setShard(successor.getRoute().getShard())
              .setIsRepair(BackgroundBudget.computePriority(role) < BackgroundBudget.MOVE);
      request.setByteCount(
          context
              .rows()
              .getTable()
              .sumRegion(Region.coverShard(request.getShard()))
              .getByteCount());
      // Until the new owners have the old outcomes, the others alone are the quorum of old IDs.
      if (isEssential
          && countCopies(successor, other -> !other.isEssential)
              >= Shards.getQuorumSize(successor.getIncarnationsCount())) {
        OutcomeBackfill.offerDeferral(context, request);
      }
      timer =
          context.call(
              peer,
              Message.newBuilder().setStageRequest(request),
              REQUEST_TIMEOUT_MILLIS,
              this::handleReply);
    }

    /** Keeps asking after the copy is ready: that keeps it current and notices a failure. */
    private void handleReply(@Nullable Message message) {
      hasFailed =
          message == null
              || message.getStageReply().getRefused()
              || message.getStageReply().getIncarnation() != successor.getIncarnations(ownerIndex);
      isReady = !hasFailed && requireNonNull(message).getStageReply().getReady();
      if (!hasFailed) {
        timer =
            context.peer().schedule(POLL_INTERVAL_MILLIS * (isReady ? 8 : 1), this::sendRequest);
      }
      checkProgress(this);
    }
  }
}
