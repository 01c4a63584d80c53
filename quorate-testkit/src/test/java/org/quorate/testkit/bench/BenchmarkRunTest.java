package org.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Invite;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Mutation;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Value;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;
import org.quorate.testkit.workload.Share;

/** Runs the whole benchmark in the simulator. */
@Tag("slow")
class BenchmarkRunTest {
  private static final int MAX_ACTIVATION_COUNT = 70;

  @Test
  void oneSeedGivesOneReport() throws IOException {
    JsonNode report = runProfile("standard", 0.003, false, 20);

    assertPassed(report);
    assertThat(report.path("offered_per_second").asDouble()).isCloseTo(9, within(2.5));
    assertThat(report.path("vanished_fraction").asDouble()).isCloseTo(0.33, within(0.12));
    assertThat(report.required("unsettled_count").asInt()).isZero();
    assertThat(runProfile("standard", 0.003, false, 20)).isEqualTo(report);
  }

  @Test
  void accountsForEveryBookingAndDatagramInTheTimeTable() throws IOException {
    Profile profile = Profiles.loadProfile("standard").applyScale(0.003);
    var settings = new BenchmarkSettings("standard", profile, false, 1, "test", 2_000, 30_000);
    Testbed testbed = new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, true);
    HistoryAnalysis analysis = new HistoryAnalysis(Duration.ZERO);
    List<Operation> history = new ArrayList<>();

    JsonNode report =
        analysis.createReport(
            new BenchmarkRun(
                    settings, ShareOptions.WHOLE_RUN, testbed, analysis.andThen(history::add))
                .runPhases(OptionalLong.empty()),
            List.of());

