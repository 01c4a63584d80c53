package org.quorate.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;

class RequestFingerprintTest {
  @Test
  void ignoresOrderOfKeys() {
    assertThat(computeFingerprint(TransactionRequest.newBuilder().put("a", "1").delete("b")))
        .isEqualTo(computeFingerprint(TransactionRequest.newBuilder().delete("b").put("a", "1")));
  }

  @Test
  void distinguishesSimilarRequests() {
    Stream<TransactionRequest.Builder> requests =
        Stream.of(
            TransactionRequest.newBuilder().put("a", "bc"),
            TransactionRequest.newBuilder().put("ab", "c"),
            TransactionRequest.newBuilder().append("a", "bc"),
            TransactionRequest.newBuilder().put("a", "bc").expect("a", 0),
            TransactionRequest.newBuilder().put("a", "bc").expect("a", 1),
            TransactionRequest.newBuilder().put("a", ""),
            TransactionRequest.newBuilder().delete("a"),
            TransactionRequest.newBuilder().add("a", 1, 0, 9),
            TransactionRequest.newBuilder().add("a", 1, 1, 9));

    assertThat(requests.map(RequestFingerprintTest::computeFingerprint))
        .doesNotHaveDuplicates()
        .doesNotContain(0L);
  }

  private static long computeFingerprint(TransactionRequest.Builder request) {
    return RequestFingerprint.computeFingerprint(request.build());
  }
}
