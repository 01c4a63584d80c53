package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalAddressesTest {
  private static final InetAddress OLD_ADDRESS = InetAddresses.forString("2001:db8:1::a");
  private static final InetAddress NEW_ADDRESS = InetAddresses.forString("2001:db8:2::a");
  private static final InetAddress PRIVATE_ADDRESS = InetAddresses.forString("10.0.0.1");
  private static final List<InetAddress> ADDRESSES =
      List.of(PRIVATE_ADDRESS, OLD_ADDRESS, NEW_ADDRESS);

  @Test
  void listsDeprecatedAddressAfterItsReplacement() {
    List<String> table =
        List.of(
            "20010db800010000000000000000000a 02 40 00 a2     eth0",
            "20010db800020000000000000000000a 02 40 00 82     eth0");

    assertThat(LocalAddresses.sortAddresses(ADDRESSES, table))
        .containsExactly(NEW_ADDRESS, OLD_ADDRESS, PRIVATE_ADDRESS);
  }

  @Test
  void ignoresMalformedLinesOfTable() {
    List<String> table = List.of("", "20010db800010000000000000000000a 02 40 00 flags eth0");

    assertThat(LocalAddresses.sortAddresses(ADDRESSES, table))
        .containsExactly(OLD_ADDRESS, NEW_ADDRESS, PRIVATE_ADDRESS);
  }
}
