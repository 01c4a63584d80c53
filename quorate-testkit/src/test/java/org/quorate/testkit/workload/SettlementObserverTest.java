package org.quorate.testkit.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.bench.BenchmarkSettings;
import org.quorate.testkit.bench.SimulatedTestbed;
import org.quorate.testkit.history.CallRecorder;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.HistoryChecker;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;

/** A coordinator vanishes after it has reached one owner, which a partition cuts off for 45 s. */
class SettlementObserverTest {
  private static final long COORDINATOR_ID = 1;
  private static final List<String> KEYS = List.of("key");

  private final List<Operation> operations = new ArrayList<>();
  private final Profile profile = Profiles.loadProfile("standard").applyScale(0.0001);
  private final SimulatedTestbed testbed =
      new SimulatedTestbed(
          new BenchmarkSettings("standard", profile, false, 1, "a", 0, 1_000),
          Invite.DEFAULT_GENESIS,
          false);
  private final Workload workload =
      new Workload(
          profile,
          new Dataset(profile, false, "a"),
          new HistoryRecorder(testbed::getMicros, operations::add),
          /* seed= */ 1);

  @Test
  void postponesDeadlineIfObservationStartsAfterEndOfCall() throws IOException {
    CallRecorder call = observeOrphan(CallRecorder::finishWithoutResult);

    Operation.Settlement settlement =
        Iterables.getOnlyElement(Iterables.filter(operations, Operation.Settlement.class));
    assertThat(settlement.outcome()).isEqualTo(Outcome.ABORTED);
    assertThat(settlement.earliestMicros()).isGreaterThan(call.getEndMicros() + 30_000_000);
    assertThat(HistoryChecker.checkOperations(operations).violations()).isEmpty();
  }

  @Test
  void excusesNoOtherIdOfSameClient() throws IOException {
    long endMicros = observeOrphan(CallRecorder::finishWithoutResult).getEndMicros() + 1;
    UUID id = new UUID(1, 2);

    operations.add(
        new Operation.Call(COORDINATOR_ID, id, endMicros, endMicros, CallResult.NONE, List.of()));
    operations.add(
        new Operation.Settlement(
            id, endMicros + 40_000_000, endMicros + 50_000_000, Outcome.ABORTED));

    assertLateSettlement();
  }

  @Test
  void excusesNoIdWhoseClientGotUnknownResult() throws IOException {
    observeOrphan(call -> call.finishWithResult(new TransactionResult.Unknown(call.getId())));

    assertLateSettlement();
  }

  private void assertLateSettlement() {
    assertThat(HistoryChecker.checkOperations(operations).violations())
        .singleElement()
        .asString()
        .contains("was unsettled at");
  }

  private CallRecorder observeOrphan(Consumer<CallRecorder> finishCall) throws IOException {
    testbed.waitUntilReady();
    Client coordinator = createClient(COORDINATOR_ID);
    Client reader = createClient(2);
    PeerSample victims = findVictims(coordinator, reader);
    CallGrants grants = new CallGrants();
    CallRecorder call = leaveOrphan(coordinator, victims, grants);
    finishCall.accept(call);
    // A real clock advances between two statements, and the simulated one does not.
    waitMillis(1);

    new SettlementObserver(
            workload, testbed.getScheduler(), new Random(1), reader, new PendingCount())
        .observeSettlement(call, grants, "vanished", new Measurements());
    runPartition(victims);
    waitMillis(35_000);
    return call;
  }

  private Client createClient(long id) throws IOException {
    Client client = new Client(id, testbed, new Random(id), new Counters(), 0);
    testbed.waitForResult(client.synchronizeClock());
    testbed.waitForResult(client.fetchAllRoutes());
    return client;
  }

  /**
   * Returns a sample that has {@code coordinator} and one owner of KEYS, but not {@code reader}.
   */
  private static PeerSample findVictims(Client coordinator, Client reader) {
    List<Peer> owners =
        requireNonNull(
                coordinator
                    .getSession()
                    .getRouteCache()
                    .findRoute(Keys.computePosition(ByteString.copyFromUtf8(KEYS.get(0)))))
            .owners();
    return LongStream.range(0, 10_000)
        .mapToObj(seed -> new PeerSample(0.25, seed))
        .filter(sample -> sample.containsPeer(coordinator.getPublicKey()))
        .filter(sample -> !sample.containsPeer(reader.getPublicKey()))
        .filter(
            sample ->
                owners.stream().map(Peer::publicKey).filter(sample::containsPeer).count() == 1)
        .findFirst()
        .orElseThrow();
  }

  private CallRecorder leaveOrphan(Client client, PeerSample victims, CallGrants grants)
      throws IOException {
    CompletableFuture<TransactionId> future = new CompletableFuture<>();
    client.getCoordinator().createTransactionId(KEYS, Workload.TIMEOUT_MILLIS, future::complete);
    TransactionId id = testbed.waitForResult(future);
    testbed.setNetworkConditionsEnabled(true);
    testbed.setPartition(victims);
    CallRecorder call = workload.recorder().startCall(client.getId(), id);
    client.getProcess().startCall(grants);
    client
        .getCoordinator()
        .runTransaction(
            id,
            Workload.TIMEOUT_MILLIS,
            transaction -> transaction.read(KEYS, records -> {}, () -> {}),
            result -> {});
    waitMillis(2_000);
    assertThat(grants.isKnownOnlyTo(victims::containsPeer)).isTrue();
    client.getProcess().suspend();
    return call;
  }

  private void runPartition(PeerSample victims) throws IOException {
    long startMicros = testbed.getMicros();
    OutageLog.Entry entry =
        new OutageLog.Entry(
            "partition",
            new Interval(startMicros, startMicros + 45_000_000),
            victims::containsPeer,
            /* isPartition= */ true,
            new OutageQuorums(List.of(), List.of(), List.of()),
            new CompletableFuture<>());
    workload.outages().addEntry(entry);
    waitMillis(45_000);
    testbed.setPartition(PeerSample.EMPTY);
    entry.endMicros().complete(testbed.getMicros());
  }

  private void waitMillis(long millis) throws IOException {
    testbed.waitForResult(Futures.waitMillis(testbed.getScheduler(), millis));
  }
}
