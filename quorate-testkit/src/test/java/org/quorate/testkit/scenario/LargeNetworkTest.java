package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;

/** Networks in which a node knows the routes of only a few shards. */
@Tag("slow")
class LargeNetworkTest {
  @Test
  void overdueLocksEndWithoutTheRouteOfTheirDecisionShard() {
    SimulatedCluster cluster = SimulatedCluster.startNodes(/* nodeCount= */ 150, /* seed= */ 1);
    SimulatedClient client = cluster.addClient();
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    List<String> keys = IntStream.range(0, 32).mapToObj(index -> "key/" + index).toList();
    keys.forEach(key -> request.put(key, "value"));
    TransactionId id = client.createTransactionIdForKeys(keys);
    client.readSnapshot(keys);
    // Nodes learn no route, and no outcome that they have not asked for.
    cluster.dropMessages(
        envelope -> {
          Message message = envelope.message();
          return !envelope.recipient().equals(client.getHost())
              && (message.hasRouteUpdate()
                  || message.getFindPeersReply().hasRoute()
                  || (message.hasOutcomeAnnouncement() && message.getRequestId() == 0));
        });

    TransactionResult result = client.startCommit(id, request.build()).awaitResult();
    assertThat(result).isInstanceOf(TransactionResult.Committed.class);
    assertThat(cluster.countLocks()).isPositive();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.countLocks()).isZero();
  }
}
