package org.quorate.node.record;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.LoadMonitor;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.FetchReply;
import org.quorate.protocol.wire.FetchRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;

/**
 * Fetches missed commits from co-owners.
 *
 * <p>R11: few requests are in flight, so a backlog makes them larger and not more frequent, and a
 * record that misses several commits is fetched once. Reconciliation covers what this gives up.
 * Records with locks come first, because those end only with the fetched version.
 */
final class RecordFetcher {
  private static final int MAX_FETCH_COUNT = 32_768;
  private static final int MAX_BATCH_COUNT = 16;
  private static final int MAX_BATCH_KEY_COUNT = 128;
  private static final int MAX_REPLY_BYTES = 64 * 1024;
  private static final int MAX_ROUND_COUNT = 6;
  private static final long MIN_TIMEOUT_MILLIS = 1_000;

  /** Of 6 co-owners, any 3 include one from the quorum of a commit. */
  private static final int MAX_SOURCE_COUNT = 3;

  private final OwnerContext context;
  private final DurableReplies replies;
  private final LoadMonitor load;
  private final Consumer<Record> onRecord;
  private final CoalescedTask dispatch;
  private final Map<ByteString, Fetch> fetchesByKey = new HashMap<>();
  private final SetMultimap<Replica, Fetch> dueFetches = LinkedHashMultimap.create();
  private final SetMultimap<Replica, Fetch> urgentFetches = LinkedHashMultimap.create();
  private int batchCount;

  RecordFetcher(OwnerContext context, DurableReplies replies, Consumer<Record> onRecord) {
    this.context = context;
    this.replies = replies;
    this.load = context.peer().environment().load();
    this.onRecord = onRecord;
    this.dispatch =
        new CoalescedTask(context.peer().environment().scheduler(), 0, this::startBatches);
  }

  /** See {@link RecordRepairer#fetchRecord}. */
  void fetchRecord(ByteString key, long version, long timestamp, long delayMillis) {
    Fetch fetch = fetchesByKey.get(key);
    if (fetch != null) {
      fetch.updatePriority();
    } else {
      if (fetchesByKey.size() >= (isUrgent(key) ? 2 : 1) * MAX_FETCH_COUNT) {
        context.peer().countEvent("record_fetches_left_to_reconciliation");
        return;
      }
      fetch = new Fetch(key);
      fetchesByKey.put(key, fetch);
      context.peer().schedule(delayMillis + load.getDelayMillis(), fetch::enqueueUnlessMet);
    }
    fetch.minVersion = Math.max(fetch.minVersion, version);
    fetch.minTimestamp = Math.max(fetch.minTimestamp, timestamp);
  }

  void handleRequest(Peer sender, Message message) {
    FetchReply.Builder reply = FetchReply.newBuilder();
    int replyBytes = 0;
    boolean needsSync = false;
    for (Record known : message.getFetchRequest().getKnownList()) {
      if (replyBytes >= MAX_REPLY_BYTES) {
        break;
      }
      Record record = context.rows().getRow(known.getKey()).getRecord();
      boolean isOmitted =
          message.getFetchRequest().getOmitsLargeRecords()
              && record.getValue().size() > LargeValues.MAX_INLINE_BYTES;
      if (record.getVersion() > known.getVersion()
          && !isOmitted
          && context.gate().admitRepair(known.getKey(), message)) {
        reply.addRecords(record);
        needsSync |= replies.hasUnsyncedCommit(context.rows().getPosition(known.getKey()));
        replyBytes += record.getSerializedSize();
      }
      reply.setCoveredCount(reply.getCoveredCount() + 1);
    }
    replies.sendReply(
        needsSync,
        () -> reply.build().getSerializedSize(),
        () -> context.peer().sendReply(sender, message, Message.newBuilder().setFetchReply(reply)));
  }

  boolean hasBacklog() {
    return !dueFetches.isEmpty();
  }

  private boolean isUrgent(ByteString key) {
    LiveRow row = context.rows().findPendingRow(key);
    return row != null && !row.getLocks().isEmpty();
  }

  private void startBatches() {
    while (!dueFetches.isEmpty() && batchCount < load.scaleBudget(MAX_BATCH_COUNT)) {
      SetMultimap<Replica, Fetch> queue = urgentFetches.isEmpty() ? dueFetches : urgentFetches;
      Replica replica = queue.entries().iterator().next().getKey();
      List<Fetch> fetches =
          ImmutableList.copyOf(
              Iterables.limit(
                  Sets.union(urgentFetches.get(replica), dueFetches.get(replica)),
                  MAX_BATCH_KEY_COUNT));
      for (Fetch fetch : fetches) {
        dueFetches.remove(replica, fetch);
        urgentFetches.remove(replica, fetch);
      }
      new Batch(replica, fetches).sendRequests(replica);
    }
  }

