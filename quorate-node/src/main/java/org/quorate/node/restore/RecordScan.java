package org.quorate.node.restore;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.quorate.node.replica.BackgroundBudget;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.Region;
import org.quorate.node.state.StoredRecord;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.Record;

/** Visits this node's records of one shard, one page in each task. It omits the receipts. */
record RecordScan(ShardContext context, long shard, Consumer<Record> visitor, Runnable onEnd) {
  private static final int PAGE_ROW_COUNT = 512;
  private static final int PAGE_BYTES = 192 * 1024;

  void start() {
    submitPage(Shards.getStart(shard));
  }

  private void submitPage(long start) {
    Region rest =
        new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, start, Shards.getEnd(shard));
    context
        .budget()
        .submitTask(
            BackgroundBudget.BLOCKING,
            task ->
                context.rows().getTable().preloadRegions(ImmutableList.of(rest), PAGE_BYTES, task),
            () -> visitPage(rest));
  }

  private void visitPage(Region rest) {
    List<StoredRecord> page = new ArrayList<>();
    LongAdder byteCount = new LongAdder();
    long end =
        context
            .rows()
            .getTable()
            .scanPage(
                rest,
                () -> page.size() >= PAGE_ROW_COUNT || byteCount.sum() >= PAGE_BYTES,
                stored -> {
                  page.add(stored);
                  byteCount.add(stored.getByteCount());
                });
    page.forEach(stored -> visitor.accept(stored.parseRecord()));
    // The sync paces a visitor that writes.
    context.store().sync(end == rest.end() ? onEnd : () -> submitPage(end));
  }
}
