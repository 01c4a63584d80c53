package org.quorate.client.revival;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.Route;

/**
 * Expires the ID of each commit whose first write is missing from a closed shard, so that no ID
 * resolves as committed without any of its writes. The receipt may be in any shard.
 */
final class LostCommitExpiry {
  private final PeerContext context;
  private final List<Configuration> closed;
  private final Set<Configuration> failedConfigurations = new LinkedHashSet<>();

  LostCommitExpiry(PeerContext context, List<Configuration> closed) {
    this.context = context;
    this.closed = closed;
  }

  /** Returns whether the owner of {@code configuration} has left a commit unchecked. */
  boolean hasFailed(Configuration configuration) {
    return failedConfigurations.contains(configuration);
  }

  /**
   * Checks the receipts among the {@code entries} of {@code node}, and passes those that it has
   * expired, or null if it has stopped answering.
   */
  void expireCommits(
      Peer node,
      List<CommitListReply.Entry> entries,
      Consumer<@Nullable List<CommitListReply.Entry>> callback) {
    PageCheck check = new PageCheck(node, callback);
    for (Configuration configuration : closed) {
      long shard = configuration.getRoute().getShard();
      List<CommitListReply.Entry> commits =
          ImmutableList.copyOf(
              Iterables.filter(
                  entries,
                  entry ->
                      entry.getFirstWritePosition() > 0
                          && Shards.containsPosition(shard, entry.getFirstWritePosition())));
      if (!commits.isEmpty() && !hasFailed(configuration)) {
        check.findLostWrites(configuration, commits);
      }
    }
    check.expireIfChecked();
  }

  private final class PageCheck {
    private final Peer node;
    private final Consumer<@Nullable List<CommitListReply.Entry>> callback;
    private final List<CommitListReply.Entry> lostCommits = new ArrayList<>();
    private int pendingCount;

    PageCheck(Peer node, Consumer<@Nullable List<CommitListReply.Entry>> callback) {
      this.node = node;
      this.callback = callback;
    }

    void findLostWrites(Configuration configuration, List<CommitListReply.Entry> commits) {
      pendingCount++;
      new StepPoll(
              context,
              Peer.decode(configuration.getRoute().getOwners(0)),
              ReviveRequest.newBuilder()
                  .setStep(ReviveRequest.Step.FIND_LOST_WRITES)
                  .setConfiguration(configuration)
                  .addAllCommits(commits),
              reply -> {
                if (reply.getResult() != ReviveReply.Result.DONE) {
                  failedConfigurations.add(configuration);
                }
                lostCommits.addAll(reply.getLostCommitsList());
                pendingCount--;
                expireIfChecked();
              })
          .sendRequest();
    }

    void expireIfChecked() {
      if (pendingCount > 0) {
        return;
      }
      if (lostCommits.isEmpty()) {
        callback.accept(lostCommits);
        return;
      }
      new StepPoll(
              context,
              node,
              ReviveRequest.newBuilder()
                  .setStep(ReviveRequest.Step.EXPIRE_COMMITS)
                  .setConfiguration(
                      Configuration.newBuilder().setRoute(Route.newBuilder().setShard(Shards.ROOT)))
                  .addAllCommits(lostCommits),
              reply ->
                  callback.accept(
                      reply.getResult() == ReviveReply.Result.DONE ? lostCommits : null))
          .sendRequest();
    }
  }
}
