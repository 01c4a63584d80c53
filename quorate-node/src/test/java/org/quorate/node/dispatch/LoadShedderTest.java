package org.quorate.node.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.Peer;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.Message;

/** The shedder of a modelled node, on which a request causes its work 400 ms after admission. */
class LoadShedderTest {
  private static final int CAPACITY_PER_SECOND = 200;
  private static final long WORK_LAG_MILLIS = 400;

  private final ModelledNode node = new ModelledNode();
  private final Random random = new Random(1);
  private final LoadShedder shedder =
      new LoadShedder(new Environment(node, node, random, new Counters()));
  private final Deque<Long> workStartMillis = new ArrayDeque<>();
  private long backlogMillis;

  @ParameterizedTest
  @ValueSource(doubles = {1.3, 2, 5, 10})
  void admitsAboutTheCapacityAndEverythingAfterTheOverload(double loadFactor) {
    runLoad(0.5, 5);
    runLoad(loadFactor, 20);

    node.maxDelayMillis = 0;
    node.admittedFractions = new DoubleSummaryStatistics();
    int admittedCount = runLoad(loadFactor, 60);

    assertThat(admittedCount / 60.0 / CAPACITY_PER_SECOND).isBetween(0.8, 1.02);
    assertThat(node.maxDelayMillis).isLessThan(600);
    assertThat(node.admittedFractions.getAverage() * loadFactor).isBetween(0.7, 1.3);
    runLoad(0.5, 3);
    node.rejectionCount = 0;
    runLoad(0.5, 10);
    assertThat(node.rejectionCount).isZero();
  }

  @Test
  void rejectsNothingAtHighLoadWithShortPauses() {
    for (int count = 0; count < 20; count++) {
      backlogMillis += 100;
      runLoad(0.7, 2);
    }

    assertThat(node.rejectionCount).isZero();
  }

  @Test
  void reportsNoSustainedOverloadAfterLongPause() {
    runLoad(0.8, 5);

    backlogMillis += 1_500;
    runLoad(0.8, 30);

    assertThat(node.rejectionCount).isPositive();
    assertThat(node.sustainedCount).isZero();
  }

  @Test
  void rejectsOnlyTheSenderThatFloodsAlone() {
    for (; node.nowMillis < 10_000; node.nowMillis++) {
      offerRequest(0, 1_000, SheddingRanks.MAX_RANK);
      assertThat(offerRequest(1 + (int) node.nowMillis % 5, 2, SheddingRanks.MAX_RANK)).isTrue();
    }
    assertThat(node.sustainedCount).isPositive();
  }

  @Test
  void rejectsHigherRanksFirstAndNeverExemptRequests() {
    for (; node.nowMillis < 2_000; node.nowMillis++) {
      offerRequest((int) node.nowMillis % 5, 100, SheddingRanks.MIN_RANK);
    }
    assertThat(node.rejectionCount).isZero();
    assertThat(offerRequest(0, 100, SheddingRanks.MAX_RANK)).isFalse();

    for (; node.nowMillis < 4_000; node.nowMillis++) {
      offerRequest((int) node.nowMillis % 5, 1_000, SheddingRanks.MIN_RANK);
    }
    assertThat(offerRequest(0, 1_000, SheddingRanks.ADMITTED)).isFalse();
    assertThat(offerRequest(0, 1_000, SheddingRanks.EXEMPT)).isTrue();
  }

  @Test
  void admitsSparseRequestsOnceTheDelayHasEnded() {
    offerSparseRequests(1_000, 10);
    assertThat(node.sustainedCount).isPositive();
    offerSparseRequests(0, 1);
    node.rejectionCount = 0;

    offerSparseRequests(0, 2);

    assertThat(node.rejectionCount).isZero();
  }

  /** Offers 10 requests a second, all of the highest rank. */
  private void offerSparseRequests(long delayMillis, int seconds) {
    for (int step = 0; step < 5 * seconds; step++) {
      offerRequest(0, delayMillis, SheddingRanks.MAX_RANK);
      offerRequest(1, delayMillis, SheddingRanks.MAX_RANK);
      node.nowMillis += 200;
    }
  }

  /** Offers {@code loadFactor} times the capacity, and returns the number of admitted requests. */
  private int runLoad(double loadFactor, int seconds) {
    int admittedCount = 0;
    for (long endMillis = node.nowMillis + seconds * 1_000L;
        node.nowMillis < endMillis;
        node.nowMillis++) {
      for (int slot = 0; slot < 10; slot++) {
        if (random.nextDouble() < loadFactor * CAPACITY_PER_SECOND / 10_000
            && offerRequest(
                random.nextInt(50),
                backlogMillis,
                SheddingRanks.computeRank(RankClass.TRANSACTION, random.nextLong()))) {
          admittedCount++;
          workStartMillis.add(node.nowMillis + WORK_LAG_MILLIS);
        }
      }
      while (!workStartMillis.isEmpty() && workStartMillis.getFirst() <= node.nowMillis) {
        workStartMillis.remove();
        backlogMillis += 1_000 / CAPACITY_PER_SECOND;
      }
      backlogMillis = Math.max(backlogMillis - 1, 0);
    }
    return admittedCount;
  }

  /** Returns whether the request is admitted. */
  private boolean offerRequest(int senderIndex, long delayMillis, int rank) {
    node.delayMillis = delayMillis;
    node.maxDelayMillis = Math.max(node.maxDelayMillis, delayMillis);
    Peer sender = new Peer(ByteString.EMPTY, new InetSocketAddress(senderIndex));
    return !shedder.rejectMessage(sender, Message.newBuilder().setSheddingRank(rank).build());
  }

  private static final class ModelledNode implements Scheduler, Network {
    long nowMillis;
    long delayMillis;
    long maxDelayMillis;
    int rejectionCount;
    int sustainedCount;
    DoubleSummaryStatistics admittedFractions = new DoubleSummaryStatistics();

    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getWallClockMillis() {
      return nowMillis;
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      throw new AssertionError("the shedder needs no timer");
    }

    @Override
    public long getQueueDelayMillis() {
      return delayMillis;
    }

    @Override
    public void send(Peer peer, Message message, int expectedReplyBytes) {
      rejectionCount++;
      int minRank = RankClass.TRANSACTION.interpolateRank(0);
      admittedFractions.accept(
          Math.max(message.getOverloaded().getMaxRank() - minRank, 0.0)
              / (RankClass.TRANSACTION.getMaxRank() - minRank));
      sustainedCount +=
          message.getOverloaded().getMaxDeferredRank() < SheddingRanks.MAX_RANK ? 1 : 0;
    }

    @Override
    public void sendFromFreshPort(Peer peer, Message message) {
      throw new AssertionError("the shedder replies from the listening port");
    }
  }
}
