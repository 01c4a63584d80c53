package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.transport.TestMessages.INVITE;
import static org.quorate.transport.TestMessages.SECRET;
import static org.quorate.transport.TestMessages.createMessage;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Chars;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Invite;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Release;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.InviteData;
import org.quorate.protocol.wire.Message;
import org.quorate.transport.TestNetwork.Host;

/** Runs the seeds and their mutations; with JAZZER_FUZZ=1, fuzzes the selected method. */
class ParserFuzzTest {
  private static final int MUTATION_COUNT = 40;
  private static final Identity MEMBER = Identity.generate(new Random(2));
  private static final Identity RECEIVER = Identity.generate(new Random(3));
  private static final Membership MEMBERSHIP = new Membership(INVITE, MEMBER, /* isNode= */ false);
  private static final KeyRing MEMBER_KEYS = new KeyRing(MEMBERSHIP, 1, new Counters());
  private static final Message PROBE = createMessage(77, 50);

  private static final Frame PRESENTATION =
      new Frame.Presentation(/* isRequest= */ false, MEMBERSHIP.credential.toByteString());
  private static final byte[] AUTHENTIC_DATAGRAM =
      sealPayload(
          Bytes.concat(
              encodeFrame(PRESENTATION), encodeFrame(new Frame.Whole(PROBE.toByteArray()))),
          0);

  /** Each input has a new receiver, so that no cached key or replay window hides an acceptance. */
  @MethodSource("createDatagramSeeds")
  @FuzzTest(maxDuration = "60s")
  void deliversNothingFromForgedDatagram(byte[] datagram) {
    Host receiver = addReceiver(new TestNetwork(/* seed= */ 1));
    boolean isAuthentic = Arrays.equals(datagram, AUTHENTIC_DATAGRAM);
    // The fuzzer traces comparisons, so unlike an outsider it can find a valid membership tag.
    long maxAgreementCount = hasMembershipTag(datagram) ? 1 : 0;

    receiver.transport.receiveDatagram(receiver.address, datagram);

    assertThat(receiver.getMessages()).isEqualTo(isAuthentic ? List.of(PROBE) : List.of());
    assertThat(receiver.getCount(TransportCounters.KEY_AGREEMENTS))
        .isLessThanOrEqualTo(maxAgreementCount);
  }

  /** The input is the payloads of successive authentic datagrams, each behind a 2-byte length. */
  @MethodSource("createPayloadSeeds")
  @FuzzTest(maxDuration = "60s")
  void survivesAuthenticDatagramsWithAnyPayload(byte[] input) {
    TestNetwork network = new TestNetwork(/* seed= */ 1);
    Host receiver = addReceiver(network);
    Host member = network.new Host(MEMBER, INVITE, TransportOptions.DEFAULT);
    member.disconnect();
    receiver.sendMessage(member, createMessage(1, 20_000));
    ByteBuffer payloads = ByteBuffer.wrap(input);
    for (int sequence = 0; payloads.remaining() >= Short.BYTES; sequence++) {
      int length = payloads.getChar() % (Frame.MAX_PAYLOAD_BYTES + 1);
      byte[] payload = new byte[Math.min(length, payloads.remaining())];
      payloads.get(payload);
      receiver.transport.receiveDatagram(member.address, sealPayload(payload, sequence));
      network.runFor(5);
      assertThat(receiver.transport.getReassemblyBytes())
          .isBetween(0L, TransportOptions.DEFAULT.maxTransferBytes() / 2);
    }
    member.sendMessage(receiver, PROBE);
    network.runFor(60_000);

    assertThat(receiver.getMessages()).endsWith(PROBE);
    assertThat(receiver.getCount(TransportCounters.DROPPED_UNAUTHENTIC)).isZero();
    assertThat(receiver.transport.getReassemblyBytes()).isZero();
    assertThat(receiver.transport.getPendingBytes()).isZero();
  }

  /** Parses the input as text, and as content behind a valid checksum. */
  @MethodSource("createInviteSeeds")
  @FuzzTest(maxDuration = "60s")
  void parsesInviteOrRejectsArgument(byte[] input) {
    String body = BaseEncoding.base64Url().omitPadding().encode(input);
    String checksum = Hashing.crc32().hashString(body, StandardCharsets.UTF_8).toString();
    for (String text :
        List.of(new String(input, StandardCharsets.UTF_8), "quorate:" + body + checksum)) {
      Invite invite;
      try {
        invite = Invite.parse(text);
      } catch (IllegalArgumentException exception) {
        assertThat(exception.getMessage()).isNotBlank();
        continue;
      }
      assertThat(Invite.parse(invite.encode())).isEqualTo(invite);
    }
  }

