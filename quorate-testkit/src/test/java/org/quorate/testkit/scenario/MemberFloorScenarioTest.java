package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.FloorCheck;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.network.Envelope;

/** The floor concerns keys outside a member's rights, so its owners keep it in the past. */
class MemberFloorScenarioTest extends MemberScenario {
  @Test
  void ownersKeepFloorBehindNetworkTime() {
    startCluster(3);
    DishonestClient eve =
        new DishonestClient(cluster, createMember("eve", "read:" + KEY), List.of());
    List<Envelope> replies = watchMessages(Messages.READ_REPLY.and(Messages.TO_NODE.negate()));

    eve.sendMessage(
        Message.newBuilder()
            .setReadRequest(
                ReadRequest.newBuilder()
                    .setTimestamp(eve.getTimestamp() + 10_000_000)
                    .addEntries(
                        ReadRequest.Entry.newBuilder()
                            .setKey(Keys.FLOOR_KEYS.get(0))
                            .setEpoch(getRoute().getEpoch()))));
    runSeconds(1);

    long maxFloor = eve.getTimestamp() - FloorCheck.LAG_MILLIS * 1_000;
    assertThat(replies)
        .hasSize(3)
        .allMatch(
            reply -> reply.message().getReadReply().getEntries(0).getLatestTimestamp() < maxFloor);
  }
}
