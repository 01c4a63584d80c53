package org.quorate.testkit.simulation;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.client.revival.Revival;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.ReviveReply;

/** The calls of {@code quorate recover --invite}, in its order, on a client's event loop. */
record SimulatedRecovery(
    PeerContext context,
    Consumer<Consumer<NetworkStatus>> statusCollector,
    RevivalSettlement.Options options) {
  /** Revives the shards without a quorum of which a copy is left. */
  void reviveShards(Consumer<RevivalReport> callback) {
    statusCollector.accept(
        status ->
            mergeShards(RevivalPlan.createPlans(status).iterator(), new ArrayList<>(), callback));
  }

  void reviveShard(RevivalPlan plan, Consumer<ReviveReply.Result> callback) {
    Revival.reviveShard(
        context,
        plan,
        result -> {
          if (result == ReviveReply.Result.DONE) {
            settleShards(report -> callback.accept(result));
          } else {
            callback.accept(result);
          }
        });
  }

  void settleShards(Consumer<RevivalReport> callback) {
    statusCollector.accept(
        status -> RevivalSettlement.settleShards(context, status, options, callback));
  }

  private void mergeShards(
      Iterator<RevivalPlan> plans, List<String> failures, Consumer<RevivalReport> callback) {
    if (!plans.hasNext()) {
      settleShards(
          report -> {
            failures.addAll(report.failures());
            callback.accept(new RevivalReport(report.openedShards(), failures, report.inDoubt()));
          });
      return;
    }
    RevivalPlan plan = plans.next();
    if (plan.survivors().isEmpty()) {
      failures.add("shard " + Shards.formatPrefix(plan.getShard()) + " has no copy");
      mergeShards(plans, failures, callback);
      return;
    }
    Revival.reviveShard(
        context,
        plan,
        result -> {
          if (result != ReviveReply.Result.DONE) {
            failures.add("shard " + Shards.formatPrefix(plan.getShard()) + ": " + result);
          }
          mergeShards(plans, failures, callback);
        });
  }
}
