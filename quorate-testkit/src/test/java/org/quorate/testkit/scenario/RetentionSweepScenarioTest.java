package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchMessage;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.ShardMap;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;

/** The first shard proves the second watermark for all shards (R10). */
class RetentionSweepScenarioTest extends Scenario {
  private static final int NODE_COUNT = 15;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2, 0.7, 0.99})
  void noShardDeletesWhileOneHasNotAnswered(double keySpaceFraction) {
    startCluster(NODE_COUNT, createExpiringSettings());
    long position = (long) (keySpaceFraction * Shards.POSITION_LIMIT);
    dropMessages(matchMessage(message -> isSettlementReplyOf(message, position)));
    TransactionId id = addClient().createTransactionId();

    cluster.runFor(RETENTION.multipliedBy(2));
    assertThat(listConfigurations())
        .allMatch(shard -> shard.getLockWatermarkMillis() > getCreationMillis(id))
        .noneMatch(hasDeleted(id));

    removeNetworkFaults();
    cluster.runFor(RETENTION);
    assertThat(listConfigurations()).allMatch(hasDeleted(id));
  }

  @Test
  void onlyFirstShardAsksTheOthers() {
    startCluster(NODE_COUNT, createExpiringSettings());
    List<Envelope> requests =
        watchMessages(matchMessage(message -> message.getSettlementRequest().getPosition() > 0));

    awaitDeletion(addClient().createTransactionId());

    SimulatedNode sweeper = findNode(requests.get(0).sender());
    assertThat(sweeper.getStatus().getRolesList())
        .anyMatch(role -> Shards.getStart(role.getConfiguration().getRoute().getShard()) == 0);
    assertThat(requests).allMatch(request -> request.sender().equals(sweeper.getHost()));
  }

  private static boolean isSettlementReplyOf(Message message, long position) {
    return message.hasSettlementReply()
        && Shards.containsPosition(message.getSettlementReply().getShard(), position);
  }

  private static Predicate<Configuration> hasDeleted(TransactionId id) {
    return shard -> shard.getDeleteWatermarkMillis() > getCreationMillis(id);
  }

  private List<Configuration> listConfigurations() {
    return cluster.getShardMap().getEntries().stream().map(ShardMap.Entry::configuration).toList();
  }
}
