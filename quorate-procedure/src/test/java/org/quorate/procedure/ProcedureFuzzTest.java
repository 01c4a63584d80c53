package org.quorate.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureStep;

/**
 * Replays the seeds in a normal build, and fuzzes when {@code JAZZER_FUZZ=1} is set. An exception
 * in an execution would restart the delegate.
 */
@Tag("slow")
class ProcedureFuzzTest {
  private static final String LISTING = "{\"price\": 20, \"lender\": \"bob\", \"a\": [1.5, null]}";

  private static final Procedure BOOK =
      new CelProcedureCompiler().compileProcedure(ProcedureExecutionTest.BOOK.getBytes(UTF_8));

  static Stream<byte[]> createSources() {
    return Stream.of(
            ProcedureExecutionTest.BOOK,
            "{\"name\":\"p\",\"parameters\":{\"n\":{\"type\":\"integer\",\"min\":0,\"max\":9}}}",
            "{\"name\":\"p\",\"writes\":[{\"delete\":\"id\",\"when\":\"now % 2 == 0\"}]}",
            "T\u007f",
            "{\"\\u001b[2J\":1}")
        .map(seed -> seed.getBytes(UTF_8));
  }

  static Stream<String> createExpressions() {
    return Stream.of(
        "{'a': r.a[0], 'b': [r, hashText(id) % 16, b'x', 1u, type(r)]}",
        "has(r.price) ? string(r.price / 0) : r['lender'] + \"\\U0001f527\"",
        "dyn(timestamp(now).getHours('Europe/Berlin') in [1, 2] || duration('1h') > dyn(1))",
        "dyn(google.protobuf.Value{number_value: 1.0})",
        "string(bytes(subject)) + string(double('1e999'))");
  }

  static Stream<byte[]> createRecords() {
    return Stream.of(LISTING, "{\"price\": \"-1\", \"lender\": \"\\ud800\"}", "[".repeat(99))
        .map(seed -> seed.getBytes(UTF_8));
  }

  @MethodSource("createSources")
  @FuzzTest(maxDuration = "60s")
  void runsSourceOrRejectsItWithOneShortLine(byte[] source) {
    runSource(source);
  }

  @MethodSource("createExpressions")
  @FuzzTest(maxDuration = "60s")
  void runsExpressionOrRejectsIt(String expression) {
    if (expression != null) {
      runSource(
          JsonValues.formatValue(
                  Map.of(
                      "name",
                      "p",
                      "reads",
                      List.of(Map.of("name", "r", "key", "'r'", "as", "json")),
                      "writes",
                      List.of(Map.of("put", "'w'", "value", "dyn(" + expression + ")")),
                      "result",
                      "dyn(" + expression + ")"))
              .getBytes(UTF_8));
    }
  }

  @MethodSource("createRecords")
  @FuzzTest(maxDuration = "60s")
  void runsOnAnyRecord(byte[] listing) {
    runProcedure(BOOK, listing);
  }

  private static void runSource(byte[] source) {
    Procedure procedure;
    try {
      procedure = new CelProcedureCompiler().compileProcedure(source);
    } catch (IllegalArgumentException exception) {
      assertThat(exception.getMessage())
          .matches("(invalid procedure|invalid JSON|the procedure has|the text is not)(?s).*")
          .hasSizeLessThan(700)
          .matches(CharMatcher.javaIsoControl()::matchesNoneOf, "has no control character");
      return;
    }
    runProcedure(procedure, LISTING.getBytes(UTF_8));
  }

  private static void runProcedure(Procedure procedure, byte[] record) {
    Map<String, String> arguments =
        procedure.getName().equals("p") ? Map.of() : Map.of("item", "drill", "day", "2027-01-16");
    Procedure.Execution execution =
        procedure.startExecution(
            arguments, Principal.ADMINISTRATOR, TransactionId.create(1, new Random(1)), 1);
    ProcedureStep step = execution.evaluateStep(Map.of());
    while (step instanceof ProcedureStep.Read read) {
      step =
          execution.evaluateStep(
              Maps.toMap(
                  read.keys(),
                  key -> new VersionedValue(1, key.startsWith("slot/") ? null : record)));
    }
  }
}
