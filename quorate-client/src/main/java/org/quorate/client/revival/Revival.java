package org.quorate.client.revival;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.Peer;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.ReviveRequest.Step;
import org.quorate.protocol.wire.Route;

/**
 * Carries out a {@link RevivalPlan} on a client's event loop: check, fence, activate. It may stop
 * after any message, and a later plan then supersedes it. The shard stays closed until a {@link
 * RevivalSettlement}.
 */
public final class Revival {
  /**
   * The new owner's time decides which IDs expire, and the version floor. This is less than the
   * time between a loss and its revival.
   */
  public static final long MAX_CLOCK_DIFFERENCE_MILLIS = 10_000;

  public static final long STALL_TIMEOUT_MILLIS = 60_000;

  /** Keeps an ACTIVATE request below 100 KB. */
  private static final int MAX_COMMIT_COUNT = 2_048;

  private final PeerContext context;
  private final RevivalPlan plan;
  private final Configuration configuration;
  private final List<CommitListReply.Entry> commits;
  private final Consumer<Result> callback;
  private int pendingCount;
  private Result stepResult = Result.DONE;

  private Revival(
      PeerContext context,
      RevivalPlan plan,
      long revivalId,
      List<CommitListReply.Entry> commits,
      Consumer<Result> callback) {
    this.context = context;
    this.plan = plan;
    Route.Builder revived = plan.configuration().getRoute().toBuilder().addRevivalIds(revivalId);
    this.configuration = plan.configuration().toBuilder().setRoute(revived).build();
    this.commits =
        FluentIterable.from(commits)
            .filter(commit -> LostOutcomeSearch.hasReceiptInShard(commit, plan))
            .limit(MAX_COMMIT_COUNT)
            .toList();
    this.callback = callback;
  }

  /** Passes DONE once the revived configuration is active, or else the reason why it is not. */
  public static void reviveShard(PeerContext context, RevivalPlan plan, Consumer<Result> callback) {
    reviveShard(
        context, plan, RevivalIds.createId(context.environment()), ImmutableList.of(), callback);
  }

  /**
   * Like the other overload, for one of the shards that a command revives together.
   *
   * @param commits the result of its {@link LostOutcomeSearch}
   */
  static void reviveShard(
      PeerContext context,
      RevivalPlan plan,
      long revivalId,
      List<CommitListReply.Entry> commits,
      Consumer<Result> callback) {
    if (plan.isNetworkKnown()) {
      new Revival(context, plan, revivalId, commits, callback).startStep(Step.CHECK);
    } else {
      context.schedule(0, () -> callback.accept(Result.NETWORK_UNKNOWN));
    }
  }

  private void startStep(Step step) {
    List<Peer> recipients =
        step == Step.ACTIVATE || plan.survivors().isEmpty()
            ? ShardRoute.decode(configuration.getRoute()).owners()
            : plan.survivors();
    if (step == Step.FENCE && plan.lostRoute() != null) {
      recipients = ImmutableList.copyOf(Iterables.concat(recipients, plan.divergedPeers()));
    }
    pendingCount = recipients.size();
    recipients.forEach(recipient -> sendRequest(step, recipient));
  }

  private void sendRequest(Step step, Peer recipient) {
    ReviveRequest.Builder request =
        ReviveRequest.newBuilder()
            .setStep(step)
            .setConfiguration(configuration)
            .addAllDivergedPeers(Lists.transform(plan.divergedPeers(), Peer::encode))
            .addAllSources(Lists.transform(plan.survivors(), Peer::encode));
    if (step == Step.ACTIVATE) {
      request.addAllCommits(commits);
    }
    ShardRoute lostRoute = plan.lostRoute();
    if (lostRoute != null) {
      request.setLostRoute(lostRoute.wire());
    }
    new StepPoll(
            context,
            recipient,
            request,
            reply ->
                handleResult(
                    step,
                    step == Step.CHECK && isOwnerClockWrong(recipient, reply)
                        ? Result.CLOCKS_DIFFER
                        : reply.getResult()))
        .sendRequest();
  }

  private boolean isOwnerClockWrong(Peer sender, ReviveReply reply) {
    return reply.getResult() == Result.DONE
        && ShardRoute.decode(configuration.getRoute()).owners().contains(sender)
        && Math.abs(reply.getClockMillis() - context.environment().scheduler().getWallClockMillis())
            > MAX_CLOCK_DIFFERENCE_MILLIS;
  }

  private void handleResult(Step step, Result result) {
    if (result != Result.DONE) {
      stepResult = result;
    }
    if (--pendingCount > 0) {
      return;
    }
    if (stepResult == Result.DONE && step == Step.ACTIVATE) {
      // The new owner may not reach a conflicting chain, which would resume.
      Message.Builder notice = Message.newBuilder().setReplacingRoute(configuration.getRoute());
      plan.divergedPeers().forEach(peer -> context.send(peer, notice));
    }
    if (stepResult != Result.DONE || step == Step.ACTIVATE) {
      callback.accept(stepResult);
    } else {
      startStep(step == Step.CHECK ? Step.FENCE : Step.ACTIVATE);
    }
  }
}
