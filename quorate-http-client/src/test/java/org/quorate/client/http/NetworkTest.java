package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.CallerClients;
import org.quorate.client.Submission;
import org.quorate.client.TimingRecorder;

/** Gives each test a new network. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class NetworkTest {
  @TempDir Path directory;
  TestNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new TestNetwork(directory.resolve("node"));
  }

  @AfterEach
  void stopNetwork() throws Exception {
    network.close();
  }

  String readValue(String key) {
    return network.operator.getRecord(key).getString();
  }

  void putValue(String key, String value) {
    commitRequest(TransactionRequest.newBuilder().put(key, value).build());
  }

  /** Commits as another process would, so that no running function counts it as a nested call. */
  void commitRequest(TransactionRequest request) {
    CallerClients.ExecutionResult execution =
        CallerClients.commitExecution(
            network.operator,
            network.operator.createTransactionId(),
            /* callTag= */ 0,
            new Submission.Request(request),
            /* isFromFunction= */ false,
            new TimingRecorder());
    assertThat(execution.result().isCommitted()).isTrue();
  }

  static TransactionResult.Refused assertRefused(
      TransactionResult result, RefusalReason expectedReason) {
    assertThat(result)
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(expectedReason));
    return (TransactionResult.Refused) result;
  }
}
