package org.quorate.client;

import static com.google.common.net.InetAddresses.forString;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.Message;

class AddressSelectorTest implements Network {
  private static final ByteString KEY = ByteString.copyFromUtf8("k".repeat(Peer.KEY_BYTES));
  private static final InetSocketAddress IPV4 = createAddress("198.51.100.1");
  private static final InetSocketAddress IPV6 = createAddress("2001:db8::1");
  private static final InetSocketAddress NAT64 = createAddress("64:ff9b::198.51.100.1");
  private static final List<InetSocketAddress> PATHS = List.of(IPV4, IPV6, NAT64);
  private static final Peer NODE = new Peer(KEY, IPV4, IPV6);

  private final List<InetSocketAddress> destinations = new ArrayList<>();
  private long nowMillis;
  private final AddressSelector selector =
      new AddressSelector(
          this, () -> nowMillis, () -> Nat64Prefix.findPrefix(forString("64:ff9b::192.0.0.170")));

  @ParameterizedTest
  @FieldSource("PATHS")
  void usesPathFromItsReplyUntilRequestTimesOut(InetSocketAddress path) {
    assertThat(sendRequest(NODE)).hasSameElementsAs(PATHS);
    assertThat(selector.recordSender(new Peer(KEY, path))).isEqualTo(NODE);

    nowMillis += 60_000;
    assertThat(sendRequest(NODE)).containsExactly(path);

    nowMillis += AddressSelector.REPLY_TIMEOUT_MILLIS;
    assertThat(sendRequest(NODE)).hasSameElementsAs(PATHS);
  }

  @Test
  void ignoresReplyOfAnotherNodeAtIpv6Address() {
    sendRequest(NODE);
    Peer other = new Peer(ByteString.copyFromUtf8("o".repeat(Peer.KEY_BYTES)), IPV6);

    assertThat(selector.recordSender(other)).isEqualTo(other);
    assertThat(sendRequest(NODE)).hasSameElementsAs(PATHS);
  }

  @Test
  void translatesBootstrapAddressButNoPrivateAddress() {
    assertThat(sendRequest(new Peer(Peer.UNKNOWN_KEY, IPV4))).containsOnly(IPV4, NAT64);
    assertThat(selector.recordSender(new Peer(KEY, NAT64))).isEqualTo(NODE);

    InetSocketAddress privateAddress = createAddress("10.0.0.1");
    assertThat(sendRequest(new Peer(KEY, privateAddress))).containsExactly(privateAddress);
  }

  @ParameterizedTest
  @CsvSource({
    "2001:db8:c000:aa::, 2001:db8:c633:6401::",
    "2001:db8:1c0:0:aa::, 2001:db8:1c6:3364:1::",
    "2001:db8:122:c000:0:aa00::, 2001:db8:122:c633:64:100::",
    "2001:db8:122:3c0:0:aa::, 2001:db8:122:3c6:33:6401::",
    "2001:db8:122:344:c0:0:aa00:0, 2001:db8:122:344:c6:3364:100:0",
    "2001:db8:122:344::192.0.0.170, 2001:db8:122:344::198.51.100.1"
  })
  void translatesUnderPrefixOfEachLength(String discovered, String expected) {
    Nat64Prefix prefix = Nat64Prefix.findPrefix(forString("192.0.0.170"), forString(discovered));

    assertThat(prefix.translateAddress(IPV4.getAddress())).isEqualTo(forString(expected));
  }

  @Test
  void findsNoPrefixInUnrelatedOrMulticastAddress() {
    assertThat(Nat64Prefix.findPrefix(forString("2001:db8::1"), forString("ff02::192.0.0.170")))
        .isNull();
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    destinations.add(peer.address());
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    throw new UnsupportedOperationException("a client sends from no fresh port");
  }

  private List<InetSocketAddress> sendRequest(Peer peer) {
    destinations.clear();
    selector.send(peer, Message.newBuilder().setRequestId(1).build());
    return destinations;
  }

  private static InetSocketAddress createAddress(String text) {
    return new InetSocketAddress(forString(text), 7000);
  }
}
