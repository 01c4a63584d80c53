package org.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Principal;
import org.quorate.protocol.wire.CredentialClaims;
import org.quorate.protocol.wire.Placement;

class ZonesTest {
  @Test
  void credentialCarriesExactlyTheValidNames() {
    Random random = new Random(1);
    String characters = "azAZ09._-".repeat(20) + "/ \n<\"\0é\u202e";
    for (int count = 0; count < 5_000; count++) {
      StringBuilder builder = new StringBuilder();
      random
          .ints(1 + random.nextInt(70), 0, characters.length())
          .forEach(index -> builder.append(characters.charAt(index)));
      String name = builder.toString();
      Principal principal =
          new Principal(
              Principal.Kind.NODE, "laptop", List.of(), 1, 2, 0, name, random.nextBoolean());
      ByteString claims = Credentials.encodeClaims(principal);

      if (name.matches("[A-Za-z0-9._-]{1,64}")) {
        assertThat(Credentials.decodeClaims(claims)).isEqualTo(principal);
        assertThat(Zones.isNamed(Zones.createPlacement(name, /* isVolunteer= */ false))).isTrue();
      } else {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> Credentials.decodeClaims(claims))
            .withMessageStartingWith("zone m");
      }
    }
  }

  @Test
  void claimsWithoutZoneKeepTheirEncoding() {
    ByteString earlier =
        CredentialClaims.newBuilder()
            .setKind(CredentialClaims.Kind.NODE)
            .setSubject("laptop")
            .build()
            .toByteString();

    assertThat(Credentials.encodeClaims(Credentials.decodeClaims(earlier))).isEqualTo(earlier);
  }

  @ParameterizedTest
  @CsvSource({
    "10.1.2.3, 10.1.200.9, 10.2.2.3, 10.1.0.0/16",
    "203.200.0.1, 203.200.255.1, 0:cbc8::1, 203.200.0.0/16",
    "fd01:db8:1::1, fd01:db8:ffff::2, fd01:db9:1::1, fd01:db8::/32"
  })
  void derivesZoneFromAddress(
      String address, String sameZone, String otherZone, String expectedName) {
    assertThat(getZoneId(address))
        .isEqualTo(getZoneId(sameZone))
        .isNotEqualTo(getZoneId(otherZone));
    assertThat(Zones.formatAddressZone(createPeer(address))).isEqualTo(expectedName);
  }

  private static long getZoneId(String address) {
    return Zones.getZoneId(Placement.getDefaultInstance(), createPeer(address));
  }

  private static Peer createPeer(String address) {
    return new Peer(
        Peer.UNKNOWN_KEY, new InetSocketAddress(InetAddresses.forString(address), 7000));
  }
}