  /** The state that one record has to reach. */
  private final class Fetch {
    final ByteString key;
    long minVersion;
    long minTimestamp;
    int failedRoundCount;
    @Nullable Replica queuedReplica;

    Fetch(ByteString key) {
      this.key = key;
    }

    Record getRecord() {
      return context.rows().getRow(key).getRecord();
    }

    boolean isMet() {
      Record record = getRecord();
      return record.getVersion() >= minVersion && record.getTimestamp() >= minTimestamp;
    }

    /** A request waits for a version, and a failed round may have met a failed source. */
    boolean needsSeveralSources() {
      return minVersion > 0 || failedRoundCount > 0;
    }

    void enqueueUnlessMet() {
      Replica replica = context.replicas().findActiveReplica(context.rows().getPosition(key));
      if (replica == null || replica.getOwners().size() == 1 || isMet()) {
        fetchesByKey.remove(key);
      } else {
        dueFetches.put(replica, this);
        queuedReplica = replica;
        updatePriority();
        dispatch.scheduleIf(true);
      }
    }

    void updatePriority() {
      if (queuedReplica != null && isUrgent(key) && dueFetches.containsEntry(queuedReplica, this)) {
        urgentFetches.put(queuedReplica, this);
      }
    }

    void finishRound(boolean wasOmitted) {
      if (wasOmitted || isMet()) {
        enqueueUnlessMet();
      } else if (++failedRoundCount < MAX_ROUND_COUNT) {
        long delayMillis = context.peer().getSlowRoundTripMillis() * failedRoundCount / 2;
        context.peer().schedule(delayMillis, this::enqueueUnlessMet);
      } else {
        context.peer().countEvent("record_fetches_left_to_reconciliation");
        fetchesByKey.remove(key);
      }
    }
  }

  /** One round for some records of one shard. */
  private final class Batch {
    /** The part that all requests of the round share. */
    private final Message header;

    private final List<Fetch> fetches;
    private final List<Timer> calls = new ArrayList<>();
    private int finishedCallCount;

    /** The index of the first fetch for which a reply had no room. */
    private int firstOmittedIndex = Integer.MAX_VALUE;

    Batch(Replica replica, List<Fetch> fetches) {
      this.header = replica.getRoute().getId().addressRequest(Message.newBuilder()).build();
      this.fetches = fetches;
    }

    void sendRequests(Replica replica) {
      batchCount++;
      context.peer().environment().counters().add("record_fetches", fetches.size());
      FetchRequest.Builder request = FetchRequest.newBuilder();
      for (Fetch fetch : fetches) {
        request.addKnown(
            Record.newBuilder().setKey(fetch.key).setVersion(fetch.getRecord().getVersion()));
      }
      List<Peer> sources = new ArrayList<>(replica.getOwners());
      sources.remove(replica.getOwnerIndex());
      Collections.shuffle(sources, context.peer().environment().random());
      boolean usesSeveralSources =
          !load.isOverloaded()
              && dueFetches.isEmpty()
              && Iterables.any(fetches, Fetch::needsSeveralSources);
      long timeoutMillis =
          MIN_TIMEOUT_MILLIS + context.peer().getSlowRoundTripMillis() + 2 * load.getDelayMillis();
      for (Peer source : Iterables.limit(sources, usesSeveralSources ? MAX_SOURCE_COUNT : 1)) {
        Message.Builder message =
            header.toBuilder().setFetchRequest(request.setOmitsLargeRecords(!calls.isEmpty()));
        calls.add(
            context.peer().requester().call(source, message, timeoutMillis, this::handleReply));
      }
    }

    private void handleReply(@Nullable Message message) {
      if (message != null) {
        FetchReply reply = message.getFetchReply();
        for (Record record : reply.getRecordsList()) {
          if (context.gate().admitRepair(record.getKey(), header)) {
            onRecord.accept(record);
          }
        }
        firstOmittedIndex = Math.min(firstOmittedIndex, Math.max(1, reply.getCoveredCount()));
      }
      if (++finishedCallCount < calls.size() && !Iterables.all(fetches, Fetch::isMet)) {
        return;
      }
      calls.forEach(Timer::cancel);
      batchCount--;
      for (int index = 0; index < fetches.size(); index++) {
        fetches.get(index).finishRound(index >= firstOmittedIndex);
      }
      dispatch.scheduleIf(!dueFetches.isEmpty());
    }
  }
}
