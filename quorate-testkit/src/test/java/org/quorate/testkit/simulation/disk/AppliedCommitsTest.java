package org.quorate.testkit.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.quorate.node.state.AppliedCommits;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.testkit.simulation.runtime.EventQueue;
import org.quorate.testkit.simulation.runtime.SimulatedProcess;

class AppliedCommitsTest {
  private static final long LAST_POSITION = Shards.POSITION_LIMIT - 1;

  private final EventQueue queue = new EventQueue();
  private final SimulatedProcess process = new SimulatedProcess(queue, () -> 0, 0);
  private final NodeStore store =
      new NodeStore(
          new SimulatedStorage(queue, process, new Random(1), () -> 1_000, DiskImage.EMPTY),
          () -> 0);

  @Test
  void evictsOnlyOldestCommitOfSameRingAcrossRestart() {
    new AppliedCommits(store).addCommit(LAST_POSITION, /* attemptId= */ 1_000, /* timestamp= */ 1);

    for (long attemptId = 1; attemptId <= 300; attemptId++) {
      new AppliedCommits(store).addCommit(/* receiptPosition= */ 0, attemptId, /* timestamp= */ 1);
    }

    assertThat(listAttemptIds())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.concat(LongStream.rangeClosed(45, 300), LongStream.of(1_000))
                .boxed()
                .toList());
  }

  private List<Long> listAttemptIds() {
    List<Long> attemptIds = new ArrayList<>();
    for (long start = 0; start < Shards.POSITION_LIMIT; ) {
      CommitListReply page =
          AppliedCommits.readPage(store, CommitListRequest.newBuilder().setStart(start).build());
      page.getEntriesList().forEach(entry -> attemptIds.add(entry.getAttemptId()));
      start = page.getCoveredEnd();
    }
    return attemptIds;
  }
}
