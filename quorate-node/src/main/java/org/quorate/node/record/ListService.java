package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.PartitionScan;
import org.quorate.node.state.Region;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.ListReply;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.ListedRecord;
import org.quorate.protocol.wire.Message;

/**
 * Serves the pages of partitions.
 *
 * <p>Invariant: after a reply at a timestamp, this owner grants locks on the partition's keys only
 * above it, also on keys that do not exist yet. See model/Listing.tla.
 */
final class ListService {
  /** Allows 4 pages, each of which may ask one owner for both its digest and its values. */
  private static final int MAX_MEMBER_REQUEST_COUNT = 8;

  private static final int MAX_RECENT_REQUEST_COUNT = 1_024;

  /** The transport retransmits a larger reply itself, and discards a second copy meanwhile. */
  private static final int MAX_SMALL_REPLY_BYTES = 16 * 1024;

  private static final long LARGE_REPLY_REPEAT_MILLIS = 4_000;

  private record RequestKey(Peer sender, long requestId, long epoch) {
    RequestKey(Peer sender, Message message) {
      this(sender, message.getRequestId(), message.getListRequest().getEpoch());
    }
  }

  private final OwnerContext context;
  private final DurableReplies replies;

  /**
   * R11: a retransmission that has arrived before this monotonic time starts no scan, because the
   * first copy is still waiting or its reply is in transfer.
   */
  private final Map<RequestKey, Long> repeatTimesByRequest =
      new BoundedMap<>(MAX_RECENT_REQUEST_COUNT);

  /** The subject of each request that waits for the disk. */
  private final Multiset<String> waitingSubjects = HashMultiset.create();

  ListService(OwnerContext context, DurableReplies replies) {
    this.context = context;
    this.replies = replies;
  }

  void handleRequest(Peer sender, Message message) {
    ListRequest request = message.getListRequest();
    if (request.getLimit() == 0) {
      sendReply(sender, message, ListReply.getDefaultInstance());
      return;
    }
    context.rows().getLayout().checkListable();
    long start = Keys.computePosition(PageRequest.decode(request).getStart());
    long timestamp = request.getTimestamp();
    checkArgument(
        timestamp >= 0 && timestamp < Records.TIMESTAMP_LIMIT, "invalid timestamp %s", timestamp);
    Replica replica = context.gate().admitRequest(sender, message, start, request.getEpoch());
    if (replica == null) {
      return;
    }
    RequestKey key = new RequestKey(sender, message);
    long arrivalMillis =
        context.peer().getMonotonicMillis()
            - context.peer().environment().network().getQueueDelayMillis();
    if (arrivalMillis < repeatTimesByRequest.getOrDefault(key, Long.MIN_VALUE)) {
      return;
    }
    String subject = sender.principal().subject();
    if (sender.principal().isMember()
        && waitingSubjects.count(subject) >= MAX_MEMBER_REQUEST_COUNT) {
      context.peer().countEvent("member_quotas_exceeded");
      return;
    }
    if (!context.readMarks().isDurable(timestamp) && context.store().isBacklogged()) {
      context.peer().countEvent("read_replies_shed");
      return;
    }
    waitingSubjects.add(subject);
    repeatTimesByRequest.put(key, Long.MAX_VALUE);
    Runnable preload =
        () ->
            context
                .rows()
                .getTable()
                .preloadRegions(
                    ImmutableList.of(createRegion(replica, start)),
                    Math.min(
                        PageRequest.MAX_PAGE_BYTES,
                        request.getLimit() * LargeValues.MAX_INLINE_BYTES),
                    () -> {
                      waitingSubjects.remove(subject);
                      repeatTimesByRequest.remove(key);
                      answerRequest(sender, message, start);
                    });
    context.readMarks().reserveMark(timestamp);
    if (context.readMarks().isDurable(timestamp)) {
      preload.run();
    } else {
      context.store().sync(preload);
    }
  }

  private void answerRequest(Peer sender, Message message, long start) {
    ListRequest request = message.getListRequest();
    // The replica may have ended while the request waited for the disk.
    Replica replica = context.gate().admitRequest(sender, message, start, request.getEpoch());
    if (replica == null) {
      return;
    }
    ListReply.Builder page =
        PartitionScan.readPage(
            context.store(), context.rows(), request, createRegion(replica, start));
    // As in ReadService, no reader may stay below an export.
    long latest = Math.max(page.getLatestTimestamp(), context.readMarks().getRaisedFloor());
    page.clearLatestTimestamp();
    if (request.getDetail() == ListRequest.Detail.VALUES) {
      context.peer().countEvent("list_pages");
      page.clearLockedKeySuffixes();
    } else if (latest > request.getTimestamp()) {
      page = ListReply.newBuilder().setLatestTimestamp(latest);
    } else {
      context.readMarks().raisePartitionMark(start, request.getTimestamp());
      List<ListedRecord> records = ImmutableList.copyOf(page.getRecordsList());
      page.clearRecords();
      if (request.getDetail() == ListRequest.Detail.OUTLINE) {
        page.addAllRecords(Lists.transform(records, Partitions::outlineRecord));
      } else {
        page.setNetworkTimeMillis(context.peer().clock().getMillis());
      }
    }
    ListReply reply = page.setVoter(replica.getVoter()).build();
    repeatTimesByRequest.put(
        new RequestKey(sender, message),
        context.peer().getMonotonicMillis()
            + (reply.getSerializedSize() > MAX_SMALL_REPLY_BYTES ? LARGE_REPLY_REPEAT_MILLIS : 0));
    replies.sendReply(
        replies.hasAnyUnsyncedCommit(),
        reply::getSerializedSize,
        () -> sendReply(sender, message, reply));
  }

  /** Returns the records from {@code start} to the end of the partition or the shard. */
  private static Region createRegion(Replica replica, long start) {
    long end =
        Math.min(
            Partitions.getRangeStart(start) + Partitions.POSITION_COUNT,
            Shards.getEnd(replica.getShard()));
    return new Region(Region.RECORD_PERIOD, Region.RECORD_PERIOD + 1, start, end);
  }

  private void sendReply(Peer sender, Message message, ListReply reply) {
    context.peer().sendReply(sender, message, Message.newBuilder().setListReply(reply));
  }
}
