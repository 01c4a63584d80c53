package org.quorate.protocol.coordinator;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;

/**
 * Finds the versions that were committed before a read began, from how long their owners have had
 * them. It compares durations only, so no clock needs to show the right time.
 */
final class VersionAges {
  /** An owner's clock may run this many times as fast as the fastest clock of the reader. */
  private static final int MAX_CLOCK_RATE_RATIO = 2;

  private final Scheduler scheduler;
  private final long monotonicStartMillis;
  private final long wallClockStartMillis;
  private final long networkStartMillis;
  private final Map<ByteString, Long> oldVersions = new HashMap<>();

  /** Creates the ages for a read that begins now. */
  VersionAges(PeerContext context) {
    scheduler = context.environment().scheduler();
    monotonicStartMillis = scheduler.getMonotonicMillis();
    wallClockStartMillis = scheduler.getWallClockMillis();
    networkStartMillis = context.clock().getMillis();
  }

  /** Adds the ages in {@code reply}, which has just arrived. */
  void addReply(ReadReply reply) {
    for (ReadReply.Entry entry : reply.getEntriesList()) {
      addAge(entry.getRecord(), entry.getAgeMillis(), reply.getNetworkTimeMillis());
    }
  }

  /** Adds the age of {@code record} from a reply of {@code networkMillis} that has just arrived. */
  void addAge(Record record, long ageMillis, long networkMillis) {
    // Sleep stops the monotonic clock, and a suspended virtual machine stops both local clocks.
    long elapsedMillis =
        Longs.max(
            scheduler.getMonotonicMillis() - monotonicStartMillis,
            scheduler.getWallClockMillis() - wallClockStartMillis,
            networkMillis - networkStartMillis);
    if (ageMillis / MAX_CLOCK_RATE_RATIO - 1 > elapsedMillis) {
      oldVersions.merge(record.getKey(), record.getVersion(), Math::max);
    }
  }

  /** Returns whether {@code record} is known to have been committed before the read began. */
  boolean precedesStart(Record record) {
    return record.getVersion() <= oldVersions.getOrDefault(record.getKey(), 0L);
  }
}
