package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.LinkModel;

/** On a wide-area network, a commit against known versions takes the path of a function. */
final class CheckedCommitScenarioTest extends MemberScenario {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(100);

  private SimulatedClient client;

  @ParameterizedTest
  @CsvSource({"false, 4", "true, 6"})
  void takesNoMoreNetworkDelaysThanFunction(boolean isMember, int delayCount) {
    startPeers(isMember);
    List<Envelope> changes = watchMessages(Messages.CHANGE);

    Call call = startCommit(client, createBooking(/* version= */ 1, /* amount= */ 20));
    cluster.runFor(ONE_WAY_DELAY.multipliedBy(2L * delayCount + 1).dividedBy(2));

    assertThat(call.result().isDone()).isTrue();
    assertCommitted(call);
    assertThat(changes)
        .flatMap(sent -> sent.message().getLockRequest().getEntriesList())
        .extracting(LockRequest.Entry::getMode)
        .containsOnly(LockRequest.Mode.UPGRADE);
    verifyChanges(Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90"));
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2, 20, VERSION_MISMATCH",
    "true, 2, 20, VERSION_MISMATCH",
    "false, 0, 60, VERSION_MISMATCH",
    "true, 0, 60, VERSION_MISMATCH",
    "false, 1, 60, BELOW_MINIMUM",
    "true, 1, 60, BELOW_MINIMUM"
  })
  void refusesOtherVersionBeforeGuard(
      boolean isMember, long version, long amount, RefusalKind expectedKind) {
    startPeers(isMember);

    Call call = startCommit(client, createBooking(version, amount));

    assertThat(call.awaitResult())
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.kind()).isEqualTo(expectedKind));
    verifyChanges(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOneOfSeveralRequestsForOneVersion(boolean isMember) {
    startPeers(isMember);

    List<Call> calls =
        Stream.generate(() -> startCommit(client, createBooking(1, 10))).limit(5).toList();

    assertCommitsAndRefusals(calls, 1, RefusalReason.CONFLICT);
    verifyChanges(Map.of(CALENDAR, "ada", DEPOSIT, "40", OTHER_DEPOSIT, "80"));
  }

  @Test
  void replacesNearestNodeThatHasFailed() {
    startPeers(/* isMember= */ true);
    Call call = startCommit(client, createBooking(1, 20));

    findNode(awaitMessage(matchKind(Message.BodyCase.DELEGATION_REQUEST)).recipient()).crash();

    assertCommitted(call);
    verifyChanges(Map.of(CALENDAR, "ada", DEPOSIT, "30", OTHER_DEPOSIT, "90"));
  }

  private void startPeers(boolean isMember) {
    startLendingCluster(
        7, createSettings().withLinks(LinkModel.createUniform(ONE_WAY_DELAY, ONE_WAY_DELAY)));
    client = isMember ? addMember("ada") : addClient();
    client.readSnapshot(List.of(CALENDAR));
  }

  private static TransactionRequest createBooking(long version, long amount) {
    return TransactionRequest.newBuilder()
        .expect(CALENDAR, version)
        .put(CALENDAR, "ada")
        .add(DEPOSIT, -amount, 0, Long.MAX_VALUE)
        .add(OTHER_DEPOSIT, amount, Long.MIN_VALUE, Long.MAX_VALUE)
        .build();
  }
}
