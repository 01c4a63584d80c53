package org.quorate.testkit.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Calls beside a steady stream of appends from a distant client, with no loss. */
@Tag("slow")
class AppendLoadScenarioTest extends Scenario {
  private static final List<String> LEDGERS =
      IntStream.range(0, 60).mapToObj(index -> "ledger/" + index).toList();

  private final List<Call> appends = new ArrayList<>();
  private SimulatedClient appender;
  private SimulatedClient nearClient;

  @Test
  void appendsCommitBesideReadsOfDistinctKeys() {
    startClients(Duration.ofMillis(150));
    Random random = cluster.createRandom();
    for (int index = 0; index < 72 * 24; index++) {
      if (index % 6 == 0) {
        startOverlappingAppend(random);
      }
      nearClient.startSnapshot(
          IntStream.range(index * 64, index * 64 + 64)
              .mapToObj(keyIndex -> "other/" + keyIndex)
              .toList());
      cluster.runFor(Duration.ofSeconds(1).dividedBy(72));
    }

    appends.forEach(Scenario::assertCommitted);
  }

  @Test
  void distantAppendsCommitWithoutFeedPolls() {
    appendBesideFeedPolls(/* pollsFeed= */ false);

    appends.forEach(Scenario::assertCommitted);
  }

  @Test
  void distantAppendsCommitBesideFeedPolls() {
    appendBesideFeedPolls(/* pollsFeed= */ true);

    appends.forEach(Scenario::assertCommitted);
  }

  @Test
  void putCommitsOnSmallLedger() {
    putBesideAppends(/* ledgerBytes= */ 200).forEach(Scenario::assertCommitted);
  }

  @Test
  void putCommitsOnLargeLedger() {
    putBesideAppends(/* ledgerBytes= */ 2_000).forEach(Scenario::assertCommitted);
  }

  @Test
  @ExpectedToFail(value = "append-chain-stalls-reads", withExceptions = KnownBugError.class)
  void readsOfTwoLedgersAreNotStalled() {
    startClients(Duration.ofMillis(150));
    nearClient.setTimeout(Duration.ofSeconds(5));
    Random random = cluster.createRandom();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> reads = new ArrayList<>();

    for (int index = 0; index < 360; index++) {
      startOverlappingAppend(random);
      if (index % 12 == 0) {
        reads.add(nearClient.startSnapshot(chooseLedgers(random, 2)));
      }
      cluster.runFor(Duration.ofSeconds(1).dividedBy(12));
    }

    appends.forEach(Scenario::assertCommitted);
    KnownBugError.throwIf(reads.stream().anyMatch(read -> read.awaitResult().isEmpty()));
  }

  private void appendBesideFeedPolls(boolean pollsFeed) {
    startClients(Duration.ofMillis(420));
    Random random = cluster.createRandom();
    for (int index = 0; index < 360; index++) {
      startOverlappingAppend(random);
      if (pollsFeed && index % 2 == 0) {
        nearClient.startChangeRead(null, "other/");
      }
      cluster.runFor(Duration.ofSeconds(1).dividedBy(12));
    }
  }

  /** Each put has 4 s, which is four times what it needs and less than one stalled attempt. */
  private List<Call> putBesideAppends(int ledgerBytes) {
    startClients(Duration.ofMillis(400));
    String value = "x".repeat(ledgerBytes);
    nearClient.setTimeout(Duration.ofSeconds(4));
    List<Call> puts = new ArrayList<>();
    for (String ledger : LEDGERS.subList(0, 12)) {
      writeRecords(Map.of(ledger, value));
      for (int index = 0; index < 70; index++) {
        if (index == 30) {
          puts.add(
              startCommit(nearClient, TransactionRequest.newBuilder().put(ledger, value).build()));
        }
        startCommit(appender, AppendRequests.createAppend("x", ledger));
        cluster.runFor(Duration.ofMillis(100));
      }
    }
    return puts;
  }

  private void startClients(Duration appenderDelay) {
    startCluster(3);
    appender = addClient();
    nearClient = addClient();
    LinkModel far = LinkModel.createUniform(appenderDelay, appenderDelay.plusMillis(10));
    LinkModel near = LinkModel.createUniform(Duration.ofMillis(10), Duration.ofMillis(11));
    cluster
        .getNetwork()
        .setLinkModel(
            (sender, recipient, random) ->
                (List.of(sender, recipient).contains(appender.getHost()) ? far : near)
                    .sampleDelayMicros(sender, recipient, random));
    for (int index = 0; index < 10; index++) {
      appender.readSnapshot(List.of(KEY));
    }
  }

  private void startOverlappingAppend(Random random) {
    appends.add(
        startCommit(
            appender,
            AppendRequests.createAppend("x", chooseLedgers(random, 5).toArray(String[]::new))));
  }

  private static List<String> chooseLedgers(Random random, int ledgerCount) {
    return random
        .ints(0, LEDGERS.size())
        .distinct()
        .limit(ledgerCount)
        .mapToObj(LEDGERS::get)
        .toList();
  }
}
