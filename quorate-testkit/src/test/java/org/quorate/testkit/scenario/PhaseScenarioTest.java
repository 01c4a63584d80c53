package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchSenders;
import static org.quorate.testkit.simulation.network.MessageFilters.matchKind;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionId;
import org.quorate.protocol.transaction.CallOptions;
import org.quorate.protocol.transaction.CallSpec;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.protocol.transaction.PhaseObserver.Phase;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.MessageRule;

/** The phase in which a call waits for each kind of request. */
class PhaseScenarioTest extends ShardedScenario {
  private final List<Phase> phases = new ArrayList<>();
  private int attemptCount;

  @ParameterizedTest
  @CsvSource({
    "ROUTE_REQUEST, ROUTE",
    "ADMISSION_REQUEST, ADMISSION",
    "LOCK_REQUEST, LOCK",
    "REGISTER_REQUEST, COMMIT"
  })
  void reportsPhaseOfDelayedRequest(Message.BodyCase kind, Phase expected) {
    startShardedCluster(createSettings());
    SimulatedClient client = expected == Phase.ROUTE ? cluster.addClient() : addClient();
    TransactionId id = client.createTransactionId();
    client
        .getSession()
        .getRequester()
        .getPolicy()
        .recordLimit(expected == Phase.ADMISSION ? AdmissionLimit.getDefaultInstance() : null);
    MessageRule requests = holdMessages(matchKind(kind).and(matchSenders(client)));

    CallSpec transfer =
        new CallSpec(TransferLoad.createTransfer(KEY, otherKey, records -> {}))
            .withOptions(CallOptions.DEFAULT.withPhaseObserver(new PhaseRecorder()));

    Call call = startTransaction(client, id, transfer);
    awaitMatches(requests, 1);

    assertThat(phases).endsWith(expected);
    phases.clear();
    requests.release();
    assertCommitted(call);
    assertThat(phases).endsWith(Phase.COMMIT);
    assertThat(attemptCount).isOne();
  }

  private final class PhaseRecorder implements PhaseObserver {
    @Override
    public void enterPhase(Phase phase) {
      phases.add(phase);
    }

    @Override
    public void countAttempt() {
      attemptCount++;
    }
  }
}
