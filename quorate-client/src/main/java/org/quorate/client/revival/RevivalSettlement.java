package org.quorate.client.revival;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.quorate.client.status.NetworkStatus;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.RevivalIds;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ReviveReply;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.StatusReply;

/**
 * Finishes the revival of every shard that a {@link Revival} has left closed, on a client's event
 * loop: pass the {@link ReceiptBarrier}, expire the commits that have lost their writes, list the
 * transactions in doubt, and have the owners open their shards. It may stop after any message, and
 * can then be run again.
 */
public final class RevivalSettlement {
  /**
   * The operator's choices.
   *
   * @param isSelected tells whether to settle a closed shard
   * @param doubtPeriod the age of the oldest commit to list, or null to derive it from the
   *     survivors
   * @param onListed runs on the event loop before any shard opens, because no later run repeats it
   */
  public record Options(
      LongPredicate isSelected, @Nullable Duration doubtPeriod, Consumer<InDoubtList> onListed) {
    public static final Options DEFAULT = new Options(shard -> true, null, unused -> {});
  }

  /** Co-owners have reconciled a commit that is this much older than their latest one. */
  private static final long RECONCILIATION_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(5);

  private final PeerContext context;
  private final NetworkStatus status;
  private final List<Route> knownRoutes;
  private final Options options;
  private final Consumer<RevivalReport> callback;
  private final List<Configuration> selected;

  /** The selected configurations that no lost chain keeps from opening. */
  private final List<Configuration> closed = new ArrayList<>();

  private final List<Long> openedShards = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private @Nullable InDoubtList inDoubt;

  private RevivalSettlement(
      PeerContext context,
      NetworkStatus status,
      Options options,
      Consumer<RevivalReport> callback) {
    this.context = context;
    this.status = status;
    this.knownRoutes = status.listKnownRoutes();
    this.options = options;
    this.callback = callback;
    this.selected =
        ImmutableList.copyOf(
            Iterables.filter(
                status.findPendingRevivals(),
                pending -> options.isSelected().test(pending.getRoute().getShard())));
  }

  /**
   * Settles the selected shards that {@code status} shows as closed. Their lost chains have
   * stopped.
   */
  public static void settleShards(
      PeerContext context,
      NetworkStatus status,
      Options options,
      Consumer<RevivalReport> callback) {
    new RevivalSettlement(context, status, options, callback).start();
  }

  private void start() {
    if (selected.isEmpty()) {
      reportIfFinished();
    }
    for (Configuration configuration : selected) {
      // The operator may yet keep the lost chain of a conflict, which has the missing writes.
      String conflict = describeConflict(configuration);
      if (conflict == null) {
        closed.add(configuration);
      } else {
        addFailure(configuration, conflict);
      }
    }
    if (closed.isEmpty()) {
      return;
    }
    // A shard without a quorum ends the barrier, so those are asked first.
    Set<Long> shards = new LinkedHashSet<>(status.findShardsWithoutQuorum());
    status.shards().forEach(shard -> shards.add(shard.route().getShard()));
    LostCommitExpiry expiry = new LostCommitExpiry(context, closed);
    new ReceiptBarrier(
            context,
            Lists.transform(closed, Configuration::getRoute),
            createContinuation(
                () ->
                    expiry.start(
                        shards,
                        createContinuation(() -> listTransactions(expiry.getMinLostTimestamp())))))
        .start(shards);
  }

  /** Returns a callback that runs {@code nextStep}, unless it gets the failure of a step. */
  private Consumer<@Nullable String> createContinuation(Runnable nextStep) {
    return failure -> {
      if (failure == null) {
        nextStep.run();
      } else {
        closed.forEach(configuration -> addFailure(configuration, failure));
      }
    };
  }

