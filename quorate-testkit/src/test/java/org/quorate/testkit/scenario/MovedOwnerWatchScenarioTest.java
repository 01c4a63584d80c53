package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An idle client's watch after a long outage of its shard. */
class MovedOwnerWatchScenarioTest extends Scenario {
  @Test
  void watchFindsOwnerThatReturnsAtNewAddress() {
    startCluster(3);
    List<String> values = new ArrayList<>();
    addClient()
        .startWatch(
            List.of(KEY), records -> values.add(requireNonNull(records.get(KEY)).getString()));
    runSeconds(5);
    nodeB.crash();
    nodeC.crash();
    runSeconds(1_800);
    nodeB.changeAddress();
    nodeB.start();
    runSeconds(15);

    writeRecords(Map.of(KEY, "9"));
    runSeconds(20);

    assertThat(values).contains("9");
  }
}
