package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.testkit.simulation.SimulatedClient;

/** No version overflows. */
class VersionLimitScenarioTest extends Scenario {
  private static final String OTHER_KEY = "stock/saw";

  @Test
  void commitsReachHighestImportedVersion() {
    startCluster(3);
    Write delete = new Write.Delete(Limits.MAX_IMPORTED_VERSION - 1);
    assertCommitted(startCommit(TransactionRequest.newBuilder().write(KEY, delete).build()));

    assertCommitted(startCommit(createBuilder().put(KEY, "9").build()));

    verifyRecords(
        Map.of(KEY, createValue(Limits.MAX_IMPORTED_VERSION, "9"), OTHER_KEY, createValue(1, "1")));
  }

  /** Release 0.1.0 accepted any minimum version, so its stores may hold this one. */
  @Test
  void refusesWholeTransactionOnRecordAtHighestVersion() {
    startCluster(3, createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    PeerContext context = client.getSession().getContext();
    Record record =
        NodeState.getStoredRecord(nodeA, KEY).toBuilder()
            .setKey(ByteString.copyFromUtf8(KEY))
            .setVersion(Long.MAX_VALUE)
            .build();
    Message.Builder repair = Message.newBuilder().setRepair(Repair.newBuilder().addRecords(record));
    client.execute(
        () ->
            context
                .routes()
                .findOwners(record.getKey())
                .forEach(owner -> context.send(owner, repair)));
    waitUntil(() -> NodeState.getStoredRecord(nodeA, KEY).getVersion() == Long.MAX_VALUE);

    for (TransactionRequest.Builder request :
        List.of(
            createBuilder().put(KEY, "9"),
            createBuilder().expect(KEY, Long.MAX_VALUE),
            createBuilder().add(KEY, 1, 0, 100),
            createBuilder().append(KEY, "0"))) {
      assertRefused(startCommit(client, request.build()), RefusalReason.GUARD);
    }

    assertThat(client.readSnapshot(List.of(KEY, OTHER_KEY)))
        .isEqualTo(
            Map.of(KEY, createValue(Long.MAX_VALUE, "10"), OTHER_KEY, new VersionedValue(0, null)));
  }

  private static TransactionRequest.Builder createBuilder() {
    return TransactionRequest.newBuilder().put(OTHER_KEY, "1");
  }
}
