package org.quorate.protocol.runtime;

import java.util.Random;

/**
 * Everything nondeterministic that a state machine may use, apart from storage.
 *
 * @param idRandom the source of {@link #createId}. The simulator keeps it apart from {@code
 *     random}, so that an added request changes no other random choice.
 */
public record Environment(
    Scheduler scheduler,
    Network network,
    Random random,
    Random idRandom,
    Counters counters,
    LoadMonitor load) {
  /** Creates an environment with one source of randomness and a new load monitor. */
  public Environment(Scheduler scheduler, Network network, Random random, Counters counters) {
    this(scheduler, network, random, random, counters, new LoadMonitor(scheduler));
  }

  /** Returns the scheduler's monotonic time. */
  public long getMonotonicMillis() {
    return scheduler.getMonotonicMillis();
  }

  /** Returns a random nonzero identifier. */
  public long createId() {
    return idRandom.nextLong() | 1;
  }
}
