package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;
import org.quorate.testkit.simulation.network.MessageRule;

/** An unknown ID gets a stored outcome within the bound, although nobody resolves it. */
class UnaskedIdScenarioTest extends MemberScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 600})
  void settlesIdWhoseLockRequestsWereLost(int outageSeconds) {
    startCluster(3);
    SimulatedClient client = addClient();
    dropMessages(Messages.matchSenders(client));
    Call call = startCommit(client, client.createPortableTransactionId(), createCheckedPut("9"));
    assertUnknown(call);
    runSeconds(outageSeconds);

    removeNetworkFaults();

    assertAbortedWithinBound(call.id());
  }

  @Test
  @ExpectedToFail(value = "unknown-id-never-settles-unasked", withExceptions = KnownBugError.class)
  void settlesIdOfClientThatExitsBeforeItsAbort() {
    startCluster(3);
    SimulatedClient client = addClient();
    dropMessages(Messages.matchSenders(client));
    Call call = startCommit(client, client.createPortableTransactionId(), createCheckedPut("9"));
    assertUnknown(call);
    client.crash();

    removeNetworkFaults();
    cluster.runFor(SETTLE_BOUND);
    Outcome outcome = addClient().startPeekOutcome(call.id()).awaitResult();

    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    KnownBugError.throwIf(outcome == Outcome.UNKNOWN);
    assertThat(outcome).isEqualTo(Outcome.ABORTED);
  }

  @Test
  void settlesIdOfClientThatWasNeverConnected() {
    startCluster(3);
    TransactionId id = addClient().createPortableTransactionId();
    SimulatedClient client = cluster.addClient();
    dropMessages(Messages.matchSenders(client));
    assertUnknown(startCommit(client, id, createCheckedPut("9")));

    removeNetworkFaults();

    assertAbortedWithinBound(id);
  }

  /** The retry starts before the first client would abort the ID, and runs until after that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsRetryOfUnknownId(boolean isOnSameClient) {
    startCluster(3);
    SimulatedClient client = addClient();
    SimulatedClient retrier = isOnSameClient ? client : addClient();
    dropMessages(Messages.matchSenders(client));
    Call call = startCommit(client, client.createPortableTransactionId(), createCheckedPut("9"));
    assertUnknown(call);
    removeNetworkFaults();
    runSeconds(15);

    Call retry =
        startTransaction(
            retrier,
            call.id(),
            transaction ->
                transaction.read(
                    List.of(KEY),
                    records ->
                        retrier
                            .getSession()
                            .getContext()
                            .schedule(8_000, () -> transaction.commit(createBlindPut("9"))),
                    () -> {}));

    assertCommitted(retry);
    verifyRecord(2, "9");
  }

  @Test
  void settlesIdWhoseCallTimedOutDuringSelectionOfDelegate() {
    startCluster(3);
    SimulatedClient member = cluster.addClient(createMember("ada", "read,own:slot/*"));
    member.readSnapshot(List.of("slot/1"));
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(250), Duration.ofMillis(300)));
    member.setTimeout(Duration.ofMillis(150));

    Call call =
        startCommit(
            member,
            member.createPortableTransactionId(),
            TransactionRequest.newBuilder().put("slot/1", "ada").build());

    assertUnknown(call);
    assertAbortedWithinBound(call.id());
  }

  /** The call ends before the member gives up on the delegate's reply. */
  @Test
  void settlesIdWhoseDelegatedRequestWasLost() {
    Duration delay = Duration.ofMillis(300);
    startCluster(3, createSettings().withLinks(LinkModel.createUniform(delay, delay)));
    SimulatedClient member = cluster.addClient(createMember("ada", "read,own:slot/*"));
    assertCommitted(
        startCommit(member, TransactionRequest.newBuilder().put("slot/1", "ada").build()));
    member.setTimeout(Duration.ofSeconds(2));
    MessageRule commits =
        dropMessages(
            Messages.matchMessage(
                message ->
                    message.getDelegationRequest().getKind() == DelegationRequest.Kind.COMMIT));

    Call call =
        startCommit(
            member,
            member.createPortableTransactionId(),
            TransactionRequest.newBuilder().put("slot/2", "ada").build());
    dropMessages(Messages.matchSenders(member).and(envelope -> commits.getMatchCount() > 0));
    assertUnknown(call);
    assertThat(commits.getMatchCount()).isPositive();
    removeNetworkFaults();

    assertAbortedWithinBound(call.id());
  }

  private void assertAbortedWithinBound(TransactionId id) {
    cluster.runFor(SETTLE_BOUND);

    assertThat(addClient().startPeekOutcome(id).awaitResult()).isEqualTo(Outcome.ABORTED);
  }
}
