package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

class JsonFormsTest {
  private static final TransactionId ID =
      TransactionId.parse("01900000-0000-7000-8000-000000000001");
  private static final String PREFIX = "{\"id\":\"" + ID + "\",\"outcome\":";

  @Test
  void escapesLineBreaksAndKeepsOtherCharacters() {
    String text = "é😀\n\"";
    VersionedValue record = new VersionedValue(1, text.getBytes(UTF_8));

    assertThat(JsonForms.formatRecords(Map.of(text, record)))
        .isEqualTo("{\"records\":[{\"key\":%1$s,\"version\":1,\"value\":%1$s}]}", "\"é😀\\n\\\"\"");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20_000})
  void encodesSnapshotInBoundedChunksAsInOnePiece(int repeatCount) {
    byte[] text = "é😀\n\"\\\0x".repeat(repeatCount).getBytes(UTF_8);
    Map<String, VersionedValue> snapshot =
        Map.of(
            "é😀\n\"", new VersionedValue(Long.MAX_VALUE, text),
            "binary", new VersionedValue(1, Bytes.concat(text, new byte[] {-1})),
            "absent", new VersionedValue(0, null));

    byte[][] chunks = Iterators.toArray(new SnapshotChunks("<", snapshot, "", ">"), byte[].class);

    assertThat(Bytes.concat(chunks))
        .asString(UTF_8)
        .isEqualTo("<" + JsonForms.formatRecords(snapshot) + ">");
    assertThat(List.of(chunks)).allMatch(chunk -> chunk.length < 100_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void passesOnFailureThatOutputRepeats(int valueLength) {
    IOException failure = new IOException("the caller has disconnected");
    OutputStream output =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            throw failure;
          }

          @Override
          public void flush() throws IOException {
            throw failure;
          }
        };
    VersionedValue record = new VersionedValue(1, "x".repeat(valueLength).getBytes(UTF_8));

    assertThatThrownBy(() -> JsonForms.writeRecords(output, Map.of("a", record))).isSameAs(failure);
  }

  @Test
  void formatsEachResult() {
    assertThat(JsonForms.formatResult(new TransactionResult.Committed(ID)))
        .isEqualTo(PREFIX + "\"committed\",\"reason\":null,\"by_earlier_call\":false}");
    assertThat(JsonForms.formatResult(new TransactionResult.Refused(ID, RefusalReason.GUARD, "x")))
        .isEqualTo(
            PREFIX
                + "\"refused\",\"reason\":\"guard\",\"detail\":\"x\",\"kind\":null,\"key\":null,\"retryable\":false}");
    assertThat(JsonForms.formatResult(new TransactionResult.Unknown(ID)))
        .isEqualTo(PREFIX + "\"unknown\",\"reason\":null}");
    assertThat(JsonForms.formatResult(new TransactionResult.Expired(ID)))
        .isEqualTo(PREFIX + "\"expired\",\"reason\":null}");
    assertThat(JsonForms.formatOutcome(ID, Outcome.ABORTED)).isEqualTo(PREFIX + "\"aborted\"}");
  }

  @Test
  void formatsTextAbsentAndBinaryRecords() {
    Map<String, VersionedValue> records =
        ImmutableMap.of(
            "\"é\"", new VersionedValue(4, "a\nb".getBytes(UTF_8)),
            "absent", new VersionedValue(0, null),
            "binary", new VersionedValue(1, new byte[] {-1, 0}));

    assertThat(JsonForms.formatRecords(records))
        .isEqualTo(
            """
            {"records":[{"key":"\\"é\\"","version":4,"value":"a\\nb"},\
            {"key":"absent","version":0,"value":null},\
            {"key":"binary","version":1,"value_base64":"/wA="}]}\
            """);
  }
}
