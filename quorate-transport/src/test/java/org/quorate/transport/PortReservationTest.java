package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void skipsReservedPortsWhileNoNodeHasBoundThem() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (PortReservation first = PortReservation.reservePorts(host, 3);
        PortReservation next = PortReservation.reservePorts(host, first.getFirstPort(), 1)) {
      assertThat(next.getFirstPort()).isGreaterThanOrEqualTo(first.getFirstPort() + 3);
      new DatagramSocket(first.getFirstPort(), host).close();
    }
  }
}
