package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.node.QuorateNode;
import org.quorate.protocol.wire.Message;

/** A gateway whose wall clock differs from the network time by an hour. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeadlineClockTest {
  private static final long SKEW_MILLIS = 60_000;

  @Test
  void gatewayWithSlowClockRefusesRequestAfterItsDeadline(@TempDir Path directory)
      throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = startGateway(node, /* networkLeadMillis= */ SKEW_MILLIS)) {
      String id = gateway.sendRequest("POST", "/v1/ids", "").getField("/id");
      long deadlineMillis = System.currentTimeMillis() + SKEW_MILLIS / 2;

      TestGateway.Reply reply =
          gateway.sendTransaction(
              "PUT",
              "/v1/transactions/" + id + "?deadline_ms=" + deadlineMillis,
              "{'put':{'drill':'ada'}}");

      assertThat(reply.status()).as(reply.body()).isEqualTo(408);
    }
  }

  @Test
  void gatewayWithFastClockReportsNetworkTime(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway gateway = startGateway(node, /* networkLeadMillis= */ -SKEW_MILLIS)) {
      long clockMillis =
          gateway
              .getUri("/v1/time")
              .toURL()
              .openConnection()
              .getHeaderFieldLong("Quorate-Clock-Ms", 0);

      assertThat(System.currentTimeMillis() - clockMillis)
          .isBetween(SKEW_MILLIS / 2, 2 * SKEW_MILLIS);
    }
  }

  private static TestGateway startGateway(QuorateNode node, long networkLeadMillis)
      throws IOException {
    return new TestGateway(
        MessageFilter.connectClient(
            node.getInvite(), message -> shiftTime(message, networkLeadMillis)));
  }

  /** Drops the other messages, which may report the unchanged time. */
  private static Optional<Message> shiftTime(Message message, long shiftMillis) {
    if (!message.hasRouteUpdate()) {
      return Optional.empty();
    }
    long networkMillis = System.currentTimeMillis() + shiftMillis;
    return Optional.of(
        message.toBuilder()
            .setRouteUpdate(
                message.getRouteUpdate().toBuilder().setNetworkTimeMillis(networkMillis))
            .build());
  }
}
