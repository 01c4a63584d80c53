package org.quorate.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ProcedureParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "name": "q"                                                        | line 1, column 21: Duplicate field
          "write": []                                                        | in write: unknown field
          "writes": {}                                                       | in writes: expected an array, got an object
          "writes": [{}]                                                     | in writes[0]: expected a field put
          "writes": [{"put": "'a'"}]                                         | in writes[0].value: the field is missing
          "writes": [{"put": "'a'", "value": "1", "delete": "'a'"}]          | in writes[0].delete: unknown field
          "writes": [{"add": "'a'", "delta": 1}]                             | in writes[0].delta: expected an expression in a JSON string
          "writes": [{"add": "'a'", "delta": "'1'"}]                         | must yield an int, got string
          "writes": [{"delete": "'a/' + itme"}]                              | in writes[0].delete: column 8 of the expression: undeclared reference to 'itme'
          "result": "1 +"                                                    | in result: column 4 of the expression
          "result": "1.5"                                                    | got double
          "result": "subject.matches('a')"                                   | undeclared reference to 'matches'
          "result": "duration(subject).getSeconds()"                         | duration needs a literal
          "result": "[1].all(x, x > 0)"                                      | undeclared reference
          "require": [{"name": "a b", "condition": "true"}]                  | in require[0].name: the name of a requirement
          "reads": [{"name": "a", "key": "a", "as": "text"}]                 | undeclared reference to 'a'
          "reads": [{"name": "id", "key": "'a'", "as": "text"}]              | in reads[0].name: the name "id" is already used
          "reads": [{"name": "in", "key": "'a'", "as": "text"}]              | the name "in" is reserved
          "reads": [{"name": "a", "key": "'a'", "as": "bytes"}]              | in reads[0].as: expected text, integer or json
          "parameters": {"a.b": {"type": "boolean"}}                         | in parameters.a.b: a name has
          "parameters": {"a": {"type": "string"}}                            | in parameters.a.max_length: the field is missing
          "parameters": {"a": {"type": "integer", "min": 0}}                 | in parameters.a.max: the field is missing
          "parameters": {"a": {"type": "integer", "min": 1, "max": 0}}       | min 1 exceeds max 0
          """)
  void errorNamesItsField(String fields, String expectedMessage) {
    assertInvalid("{\"name\": \"p\", " + fields + "}", expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"((a{1000}){1000}){1000}", "(a{1,999}){2,}", "a{1000}b{1000}"})
  void refusesLargePattern(String pattern) {
    assertInvalid(createWithPattern(pattern), "too many repetitions");
  }

  @Test
  void acceptsPatternOfUuid() {
    String pattern = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}";

    assertThatNoException()
        .isThrownBy(
            () -> ProcedureRegistry.createPublication(createWithPattern(pattern).getBytes(UTF_8)));
  }

  @Test
  void refusesInputPastALimit() {
    assertInvalid(" ".repeat(ProcedureRegistry.MAX_SOURCE_BYTES + 1), "which is the limit");
    assertInvalid("[".repeat(10_000), "nesting depth");
    assertInvalid("{\"name\": \"p\", \"result\": \"" + "(".repeat(2_000) + "\"}", "in result");
    assertInvalid("{\"name\": \"p\", \"result\": \"" + "1+".repeat(1_000) + "1\"}", "in result");
    assertInvalid(
        """
        {"name": "p", "reads": [
          {"name": "a", "key": "'a'", "as": "text"}, {"name": "b", "key": "a", "as": "text"},
          {"name": "c", "key": "b", "as": "text"}, {"name": "d", "key": "c", "as": "text"}]}
        """,
        "in reads[3]: its key needs 3 earlier rounds");
  }

  private static String createWithPattern(String pattern) {
    return """
        {"name": "p", "parameters": {"a": {"type": "string", "max_length": 9, "pattern": "%s"}}}
        """
        .formatted(pattern);
  }

  private static void assertInvalid(String source, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ProcedureRegistry.createPublication(source.getBytes(UTF_8)))
        .withMessageContaining(expectedMessage);
  }
}
