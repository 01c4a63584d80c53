package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.node.QuorateNode;
import org.quorate.testing.KnownBugError;

/** A load balancer sends a function's locked read and its commit to different gateways. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoadBalancedFunctionTest {
  @Test
  @ExpectedToFail(
      value = "load-balanced-function-blocks-itself",
      withExceptions = KnownBugError.class)
  void commitDoesNotWaitForLocksOfItsOwnId(@TempDir Path directory) throws Exception {
    try (QuorateNode node = TestGateway.startNode(directory);
        TestGateway first = new TestGateway(node.getInvite());
        TestGateway second = new TestGateway(node.getInvite())) {
      first.client.getRecord("ready");
      second.client.getRecord("ready");
      String id = first.sendRequest("POST", "/v1/ids", "").getField("/id");
      Stopwatch stopwatch = Stopwatch.createStarted();
      TestGateway.Reply read =
          first.sendGet("/v1/snapshot?key=drill&hold_ms=10000&call_tag=1&transaction=" + id);
      assertThat(read.status()).as(read.body()).isEqualTo(200);

      TestGateway.Reply commit =
          second.sendTransaction(
              "PUT",
              "/v1/transactions/" + id + "?function=true&call_tag=1&timeout_ms=3000",
              "{'expect':{'drill':0},'put':{'drill':'ada'}}");

      assumeTrue(stopwatch.elapsed().toSeconds() < 9, "the hold of 10 s has not expired");
      KnownBugError.throwIf(commit.status() == 504);
      assertThat(commit.getField("/outcome")).isEqualTo("committed");
    }
  }
}
