package org.quorate.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Principal;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureStep;

final class ProcedureExecutionTest {
  static final String BOOK =
      """
      {"name": "book",
       "parameters": {
         "item": {"type": "string", "max_length": 64},
         "day": {"type": "string", "max_length": 10, "pattern": "\\\\d{4}-\\\\d{2}-\\\\d{2}"}},
       "reads": [
         {"name": "listing", "key": "'item/' + item", "as": "json"},
         {"name": "slot", "key": "'slot/' + item + '/~/' + day", "as": "text"}],
       "require": [
         {"name": "unknown_item", "condition": "listing != null"},
         {"name": "invalid_listing",
          "condition": "int(listing.price) > 0 && isKeySegment(listing.lender)"},
         {"name": "taken", "condition": "slot == null"}],
       "writes": [
         {"put": "'slot/' + item + '/~/' + day", "value": "subject"},
         {"add": "'deposit/' + subject", "delta": "-int(listing.price)"},
         {"add": "'deposit/' + listing.lender", "delta": "int(listing.price)"},
         {"append": "'ledger/' + subject", "value": "item + ' ' + day + '\\\\n'"}],
       "result": "int(listing.price)"}
      """;

  private static final TransactionId ID = TransactionId.create(1_000, new Random(1));
  private static final Map<String, String> DRILL = Map.of("item", "drill", "day", "2027-01-16");

  private final Map<String, String> records = new HashMap<>();
  private final List<ProcedureStep.Read> reads = new ArrayList<>();
  private Principal caller = Principal.createMember("ada", List.of());

  @Test
  void bookingReadsOnceAndDeclaresTheKeysThatItKnows() {
    records.put("item/drill", "{\"price\": 20, \"lender\": \"bob\"}");

    ProcedureStep.Commit commit = (ProcedureStep.Commit) runProcedure(BOOK, DRILL);

    Write line = new Write.Append("drill 2027-01-16\n".getBytes(UTF_8));
    Write slot = new Write.Put("ada".getBytes(UTF_8), 0);
    assertThat(reads)
        .containsExactly(
            new ProcedureStep.Read(
                List.of("item/drill", "slot/drill/~/2027-01-16"),
                List.of("slot/drill/~/2027-01-16", "deposit/ada", "ledger/ada"),
                Map.of("slot/drill/~/2027-01-16", slot, "ledger/ada", line)));
    assertThat(commit.request().getWrites())
        .containsOnly(
            Map.entry("slot/drill/~/2027-01-16", slot),
            Map.entry("deposit/ada", new Write.Add(-20, 0, Long.MAX_VALUE)),
            Map.entry("deposit/bob", new Write.Add(20, Long.MIN_VALUE, Long.MAX_VALUE)),
            Map.entry("ledger/ada", line));
    assertThat(commit.result()).isEqualTo(20L);
  }

