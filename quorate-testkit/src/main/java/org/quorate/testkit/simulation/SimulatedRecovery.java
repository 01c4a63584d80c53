package org.quorate.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.client.revival.Revival;
import org.quorate.client.revival.RevivalBatch;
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
        status -> mergeShards(status, RevivalPlan.createPlans(status), callback));
  }

  /** Revives the shards of the conflicting branch {@code branchName} from its copies alone. */
  void keepBranch(String branchName, Consumer<RevivalReport> callback) {
    statusCollector.accept(
        status ->
            mergeShards(status, RevivalPlan.createKeepingPlans(status, branchName), callback));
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
      NetworkStatus status, List<RevivalPlan> plans, Consumer<RevivalReport> callback) {
    List<String> failures = new ArrayList<>();
    List<RevivalPlan> approved = new ArrayList<>();
    for (RevivalPlan plan : plans) {
      if (plan.survivors().isEmpty()) {
        failures.add("shard " + Shards.formatPrefix(plan.getShard()) + " has no copy");
      } else {
        approved.add(plan);
      }
    }
    RevivalBatch.reviveShards(
        context,
        status,
        approved,
        results -> {
          for (int index = 0; index < results.size(); index++) {
            if (results.get(index) != ReviveReply.Result.DONE) {
              String prefix = Shards.formatPrefix(approved.get(index).getShard());
              failures.add("shard " + prefix + ": " + results.get(index));
            }
          }
          settleShards(
              report -> {
                failures.addAll(report.failures());
                callback.accept(
                    new RevivalReport(report.openedShards(), failures, report.inDoubt()));
              });
        });
  }
}
