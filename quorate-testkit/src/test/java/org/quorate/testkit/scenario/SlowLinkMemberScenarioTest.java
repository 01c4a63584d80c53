package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.TransactionRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.LinkModel;

/** Round trips of over 1 s on an idle network. */
class SlowLinkMemberScenarioTest extends MemberScenario {
  @Test
  void administratorCommits() {
    startCluster(3);

    assertCommitted(startPutOnSlowLinks(addClient()));
  }

  @Test
  void delegateCommits() {
    startCluster(3);

    Call call = startPutOnSlowLinks(cluster.addClient(createMember("ada", "read,own:slot/*")));

    assertCommitted(call);
  }

  /** A node ignores members once no other machine has answered its DHT queries for 50 s. */
  @ParameterizedTest
  @CsvSource({"3, 600", "7, 600", "7, 1400", "24, 600"})
  void memberReadsAfterRoundTripExceedsQueryTimeout(int nodeCount, int delayMillis) {
    startLendingCluster(nodeCount);
    SimulatedClient ada = addMember("ada");
    runSeconds(120);
    Duration delay = Duration.ofMillis(delayMillis);

    cluster.getNetwork().setLinkModel(LinkModel.createUniform(delay, delay));

    for (int readIndex = 0; readIndex < 12; readIndex++) {
      runSeconds(10);
      assertThat(ada.startSnapshot(List.of(BAN)).awaitResult())
          .contains(Map.of(BAN, createValue(1, "no")));
    }
  }

  private Call startPutOnSlowLinks(SimulatedClient client) {
    cluster
        .getNetwork()
        .setLinkModel(LinkModel.createUniform(Duration.ofMillis(820), Duration.ofMillis(900)));
    runSeconds(10);
    client.createTransactionId();
    return startCommit(
        client,
        client.createPortableTransactionId(),
        TransactionRequest.newBuilder().put("slot/1", "ada").build());
  }
}
