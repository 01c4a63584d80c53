package org.quorate.node.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The test's heap exceeds 256 MiB, so the limits are 20 MiB for large values and 30 MiB in all. */
class LockMemoryTest {
  private final Set<Long> attemptIds = new HashSet<>(Set.of(1L, 2L));
  private long mebibytes = 21;
  private final LockMemory memory = new LockMemory(() -> mebibytes << 20, attemptIds::contains);

  @Test
  void exemptsOneAttemptAtATimeAndNoNewOne() {
    assertThat(memory.admitLargeLock(3)).isFalse();
    assertThat(memory.admitLargeLock(1)).isTrue();
    assertThat(memory.admitLargeLock(2)).isFalse();

    attemptIds.remove(1L);

    assertThat(memory.admitLargeLock(2)).isTrue();
  }

  @Test
  void boundsExemptAttemptAndLeavesRoomForSmallLocks() {
    assertThat(memory.admitLargeLock(1)).isTrue();

    mebibytes = 53;
    assertThat(memory.admitLargeLock(1)).isFalse();
    assertThat(memory.isFull()).isFalse();
    mebibytes = 63;
    assertThat(memory.isFull()).isTrue();
    mebibytes = 31;
    attemptIds.remove(1L);
    assertThat(memory.isFull()).isTrue();
  }
}
