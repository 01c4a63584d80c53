package org.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.runtime.Scheduler;
import org.quorate.protocol.runtime.Timer;

class BackgroundBudgetTest implements Scheduler {
  private static final long PAGE_MILLIS = 10;

  private final LoadMonitor load = new LoadMonitor(this);
  private final BackgroundBudget budget = new BackgroundBudget(this, load);
  private final NavigableMap<Long, Runnable> timers = new TreeMap<>();
  private final List<String> starts = new ArrayList<>();
  private long nowMillis;
  private long batchMillis = 1;

  @Test
  void runsUrgentPagesFirstAndPausesLongerAfterOptionalOnes() {
    submitPage("maintenance", BackgroundBudget.MAINTENANCE);
    submitPage("move", BackgroundBudget.MOVE);
    submitPage("spare", BackgroundBudget.REPAIR + 1);
    submitPage("repair", BackgroundBudget.REPAIR);
    submitPage("blocking", BackgroundBudget.BLOCKING);
    submitPage("blocking", BackgroundBudget.BLOCKING);
    runTimers();

    assertThat(starts)
        .containsExactly(
            "blocking 0", "blocking 10", "repair 30", "spare 50", "move 70", "maintenance 110");
  }

  @Test
  void pausesLongerUnderOverload() {
    startOverload();
    submitPage("move", BackgroundBudget.MOVE);
    submitPage("move", BackgroundBudget.MOVE);
    runTimers();

    assertThat(starts).containsExactly("move 100", "move 300");
  }

  @Test
  void leavesRepairOneQuarterUnderOverload() {
    startOverload();
    submitPage("repair", BackgroundBudget.REPAIR);
    submitPage("repair", BackgroundBudget.REPAIR);
    runTimers();

    assertThat(starts).containsExactly("repair 100", "repair 140");
  }

  private void startOverload() {
    for (int port = 1; port <= 2; port++) {
      load.addSample(
          new Peer(Peer.UNKNOWN_KEY, new InetSocketAddress(InetAddress.getLoopbackAddress(), port)),
          5 * LoadMonitor.TARGET_DELAY_MILLIS);
    }
    nowMillis = 100;
  }

  /** A busy node runs its delayed timers only every 16 ms. */
  @Test
  void getsItsShareFromShortTasksAndBatchedTimers() {
    batchMillis = 16;
    for (int index = 0; index < 800; index++) {
      budget.submitTask(BackgroundBudget.REPAIR, () -> nowMillis++);
    }
    runTimers();

    assertThat(nowMillis).isBetween(1_580L, 1_620L);
  }

  @Test
  void oldMaintenancePagePrecedesNewRepairPage() {
    submitPage("maintenance", BackgroundBudget.MAINTENANCE);
    nowMillis = 25_000;
    submitPage("repair", BackgroundBudget.REPAIR);
    runTimers();

    assertThat(starts).containsExactly("maintenance 25000", "repair 25020");
  }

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
    long dueMillis =
        delayMillis == 0
            ? nowMillis
            : (nowMillis + delayMillis + batchMillis - 1) / batchMillis * batchMillis;
    timers.put(dueMillis, task);
    return () -> timers.remove(dueMillis, task);
  }

  private void submitPage(String name, int priority) {
    budget.submitTask(
        priority,
        () -> {
          starts.add(name + " " + nowMillis);
          nowMillis += PAGE_MILLIS;
        });
  }

  private void runTimers() {
    while (!timers.isEmpty()) {
      Map.Entry<Long, Runnable> timer = timers.pollFirstEntry();
      nowMillis = Math.max(nowMillis, timer.getKey());
      timer.getValue().run();
    }
  }
}
