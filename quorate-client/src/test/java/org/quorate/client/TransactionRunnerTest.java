package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;

class TransactionRunnerTest {
  /** A fallback call throws from its first step, which runs inside the function's first read. */
  @Test
  void throwsExceptionOfFirstStepAndAsksForNoResult() {
    RuntimeException rejection = new IllegalArgumentException("the nodes reject this client");
    ClientTransport.FunctionCall steps =
        createStub(
            ClientTransport.FunctionCall.class,
            Map.of(
                "awaitExecution",
                () -> {
                  throw rejection;
                }));
    ClientTransport transport =
        createStub(
            ClientTransport.class,
            Map.of(
                "canRead", () -> true,
                "getNetworkId", () -> "network",
                "createCallTag", () -> 1,
                "startFunction", () -> steps));
    TransactionRunner runner =
        new TransactionRunner(
            transport,
            transaction -> transaction.get("drill"),
            /* timeoutMillis= */ 1_000,
            /* hasGivenId= */ false,
            new TimingRecorder(),
            (keys, remainingMillis) -> TransactionId.parse("01b8dac6-a5f3-855b-8428-ad8af9be20a3"));

    assertThatThrownBy(runner::runTransaction).isSameAs(rejection);
  }

  private static <T> T createStub(Class<T> type, Map<String, Supplier<Object>> resultsByMethod) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          if (!resultsByMethod.containsKey(method.getName())) {
            throw new UnsupportedOperationException(method.getName());
          }
          return resultsByMethod.get(method.getName()).get();
        });
  }
}
