package org.quorate.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.api.Limits;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;

class FunctionExecutionTest {
  private static final VersionedValue STORED = new VersionedValue(3, "50".getBytes(UTF_8));

  private final List<List<String>> reads = new ArrayList<>();
  private final List<List<String>> declarations = new ArrayList<>();
  private boolean isDiscarded;
  private final FunctionExecution execution =
      new FunctionExecution(
          new FunctionExecution.Reader() {
            private long nowMillis;

            @Override
            public Map<String, VersionedValue> readRecords(
                List<String> keys, List<String> declaredKeys, Map<String, Long> credits) {
              declarations.add(declaredKeys);
              reads.add(keys);
              return isDiscarded ? null : Maps.toMap(keys, key -> STORED);
            }

            @Override
            public boolean canRead(String key) {
              return !key.equals("unreadable");
            }

            @Override
            public Instant readNetworkTime() {
              return Instant.ofEpochMilli(++nowMillis);
            }
          });

  @Test
  void readsNetworkTimeOnce() {
    execution.getNetworkTime();

    assertThat(execution.getNetworkTime()).isEqualTo(Instant.ofEpochMilli(1));
  }

  @Test
  void readsEachKeyOnce() {
    execution.getAll("a", "b", "a");
    execution.get("a");

    assertThat(execution.getAll("c", "b").keySet()).containsExactly("c", "b");
    assertThat(reads).containsExactly(List.of("a", "b"), List.of("c"));
  }

  @Test
  void passesDeclaredAndWrittenKeysToNextRead() {
    execution.declareWrites("a");
    execution.add("b", 1, 0, 9);
    assertThat(reads).isEmpty();

    execution.get("c");

    assertThat(reads).containsExactly(List.of("c"));
    assertThat(declarations).containsExactly(List.of("a", "b"));
  }

  @Test
  void readsOwnWritesWithStoredVersion() {
    execution.put("put", "new");
    execution.delete("deleted");
    execution.add("added", -20, 0, 100);
    execution.append("appended", "!".getBytes(UTF_8));

    assertThat(execution.get("put")).isEqualTo(new VersionedValue(3, "new".getBytes(UTF_8)));
    assertThat(execution.get("deleted")).isEqualTo(new VersionedValue(3, null));
    assertThat(execution.get("added", Codec.LONG)).isEqualTo(30);
    assertThat(execution.get("appended", Codec.STRING)).isEqualTo("50!");
  }

  @Test
  void leavesSingleGuardedUpdateUnread() {
    TransactionRequest request =
        execution.runFunction(transaction -> transaction.add("a", 1, 0, 9));

    assertThat(request.getWrites()).isEqualTo(Map.of("a", new Write.Add(1, 0, 9)));
    assertThat(reads).isEmpty();
  }

  @Test
  void foldsSeveralWritesOfOneKey() {
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              transaction.add("a", -20, 0, 100);
              transaction.add("a", -20, 0, 100);
              transaction.delete("b");
              transaction.add("b", 7, 0, 100);
              transaction.put("c", "text");
              transaction.delete("c");
              transaction.append("d", "x");
              transaction.append("d", "y");
            });

    assertThat(request.getWrites())
        .isEqualTo(
            Map.of(
                "a",
                new Write.Add(-40, 0, 80),
                "b",
                createPut("7"),
                "c",
                new Write.Delete(0),
                "d",
                new Write.Append("xy".getBytes(UTF_8))));
    assertThat(reads).isEmpty();
  }

  /** A bound would reveal the number to a member that may not read it. */
  @Test
  void combinedAddKeepsOverflowGuardOfFirstAddIfKeyIsReadable() {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              for (String key : List.of("rising", "unreadable")) {
                transaction.add(key, 10, min, max);
                transaction.add(key, -3, min, max);
              }
              transaction.add("falling", -10, min, max);
              transaction.add("falling", 3, min, max);
              transaction.add("monotonic", 10, min, max);
              transaction.add("monotonic", 3, min, max);
            });

    assertThat(request.getWrites())
        .isEqualTo(
            Map.of(
                "rising", new Write.Add(7, min, max - 3),
                "unreadable", new Write.Add(7, min, max),
                "falling", new Write.Add(-7, min + 3, max),
                "monotonic", new Write.Add(13, min, max)));
  }

  @Test
  void combinesAddsOfAlternatingSigns() {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              for (long delta : List.of(-5L, 3L, -4L)) {
                transaction.add("falling", delta, min, max);
                transaction.add("rising", -delta, min, max);
              }
            });

    assertThat(request.getWrites())
        .isEqualTo(
            Map.of("falling", new Write.Add(-6, min, max), "rising", new Write.Add(6, min, max)));
  }

  @Test
  void readsRecordIfSumOfDeltasOverflows() {
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              transaction.add("a", Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE);
              transaction.add("a", -1, Long.MIN_VALUE, Long.MAX_VALUE);
            });

    assertThat(request.getWrites())
        .isEqualTo(Map.of("a", createPut(Long.toString(Long.MIN_VALUE + 49))));
  }

  @Test
  void keepsGuardOfOverwrittenUpdate() {
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              transaction.add("a", -51, 0, 100);
              transaction.put("a", "0");
            });

    assertThat(request).isNull();
    assertThat(execution.findRefusal(TransactionId.create(1, new Random(1))).detail())
        .contains("\"a\"", "50", "-51");
  }

  @Test
  void commitsNothingWhenFunctionSwallowsDiscardedRead() {
    isDiscarded = true;
    TransactionRequest request =
        execution.runFunction(
            transaction -> {
              transaction.put("a", "1");
              assertThatRuntimeException().isThrownBy(() -> transaction.get("b"));
            });

    assertThat(request).isNull();
  }

  @Test
  void countsReadsAndWritesTowardRecordLimit() {
    execution.get("read");
    for (int index = 1; index < Limits.MAX_RECORD_COUNT; index++) {
      execution.delete("key" + index);
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> execution.put("extra", ""))
        .withMessageContaining("65 records; the limit is 64");
  }

  @Test
  void rejectsUseAfterFunctionReturned() {
    execution.runFunction(transaction -> {});

    assertThatIllegalStateException().isThrownBy(() -> execution.put("a", "1"));
  }

  private static Write createPut(String value) {
    return new Write.Put(value.getBytes(UTF_8), 0);
  }
}
