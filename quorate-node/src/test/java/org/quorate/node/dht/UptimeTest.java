package org.quorate.node.dht;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

class UptimeTest implements Scheduler {
  private long monotonicMillis;
  private long sleptMillis;

  @Test
  void isZeroBetweenSleepAndNextTick() {
    Uptime uptime = new Uptime(this, /* eligibilityMillis= */ 1_000);
    monotonicMillis = 5_000;
    uptime.handleTick();
    assertThat(uptime.getMillis()).isEqualTo(5_000);

    sleptMillis = 60_000;

    assertThat(uptime.getMillis()).isZero();
  }

  @Override
  public long getMonotonicMillis() {
    return monotonicMillis;
  }

  @Override
  public long getWallClockMillis() {
    return monotonicMillis + sleptMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