  private void listTransactions(long minLostTimestamp) {
    long mergedTimestamp =
        Collections.min(
            Lists.transform(
                closed, configuration -> configuration.getPendingRevival().getMergedTimestamp()));
    Duration period = options.doubtPeriod();
    long minTimestamp =
        period == null
            ? mergedTimestamp - RECONCILIATION_MARGIN_MICROS
            : context.clock().getTimestamp() - TimeUnit.MILLISECONDS.toMicros(period.toMillis());
    // A lost write shows that the survivors have missed commits of its time.
    new InDoubtCollector(
            context,
            mergedTimestamp,
            Math.min(minTimestamp, minLostTimestamp - RECONCILIATION_MARGIN_MICROS),
            this::openShards)
        .start(status.listReachablePeers());
  }

  /** Returns why the lost chain keeps {@code configuration} from opening, or null. */
  private @Nullable String describeConflict(Configuration configuration) {
    // Its owner may not have heard of the conflict.
    if (Iterables.any(
        knownRoutes,
        route ->
            Shards.overlaps(route.getShard(), configuration.getRoute().getShard())
                && RevivalIds.hasOvertaken(route, configuration.getRoute()))) {
      return "its lost owners have a later epoch; keep one branch";
    }
    if (hasLostMajorityReturned(configuration)) {
      return "a majority of its lost owners has returned, and may have later commits. Keep one branch once \"quorate status\" shows two, or stop those owners to discard their commits";
    }
    return null;
  }

  private void openShards(InDoubtList listed) {
    inDoubt = listed;
    options.onListed().accept(listed);
    for (Configuration configuration : closed) {
      new StepPoll(
              context,
              Peer.decode(configuration.getRoute().getOwners(0)),
              ReviveRequest.newBuilder()
                  .setStep(ReviveRequest.Step.FINISH)
                  .setConfiguration(configuration),
              reply -> {
                if (reply.getResult() == ReviveReply.Result.DONE) {
                  openedShards.add(configuration.getRoute().getShard());
                  reportIfFinished();
                } else {
                  addUnknownResult(configuration, reply.getResult());
                }
              })
          .sendRequest();
    }
  }

  /** Such a majority needs seconds to elect the successor that conflicts with {@code revived}. */
  private boolean hasLostMajorityReturned(Configuration revived) {
    Multiset<Route> routes = HashMultiset.create();
    for (NodeStatus node : status.nodes()) {
      for (StatusReply.Role role : node.getRoles()) {
        Route route = role.getConfiguration().getRoute();
        if (Shards.overlaps(route.getShard(), revived.getRoute().getShard())
            && route.getEpoch() == revived.getRoute().getLostEpoch()
            && role.getFencesCount() == 0
            // A rejected branch is suspended until the revived route reaches it.
            && !(revived.getPendingRevival().hasKeptRoute()
                && role.getPhase() == RolePhase.ROLE_SUSPENDED)) {
          routes.add(route);
        }
      }
    }
    return RevivalPlan.containsMajority(routes);
  }

  private void addFailure(Configuration configuration, String cause) {
    failures.add(
        RevivalReport.formatShard(configuration.getRoute().getShard())
            + " stays closed, because "
            + cause);
    reportIfFinished();
  }

  /** The owner may have received the request that opens its shard. */
  private void addUnknownResult(Configuration configuration, ReviveReply.Result result) {
    failures.add(
        String.format(
            Locale.ROOT,
            "the result for %s is unknown: it may have opened, or may still open, because its owner %s %s."
                + " Start no lost owner, because an opened shard replaces their later commits. First"
                + " make that node reachable and run this command again, or stop it and erase its directory",
            RevivalReport.formatShard(configuration.getRoute().getShard()),
            Peer.decode(configuration.getRoute().getOwners(0)),
            result == ReviveReply.Result.STALLED
                ? "has made no progress for " + Revival.STALL_TIMEOUT_MILLIS / 1_000 + " s"
                : "stopped answering or restarted"));
    reportIfFinished();
  }

  private void reportIfFinished() {
    if (openedShards.size() + failures.size() == selected.size()) {
      callback.accept(new RevivalReport(openedShards, failures, inDoubt));
    }
  }
}
