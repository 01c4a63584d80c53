package org.quorate.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrphanBacklogTest {
  @Test
  void limitsAdmissionOnBusyNode() {
    assertThat(computeDelayAfterOrphans(/* busyMillis= */ 5_000)).isEqualTo(350);
  }

  @Test
  void addsNoDelayOnIdleNode() {
    assertThat(computeDelayAfterOrphans(/* busyMillis= */ 1_000)).isZero();
  }

  /** Adds 200 orphans at the lowest capacity, after {@code busyMillis} of work in 10 s. */
  private static long computeDelayAfterOrphans(long busyMillis) {
    LoadMonitor monitor = new LoadMonitor(new FixedScheduler(10_000, busyMillis));
    monitor.setCapacity(0.05);
    for (int index = 0; index < 200; index++) {
      monitor.addOrphan(/* activeMillis= */ 0);
    }
    return monitor.getAdmissionDelayMillis();
  }

  private record FixedScheduler(long nowMillis, long busyMillis) implements Scheduler {
    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getWallClockMillis() {
      return nowMillis;
    }

    @Override
    public long getBusyMillis() {
      return busyMillis;
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      throw new UnsupportedOperationException("LoadMonitor schedules no task");
    }
  }
}
