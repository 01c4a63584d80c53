package org.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PermissionTest {
  @Test
  void parsesKeysAndPrefixes() {
    Permission prefix = Permission.parse("write,read:a:b/*");

    assertThat(prefix).hasToString("read,write:a:b/*");
    assertThat(List.of("a:b", "a:b/", "a:b/c"))
        .filteredOn(prefix::coversKey)
        .containsExactly("a:b/", "a:b/c");
    assertThat(List.of("a", "ab"))
        .filteredOn(Permission.parse("debit:a")::coversKey)
        .containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "read, RIGHTS:KEYS",
    "read:, RIGHTS:KEYS",
    ":a, RIGHTS:KEYS",
    "lend:a, unknown right",
    "read:a/*/b, only at its end"
  })
  void namesCauseOfMalformedText(String text, String expectedMessage) {
    assertThatThrownBy(() -> Permission.parse(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
