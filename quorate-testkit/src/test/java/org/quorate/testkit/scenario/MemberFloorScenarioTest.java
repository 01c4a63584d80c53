package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PinRequest;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.network.Envelope;

/** A member's floor covers keys outside its rights, so owners accept only a past timestamp. */
class MemberFloorScenarioTest extends MemberScenario {
  @ParameterizedTest
  @CsvSource({"FLOOR,1000,3", "FLOOR,100,0", "FLOOR,-1000,0", "MARK,1000,0"})
  void ownersAcceptOnlyFloorInThePast(PinRequest.Step step, long ageMillis, int replyCount) {
    startCluster(3);
    DishonestClient eve =
        new DishonestClient(cluster, createMember("eve", "read:" + KEY), List.of());
    List<Envelope> replies = watchMessages(Messages.matchMessage(Message::hasPinReply));

    eve.sendMessage(
        Message.newBuilder()
            .setPinRequest(
                PinRequest.newBuilder()
                    .setStep(step)
                    .setRange(Shards.ROOT)
                    .setEpoch(getRoute().getEpoch())
                    .setTimestamp(eve.getTimestamp() - ageMillis * 1_000)));
    runSeconds(2);

    assertThat(replies).hasSize(replyCount);
  }
}
