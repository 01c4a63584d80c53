package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.TransactionResult;
import org.quorate.testkit.simulation.SimulatedClient;

/** The import of an export whose timestamp is an hour ahead of the network time. */
class FutureExportScenarioTest extends Scenario {
  @Test
  @ExpectedToFail(value = "future-export-expires-new-id", withExceptions = AssertionError.class)
  void firstCallOfIdleClientIsNotExpiredAfterImport() {
    startCluster(3);
    SimulatedClient idleClient = addClient();
    SimulatedClient importer = addClient();
    long exportMillis =
        getCreationMillis(importer.createTransactionId()) + Duration.ofHours(1).toMillis();
    AtomicBoolean isMarked = new AtomicBoolean();
    importer.execute(
        () ->
            importer
                .getSession()
                .getCoordinator()
                .markRestored(exportMillis * 1_000, 20_000, isMarked::set));
    waitUntil(isMarked::get);
    runSeconds(15);

    assertThat(startCommit(idleClient, createBlindPut("9")).awaitResult())
        .isNotInstanceOf(TransactionResult.Expired.class);
  }
}
