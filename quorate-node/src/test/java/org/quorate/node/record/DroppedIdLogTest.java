package org.quorate.node.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.api.TransactionId;
import org.quorate.protocol.runtime.Counters;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class DroppedIdLogTest {
  @Test
  void countsEveryDropAndLogsOncePerMinute() {
    Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    Counters counters = new Counters();
    DroppedIdLog log =
        new DroppedIdLog(
            new SubstituteLogger("test", events, /* createdPostInitialization= */ false), counters);
    TransactionId id = TransactionId.create(1_000, new Random(1));

    for (long nowMillis : new long[] {0, 59_999, 60_000}) {
      log.recordDrop(ByteString.copyFrom(id.toByteArray()), nowMillis);
    }

    assertThat(events.stream().map(SubstituteLoggingEvent::getArguments))
        .containsExactly(List.of(id, 1L), List.of(id, 3L));
    assertThat(counters.getCounts()).containsEntry("overdue_attempts_dropped", 3L);
  }
}
