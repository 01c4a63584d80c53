package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionRequest;

class MalformedTextTest {
  private static final String UNPAIRED = "a" + Character.MIN_HIGH_SURROGATE;

  @Test
  void rejectsUnpairedSurrogateInValue() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionRequest.newBuilder().put("key", UNPAIRED))
        .withMessageContaining("surrogate at index 1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionRequest.newBuilder().append("key", UNPAIRED));
    assertThatIllegalArgumentException().isThrownBy(() -> Codec.STRING.encodeValue(UNPAIRED));
  }

  @Test
  void codecDecodesOnlyUtf8() {
    String text = "é" + Character.toString(0xfffd) + Character.toString(0x1f528);

    assertThat(Codec.STRING.decodeValue(Codec.STRING.encodeValue(text))).isEqualTo(text);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.STRING.decodeValue(new byte[] {'a', (byte) 0xe9}))
        .withMessageContaining("not UTF-8");
  }
}