    JsonNode table = report.path("time_table");
    assertThat(table.at("/booking_phases/booking/p99_ms")).isEqualTo(report.get("booking_p99_ms"));
    // journal/time-breakdown.md has 880 ms from another sampler.
    assertThat(table.at("/booking_phases/booking/limit_p50_ms").asInt()).isCloseTo(880, within(15));
    assertThat(Iterables.filter(history, Operation.Booking.class))
        .filteredOn(Operation.Booking::measured)
        .hasSize(report.path("booking_count").asInt())
        .anyMatch(booking -> booking.end() == Operation.Booking.End.VANISHED)
        .allMatch(booking -> booking.lockedRecords().size() >= 2);
    double replyCount =
        report.at("/observer_counters_per_booking/datagrams_received").asDouble() / 0.98;
    assertThat(replyCount).isGreaterThan(5);
    assertThat(table.at("/datagrams_per_booking/nodes/total").asDouble())
        .isCloseTo(
            report.at("/node_counters_per_booking/datagrams_sent").asDouble() - replyCount,
            within(3.0));
    assertThat(table.at("/datagrams_per_booking/nodes/by_type").fieldNames())
        .toIterable()
        .contains("votes")
        .doesNotContain("status_reply");
    assertThat(TimeTable.formatMarkdown(report)).contains("| **A booking** | 0.8", "| `votes` |");
  }

  @Test
  void injectsEveryFaultOfTheHarshProfile() throws IOException {
    JsonNode report = runProfile("harsh", 0.003, false, 15);

    assertPassed(report);
    assertThat(report.path("faults").fieldNames())
        .toIterable()
        .contains(
            "coordinators_vanished_partway",
            "coordinators_vanished_after_locks",
            "coordinators_vanished_after_next_step",
            "coordinators_resumed",
            "coordinators_retried",
            "wrong_clocks");
    assertThat(report.path("snapshot_count").asInt()).isPositive();
    assertThat(report.path("cold_booking_p50_ms").isNumber()).isTrue();
    assertThat(report.path("hot").path("booking_count").asInt()).isPositive();
  }

  @Test
  void runsEveryKindOfBookingOfTheAppProfile() throws IOException {
    JsonNode report = runProfile("app", 0.005, false, 20);

    assertPassed(report);
    assertThat(report.path("results").fieldNames())
        .toIterable()
        .containsExactly("committed", "refused_aborted");
    assertThat(report.path("faults").fieldNames())
        .toIterable()
        .containsExactly("coordinators_vanished_at_random_time");
    assertThat(report.path("vanished_fraction").asDouble()).isCloseTo(0.33, within(0.1));
    assertThat(report.path("cold_booking_p50_ms").isNumber()).isTrue();
    assertThat(report.path("normal_link_booking_p99_ms").isNumber()).isTrue();
  }

  @Test
  void conservesBalancesOfTheLendingProfile() throws IOException {
    JsonNode report = runProfile("lending", 0.003, false, 20);

    assertPassed(report);
    assertThat(report.path("results").fieldNames()).toIterable().containsExactly("committed");
  }

  @Test
  void appendsToTwoLargeLedgersAndCreditsBusyAccountInEachBooking() throws IOException {
    List<Operation> history = new ArrayList<>();
    JsonNode report =
        runProfile(
            "lending-ledgers",
            0.002,
            false,
            10,
            operation -> {
              history.add(operation);
              return operation;
            });

    assertPassed(report);
    assertThat(report.path("results").fieldNames()).toIterable().containsExactly("committed");
    List<String> largeLedgerKeys =
        Streams.stream(Iterables.filter(history, Operation.InitialRecords.class))
            .flatMap(initial -> initial.reads().stream().map(Read::key))
            .toList();
    assertThat(largeLedgerKeys).hasSize(200);
    assertThat(Iterables.filter(history, Operation.Call.class))
        .filteredOn(call -> call.result() == CallResult.COMMITTED)
        .isNotEmpty()
        .extracting(call -> requireNonNull(Iterables.getLast(call.executions()).request()).writes())
        .allSatisfy(
            writes -> {
              assertThat(writes)
                  .filteredOn(write -> largeLedgerKeys.contains(write.key()))
                  .hasSize(2);
              assertThat(Iterables.filter(writes, Mutation.Add.class))
                  .filteredOn(add -> add.delta() > 0)
                  .extracting(Mutation::key)
                  .containsExactly("bench/test/account/0/15000");
            });
  }

  @Test
  void measuresDelayFromCommitToWatchersInWholeAppProfile() throws IOException {
    JsonNode report = runProfile("whole-app", 0.005, false, 20);

    assertPassed(report);
    assertThat(report.path("snapshot_count").asInt())
        .isGreaterThan(2 * report.path("booking_count").asInt());
    assertThat(report.path("watch_count").asInt()).isPositive();
    assertThat(report.path("watch_delay_count").asInt()).isPositive();
    assertThat(report.path("watch_delay_p999_ms").asInt()).isPositive();
    assertThat(report.path("normal_link_watch_delay_p999_ms").asInt())
        .isBetween(1, report.path("watch_delay_p999_ms").asInt());
  }

  @Test
  void failsRunWhoseHistoryLacksTheAudit() throws IOException {
    JsonNode report =
        runProfile(
            "standard",
            0.003,
            false,
            5,
            operation ->
                operation instanceof Operation.Audit
                    ? new Operation.Audit(0, 0, List.of())
                    : operation);

    assertThat(report.required("errors").toString())
        .contains("are not in the audit; the bound is 0");
  }

  @Test
  void countsGuardRefusalsAsAnswered() throws IOException {
    JsonNode report = runProfile("standard", 0.003, true, 30);

    assertPassed(report);
    assertThat(report.path("guard_refused_fraction").asDouble()).isBetween(0.005, 0.12);
    assertThat(report.path("committed_fraction").asDouble())
        .isGreaterThan(1 - report.path("guard_refused_fraction").asDouble());
  }

  @Test
  void sellsWholeStockWithAndWithoutGuardedUpdates(@TempDir Path directory) throws IOException {
    String profile =
        """
        base = "sell-out"
        sale = { bookings_per_second = 30, stock = 2, guarded_stock = 50 }
        """;
    String file = Files.writeString(directory.resolve("sale.toml"), profile).toString();

    JsonNode guarded = runProfile(file, 0.001, true, 10);
    JsonNode checked = runProfile(file, 0.001, false, 10);

    assertPassed(guarded);
    assertThat(guarded.at("/sale/sold_count").asInt()).isEqualTo(50);
    assertThat(guarded.at("/hot/results").fieldNames())
        .toIterable()
        .containsExactly("committed", "refused_guard");
    assertPassed(checked);
    assertThat(checked.at("/sale/sold_count").asInt()).isEqualTo(2);
    assertThat(checked.at("/sale/sold_out_count").asInt()).isPositive();
  }

  @Test
  void reportsAViolationIfTheAuditLosesAnUpdate() throws IOException {
    Value wrongValue = Value.summarize(new byte[] {'0'}, false);
    JsonNode report =
        runProfile(
            "standard",
            0.001,
            false,
            5,
            operation ->
                operation instanceof Operation.Audit audit
                    ? new Operation.Audit(
                        audit.startMicros(),
                        audit.endMicros(),
                        audit.reads().stream()
                            .map(read -> new Read(read.key(), 1, wrongValue))
                            .toList())
                    : operation);

    assertThat(report.path("violations").toString()).contains("sum_not_conserved");
  }

  @Test
  void replacesEveryOriginalNodeWithoutLosingAMajority(@TempDir Path directory) throws IOException {
    String profile =
        """
        base = "standard-churn"
        nodes = { count = 10 }
        records = { count = 1_000 }
        clients = { count = 10 }
        load = { bookings_per_second = 0.5 }
        """;
    Path file = Files.writeString(directory.resolve("churn.toml"), profile);

    JsonNode report = runProfile(file.toString(), 1, false, 400);

    assertPassed(report);
    assertThat(report.path("original_nodes_replaced").asInt()).isEqualTo(10);
    assertThat(report.path("faults").path("nodes_killed").asInt()).isEqualTo(10);
  }

  @Test
  @ExpectedToFail(value = "early-split-adds-handoffs", withExceptions = KnownBugError.class)
  void formsALargeNetworkWithoutPilingShardsOnTheFirstOwners() {
    Profile profile = Profiles.loadProfile("growth").withNodeCount(300);
    long seed = Long.getLong("quorate.scenarioSeed", 1);
    var settings = new BenchmarkSettings("growth", profile, false, seed, "0", 0, 1_000);
    var testbed = new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, false);

    testbed.waitUntilReady();
    JsonNode footprint = testbed.measureFootprint(Duration.ofSeconds(10));
    // The limit on traffic is for an idle network, and the last moves may fall into the first 10 s.
    JsonNode bytesByKind = footprint.path("message_bytes_per_second_by_kind");
    if (bytesByKind.has("handoff") || bytesByKind.has("delta_request")) {
      footprint = testbed.measureFootprint(Duration.ofSeconds(10));
    }

    assertThat(footprint.at("/key_space_share/mean").asDouble()).isCloseTo(1, within(1e-9));
    assertThat(footprint.at("/routing_entries/p50").asInt()).isBetween(32, 80);
    assertThat(footprint.at("/message_bytes_per_second/mean").asDouble()).isBetween(50.0, 1e3);
    long activationCount =
        testbed.getCluster().getNodes().stream()
            .mapToLong(node -> node.getCounters().getCounts().getOrDefault("roles_activated", 0L))
            .max()
            .orElseThrow();
    // The known bug explains at most the ratio of 160 shards to the 128 without early splits.
    assertThat(activationCount).isLessThan(MAX_ACTIVATION_COUNT * 160 / 128);
    KnownBugError.throwIf(activationCount >= MAX_ACTIVATION_COUNT);
  }

  @Test
  void reportsBothOutagesOfTheRegionalProfile() throws IOException {
    // A retention sweep starts 60 s into an epoch, and the last outage ends at 160 s.
    JsonNode report = runProfile("regional", 0.0002, false, 260);

    assertPassed(report);
    assertThat(report.path("aged_outcomes_per_node").asDouble()).isCloseTo(126_720, within(1e3));
    assertThat(report.at("/node_counters_per_booking/decision_records_deleted").asDouble())
        .isPositive();
    assertThat(report.path("outages"))
        .extracting(outage -> outage.path("kind").asText())
        .containsExactly("partition", "kill");
    assertThat(report.path("outages")).allMatch(outage -> outage.path("node_count").asInt() > 0);
    assertThat(report.at("/outages/0/with_quorum/result_count").asInt()).isPositive();
    // The kill takes the majority of the only shard.
    assertThat(report.at("/outages/1/shards_without_quorum").asInt()).isOne();
    assertThat(report.at("/outages/1/with_quorum/result_count").asInt()).isZero();
  }

  private static void assertPassed(JsonNode report) {
    assertThat(report.required("violations")).isEmpty();
    assertThat(report.required("errors")).isEmpty();
    assertThat(report.required("unchecked").fieldNames())
        .toIterable()
        .doesNotContain("conserved_sum", "unaudited_record", "lock_count");
  }

  private static JsonNode runProfile(String name, double scale, boolean guarded, long seconds)
      throws IOException {
    return runProfile(name, scale, guarded, seconds, UnaryOperator.identity());
  }

  private static JsonNode runProfile(
      String name,
      double scale,
      boolean guarded,
      long seconds,
      UnaryOperator<Operation> historyMutation)
      throws IOException {
    Profile profile = Profiles.loadProfile(name).applyScale(scale);
    var settings = new BenchmarkSettings(name, profile, guarded, 1, "test", 2_000, seconds * 1_000);
    try (RunHistory history = new RunHistory(null, Share.ALL)) {
      Testbed testbed = new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, false);
      var run =
          new BenchmarkRun(
              settings,
              ShareOptions.WHOLE_RUN,
              testbed,
              operation -> history.accept(historyMutation.apply(operation)));
      return history.createReport(run.runPhases(OptionalLong.empty()));
    }
  }
}
