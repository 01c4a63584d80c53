package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.base.Utf8;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds in a normal build, and fuzzes when {@code JAZZER_FUZZ=1} is set. */
@Tag("slow")
class CallParserFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "{\"procedure\":\"book\",\"arguments\":{\"a\":\"\\ud83d\\udd27\",\"b\":-2,\"c\":true}}",
            "{\"arguments\":{\"a\":null,\"b\":1.5,\"c\":[]}}",
            "{\"arguments\":{\"a\":")
        .map(seed -> seed.getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "60s")
  void acceptsOnlyUtf8OrRejectsAsBadInput(byte[] input) throws IOException {
    try {
      CallParser.parseCall(input);
    } catch (IllegalArgumentException exception) {
      assertThat(exception.getMessage()).isNotEmpty();
      return;
    }
    assertThat(Utf8.isWellFormed(input)).isTrue();
  }
}
