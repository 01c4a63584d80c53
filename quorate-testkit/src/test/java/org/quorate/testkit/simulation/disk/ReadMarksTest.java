package org.quorate.testkit.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.node.state.NodeStore;
import org.quorate.node.state.ReadMarks;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

class ReadMarksTest {
  private static final long FLOOR = 1_000;

  private final EventQueue queue = new EventQueue();
  private final SimulatedProcess process = new SimulatedProcess(queue, () -> 0, 0);
  private final NodeStore store =
      new NodeStore(
          new SimulatedStorage(queue, process, new Random(1), () -> 1_000, DiskImage.EMPTY),
          () -> 0);
  private final ReadMarks marks = new ReadMarks(store);

  @Test
  void appendFloorIgnoresEvictedMarks() {
    marks.raiseAppendFloor(FLOOR);

    for (long position = 0; position < 10_000; position++) {
      marks.raiseMark(position, 2 * FLOOR);
    }

    assertThat(marks.getMark(/* position= */ 10_000)).isEqualTo(2 * FLOOR);
    assertThat(marks.raiseAppendFloor(0)).isEqualTo(FLOOR);
  }

  @Test
  void appendFloorSurvivesMergeAndRestart() {
    ReadMarks successor = new ReadMarks(store);
    marks.raiseAppendFloor(FLOOR);
    ReadMarks restarted = new ReadMarks(store);

    successor.mergeMarks(marks.getHighestMark());
    restarted.restoreMarks();

    assertThat(successor.raiseAppendFloor(0)).isEqualTo(FLOOR);
    assertThat(restarted.raiseAppendFloor(0)).isGreaterThanOrEqualTo(FLOOR);
  }
}
