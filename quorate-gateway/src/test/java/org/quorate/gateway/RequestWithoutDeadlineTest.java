package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.TransactionId;
import org.quorate.gateway.TestGateway.Reply;
import org.quorate.node.QuorateNode;

/** A {@code PUT} without {@code deadline_ms}, whose ID was created 30 s ago. */
@Timeout(120)
class RequestWithoutDeadlineTest {
  private static final String BOOKING = "{'append': {'ledger': 'x'}}";

  private QuorateNode node;
  private TestGateway gateway;
  private String target;

  @BeforeEach
  void startGateway(@TempDir Path directory) throws IOException {
    node = TestGateway.startNode(directory);
    gateway = new TestGateway(node.getInvite());
    gateway.client.getRecord("ready");
    target =
        "/v1/transactions/"
            + TransactionId.create(System.currentTimeMillis() - 30_000, new Random(1));
  }

  @AfterEach
  void stopGateway() {
    gateway.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?function=true"})
  void abortsUnusedId(String query) throws Exception {
    Reply reply = gateway.sendTransaction("PUT", target + query, BOOKING);

    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.getField("/reason")).isEqualTo("aborted");
    assertThat(reply.getField("/detail")).contains("deadline_ms");
    assertThat(sendWithDeadline().status()).isEqualTo(409);
    assertThat(gateway.client.getRecord("ledger").isPresent()).isFalse();
  }

  @Test
  void reportsEarlierCommitAndReusedId() throws Exception {
    assertThat(sendWithDeadline().status()).isEqualTo(200);

    assertThat(gateway.sendTransaction("PUT", target, BOOKING).getField("/by_earlier_call"))
        .isEqualTo("true");
    assertThat(gateway.sendTransaction("PUT", target, "{'put': {'a': 'x'}}").getField("/error"))
        .isEqualTo("id_reused");
    assertThat(gateway.client.getRecord("ledger").getString()).isEqualTo("x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&deadline_ms=9000000000000"})
  void isUnknownIfNoNodeTellsTime(String query) throws Exception {
    gateway.close();
    node.close();
    gateway = new TestGateway(node.getInvite());

    assertThat(gateway.sendTransaction("PUT", target + "?timeout_ms=500" + query, BOOKING).status())
        .isEqualTo(504);
  }

  private Reply sendWithDeadline() throws Exception {
    return gateway.sendTransaction(
        "PUT", target + "?deadline_ms=" + (System.currentTimeMillis() + 60_000), BOOKING);
  }
}
