package org.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.wire.InviteData;

class InviteTest {
  private final Invite invite =
      Invite.create(List.of("127.0.0.1:7000", "[::1]:7001"), Invite.DEFAULT_GENESIS);
  private final String text = invite.encode();

  @Test
  void ignoresByteOrderMarkWhitespaceAndLineWrapping() {
    String wrapped = "\uFEFF  " + text.replaceAll("(.{20})", "$1\r\n\t") + "\r\n";

    assertThat(Invite.parse(wrapped)).isEqualTo(invite);
  }

  @Test
  void rejectsEveryTruncationAndEveryMistypedCharacter() {
    for (int index = "quorate:".length(); index < text.length(); index++) {
      String truncated = text.substring(0, index);
      String mistyped =
          truncated + (text.charAt(index) == 'a' ? 'b' : 'a') + text.substring(index + 1);
      for (String damaged : List.of(truncated, mistyped)) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> Invite.parse(damaged))
            .withMessageContaining("truncated or mistyped");
      }
    }
  }

  @Test
  void namesTheCauseOfOtherErrors() {

    assertParseError(" \n", "invite is empty");
    assertParseError("hello", "invite does not start with \"quorate:\"");
    assertParseError("x".repeat(40_000), "invite has 40000 characters; the limit is 32768");
    assertParseError(
        encodeData(InviteData.newBuilder().setFormatVersion(3)),
        "invite has format version 3; this release reads versions 1 to 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", ":7000", "host:0", "host:65536", "::1", "a\nb:7000"})
  void rejectsInvalidBootstrapAddress(String address) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> invite.withBootstrapAddresses(List.of(address)));
  }

  @Test
  void toStringShowsOnlyNetworkIdAndAddresses() {
    assertThat(invite.toString())
        .matches("Invite\\[network=[0-9a-f]{16}, bootstrap=\\[127.0.0.1:7000, \\[::1]:7001]]");
  }

  @Test
  void version1InviteKeepsItsNetworkId() {
    byte[] secret = new byte[32];
    String expectedId =
        Hashing.hmacSha256(secret)
            .hashString("quorate network id", StandardCharsets.UTF_8)
            .toString()
            .substring(0, 16);

    Invite upgraded =
        Invite.parse(
            encodeData(
                InviteData.newBuilder()
                    .setFormatVersion(1)
                    .setSecret(ByteString.copyFrom(secret))
                    .setGenesis(Invite.DEFAULT_GENESIS)));

    assertThat(upgraded.getNetworkId()).isEqualTo(expectedId);
    assertThat(upgraded.getGeneration()).isZero();
    assertThat(upgraded.getSecret()).isNotEqualTo(ByteString.copyFrom(secret));
    assertThat(Invite.parse(upgraded.encode())).isEqualTo(upgraded);
  }

  @Test
  void generationChangesTrafficSecretButNotNetworkId() {
    Invite adopted = Invite.parse(invite.withGeneration(7).encode());

    assertThat(adopted.getGeneration()).isEqualTo(7);
    assertThat(adopted.getNetworkId()).isEqualTo(invite.getNetworkId());
    assertThat(adopted.getSecret()).isNotEqualTo(invite.getSecret());
  }

  private static String encodeData(InviteData.Builder data) {
    String body = BaseEncoding.base64Url().omitPadding().encode(data.build().toByteArray());
    return "quorate:" + body + Hashing.crc32().hashString(body, StandardCharsets.UTF_8);
  }

  private static void assertParseError(String input, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Invite.parse(input))
        .withMessage(expectedMessage);
  }
}
