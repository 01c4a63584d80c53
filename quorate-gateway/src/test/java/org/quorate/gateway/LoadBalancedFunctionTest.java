package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.node.QuorateNode;

/** A load balancer sends a function's locked read and its commit to different gateways. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadBalancedFunctionTest {
  @Test
  void commitDoesNotWaitForLocksOfItsOwnId(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway first = new TestGateway(node.getInvite());
        TestGateway second = new TestGateway(node.getInvite())) {
      first.client.getRecord("ready");
      second.client.getRecord("ready");
      String id = first.sendRequest("POST", "/v1/ids", "").getField("/id");
      TestGateway.Reply read =
          first.sendGet("/v1/snapshot?key=drill&hold_ms=10000&call_tag=1&transaction=" + id);
      assertThat(read.status()).as(read.body()).isEqualTo(200);

      String query = "?function=true&call_tag=1&lock_holder=" + read.getField("/lock_holder");
      String target = "/v1/transactions/" + id;
      String body = "{'expect':{'drill':0},'put':{'drill':'ada'}}";

      assertThat(
              List.of(
                  second.sendTransaction("PUT", target + query, body),
                  second.sendRequest("POST", target + "/resolve" + query, ""),
                  second.sendGet(
                      "/v1/snapshot"
                          + query.replace("function=true", "key=drill&transaction=" + id))))
          .map(TestGateway.Reply::status)
          .containsOnly(421);
      assertThat(first.sendTransaction("PUT", target + query, body).getField("/outcome"))
          .isEqualTo("committed");
    }
  }
}
