package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.ELECTION;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Keys;
import org.quorate.testkit.simulation.SimulatedNode;

/** A position does not identify a key. */
class PositionCollisionScenarioTest extends Scenario {
  static final String FIRST_KEY = "kjcjgfkahcpkelpc";
  static final String SECOND_KEY = "aaallcandgnlcped";

  @Test
  void keysSharePosition() {
    assertThat(Keys.computePosition(Keys.encodeKey(FIRST_KEY)))
        .isEqualTo(Keys.computePosition(Keys.encodeKey(SECOND_KEY)));
  }

  @Test
  void sendsNoNoticeOfCommitOnOtherKeyWithSamePosition() {
    startCluster(3);
    addClient().startWatch(List.of(FIRST_KEY), records -> {});
    runSeconds(1);

    writeRecords(Map.of(SECOND_KEY, "other"));
    runSeconds(1);
    assertThat(cluster.sumCounters()).doesNotContainKey("watch_notices");
    writeRecords(Map.of(FIRST_KEY, "watched"));
    runSeconds(1);

    assertThat(cluster.sumCounters()).containsKey("watch_notices");
  }

  /** Only the merge of a resumption can bring the record to C. */
  @Test
  void mergesRecordThatSharesItsPositionWithHigherVersion() {
    startCluster(3);
    // A source sends a shard of one leaf whole, without a comparison of versions.
    writeRecords(Map.of(SECOND_KEY, "first", "photo", "p".repeat(20_000)));
    writeRecords(Map.of(SECOND_KEY, "second"));
    dropMessages(ELECTION);
    dropMessages(
        Messages.matchMessage(
            message -> message.hasRangeRequest() && !message.getRangeRequest().getIsRecovery()));
    nodeC.crash();
    writeRecords(Map.of(FIRST_KEY, "missed"));

    cluster.getNodes().forEach(SimulatedNode::restart);

    waitUntil(() -> NodeState.getStoredRecord(nodeC, FIRST_KEY).getVersion() == 1);
    verifyRecords(
        Map.of(FIRST_KEY, createValue(1, "missed"), SECOND_KEY, createValue(2, "second")));
  }
}