  @Test
  void lenderWhoBooksOwnItemStillNeedsThePrice() {
    records.put("item/drill", "{\"price\": 20, \"lender\": \"ada\"}");

    assertThat(((ProcedureStep.Commit) runProcedure(BOOK, DRILL)).request().getWrites())
        .containsEntry("deposit/ada", new Write.Add(0, 20, Long.MAX_VALUE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                                                     | unknown_item
          {"price": -5, "lender": "bob"}             | invalid_listing
          {"price": 5, "lender": "bob/~/x"}          | invalid_listing
          {"price": 5, "lender": "bob\\n"}           | invalid_listing
          {"price": 5, "lender": ""}                 | invalid_listing
          """)
  void forgedListingFailsItsRequirement(String listing, String requirement) {
    records.put("item/drill", listing);

    assertThat(getRefusal(runProcedure(BOOK, DRILL)).requirement()).isEqualTo(requirement);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"secret": 5}                                     | require[1].condition
          {"price": "secret", "lender": "bob"}              | require[1].condition
          {"price": 5, "lender": 7}                         | require[1].condition
          {"price": 5, "price": 6, "lender": "bob"}         | reads[0]
          {"price": 9223372036854775808, "lender": "bob"}   | reads[0]
          {"price": 5, "lender": "\\udcfe"}                 | reads[0]
          secret                                            | reads[0]
          """)
  void failedExpressionNamesItsFieldAndShowsNoRecord(String listing, String field) {
    records.put("item/drill", listing);

    TransactionResult.Refused refusal = getRefusal(runProcedure(BOOK, DRILL));

    assertThat(refusal.kind()).isEqualTo(RefusalKind.FAILED_EXPRESSION);
    assertThat(refusal.key()).isEqualTo(field);
    assertThat(refusal.detail()).contains(field).doesNotContain("secret");
  }

  @Test
  void refusesRecordWithTooManyValues() {
    records.put(
        "item/drill",
        "{\"price\": 20, \"lender\": \"bob\", \"a\": [" + "{},".repeat(50_000) + "1]}");

    assertThat(getRefusal(runProcedure(BOOK, DRILL)).key()).isEqualTo("reads[0]");
  }

  @Test
  void administratorGetsTheCauseInFull() {
    records.put("item/drill", "{\"price\": \"secret\", \"lender\": \"bob\"}");
    caller = Principal.ADMINISTRATOR;

    assertThat(getRefusal(runProcedure(BOOK, DRILL)).detail()).contains("secret");
  }

  @ParameterizedTest
  @CsvSource({
    "day, 2027-1-16, must match",
    "day, x2027-01-1, must match",
    "day, 2027-01-160, the limit is 10",
    "day, , is missing",
    "item, drill/~/x, must not contain /",
    "item, 'dr\till', control character",
    "item, dr\u2028ill, control character",
    "price, 0, is unknown"
  })
  void invalidArgumentIsRefusedBeforeAnyRead(String name, String value, String expectedDetail) {
    Map<String, String> arguments = new HashMap<>(DRILL);
    arguments.compute(name, (unusedName, unusedValue) -> value);

    TransactionResult.Refused refusal = getRefusal(runProcedure(BOOK, arguments));

    assertThat(refusal.kind()).isEqualTo(RefusalKind.INVALID_ARGUMENT);
    assertThat(refusal.key()).isEqualTo(name);
    assertThat(refusal.detail()).contains(expectedDetail);
    assertThat(reads).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, true, 1", "7, false, -7", "0, true,", "8, true,", "1.5, true,", "1, yes,"})
  void integersAndBooleansHaveBounds(String count, String flag, Long expected) {
    ProcedureStep step =
        runProcedure(
            """
            {"name": "p", "result": "flag ? count : -count", "parameters": {
              "count": {"type": "integer", "min": 1, "max": 7}, "flag": {"type": "boolean"}}}
            """,
            Map.of("count", count, "flag", flag));

    assertThat(step instanceof ProcedureStep.Commit commit ? commit.result() : null)
        .isEqualTo(expected);
  }

  @Test
  void requirementGuardsTheKeyOfALaterRound() {
    String source =
        """
        {"name": "p",
         "reads": [{"name": "a", "key": "'a'", "as": "text"},
                   {"name": "b", "key": "'b/' + a", "as": "integer"},
                   {"name": "c", "key": "'c'", "as": "text"}],
         "require": [{"name": "positive", "condition": "b != null && b > 0"},
                     {"name": "present", "condition": "a != null"}],
         "writes": [{"add": "'d'", "delta": "1"},
                    {"delete": "'e'", "when": "b > 5"},
                    {"put": "'f'", "value": "{'b': b, 'a': [a, c]}", "when": "a != ''"}]}
        """;
    assertThat(getRefusal(runProcedure(source, Map.of())).requirement()).isEqualTo("present");
    records.putAll(Map.of("a", "x\"", "b/x\"", "3"));
    reads.clear();

    ProcedureStep.Commit commit = (ProcedureStep.Commit) runProcedure(source, Map.of());

    assertThat(reads)
        .extracting(ProcedureStep.Read::keys)
        .containsExactly(List.of("a", "c"), List.of("b/x\""));
    assertThat(reads)
        .extracting(ProcedureStep.Read::declaredKeys)
        .containsExactly(List.of(), List.of("d", "f"));
    assertThat(commit.request().getWrites())
        .containsOnlyKeys("d", "f")
        .containsEntry("f", new Write.Put("{\"b\":3,\"a\":[\"x\\\"\",null]}".getBytes(UTF_8), 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record.large                                               | 9223372036854775807
          subject + ' ' + string(now)                                | ada 1234
          hashText('drill')                                          | 1172955777152558185
          has(record.large) && !has(record.small)                    | true
          record.ratio > 1 && record.none == null                    | true
          'drill'.contains('ri') && size(id) == 36                   | true
          int(timestamp('2027-01-16T00:00:00Z') + duration('24h'))   | 1800144000
          timestamp(now / 1000).getFullYear()                        | 1970
          """)
  void evaluatesExpression(String expression, String expected) {
    assertThat(((ProcedureStep.Commit) evaluateResult(expression)).result()).hasToString(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record.large + 1",
        "-(-record.large - 1)",
        "1 / (now - 1234)",
        "record.ratio",
        "record.text",
        "record.text.contains(record.text)",
        "int(timestamp('2027-02-30T00:00:00Z'))",
        "size(record.text + record.text + record.text + record.text + record.text + record.text"
            + " + record.text + record.text) > 0 || true"
      })
  void refusesExpression(String expression) {
    assertThat(getRefusal(evaluateResult(expression)).key()).isEqualTo("result");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"put": "key", "value": "''"}                               | .quorate/procedures/~/p | writes[0].put
          {"delete": "key"}                                           | ``                      | writes[0].delete
          {"put": "key", "value": "1"}, {"put": "'a'", "value": "2"}  | a                       | writes[1]
          {"add": "key", "delta": "1", "min": "2", "max": "1"}        | a                       | writes[0]
          {"put": "key", "value": "dyn(null)"}                        | a                       | writes[0].value
          {"put": "key", "value": "{1: 2}"}                           | a                       | writes[0].value
          """)
  void refusesWrite(String writes, String key, String field) {
    String source =
        """
        {"name": "p", "writes": [%s],
         "parameters": {"key": {"type": "string", "max_length": 99, "allows_slash": true}}}
        """;

    assertThat(getRefusal(runProcedure(source.formatted(writes), Map.of("key", key))).key())
        .isEqualTo(field);
  }

  private ProcedureStep evaluateResult(String expression) {
    records.put(
        "r",
        "{\"large\": 9223372036854775807, \"ratio\": 1.5, \"none\": null, \"text\": \"%s\"}"
            .formatted("a".repeat(200_000)));
    return runProcedure(
        """
        {"name": "p", "reads": [{"name": "record", "key": "'r'", "as": "json"}], "result": "%s"}
        """
            .formatted(expression),
        Map.of());
  }

  private ProcedureStep runProcedure(String source, Map<String, String> arguments) {
    Procedure.Execution execution =
        new CelProcedureCompiler()
            .compileProcedure(source.getBytes(UTF_8))
            .startExecution(arguments, caller, ID, /* nowMillis= */ 1234);
    ProcedureStep step = execution.evaluateStep(Map.of());
    while (step instanceof ProcedureStep.Read read) {
      reads.add(read);
      step = execution.evaluateStep(Maps.toMap(read.keys(), this::getRecord));
    }
    return step;
  }

  private VersionedValue getRecord(String key) {
    String value = records.get(key);
    return new VersionedValue(1, value == null ? null : value.getBytes(UTF_8));
  }

  private static TransactionResult.Refused getRefusal(ProcedureStep step) {
    return ((ProcedureStep.Decline) step).refusal();
  }
}
