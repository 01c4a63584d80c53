package org.quorate.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.api.Invite;
import org.quorate.testkit.bench.BenchmarkSettings;
import org.quorate.testkit.bench.SimulatedTestbed;
import org.quorate.testkit.history.HistoryRecorder;
import org.quorate.testkit.profile.Profile;
import org.quorate.testkit.profile.Profiles;

class BulkLoaderTest {
  @Test
  void rejectsReusedRunIdWithoutRetrying() throws IOException {
    Profile profile = Profiles.loadProfile("standard").applyScale(0.0001);
    var settings = new BenchmarkSettings("standard", profile, false, 1, "a", 0, 1_000);
    var testbed = new SimulatedTestbed(settings, Invite.DEFAULT_GENESIS, false);
    var recorder = new HistoryRecorder(testbed::getMicros, operation -> {});
    var workload = new Workload(profile, new Dataset(profile, false, "a"), recorder, /* seed= */ 1);
    var generator =
        new LoadGenerator(workload, testbed.getClientHosts().get(0), Share.ALL, new Random(1));
    testbed.waitUntilReady();
    testbed.waitForResult(generator.loadRecords(2));
    long startMicros = testbed.getMicros();

    CompletableFuture<Void> secondLoad = generator.loadRecords(2);

    assertThatThrownBy(() -> testbed.waitForResult(secondLoad))
        .hasMessageContaining("already exists: a run ID can be used only once on a network");
    assertThat(workload.getElapsedMillis(startMicros)).as("simulated time").isLessThan(5_000);
  }
}
