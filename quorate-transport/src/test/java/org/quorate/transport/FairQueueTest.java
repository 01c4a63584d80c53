package org.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.protocol.SheddingRanks.EXEMPT;
import static org.quorate.protocol.SheddingRanks.MAX_RANK;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.runtime.Counters;

class FairQueueTest {
  @Test
  void floodFillsHalfTheQueueAndDelaysOtherSourceByOneTurn() {
    FairQueue<byte[]> queue = new FairQueue<>(new Counters());
    InetSocketAddress flooder = new InetSocketAddress("127.0.0.1", 1);
    InetSocketAddress other = new InetSocketAddress("127.0.0.1", 2);
    int acceptedCount = 0;
    for (int index = 0; index < 10_000; index++) {
      acceptedCount += queue.addDatagram(flooder, new byte[768], 768, EXEMPT, 0) ? 1 : 0;
    }

    assertThat(queue.addDatagram(other, new byte[768], 768, EXEMPT, 0)).isTrue();
    List<InetSocketAddress> served = new ArrayList<>();
    while (!queue.isEmpty()) {
      queue.serveBatch(0, (source, datagram) -> served.add(source));
    }

    assertThat(acceptedCount).isEqualTo(FairQueue.MAX_TOTAL_BYTES / 2 / 1_024);
    assertThat(served).hasSize(acceptedCount + 1);
    assertThat(served.indexOf(other)).isEqualTo(FairQueue.DATAGRAMS_PER_TURN);
  }

  @Test
  void servesEachClientOnceBeforeRetransmissions() {
    FairQueue<byte[]> queue = new FairQueue<>(new Counters());
    InetSocketAddress first = new InetSocketAddress("127.0.0.1", 1);
    InetSocketAddress second = new InetSocketAddress("127.0.0.1", 2);
    for (InetSocketAddress source : List.of(first, first, first, second, second)) {
      queue.addDatagram(source, new byte[1], 1, EXEMPT, 0);
    }

    List<InetSocketAddress> served = new ArrayList<>();
    queue.serveBatch(0, (source, datagram) -> served.add(source));

    assertThat(served).containsExactly(first, second, first, second, first);
  }

  @Test
  void servesPrioritySourceFirstAndOthersInTheSameBatch() {
    FairQueue<byte[]> queue = new FairQueue<>(new Counters());
    InetSocketAddress client = new InetSocketAddress("127.0.0.1", 1);
    InetSocketAddress coOwner = new InetSocketAddress("127.0.0.1", 2);
    queue.prioritizeSource(coOwner);
    queue.addDatagram(client, new byte[1], 1, EXEMPT, 0);
    for (int index = 0; index < 100; index++) {
      queue.addDatagram(coOwner, new byte[1], 1, EXEMPT, 0);
    }

    List<InetSocketAddress> served = new ArrayList<>();
    queue.serveBatch(0, (source, datagram) -> served.add(source));

    assertThat(served.indexOf(client)).isEqualTo(FairQueue.MAX_PRIORITY_DATAGRAMS_PER_BATCH);
  }

  @Test
  void reportsDelayOfDatagramOnlyWhileItIsServed() {
    FairQueue<byte[]> queue = new FairQueue<>(new Counters());
    queue.addDatagram(new InetSocketAddress("127.0.0.1", 1), new byte[1], 1, EXEMPT, 100);
    List<Long> delays = new ArrayList<>();

    queue.serveBatch(350, (source, datagram) -> delays.add(queue.getServedDelayMillis()));

    assertThat(delays).containsExactly(250L);
    assertThat(queue.getServedDelayMillis()).isZero();
  }

  @Test
  void servesRanksAboveLimitLastAndCountsThoseThatItDrops() {
    Counters counters = new Counters();
    FairQueue<Integer> queue = new FairQueue<>(counters);
    InetSocketAddress sender = new InetSocketAddress("127.0.0.1", 1);
    queue.setMaxRank(100);
    int excessCount = 2 * FairQueue.MAX_EXCESS_DATAGRAM_COUNT;
    for (int index = 0; index < excessCount; index++) {
      queue.addDatagram(sender, 101, 1, 101, 0);
    }
    queue.addDatagram(sender, MAX_RANK, 1, MAX_RANK, 0);
    queue.addDatagram(sender, 100, 1, 100, 0);
    queue.addDatagram(sender, EXEMPT, 1, EXEMPT, 0);
    List<Integer> ranks = new ArrayList<>();
    Multiset<Integer> representedRanks = HashMultiset.create();

    while (!queue.isEmpty()) {
      queue.serveBatch(
          0,
          (source, rank) -> {
            ranks.add(rank);
            representedRanks.add(rank, queue.getRepresentedCount());
          });
    }

    assertThat(ranks)
        .startsWith(100, EXEMPT, 101)
        .doesNotContain(MAX_RANK)
        .hasSize(2 + FairQueue.MAX_EXCESS_DATAGRAM_COUNT);
    assertThat(representedRanks.count(101)).isEqualTo(excessCount);
  }

  @Test
  void dropsDatagramThatHasWaitedTooLong() {
    FairQueue<byte[]> queue = new FairQueue<>(new Counters());
    InetSocketAddress sender = new InetSocketAddress("127.0.0.1", 1);
    queue.addDatagram(sender, new byte[1], 1, EXEMPT, 0);
    queue.addDatagram(sender, new byte[2], 2, EXEMPT, 1);

    List<Integer> servedLengths = new ArrayList<>();
    while (!queue.isEmpty()) {
      queue.serveBatch(
          FairQueue.MAX_WAIT_MILLIS + 1, (source, datagram) -> servedLengths.add(datagram.length));
    }

    assertThat(servedLengths).containsExactly(2);
  }
}
