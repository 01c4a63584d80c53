package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Shards;
import org.quorate.protocol.VersionFloors;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveReply.Result;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.SimulatedHost;

/** A shard that a revival has created empty takes no record before its import. */
class EmptyShardScenarioTest extends MemberScenario {
  private SimulatedClient operator;

  @BeforeEach
  void createEmptyShard() {
    startCluster(12, createSettings().withoutInvariantChecks());
    runSeconds(15);
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    runSeconds(15);
    operator = cluster.addClient();
    RevivalPlan plan =
        Iterables.getOnlyElement(RevivalPlan.createPlans(operator.getNetworkStatus()));
    assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    cluster.waitUntilSettled();
  }

  @Test
  void itsOwnersStillDelegateForOtherShards() {
    long closedShard = getRoute().getShard();
    String key =
        IntStream.range(0, 100)
            .mapToObj(index -> "inbox/" + index)
            .filter(
                name ->
                    !Shards.containsPosition(
                        closedShard, Keys.computePosition(Keys.encodeKey(name))))
            .findFirst()
            .orElseThrow();

    assertCommitted(
        startCommit(
            cluster.addClient(createMember("ada")),
            TransactionRequest.newBuilder().append(key, "a").build()));
  }

  /** An import would otherwise add the new floor to the old one, far ahead of the clock. */
  @Test
  void secondEmptyShardListsFloorOfFirst() {
    long firstFloor = getFloor();
    cluster.addNodes(7);
    cluster.waitUntilSettled();
    cluster.getOwners(KEY).forEach(SimulatedNode::crash);
    runSeconds(15);

    for (RevivalPlan plan :
        RevivalPlan.createPlans(operator.getNetworkStatus(), /* createsEmpty= */ true)) {
      assertThat(operator.startRevival(plan).awaitResult()).isEqualTo(Result.DONE);
    }

    assertThat(VersionFloors.raiseVersion(firstFloor + 7, getRoute())).isEqualTo(getFloor() + 7);
  }

  /** A delegation that began in another shard may still run when its node becomes an owner. */
  @Test
  void refusesLockRequestOfItsOwnOwner() {
    SimulatedHost owner = cluster.getOwners(KEY).get(0).getHost();
    List<Envelope> votes = watchMessages(Messages.VOTES);
    Message.Builder request =
        Message.newBuilder()
            .setLockRequest(
                LockRequest.newBuilder()
                    .setTransactionId(
                        ByteString.copyFrom(operator.createTransactionId().toByteArray()))
                    .setAttemptId(1)
                    .setPriority(1)
                    .setTimestamp(1)
                    .addEntries(LockRequest.Entry.newBuilder().setKey(Keys.encodeKey(KEY))));

    owner.getEndpoint().send(owner.getPeer(), request.build());
    runSeconds(1);
    assertThat(votes).isEmpty();

    owner.getEndpoint().send(owner.getPeer(), request.setIsImport(true).build());
    runSeconds(1);
    assertThat(votes).isNotEmpty();
  }
}
