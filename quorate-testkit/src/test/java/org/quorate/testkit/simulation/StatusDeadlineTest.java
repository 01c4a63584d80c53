package org.quorate.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.client.status.StatusCollector;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.transaction.ClientSession;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

class StatusDeadlineTest {
  @Test
  void reportsOnceAtDeadlineWhileReplyIsStillArriving() {
    EventQueue queue = new EventQueue();
    SimulatedProcess process = new SimulatedProcess(queue, () -> 0, 0);
    Network network =
        new Network() {
          @Override
          public void send(Peer peer, Message message, int expectedReplyBytes) {}

          @Override
          public void sendFromFreshPort(Peer peer, Message message) {}

          @Override
          public boolean isReceivingFrom(Peer peer) {
            return true;
          }
        };
    List<Peer> peers =
        List.of(
            new Peer(Peer.UNKNOWN_KEY, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)));
    ClientSession session =
        new ClientSession(new Environment(process, network, new Random(1), new Counters()), peers);
    long startMillis = process.getMonotonicMillis();
    List<Long> reportMillis = new ArrayList<>();

    StatusCollector.collectStatus(
        session,
        process,
        StatusCollector.Scope.HEALTH,
        peers,
        6_000,
        status -> reportMillis.add(process.getMonotonicMillis() - startMillis));
    queue.runFor(Duration.ofMinutes(5));

    assertThat(reportMillis).containsExactly(6_000L);
  }
}
