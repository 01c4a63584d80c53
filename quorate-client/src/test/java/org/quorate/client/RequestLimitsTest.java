package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.HashedKeys;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;

/** Which requests and functions the client rejects before it commits. */
class RequestLimitsTest {
  private static final String KEY = "deposit";
  private static final String HASHED_KEY = HashedKeys.hashKey(KEY);

  private final FunctionExecution execution =
      new FunctionExecution(
          new FunctionExecution.Reader() {
            @Override
            public boolean canRead(String key) {
              return true;
            }

            @Override
            public Map<String, VersionedValue> readRecords(
                List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
              return Maps.toMap(keys, key -> new VersionedValue(1, new byte[140_000]));
            }

            @Override
            public Instant readNetworkTime() {
              return Instant.EPOCH;
            }
          });

  @Test
  void rejectsRequestWithBothNamesOfOneRecord() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> TransactionRequest.newBuilder().expect(HASHED_KEY, 2).add(KEY, 1, 0, 9).build())
        .withMessageContainingAll(KEY, "hashed key");
    assertThat(TransactionRequest.newBuilder().delete(HASHED_KEY).delete("other").build())
        .extracting(request -> request.getWrites().size())
        .isEqualTo(2);
  }

  @Test
  void rejectsFunctionWithBothNamesOfOneRecord() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                execution.runFunction(
                    transaction -> {
                      transaction.get(HASHED_KEY);
                      transaction.add(KEY, 1, 0, 9);
                    }))
        .withMessageContainingAll(KEY, "hashed key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedAppendsCountOnlyTheirSuffixes(boolean readsLedgers) {
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              for (int index = 0; index < 8; index++) {
                String key = "ledger/" + index;
                transaction.append(key, new byte[] {1});
                if (readsLedgers) {
                  transaction.get(key);
                }
                transaction.append(key, new byte[] {2});
              }
            });

    assertThat(request.getWrites().values())
        .hasSize(8)
        .allSatisfy(write -> assertThat(((Write.Append) write).suffix()).containsExactly(1, 2));
  }
}
