package org.quorate.protocol.runtime;

import java.util.Random;

/** Everything nondeterministic that a state machine may use, apart from storage. */
public record Environment(
    Scheduler scheduler, Network network, Random random, Counters counters, LoadMonitor load) {
  /** Creates an environment with a new load monitor. */
  public Environment(Scheduler scheduler, Network network, Random random, Counters counters) {
    this(scheduler, network, random, counters, new LoadMonitor(scheduler));
  }

  /** Returns the scheduler's monotonic time. */
  public long getMonotonicMillis() {
    return scheduler.getMonotonicMillis();
  }

  /** Returns a random nonzero identifier. */
  public long createId() {
    return random.nextLong() | 1;
  }
}
