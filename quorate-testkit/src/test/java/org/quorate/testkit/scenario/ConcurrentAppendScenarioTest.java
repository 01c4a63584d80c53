package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Transactions that each append to several shared records, on a healthy wide-area network. */
class ConcurrentAppendScenarioTest extends Scenario {
  private static final int CLIENT_COUNT = 4;

  @Test
  void appendsToSameLedgersAllCommit() {
    verifyAllCommit(
        this::addClient, 100, Duration.ofMillis(100), index -> List.of("ledger/a", "ledger/b"));
  }

  /** They must not depend on floor rounds, which would also end a chain on the same ledgers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsOfWritingMembersToSameLedgersAllCommit(boolean hasFloorRounds) {
    verifyAllCommit(
        () -> {
          if (!hasFloorRounds) {
            dropMessages(Messages.FLOOR_REQUEST);
          }
          return cluster.addClient(MemberScenario.createMember("ada", "read,write:ledger/*"));
        },
        100,
        Duration.ofMillis(100),
        index -> List.of("ledger/a", "ledger/b"));
  }

  @Test
  void appendsToSameLedgersAndOwnOneAllCommit() {
    verifyAllCommit(
        this::addClient,
        100,
        Duration.ofMillis(100),
        index -> List.of("ledger/a", "ledger/b", "own/" + index));
  }

  /** Each transaction shares one ledger with the previous one, and waits until that is ordered. */
  @Test
  void appendsToChainOfLedgersAllCommit() {
    verifyChainCommits(this::addClient);
  }

  @Test
  void appendsOfWritingMembersToChainOfLedgersAllCommit() {
    verifyChainCommits(
        () -> cluster.addClient(MemberScenario.createMember("ada", "read,write:ledger/*")));
  }

  /** A network of 3 nodes has no replacement for that owner. */
  @Test
  void appendsToChainOfLedgersAllCommitWhileOneOwnerIsDown() {
    verifyChainCommits(
        () -> {
          SimulatedClient client = addClient();
          cluster.getNodes().get(2).crash();
          return client;
        });
  }

  @Test
  void delegatedAppendsToChainOfLedgersAllCommit() {
    verifyChainCommits(
        () -> cluster.addClient(MemberScenario.createMember("ada", "append:ledger/*")));
  }

  private void verifyChainCommits(Supplier<SimulatedClient> newClient) {
    verifyAllCommit(
        newClient,
        160,
        Duration.ofMillis(100),
        index -> List.of("ledger/" + index, "ledger/" + (index + 1)));
  }

  /** Each booking reads and writes a record of its own, and appends to the shared ledgers. */
  @ParameterizedTest
  @CsvSource({"1,1,15", "2,2,8", "100,8,15"})
  void bookingsOnSharedLedgersAllCommit(int ledgerCount, int appendCount, int ratePerSecond) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    startCluster(7, createSettings().withLinks(links.withLoss(0.01)));
    List<SimulatedClient> clients = addClients(CLIENT_COUNT);
    List<String> ledgers =
        new ArrayList<>(IntStream.range(0, ledgerCount).mapToObj(i -> "ledger/" + i).toList());
    Random random = cluster.createRandom();
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 20 * ratePerSecond; index++) {
      String key = "booking/" + index;
      TransactionRequest.Builder request = TransactionRequest.newBuilder().put(key, "booked");
      Collections.shuffle(ledgers, random);
      ledgers.subList(0, appendCount).forEach(ledger -> request.append(ledger, key + ";"));
      calls.add(
          startTransaction(
              clients.get(index % CLIENT_COUNT), createReadAndCommit(key, request.build())));
      cluster.runFor(Duration.ofMillis(1_000 / ratePerSecond));
    }

    assertThat(countCommits(calls)).isEqualTo(calls.size());
    cluster.checkHistory();
  }

  @Test
  void readsOneLedgerBesideAppendsToDisjointGroups() {
    assertThat(countFailedReads(/* areGroupsDisjoint= */ true)).isZero();
  }

  @Test
  void readsOneLedgerBesideAppendsToOverlappingGroups() {
    assertThat(countFailedReads(/* areGroupsDisjoint= */ false)).isZero();
  }

  /** Reads one ledger each second, while 24 transactions a second append to 5 of 60 ledgers. */
  private long countFailedReads(boolean areGroupsDisjoint) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(50), Duration.ofMillis(300));
    startCluster(3, createSettings().withLinks(links));
    List<SimulatedClient> clients = addClients(CLIENT_COUNT);
    SimulatedClient reader = addClient();
    List<String> ledgers =
        new ArrayList<>(IntStream.range(0, 60).mapToObj(i -> "ledger/" + i).toList());
    Random random = cluster.createRandom();
    List<PendingResult<Optional<Map<String, VersionedValue>>>> reads = new ArrayList<>();
    for (int index = 0; index < 24 * 40; index++) {
      if (!areGroupsDisjoint) {
        Collections.shuffle(ledgers, random);
      }
      int offset = 5 * random.nextInt(12);
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (String ledger : ledgers.subList(offset, offset + 5)) {
        request.append(ledger, index + ";");
      }
      startCommit(clients.get(index % CLIENT_COUNT), request.build());
      if (index % 24 == 0 && index < 24 * 20) {
        reads.add(reader.startSnapshot(List.of("ledger/" + random.nextInt(60))));
      }
      cluster.runFor(Duration.ofMillis(1_000 / 24));
    }
    return reads.stream().filter(read -> read.awaitResult().isEmpty()).count();
  }

  private void verifyAllCommit(
      Supplier<SimulatedClient> newClient,
      int callCount,
      Duration interval,
      IntFunction<List<String>> keysOf) {
    LinkModel links = LinkModel.createUniform(Duration.ofMillis(200), Duration.ofMillis(220));
    startCluster(3, createSettings().withLinks(links));
    List<SimulatedClient> clients = Stream.generate(newClient).limit(CLIENT_COUNT).toList();
    clients.forEach(SimulatedClient::createTransactionId);
    List<Call> calls = new ArrayList<>();
    Map<String, Long> expectedVersions = new HashMap<>();
    for (int index = 0; index < callCount; index++) {
      TransactionRequest.Builder request = TransactionRequest.newBuilder();
      for (String key : keysOf.apply(index)) {
        request.append(key, index + ";");
        expectedVersions.merge(key, 1L, Long::sum);
      }
      calls.add(startCommit(clients.get(index % CLIENT_COUNT), request.build()));
      cluster.runFor(interval);
    }

    assertThat(countCommits(calls)).isEqualTo(callCount);
    List<String> auditedKeys =
        expectedVersions.keySet().stream().sorted().limit(Limits.MAX_RECORD_COUNT).toList();
    auditRecords(auditedKeys)
        .forEach(
            (key, record) -> assertThat(record.getVersion()).isEqualTo(expectedVersions.get(key)));
  }
}
