package org.quorate.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds in a normal build, and fuzzes when {@code JAZZER_FUZZ=1} is set. */
@Tag("slow")
class TransactionParserFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "{\"expect\":{\"a\":3},\"put\":{\"a\":\"é\",\"b\":{\"value_base64\":\"/wA=\"}}}",
            "{\"delete\":[\"a\"],\"append\":{\"b\":\"\\ud83d\\udd27\"}}",
            "\uFEFF{\"add\":{\"a\":{\"delta\":-20,\"min\":0,\"max\":9}}}",
            "{\"\\u001b[2J\":1}",
            "{\"put\":{\"a\":" + "[".repeat(2_000))
        .map(seed -> seed.getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "60s")
  void acceptsOnlyUtf8OrRejectsWithOneShortLine(byte[] input) throws IOException {
    try {
      TransactionParser.parseTransaction(new ByteArrayInputStream(input));
    } catch (IllegalArgumentException exception) {
      assertThat(exception.getMessage())
          .startsWith("invalid transaction at line ")
          .hasSizeLessThan(1_200)
          .matches(CharMatcher.javaIsoControl()::matchesNoneOf, "has no control character");
      return;
    }
    assertThat(Utf8.isWellFormed(input)).isTrue();
  }
}
