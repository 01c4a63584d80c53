package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Limits;
import org.quorate.api.TransactionRequest;
import org.quorate.api.Write;

class TransactionParserTest {
  @Test
  void parsesEverySection() throws IOException {
    TransactionRequest request =
        parseText(
            """
            {"expect": {"calendar/drill": 3},
             "put": {"calendar/drill": "büro 🔧", "photo": {"value_base64": "/wA="}},
             "delete": ["hold/7"],
             "add": {"deposit/ada": {"delta": -20, "min": 0}, "count": {"max": 9, "delta": 1}},
             "append": {"log": "line\\n"}}
            """);

    assertThat(request.getExpectedVersions()).isEqualTo(Map.of("calendar/drill", 3L));
    assertThat(request.getWrites())
        .isEqualTo(
            Map.of(
                "calendar/drill", new Write.Put("büro 🔧".getBytes(UTF_8), 0),
                "photo", new Write.Put(new byte[] {-1, 0}, 0),
                "hold/7", new Write.Delete(0),
                "deposit/ada", new Write.Add(-20, 0, Long.MAX_VALUE),
                "count", new Write.Add(1, Long.MIN_VALUE, 9),
                "log", new Write.Append("line\n".getBytes(UTF_8))));
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() throws IOException {
    assertThat(parseText("\uFEFF{\r\n\"delete\": [\"a\"]\r\n}\r\n").getWrites())
        .containsOnlyKeys("a");
  }

  @Test
  void acceptsLargestTransactionWithEveryByteEscaped() throws IOException {
    String value = "\\u0001".repeat(Limits.MAX_VALUE_BYTES - 1);
    assertThat(parseText(createPuts(4, value)).getWrites()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                        | expected an object, got no input
          []                                        | expected an object, got an array
          {}                                        | transaction has no record
          {"puts": {}}                              | "puts": unknown field; expected expect, put
          {"put": {"a": "1", "a": "2"}}             | Duplicate field 'a'
          {"put": {"a": "1"}, "put": {"b": "2"}}    | Duplicate field 'put'
          {"put": {"a": "1"}, "delete": ["a"]}      | key "a" has more than one write
          {"put": {"a/b": 1}}                       | "put"."a/b": expected a string or
          {"put": {"a": null}}                      | got null
          {"put": {"a": [[[[]]]]}}                  | got an array
          {"put": {"": "1"}}                        | key is empty
          {"put": {"a": "\\ud800"}}                 | "put"."a": Unpaired surrogate
          {"put": {"\\ud800": "a"}}                 | surrogate
          {"put": {"a": {"value_base64": "A*=="}}}  | "value_base64": Illegal base64 character
          {"put": {"a": {}}}                        | expected the field "value_base64"
          {"put": {"a": {"value_base64":"","b":1}}} | "put"."a"."b": unknown field
          {"expect": {"a": 1.5}}                    | "expect"."a": expected an integer, got 1.5
          {"expect": {"a": "1"}}                    | expected an integer, got the string "1"
          {"expect": {"a": -1}}                     | expected version of "a" is negative: -1
          {"expect": {"a": 9223372036854775808}}    | expected a 64-bit integer
          {"expect": {"a": NaN}}                    | "expect"."a": Non-standard token 'NaN'
          {"delete": ["a"}}                         | Unexpected close marker '}'
          // comment                                | Unexpected character ('/'
          {"delete": "a"}                           | "delete": expected an array of keys
          {"delete": [7]}                           | expected a key as a string, got 7
          {"add": {"a": 1}}                         | "add"."a": expected an object such as
          {"add": {"a": {"min": 0}}}                | "add"."a": missing field "delta"
          {"add": {"a": {"delta": 1, "floor": 0}}}  | "add"."a"."floor": unknown field
          {"add": {"a": {"delta":1,"min":2,"max":1}}} | min 2 of "a" exceeds max 1
          {"delete": ["a"]} {}                      | unexpected content after the transaction
          {"put": {"a": "1                          | unexpected end of input
          {"put": {"a": "1"}                        | unexpected end of input
          """)
  void rejectsInvalidInput(String text, String expectedMessage) {
    assertRejected(text.getBytes(UTF_8), expectedMessage);
  }

  @Test
  void rejectsInvalidUtf8AndNamesItsField() {
    assertRejected(
        "{\"put\": {\"a\": \"café\"}}".getBytes(ISO_8859_1),
        "\"put\".\"a\": invalid UTF-8 at byte offset 18");
    assertRejected("{\"delete\": [\"a\"]}é".getBytes(ISO_8859_1), "invalid UTF-8");
    assertRejected("{\"delete\": [\"a\"]}".getBytes(UTF_16), "invalid UTF-8 at byte offset 0");
  }

  @Test
  void rejectsInputPastEachLimit() {
    assertRejected(
        ("{\"delete\": [\"" + "k".repeat(513) + "\"]}").getBytes(UTF_8),
        "key has 513 bytes; the limit is 512");
    assertRejected(createPuts(65, "").getBytes(UTF_8), "65 records; the limit is 64");
    assertRejected(
        createPuts(1, "v".repeat(262_145)).getBytes(UTF_8), "262145 bytes; the limit is 262144");
    assertRejected(
        createPuts(5, "v".repeat(262_144)).getBytes(UTF_8), "1310725 bytes; the limit is 1048576");
  }

  @Test
  void stopsReadingEndlessInput() {
    InputStream endlessInput =
        new InputStream() {
          @Override
          public int read() {
            return ' ';
          }
        };
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionParser.parseTransaction(endlessInput))
        .withMessageContaining("more than 8388608 bytes");
  }

  private static String createPuts(int recordCount, String value) {
    return IntStream.range(0, recordCount)
        .mapToObj(index -> "\"" + index + "\": \"" + value + "\"")
        .collect(Collectors.joining(", ", "{\"put\": {", "}}"));
  }

  private static TransactionRequest parseText(String text) throws IOException {
    return TransactionParser.parseTransaction(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  private static void assertRejected(byte[] input, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionParser.parseTransaction(new ByteArrayInputStream(input)))
        .withMessageContaining(expectedMessage)
        .withMessageNotContaining("Feature");
  }
}
