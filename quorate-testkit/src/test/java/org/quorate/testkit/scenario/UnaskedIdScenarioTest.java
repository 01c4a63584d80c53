package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.testing.KnownBugError;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** An unknown ID gets a stored outcome within the bound, although nobody resolves it. */
class UnaskedIdScenarioTest extends MemberScenario {
  @Test
  @ExpectedToFail(value = "unknown-id-never-settles-unasked", withExceptions = KnownBugError.class)
  void settlesIdWhoseLockRequestsWereLost() {
    startCluster(3);
    SimulatedClient client = addClient();
    dropMessages(Messages.matchSenders(client));
    Call call = startCommit(client, client.createPortableTransactionId(), createCheckedPut("9"));
    assertUnknown(call);

    removeNetworkFaults();

    assertAbortedWithinBound(call.id());
  }

  @Test
  @ExpectedToFail(
      value = "timeout-before-delegation-leaves-id-open",
      withExceptions = KnownBugError.class)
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

  private void assertAbortedWithinBound(TransactionId id) {
    cluster.runFor(SETTLE_BOUND);
    Outcome outcome = addClient().startPeekOutcome(id).awaitResult();

    assertThat(resolveOutcome(id)).isEqualTo(Outcome.ABORTED);
    KnownBugError.throwIf(outcome == Outcome.UNKNOWN);
    assertThat(outcome).isEqualTo(Outcome.ABORTED);
  }
}
