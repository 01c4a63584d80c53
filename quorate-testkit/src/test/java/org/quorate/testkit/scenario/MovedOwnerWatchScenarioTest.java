package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.testing.KnownBugError;

/** An idle client's watch after a long outage of its shard. */
class MovedOwnerWatchScenarioTest extends Scenario {
  @Test
  @ExpectedToFail(value = "watch-misses-owner-at-new-address", withExceptions = KnownBugError.class)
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
    boolean isLate = !values.contains("9");

    cluster.waitUntil(() -> values.contains("9"), Duration.ofHours(1));
    KnownBugError.throwIf(isLate);
  }
}
