package org.quorate.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NodeSupervisorTest {
  private static final long RESUME_BOUND_MILLIS = 30_000;
  private static final long LONGEST_RESUMPTION_WAIT_MILLIS = 14_000;

  @Test
  void backoffLeavesTimeToResumeAfterFaultOfAnyLength() {
    assertThat(LongStream.iterate(100, NodeSupervisor::computeNextBackoffMillis).limit(100))
        .allMatch(millis -> millis + LONGEST_RESUMPTION_WAIT_MILLIS < RESUME_BOUND_MILLIS);
  }
}