  static Stream<byte[]> createDatagramSeeds() {
    return addMutations(AUTHENTIC_DATAGRAM);
  }

  static Stream<byte[]> createPayloadSeeds() {
    byte[] message = createMessage(1, Frame.Chunk.DATA_BYTES + 20).toByteArray();
    byte[] head = Arrays.copyOf(message, Frame.Chunk.DATA_BYTES);
    byte[] tail = Arrays.copyOfRange(message, head.length, message.length);
    // The first draw from the network's seed is the receiver's first transfer ID.
    int transferId = new Random(1).nextInt();
    byte[] small =
        Bytes.concat(
            encodePayload(PRESENTATION),
            encodePayload(new Frame.Chunk(5, message.length, 1, 0, tail)),
            encodePayload(new Frame.Ack(transferId, 0, 2, BitSet.valueOf(new byte[] {6}))),
            encodePayload(new Frame.Ping(/* isChallenge= */ true)),
            encodePayload(new Frame.Whole(createMessage(1, 20).toByteArray())));
    byte[] first = encodePayload(new Frame.Chunk(5, message.length, 0, 0, head));
    return addMutations(small).map(mutated -> Bytes.concat(first, mutated));
  }

  static Stream<byte[]> createInviteSeeds() {
    byte[] content =
        InviteData.newBuilder()
            .setFormatVersion(1)
            .setSecret(SECRET)
            .setGenesis(Invite.DEFAULT_GENESIS)
            .addAllBootstrapAddresses(List.of("localhost:7000", "[::1]:7001"))
            .build()
            .toByteArray();
    return addMutations(content);
  }

  /** Follows docs/transport.md and not {@link KeyRing}, whose defects it has to expose. */
  private static boolean hasMembershipTag(byte[] datagram) {
    if (datagram.length < Header.LONG_BYTES || (datagram[0] & Header.LONG) == 0) {
      return false;
    }
    byte[] extracted =
        Hashing.hmacSha256(INVITE.getSecret()).hashBytes(INVITE.getSecret()).asBytes();
    ByteBuffer key =
        ByteBuffer.wrap(
            Hashing.hmacSha256(extracted)
                .hashString("quorate 1 membership\1", StandardCharsets.US_ASCII)
                .asBytes());
    ByteString receiverKey =
        (datagram[0] & Header.ANY_NODE) == 0 ? RECEIVER.getPublicKey() : Peer.UNKNOWN_KEY;
    byte[] input =
        Bytes.concat(Arrays.copyOf(datagram, Header.TAGGED_BYTES), receiverKey.toByteArray());
    return Hashing.sipHash24(key.getLong(), key.getLong()).hashBytes(input).asInt()
        == ByteBuffer.wrap(datagram).getInt(Header.TAGGED_BYTES);
  }

  private static Host addReceiver(TestNetwork network) {
    return network.new Host(RECEIVER, INVITE, TransportOptions.DEFAULT);
  }

  private static Stream<byte[]> addMutations(byte[] seed) {
    Random random = new Random(1);
    List<byte[]> inputs = new ArrayList<>();
    for (int count = 0; count < MUTATION_COUNT; count++) {
      byte[] mutated = seed.clone();
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      inputs.add(mutated);
    }
    inputs.add(seed);
    return inputs.stream();
  }

  private static byte[] encodeFrame(Frame frame) {
    ByteBuffer output = ByteBuffer.allocate(frame.getEncodedBytes());
    frame.writeTo(output);
    return output.array();
  }

  private static byte[] encodePayload(Frame frame) {
    return Bytes.concat(Chars.toByteArray((char) frame.getEncodedBytes()), encodeFrame(frame));
  }

  private static byte[] sealPayload(byte[] payload, int sequence) {
    ByteString receiverKey = RECEIVER.getPublicKey();
    byte[] datagram = new byte[Header.LONG_BYTES + payload.length + DatagramCipher.TAG_BYTES];
    ByteBuffer output = ByteBuffer.wrap(datagram);
    new Header(Release.WIRE_VERSION, Header.LONG, 9, sequence, MEMBER.getPublicKey(), 0, 0, 0)
        .writeTo(output);
    output.putInt(
        Header.TAGGED_BYTES,
        MEMBER_KEYS.computeMembershipTag(datagram, Header.TAGGED_BYTES, receiverKey));
    byte[] pairKey = MEMBER_KEYS.getPairing(receiverKey, /* remoteInstanceId= */ 0).sendKey;
    new DatagramCipher().sealPayload(pairKey, datagram, Header.LONG_BYTES, payload, payload.length);
    return datagram;
  }
}
