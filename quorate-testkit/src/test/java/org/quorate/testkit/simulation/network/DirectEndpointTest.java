package org.quorate.testkit.simulation.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;
import org.quorate.transport.Identity;

class DirectEndpointTest {
  private static final Message SMALL_MESSAGE = Message.newBuilder().setRequestId(1).build();
  private static final LinkModel LINKS =
      LinkModel.createUniform(Duration.ofMillis(10), Duration.ofMillis(10));

  private final EventQueue queue = new EventQueue();
  private final SimulatedNetwork network = new SimulatedNetwork(queue, new Random(1), LINKS);
  private final TestPeer first = new TestPeer("first");
  private final TestPeer second = new TestPeer("second");

  private final class TestPeer {
    final List<Long> arrivalMillis = new ArrayList<>();
    final SimulatedHost host;
    final Peer peer;
    final DirectEndpoint endpoint;

    TestPeer(String name) {
      host = network.addHost(name, Identity.generate(new Random(name.hashCode())));
      peer = host.getPeer();
      endpoint =
          new DirectEndpoint(
              network, host, new SimulatedProcess(queue, () -> 0, 0), new Counters());
      endpoint.listen((sender, message) -> arrivalMillis.add(queue.getMillis()));
    }

    void startSend(Peer recipient, Message... messages) {
      endpoint.process.execute(
          () -> List.of(messages).forEach(message -> endpoint.send(recipient, message)));
    }

    void sendAndWait(Peer recipient, Message... messages) {
      startSend(recipient, messages);
      queue.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void deliversToTheRightOrUnknownKeyOnly() {
    first.sendAndWait(first.peer, SMALL_MESSAGE);
    first.sendAndWait(second.peer, SMALL_MESSAGE);
    first.sendAndWait(new Peer(Peer.UNKNOWN_KEY, second.peer.address()), SMALL_MESSAGE);
    first.sendAndWait(new Peer(ByteString.copyFromUtf8("x"), second.peer.address()), SMALL_MESSAGE);

    assertThat(first.arrivalMillis).containsExactly(0L);
    assertThat(second.arrivalMillis).containsExactly(1_010L, 2_010L);
  }

  @Test
  void messagesOfOneTaskAreLostTogether() {
    network.setLinkModel(LINKS.withLoss(0.5));

    for (int task = 0; task < 50; task++) {
      first.sendAndWait(second.peer, SMALL_MESSAGE, SMALL_MESSAGE);
      assertThat(second.arrivalMillis.size()).isEven();
    }

    assertThat(second.arrivalMillis).hasSizeBetween(20, 80);
  }

  @Test
  void addedMessagesChangeNoDelayOrLossOfAnotherTypeOrLink() {
    List<Long> expectedMillis = new DirectEndpointTest().sendSeries(/* addsMessages= */ false);

    assertThat(sendSeries(/* addsMessages= */ true)).isEqualTo(expectedMillis);
    assertThat(expectedMillis).hasSizeBetween(25, 45);
    assertThat(expectedMillis.stream().map(millis -> millis % 1_000).distinct())
        .hasSizeGreaterThan(20);
  }

  /** Returns the arrival times of 50 messages from the first peer to the second. */
  private List<Long> sendSeries(boolean addsMessages) {
    network.setLinkModel(
        LinkModel.createUniform(Duration.ZERO, Duration.ofMillis(900)).withLoss(0.3));
    network.addRule(MessageRule.Action.DROP, envelope -> envelope.message().hasRepair());
    Message repair = Message.newBuilder().setRepair(Repair.getDefaultInstance()).build();
    TestPeer third = new TestPeer("third");
    for (int index = 0; index < 50; index++) {
      if (addsMessages) {
        first.startSend(second.peer, repair);
        first.startSend(third.peer, SMALL_MESSAGE);
        second.startSend(first.peer, SMALL_MESSAGE);
      }
      first.sendAndWait(second.peer, SMALL_MESSAGE);
    }
    return second.arrivalMillis;
  }

  @Test
  void lossDelaysLargeMessage() {
    network.setLinkModel(LINKS.withLoss(0.05));
    Repair.Builder repair = Repair.newBuilder();
    repair.addRecords(Record.newBuilder().setValue(ByteString.copyFrom(new byte[500_000])));

    first.sendAndWait(second.peer, Message.newBuilder().setRepair(repair).build());

    assertThat(second.arrivalMillis).singleElement().matches(millis -> millis > 100);
  }

  @Test
  void natAdmitsOnlyContactedAddresses() {
    second.host.setOutboundOnly(true);
    first.sendAndWait(second.peer, SMALL_MESSAGE);
    second.sendAndWait(first.peer, SMALL_MESSAGE);
    first.endpoint.sendFromFreshPort(second.peer, SMALL_MESSAGE);
    first.sendAndWait(second.peer, SMALL_MESSAGE);

    assertThat(second.arrivalMillis).containsExactly(2_010L);
  }

  @Test
  void oneWayPartitionBlocksOneDirectionUntilHealed() {
    Partition partition = network.blockLinks((sender, recipient) -> sender.equals(first.host));
    first.sendAndWait(second.peer, SMALL_MESSAGE);
    second.sendAndWait(first.peer, SMALL_MESSAGE);
    partition.heal();
    first.sendAndWait(second.peer, SMALL_MESSAGE);

    assertThat(first.arrivalMillis).containsExactly(1_010L);
    assertThat(second.arrivalMillis).containsExactly(2_010L);
  }

  @Test
  void heldMessageArrivesOncePerDelivery() {
    MessageRule rule = network.addRule(MessageRule.Action.HOLD, envelope -> true);
    first.sendAndWait(second.peer, SMALL_MESSAGE);
    rule.deliverHeldMessages();
    rule.release();
    first.sendAndWait(second.peer, SMALL_MESSAGE);

    assertThat(second.arrivalMillis).containsExactly(1_000L, 1_000L, 1_010L);
  }
}
