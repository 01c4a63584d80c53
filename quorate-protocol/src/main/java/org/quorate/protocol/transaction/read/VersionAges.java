package org.quorate.protocol.transaction.read;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;

/**
 * Finds the versions that were committed before a read began, from how long their owners have had
 * them. It compares durations only, so no clock needs to show the right time.
 */
public final class VersionAges {
  /** An owner's clock may run this many times as fast as the fastest clock of the reader. */
  private static final int MAX_CLOCK_RATE_RATIO = 2;

  private final Scheduler scheduler;
  private final long monotonicStartMillis;
  private final long wallClockStartMillis;
  private final long networkStartMillis;
  private final Map<ByteString, Long> oldTimestamps = new HashMap<>();

  /** Creates the ages for a read that begins now. */
  public VersionAges(PeerContext context) {
    scheduler = context.environment().scheduler();
    monotonicStartMillis = scheduler.getMonotonicMillis();
    wallClockStartMillis = scheduler.getWallClockMillis();
    networkStartMillis = context.clock().getMillis();
  }

  /** Adds the ages in {@code reply}, which has just arrived. */
  void addReply(ReadReply reply) {
    for (ReadReply.Entry entry : reply.getEntriesList()) {
      long timestamp = Math.max(entry.getRecord().getTimestamp(), entry.getLatestTimestamp());
      addAge(
          entry.getRecord().getKey(),
          timestamp,
          entry.getAgeMillis(),
          reply.getNetworkTimeMillis());
    }
  }

  /** Adds the age of {@code record} from a reply of {@code networkMillis} that has just arrived. */
  public void addAge(Record record, long ageMillis, long networkMillis) {
    addAge(record.getKey(), record.getTimestamp(), ageMillis, networkMillis);
  }

  private void addAge(ByteString key, long timestamp, long ageMillis, long networkMillis) {
    // Sleep stops the monotonic clock, and a suspended virtual machine stops both local clocks.
    long elapsedMillis =
        Longs.max(
            scheduler.getMonotonicMillis() - monotonicStartMillis,
            scheduler.getWallClockMillis() - wallClockStartMillis,
            networkMillis - networkStartMillis);
    if (ageMillis / MAX_CLOCK_RATE_RATIO - 1 > elapsedMillis) {
      addOldVersion(key, timestamp);
    }
  }

  /** Notes that the version of {@code key} at {@code timestamp} preceded the read. */
  void addOldVersion(ByteString key, long timestamp) {
    oldTimestamps.merge(key, timestamp, Math::max);
  }

  /** Returns whether {@code record} is known to have been committed before the read began. */
  public boolean precedesStart(Record record) {
    return precedesStart(record.getKey(), record.getTimestamp());
  }

  boolean precedesStart(ByteString key, long timestamp) {
    return timestamp <= oldTimestamps.getOrDefault(key, 0L);
  }
}
