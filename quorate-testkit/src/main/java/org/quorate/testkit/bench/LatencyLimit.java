package org.quorate.testkit.bench;

import com.google.common.math.IntMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Random;
import org.quorate.protocol.Shards;
import org.quorate.testkit.profile.LinkSampler;
import org.quorate.testkit.workload.LatencyHistogram;

/**
 * The least latency that a profile's links allow: a round trip to a quorum of each record's shard,
 * and another that includes the decision shard. Computing, syncs and rivals take no time.
 */
record LatencyLimit(LatencyHistogram read, LatencyHistogram commit, LatencyHistogram booking) {
  private static final int SAMPLE_COUNT = 10_000;

  /** Samples bookings whose records are in different shards. Guarded ones have no read. */
  static LatencyLimit sampleLimit(BenchmarkSettings settings) {
    var limit =
        new LatencyLimit(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram());
    LinkSampler links = settings.createLinkSampler();
    Random random = new Random(0);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int recordCount =
          random.nextInt(
              settings.profile().load().minRecordCount(),
              settings.profile().load().maxRecordCount() + 1);
      int readCount =
          settings.profile().app().updates().isSeparate() ? random.nextInt(1, 3) : recordCount;
      long clientSeed = random.nextLong();
      int readMillis = settings.guarded() ? 0 : sampleRound(links, clientSeed, readCount, random);
      int commitMillis = sampleRound(links, clientSeed, recordCount + 1, random);
      limit.read.addLatency(readMillis);
      limit.commit.addLatency(commitMillis);
      limit.booking.addLatency(IntMath.saturatedAdd(readMillis, commitMillis));
    }
    return limit;
  }

  private static int sampleRound(
      LinkSampler links, long clientSeed, int shardCount, Random random) {
    Random keys = new Random(clientSeed);
    ByteString client = createKey(keys);
    long nowMillis = random.nextInt(Integer.MAX_VALUE);
    int slowestMillis = 0;
    int[] roundTripMillis = new int[Shards.OWNER_COUNT];
    for (int shard = 0; shard < shardCount; shard++) {
      for (int index = 0; index < roundTripMillis.length; index++) {
        ByteString owner = createKey(keys);
        long requestMillis = links.sampleDelayMillis(client, owner, nowMillis, random);
        long replyMillis = links.sampleDelayMillis(owner, client, nowMillis, random);
        roundTripMillis[index] =
            requestMillis == LinkSampler.LOST || replyMillis == LinkSampler.LOST
                ? LatencyHistogram.INFINITE
                : (int) (requestMillis + replyMillis);
      }
      Arrays.sort(roundTripMillis);
      slowestMillis =
          Math.max(slowestMillis, roundTripMillis[Shards.getQuorumSize(Shards.OWNER_COUNT) - 1]);
    }
    return slowestMillis;
  }

  private static ByteString createKey(Random random) {
    return ByteString.copyFrom(Longs.toByteArray(random.nextLong()));
  }
}
