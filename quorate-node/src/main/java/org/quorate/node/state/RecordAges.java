package org.quorate.node.state;

import java.util.Arrays;
import org.quorate.protocol.runtime.Environment;

/** Lower bounds on how long this node has had each record's version. Kept in memory only. */
public final class RecordAges {
  /** Positions that share a slot get the age of the one that changed last. */
  private static final int SLOT_COUNT = 2_048;

  /** The highest age that is reported. It takes 2 bytes on the wire. */
  public static final int MAX_AGE_MILLIS = 16_383;

  private final Environment environment;
  private final long[] changeMillis = new long[SLOT_COUNT];

  RecordAges(Environment environment) {
    this.environment = environment;
    Arrays.fill(changeMillis, environment.getMonotonicMillis());
  }

  /** Returns a time for which no record at {@code position} has changed. */
  public int getAgeMillis(long position) {
    long ageMillis = environment.getMonotonicMillis() - changeMillis[(int) (position % SLOT_COUNT)];
    return (int) Math.min(ageMillis, MAX_AGE_MILLIS);
  }

  void recordChange(long position) {
    changeMillis[(int) (position % SLOT_COUNT)] = environment.getMonotonicMillis();
  }
}
