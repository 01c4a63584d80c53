package org.quorate.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.client.QuorateClient;
import org.quorate.client.revival.Revival;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.revival.RevivalReport;
import org.quorate.client.revival.RevivalSettlement;
import org.quorate.client.status.NetworkStatus;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.ReviveReply;

/**
 * Explains and carries out the revival of shards without a quorum.
 *
 * @param selectedShard the only shard to revive, or null for all
 * @param keptBranch the conflicting branch to revive, or null for the shards without a conflict
 * @param doubtPeriod the age of the oldest commit to list as in doubt, or null for the default
 */
record ShardRevival(
    @Nullable Long selectedShard,
    @Nullable String keptBranch,
    boolean createsEmpty,
    @Nullable Duration doubtPeriod,
    Confirmation confirmation,
    PrintWriter output,
    PrintWriter errors) {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final String IMPORT_WAIT =
      "stays closed until a full export is imported, or 'quorate recover --invite FILE --open'";

  private static final String ADOPTION_CHECK =
      "the adopted shards stay closed until their copies agree on every commit. If 'quorate status'"
          + " says that the stores are from different times, adopt other copies, or accept the half"
          + " applied transactions with 'quorate recover --invite FILE --open'";

  private static final String LOSSES =
      """
      What may be lost in these shards:
      - Commits that only the missing owners acknowledged; all commits, where no copy is left.
      - Commits that a restore or damage has removed from every copy.
      - A transaction with a record or its decision record there may be left half applied, in
        other shards too. Such transactions are listed before the shards open.
      - Outcomes. An earlier transaction ID of these shards that has none is reported as expired,
        and its pending writes are discarded.
      Every version in these shards rises, so versions that clients have read no longer match.
      If the missing owners can return, start them instead: their shards then resume with no loss.
      After a revival they set their records aside in files. If they are only cut off and still
      serve clients, stop them first.""";

  /** Gives the shards {@code waitDuration} to regain a quorum, and revives those that do not. */
  void reviveShards(Invite invite, Duration waitDuration) throws IOException {
    try (QuorateClient client = QuorateClient.connect(invite)) {
      List<RevivalPlan> plans = waitForStablePlans(client, waitDuration);
      NetworkStatus status = client.getOperatorCalls().getStatusOfAllNodes();
      List<String> failures = new ArrayList<>();
      if (keptBranch == null
          && status.findConflictingBranches().stream()
              .anyMatch(branch -> isSelected(branch.route().getShard()))) {
        failures.addAll(TextForms.formatConflicts(status));
      }
      List<Long> closedShards =
          status.findPendingRevivals().stream()
              .map(closed -> closed.getRoute().getShard())
              .filter(this::isSelected)
              .toList();
      if (plans.isEmpty() && failures.isEmpty() && closedShards.isEmpty()) {
        if (selectedShard != null) {
          throw new IOException(
              "shard " + TextForms.formatShard(selectedShard) + " has a quorum and is not revived");
        }
        if (awaitsAdoptionCheck(status)) {
          throw new IOException("every shard has a quorum, but " + ADOPTION_CHECK);
        }
        output.println("every shard has a quorum; nothing to revive");
        if (status.findClosedConfigurations().stream().anyMatch(Configuration::getAwaitsImport)) {
          output.println("a shard that was created empty " + IMPORT_WAIT);
        }
        return;
      }

      if (invite.getPrincipal().kind() == Principal.Kind.NODE) {
        output.println(
            "With a node's invite, no transaction is listed, and no lost outcome is restored from its records. Use the full invite for both.");
      }
      List<RevivalPlan> feasiblePlans = printPlans(client, plans, closedShards, failures);
      if (!feasiblePlans.isEmpty() || !closedShards.isEmpty()) {
        confirmation.requireConsent("revive the shards");
        List<Long> mergedShards =
            feasiblePlans.isEmpty() ? List.of() : executePlans(client, feasiblePlans, failures);
        // Another command may have closed further shards since the plan was printed.
        LongPredicate isApproved =
            shard -> mergedShards.contains(shard) || closedShards.contains(shard);
        failures.addAll(settleShards(client, mergedShards, isApproved));
        if (awaitsAdoptionCheck(client.getOperatorCalls().getStatusOfAllNodes())) {
          output.println(ADOPTION_CHECK);
        }
      }
      if (!failures.isEmpty()) {
        throw new IOException("not revived:\n" + String.join("\n", failures));
      }
    }
  }

  /** Settles and opens every closed shard, without waiting for an import. */
  void openShards(Invite invite) throws IOException {
    output.println(
        "Records that a shard created empty has not imported will read as never written. Adopted"
            + " stores from different times will serve their half applied transactions.");
    confirmation.requireConsent("open the closed shards");
    try (QuorateClient client = QuorateClient.connect(invite)) {
      List<String> failures = settleShards(client, List.of(), shard -> true);
      if (!failures.isEmpty()) {
        throw new IOException(String.join("\n", failures));
      }
      ShardOpening.openShards(client, output::println);
    }
  }

  private static boolean awaitsAdoptionCheck(NetworkStatus status) {
    return status.findClosedConfigurations().stream()
        .anyMatch(Configuration::getAwaitsAdoptionCheck);
  }

  private boolean isSelected(long shard) {
    return selectedShard == null || Shards.overlaps(selectedShard, shard);
  }

  /** Finishes the pending revivals that {@code isApproved} selects, and returns the failures. */
  private List<String> settleShards(
      QuorateClient client, List<Long> mergedShards, LongPredicate isApproved) throws IOException {
    errors.println(
        "Waiting for the transactions in flight, and then raising the versions of the closed shards");
    RevivalReport report =
        client
            .getOperatorCalls()
            .settleShards(
                collectStatus(client),
                new RevivalSettlement.Options(
                    isApproved, doubtPeriod, list -> InDoubtReport.printReport(list, output)));
    report
        .openedShards()
        .forEach(shard -> output.println("revived shard " + TextForms.formatShard(shard)));
    List<String> failures = new ArrayList<>(report.failures());
    if (failures.isEmpty() && !report.openedShards().containsAll(mergedShards)) {
      failures.add(
          "the owner of a merged shard stopped answering. Start it, or erase its directory, before you start any lost owner: if it has opened the shard, it replaces their commits");
    }
    if (!failures.isEmpty()) {
      failures.add("Run this command again once every shard has a quorum or can be revived.");
    }
    return failures;
  }

  /** Prints what consent would permit, and returns those of {@code plans} that can be executed. */
  private List<RevivalPlan> printPlans(
      QuorateClient client, List<RevivalPlan> plans, List<Long> closedShards, List<String> failures)
      throws IOException {
    if (plans.isEmpty() && closedShards.isEmpty()) {
      return List.of();
    }
    if (!plans.stream().allMatch(RevivalPlan::isNetworkKnown)) {
      throw new IOException("not revived: " + describeFailure(ReviveReply.Result.NETWORK_UNKNOWN));
    }
    plans.forEach(this::printPlan);
    for (long shard : closedShards) {
      output.println(
          "shard "
              + TextForms.formatShard(shard)
              + ": an earlier revival has merged it; this opens it");
    }
    output.println(LOSSES);
    output.println(
        RevocationAdvice.formatAdvice(
            client.getOperatorCalls().getStatusOfAllNodes().findLatestRevocationMillis()));
    List<RevivalPlan> approved = new ArrayList<>();
    for (RevivalPlan plan : plans) {
      if (createsEmpty || !plan.survivors().isEmpty()) {
        approved.add(plan);
      } else {
        failures.add(formatName(plan) + ": no copy is left; --create-empty creates it empty");
      }
    }
    return approved;
  }

  private List<Long> executePlans(
      QuorateClient client, List<RevivalPlan> approved, List<String> failures) throws IOException {
    // The operator may have taken a long time to answer.
    NetworkStatus status = collectStatus(client);
    List<RevivalPlan> currentPlans = createPlans(status);
    List<RevivalPlan> plans = new ArrayList<>();
    for (RevivalPlan plan : approved) {
      currentPlans.stream()
          .filter(plan::hasSameLoss)
          .findFirst()
          .ifPresentOrElse(
              plans::add,
              () ->
                  failures.add(
                      formatName(plan)
                          + ": its owners have changed since the plan was printed; run this command again"));
    }
    errors.println("Merging the copies of %s shards".formatted(plans.size()));
    Iterator<ReviveReply.Result> results =
        client.getOperatorCalls().reviveShards(status, plans).iterator();
    List<Long> mergedShards = new ArrayList<>();
    for (RevivalPlan plan : plans) {
      String failure = describeFailure(results.next());
      if (failure.isEmpty()) {
        mergedShards.add(plan.getShard());
        output.println("merged " + formatName(plan));
        if (plan.configuration().getAwaitsImport()) {
          output.println("  it " + IMPORT_WAIT);
        }
      } else {
        failures.add(formatName(plan) + ": " + failure);
      }
    }
    return mergedShards;
  }

  /** Returns the plans of the shards that had no quorum, in one epoch, at every poll. */
  private List<RevivalPlan> waitForStablePlans(QuorateClient client, Duration waitDuration)
      throws IOException {
    long startNanos = System.nanoTime();
    List<RevivalPlan> plans = collectPlans(client);
    if (!plans.isEmpty()) {
      errors.println(
          "Waiting %s s for %s shards to regain a quorum"
              .formatted(waitDuration.toSeconds(), plans.size()));
    }
    while (!plans.isEmpty() && System.nanoTime() - startNanos < waitDuration.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      Set<Long> shards = plans.stream().map(RevivalPlan::getShard).collect(Collectors.toSet());
      plans = new ArrayList<>(collectPlans(client));
      // A shard's route may have been missing from an earlier poll.
      plans.removeIf(
          plan -> shards.stream().noneMatch(shard -> Shards.overlaps(shard, plan.getShard())));
    }
    return plans;
  }

  /** An owner of another wire version looks lost, although it may be serving clients. */
  private static NetworkStatus collectStatus(QuorateClient client) throws IOException {
    NetworkStatus status = client.getOperatorCalls().getStatusOfAllNodes();
    String mismatch = client.getOperatorCalls().findVersionMismatch();
    if (mismatch != null && status.countReachableNodes() > 0) {
      throw new IOException(
          "not revived: upgrade or stop every node of another wire version first. " + mismatch);
    }
    return status;
  }

  private List<RevivalPlan> collectPlans(QuorateClient client) throws IOException {
    return createPlans(collectStatus(client));
  }

  private List<RevivalPlan> createPlans(NetworkStatus status) throws IOException {
    if (status.countReachableNodes() == 0) {
      throw new IOException(
          "no node answered: start the surviving nodes, and use an invite that names one of them");
    }
    if (keptBranch != null) {
      return RevivalPlan.createKeepingPlans(status, keptBranch);
    }
    List<Long> shards = new ArrayList<>(status.unroutedShards());
    status.shards().forEach(shard -> shards.add(shard.route().getShard()));
    if (selectedShard != null && !shards.contains(selectedShard)) {
      throw new IllegalArgumentException(
          "the network has no shard " + TextForms.formatShard(selectedShard));
    }
    return RevivalPlan.createPlans(status, createsEmpty).stream()
        .filter(plan -> selectedShard == null || selectedShard == plan.getShard())
        .toList();
  }

  private void printPlan(RevivalPlan plan) {
    ShardRoute route = plan.lostRoute();
    output.println(
        formatName(plan)
            + (route == null
                ? ": no node knows its owners"
                : ": no quorum in epoch %s; %s of %s owners are missing"
                    .formatted(
                        route.toKeyLocation().epoch(),
                        plan.missingOwners().size(),
                        route.owners().size())));
    plan.missingOwners().forEach(owner -> output.println("  missing " + owner));
    plan.survivors().forEach(survivor -> output.println("  copy on " + survivor));
    plan.divergedPeers()
        .forEach(
            peer ->
                output.println("  diverged copy on " + peer + ", which sets its records aside"));
    if (plan.survivors().isEmpty()) {
      output.println(
          createsEmpty
              ? "  no copy is left on an owner: it is created empty, and former owners set their records aside"
              : "  no copy is left: all of its records are lost");
    } else if (plan.hasOnlyFormerOwners()) {
      output.println(
          "  these nodes had handed the shard off, so they lack later commits and may have deleted records;"
              + " to import a full export instead, pass --create-empty");
    }
  }

  private static String formatName(RevivalPlan plan) {
    return "shard " + TextForms.formatShard(plan.getShard());
  }

  private static String describeFailure(ReviveReply.Result result) {
    return switch (result) {
      case DONE -> "";
      case HAS_QUORUM -> "one of its owners still reaches a majority";
      case OWNER_RUNNING ->
          "a node reaches an owner that has returned, or that this machine does not reach;"
              + " if the shard stays without a quorum, run this command where it reaches every running node";
      case NETWORK_UNKNOWN ->
          "the nodes that answered know no shard, so they may not have found the network; use an invite that names another node."
              + " If every store is lost, create a network with 'quorate init' and import a backup";
      case CLOCKS_DIFFER ->
          "the network time of its new owner differs from this machine's clock by more than "
              + Revival.MAX_CLOCK_DIFFERENCE_MILLIS / 1_000
              + " s; correct the wrong clocks, and run this command again";
      case STALLED ->
          "its new owner has not set its earlier rows aside within "
              + Revival.STALL_TIMEOUT_MILLIS / 1_000
              + " s; check 'quorate status', and run this command again";
      case SUPERSEDED -> "another revival has started; check 'quorate status'";
      default -> "a surviving node stopped answering or restarted; run this command again";
    };
  }
}
