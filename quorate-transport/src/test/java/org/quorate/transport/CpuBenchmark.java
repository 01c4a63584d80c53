package org.quorate.transport;

import static org.quorate.transport.TestMessages.INVITE;
import static org.quorate.transport.TestMessages.createMessage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import org.quorate.api.Invite;
import org.quorate.api.Principal;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.Message;

/** Prints the CPU time, kernel included, that an echo server on loopback uses per message. */
final class CpuBenchmark {
  private static final long WARM_UP_MILLIS = 2_000;
  private static final long MEASUREMENT_MILLIS = 3_000;

  private final EventLoop serverLoop = EventLoop.start("server");
  private final EventLoop clientLoop = EventLoop.start("client");
  private final UdpEndpoint server = openEndpoint(serverLoop);
  private final UdpEndpoint client = openEndpoint(clientLoop);
  private long echoCount;

  private record Sample(long cpuNanos, long echoCount) {}

  private CpuBenchmark() throws IOException {
    server.start(
        (sender, message) -> {
          echoCount++;
          server.send(sender, message);
        });
  }

  public static void main(String[] arguments) throws Exception {
    new CpuBenchmark().measureEchoes("1,000 B, saturated", 1_000, 64);
    new CpuBenchmark().measureEchoes("150 B, one at a time", 150, 1);
    new CpuBenchmark().measureEchoes("150 B, one each millisecond", 150, 0);
    new CpuBenchmark().measureEchoes("256 KiB, 4 in parallel", 256 * 1024, 4);
    measureFirstContacts();
  }

  /** Prints the CPU time and heap that 40,000 members cost a node, without sockets. */
  private static void measureFirstContacts() {
    int memberCount = 40_000;
    TestNetwork network = new TestNetwork(/* seed= */ 1);
    Issuer issuer = new Issuer(INVITE);
    Identity identity = Identity.generate(network.random);
    Principal volunteer =
        new Principal(Principal.Kind.NODE, "laptop", List.of(), 0, Principal.NO_EXPIRY, 0);
    Invite nodeInvite = issuer.issueInvite(volunteer, identity.toBytes());
    TestNetwork.Host node =
        network
        .new Host(
            new Membership(nodeInvite, identity, /* isNode= */ true), TransportOptions.DEFAULT);
    node.handler = node.transport::send;
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long heapBefore = measureHeapBytes();
    long[] cpuNanos = {0};
    network.lossRate = 1;
    network.observer =
        datagram -> {
          if (datagram.target().equals(node.address)) {
            long startNanos = threads.getCurrentThreadCpuTime();
            network.deliverDatagram(datagram);
            cpuNanos[0] += threads.getCurrentThreadCpuTime() - startNanos;
          }
        };
    for (String label : List.of("first", "second")) {
      Random keys = new Random(2);
      cpuNanos[0] = 0;
      for (int index = 0; index < memberCount; index++) {
        Identity member = Identity.generate(keys);
        Invite invite =
            issuer.issueInvite(Principal.createMember("m" + index, List.of()), member.toBytes());
        TestNetwork.Host client = network.new Host(member, invite, TransportOptions.DEFAULT);
        client.sendMessage(node, createMessage(1, 150));
        client.transport.close();
        client.disconnect();
        network.runFor(10);
        node.deliveries.clear();
      }
      System.out.printf(
          "%d %s contacts: %.0f us of CPU each to receive, %d key agreements in all, %.1f MB of heap%n",
          memberCount,
          label,
          cpuNanos[0] / 1000.0 / memberCount,
          node.getCount(TransportCounters.KEY_AGREEMENTS),
          (measureHeapBytes() - heapBefore) / 1e6);
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Keeps {@code parallelCount} messages in flight, or sends at a fixed rate if it is 0. */
  private void measureEchoes(String label, int messageBytes, int parallelCount)
      throws InterruptedException {
    Peer target = server.getLocalPeer();
    client.start(
        (sender, message) -> {
          if (parallelCount > 0) {
            long nextId = message.getRequestId() + parallelCount;
            client.send(target, message.toBuilder().setRequestId(nextId).build());
          }
        });
    clientLoop.execute(
        () -> {
          for (int id = 1; id <= parallelCount; id++) {
            client.send(target, createMessage(id, messageBytes));
          }
          if (parallelCount == 0) {
            sendPeriodically(createMessage(1, messageBytes));
          }
        });
    Thread.sleep(WARM_UP_MILLIS);
    Sample start = takeSample();
    Thread.sleep(MEASUREMENT_MILLIS);
    Sample end = takeSample();
    double count = end.echoCount() - start.echoCount();
    System.out.printf(
        "%-30s %8.0f echoes/s, %8.1f us of server CPU each%n",
        label,
        count * 1000 / MEASUREMENT_MILLIS,
        (end.cpuNanos() - start.cpuNanos()) / count / 1000);
    clientLoop.close();
    serverLoop.close();
  }

  private void sendPeriodically(Message message) {
    client.send(server.getLocalPeer(), message);
    clientLoop.schedule(1, () -> sendPeriodically(message));
  }

  private Sample takeSample() {
    return serverLoop
        .submit(
            () ->
                new Sample(
                    ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), echoCount))
        .join();
  }

  private static UdpEndpoint openEndpoint(EventLoop loop) throws IOException {
    return UdpEndpoint.open(
        loop,
        new InetSocketAddress("127.0.0.1", 0),
        Membership.createClient(INVITE),
        new Counters());
  }
}
