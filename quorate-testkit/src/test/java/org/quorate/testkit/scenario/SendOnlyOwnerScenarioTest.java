package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.BALLOT_ZERO;
import static org.quorate.testkit.scenario.Messages.FROM_NODE;
import static org.quorate.testkit.scenario.Messages.PREPARE;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.testkit.simulation.GrayFailure;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.LinkModel;

/** The decision owner that recovers an orphan fails as it sends its first prepare request. */
class SendOnlyOwnerScenarioTest extends Scenario {
  @Test
  void commitsBehindOrphanWhoseRecoveringOwnerReceivesNothing() {
    assertThat(commitBehindOrphan(owner -> GrayFailure.SENDS_ONLY.injectInto(cluster, owner)))
        .isInstanceOf(TransactionResult.Committed.class);
  }

  @Test
  void commitsBehindOrphanWhoseRecoveringOwnerCrashes() {
    assertThat(commitBehindOrphan(SimulatedNode::crash))
        .isInstanceOf(TransactionResult.Committed.class);
  }

  private TransactionResult commitBehindOrphan(Consumer<SimulatedNode> injectFailure) {
    startCluster(
        7,
        createSettings()
            .withLinks(LinkModel.createUniform(Duration.ofMillis(280), Duration.ofMillis(300))));
    SimulatedClient vanishing = addClient();
    SimulatedClient client = addClient();
    TransactionId id = vanishing.createTransactionId();
    ByteString orphanId = ByteString.copyFrom(id.toByteArray());
    // Nobody counts the accepts of the orphan, so its outcome needs both phases of a recovery.
    dropMessages(
        matchMessage(
            message ->
                Stream.of(message.getRegisterReply(), message.getRegisterCopy())
                    .anyMatch(
                        reply ->
                            reply.getKind() == RegisterReply.Kind.ACCEPTED
                                && reply.getBallot() == 0
                                && reply.getTransactionId().equals(orphanId))));
    startCommit(vanishing, id, createBlindPut("9"));
    awaitMessage(BALLOT_ZERO);
    vanishing.crashAfterTask();
    injectFailure.accept(findNode(awaitMessage(PREPARE.and(FROM_NODE)).sender()));
    return startCommit(client, createBlindPut("8")).awaitResult();
  }
}
