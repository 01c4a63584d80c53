package org.quorate.node.replica.handoff;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.replica.retention.ClockHistory;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.ClockInterval;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.SuccessorReply;
import org.quorate.protocol.wire.SuccessorRequest;
import org.quorate.protocol.wire.Successors;

/** One ballot of Paxos among a configuration's active owners, on its successors (R4). */
final class SuccessorElection {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final ShardContext context;
  private final Replica replica;
  private final Function<ClockInterval, @Nullable Successors> proposal;
  private final Runnable onFailure;
  private final long ballot;
  private final List<Timer> calls = new ArrayList<>();
  private final List<SuccessorReply> grants = new ArrayList<>();
  private int failureCount;

  /**
   * Creates an election. It ends by sealing the replica, or with {@code onFailure}.
   *
   * @param proposal gives the successors to propose, or null for none, from the time that every
   *     owner that promised has seen elapse
   */
  SuccessorElection(
      ShardContext context,
      Replica replica,
      Function<ClockInterval, @Nullable Successors> proposal,
      Runnable onFailure) {
    this.context = context;
    this.replica = replica;
    this.proposal = proposal;
    this.onFailure = onFailure;
    this.ballot =
        Ballots.createBallotAbove(
            Math.max(
                replica.getStored().getPromisedBallot(),
                replica.getHandoff().getHighestRejectedBallot()),
            context.peer().environment().random());
  }

  void start() {
    startPhase(null);
  }

  void close() {
    calls.forEach(Timer::cancel);
    calls.clear();
  }

  private void startPhase(@Nullable Successors successors) {
    close();
    grants.clear();
    failureCount = 0;
    SuccessorRequest.Builder request =
        SuccessorRequest.newBuilder()
            .setRole(replica.getId())
            .setBallot(ballot)
            .setTerm(replica.getVoter().getTerm());
    if (successors != null) {
      request.setSuccessors(successors);
    }
    for (Peer owner : replica.getOwners()) {
      calls.add(
          context.call(
              owner,
              Message.newBuilder().setSuccessorRequest(request),
              TIMEOUT_MILLIS,
              reply -> handleReply(reply, successors)));
    }
  }

  private void handleReply(@Nullable Message message, @Nullable Successors proposed) {
    if (message == null || !message.getSuccessorReply().getGranted()) {
      if (message != null) {
        replica.getHandoff().recordRejection(message.getSuccessorReply().getPromisedBallot());
      }
      if (++failureCount == replica.getQuorumSize()) {
        failElection();
      }
      return;
    }
    grants.add(message.getSuccessorReply());
    replica.raiseTerm(message.getSuccessorReply().getTerm());
    if (message.getSuccessorReply().getTerm() != grants.get(0).getTerm()) {
      // This ballot may have preempted every other, so the phase repeats in the later term.
      startPhase(proposed);
      return;
    }
    if (grants.size() < replica.getQuorumSize()) {
      return;
    }
    if (proposed != null) {
      announceHandoff(proposed);
      return;
    }
    Successors successors = selectValue();
    if (successors == null) {
      failElection();
    } else {
      startPhase(successors);
    }
  }

  private @Nullable Successors selectValue() {
    SuccessorReply highest =
        Collections.max(grants, Comparator.comparingLong(SuccessorReply::getAcceptedBallot));
    if (highest.hasAccepted()) {
      context.peer().countEvent("successors_adopted");
      return highest.getAccepted();
    }
    boolean isAdoption =
        context.lineage().isAdopted(replica.getNamedIncarnation())
            || Iterables.any(grants, SuccessorReply::getIsAdopted);
    Resumption resumption =
        Iterables.any(grants, SuccessorReply::getIsResumed)
            ? Resumption.newBuilder()
                .setEpoch(replica.getId().getEpoch())
                .setId(Branches.computeResumptionId(context.lineage().getIncarnation()))
                .setClockMillis(isAdoption ? context.peer().clock().getMillis() : 0)
                .setIsAdoption(isAdoption)
                .setStartsGeneration(Iterables.all(grants, SuccessorReply::getIsAdopted))
                .build()
            : null;
    Successors planned =
        proposal.apply(
            ClockHistory.intersectIntervals(Lists.transform(grants, SuccessorReply::getElapsed)));
    return planned == null
        ? null
        : Configurations.completeSuccessors(
            replica, planned, resumption, context.peer().clock().getMillis());
  }

  private void announceHandoff(Successors successors) {
    close();
    context.peer().countEvent(successors.getConfigurationsCount() == 1 ? "handoffs" : "splits");
    Handoff handoff =
        Handoff.newBuilder()
            .setPredecessor(replica.getConfiguration())
            .setSuccessors(successors)
            .build();
    Set<Peer> recipients = new LinkedHashSet<>(replica.getOwners());
    for (Configuration successor : successors.getConfigurationsList()) {
      recipients.addAll(Configurations.decodeOwners(successor));
    }
    recipients.forEach(peer -> context.peer().send(peer, Message.newBuilder().setHandoff(handoff)));
    context.replicas().learnHandoff(handoff);
  }

  private void failElection() {
    close();
    onFailure.run();
  }
}
