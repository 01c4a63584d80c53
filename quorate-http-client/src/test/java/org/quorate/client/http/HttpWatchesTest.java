package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;

class HttpWatchesTest {
  /** In a restored network, a key that was never written reads as absent with the shard's floor. */
  @Test
  void withholdsAbsentRecordWithVersionFloorAfterOwnCreation() {
    HttpWatches watches = new HttpWatches();
    HttpWatches.Floor floor = watches.addWatch(List.of("drill"));

    watches.observeCommit(
        TransactionRequest.newBuilder().expect("drill", 0).put("drill", "ada").build());

    assertThat(floor.permitsRecords(Map.of("drill", new VersionedValue(1_000, null)))).isFalse();
  }
}
