package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.ExportOptions;
import org.quorate.api.ExportSummary;
import org.quorate.api.HashedKeys;
import org.quorate.api.VersionedValue;

class RecordLineReaderTest {
  private static final String VALID_LINE = "{\"key\":\"a\",\"value\":\"1\"}";

  @Test
  void acceptsByteOrderMarkCarriageReturnsAndEmptyLines() {
    var record = Map.entry("a", new VersionedValue(0, "1".getBytes(UTF_8)));

    assertThat(readRecords(("\uFEFF" + VALID_LINE + "\r\n \r\n" + VALID_LINE).getBytes(UTF_8)))
        .containsExactly(record, record);
  }

  @Test
  void decodesBase64KeyAndValue() {
    assertThat(readRecords("{\"key_base64\":\"YQ==\",\"value_base64\":\"MQ==\"}".getBytes(UTF_8)))
        .isEqualTo(readRecords(VALID_LINE.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"value":"1"}                                  | missing field "key"
          {"key":"","value":"1"}                         | key is empty
          {"key":"a","value":1}                          | field "value": expected a string or null, got 1
          {"key":"a","value":"1","value_base64":""}      | only one of value and value_base64
          {"key":"a","value_base64":"????"}              | field "value_base64": Illegal base64
          {"key":"a","value":"1","version":0}            | expected at least 1, got 0
          {"key":"a","value":"1","version":9223372036854775807} | version 9223372036854775807 is outside
          {"key":"a","valeu":"1"}                        | field "valeu": unknown field
          {"key":"a","value":"1"} {}                     | unexpected content
          {"key":"a","value":"é"}                        | invalid UTF-8
          [                                              | expected an object, got an array; convert it
          {"quorate_export":"end","record_count":1}      | first line is missing
          {"quorate_export":"start","format_version":4,"new":0} | has format version 4; this release reads versions 1 to 3
          {"revocation":"????"}                          | field "revocation": the revocation is malformed
          {"revocation":""}                              | lacks its subject or its signature
          {"revocation":"ChAAAAAAAAAAAAAAAAAAAAAAIgEB","key":"a"} | a revocation cannot have other fields
          {"key":"YQ==","create_revision":2,"value":"MQ=="} | whose keys and values are base64
          {"header":{},"kvs":[]}                         | whose keys and values are base64
          {"key":"a","flags":0,"value":"MQ=="}           | whose values are base64
          {"key_base64":"/w==","value":"1"}              | the decoded key is not UTF-8
          {"key_hash":"00","value":null}                 | 48 lowercase hex digits
          {"key":"a","value":"1","timestamp":1}          | cannot have the field "timestamp"
          """)
  void namesLineAndCauseOfInvalidInput(String line, String cause) {
    assertThatThrownBy(() -> readRecords((VALID_LINE + "\n" + line).getBytes(ISO_8859_1)))
        .hasMessageStartingWith("line 2: ")
        .hasMessageContaining(cause);
  }

  @Test
  void refusesOversizedValueAndLine() {
    assertThatThrownBy(
            () -> readRecords(VALID_LINE.replace("1", "x".repeat(262_145)).getBytes(UTF_8)))
        .hasMessage("line 1: value has 262145 bytes; the limit is 262144");
    assertThatThrownBy(() -> readRecords(new byte[3 << 20]))
        .hasMessage("line 1: more than 2097152 bytes, which is the limit");
  }

  @Test
  void refusesEveryTruncationOfExport() throws IOException {
    StringWriter text = new StringWriter();
    RecordLineWriter writer = new RecordLineWriter(text, ExportOptions.DEFAULT);
    writer.writeRecord(HashedKeys.hashKey("a"), new VersionedValue(3, null));
    writer.writeRecord("b", new VersionedValue(4, new byte[] {-1}));
    writer.writeTrailer(
        new ExportSummary("network", 1, "", List.of(), 2, List.of("ChAAAAAAAAAAAAAAAAAAAAAAIgEB")));
    byte[] export = text.toString().strip().getBytes(UTF_8);

    assertThat(readRecords(export)).hasSize(2);
    for (int length = 1; length < export.length; length++) {
      byte[] prefix = Arrays.copyOf(export, length);
      assertThatThrownBy(() -> readRecords(prefix)).isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(
            () -> readRecords(text.toString().replaceFirst(".*\"b\".*", "").getBytes(UTF_8)))
        .hasMessageContaining("has 1 records, but its last line counts 2");
    assertThatThrownBy(
            () ->
                readRecords(text.toString().replaceFirst(".*\"revocation\".*", "").getBytes(UTF_8)))
        .hasMessageContaining("has 0 revocations, but its last line counts 1");
  }

  private static List<Map.Entry<String, VersionedValue>> readRecords(byte[] input) {
    return ImmutableList.copyOf(new RecordLineReader(new ByteArrayInputStream(input)));
  }
}
