package org.quorate.protocol.transaction.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.ListReply;
import org.quorate.protocol.wire.ListRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;

/**
 * Reads one page of a partition at one timestamp. A quorum raises the partition's read mark and
 * sends digests, while one owner sends the values. A commit at or below the timestamp has a record
 * or a lock at one owner of that quorum, so {@link PageMerge} misses none.
 */
public final class PartitionRead {
  /** After this many, the page ends at a key that keeps changing. */
  private static final int MAX_OVERTAKEN_ROUND_COUNT = 2;

  private final PeerContext context;
  private final PageRequest request;
  private final Admission admission;
  private final Consumer<@Nullable RecordPage> callback;
  private final PageDownload download;
  private final PageSources sources;
  private @Nullable Round round;
  private @Nullable SnapshotRead keyRead;
  private ListRequest.Detail detail = ListRequest.Detail.DIGEST;
  private int roundCount;
  private int overtakenRoundCount;

  /** Creates a read whose {@code callback} gets the page, or null if a quorum is unavailable. */
  public PartitionRead(
      PeerContext context,
      PageRequest request,
      PageSources sources,
      Admission admission,
      Consumer<@Nullable RecordPage> callback) {
    this.context = context;
    this.request = request;
    this.admission = admission;
    this.callback = callback;
    this.sources = sources;
    admission.setPageLimit(request.limit());
    download = new PageDownload(context, request, this::handleValues);
  }

  /** Starts the read once it is admitted. */
  public void start() {
    admission.runWhenAdmitted(
        ImmutableList.of(request.getStart()),
        () -> {
          startRound(/* minTimestamp= */ 0);
          sources.offerSource(download);
        });
  }

  /** Ends the read without a callback. */
  public void cancel() {
    admission.close();
    download.cancel();
    if (round != null) {
      round.close();
    }
    if (keyRead != null) {
      keyRead.cancel();
    }
  }

  private void startRound(long minTimestamp) {
    context.countEvent("list_rounds");
    round = new Round(SnapshotRead.computeTimestamp(context, minTimestamp, roundCount++));
    round.setAdmission(admission);
    round.start();
  }

  private void handleValues(Peer sender) {
    sources.setSource(sender);
    requireNonNull(round).mergeIfComplete();
  }

  private void finish(@Nullable RecordPage page) {
    cancel();
    callback.accept(page);
  }

  private final class Round extends QuorumCall<ListReply> {
    private final long timestamp;
    private final Target<ListReply> target;
    private final Map<Peer, ByteString> digestsByOwner = new LinkedHashMap<>();
    private long latestTimestamp;

    Round(long timestamp) {
      super(
          PartitionRead.this.context,
          ImmutableList.of(request.getStart()),
          reply -> reply.getLatestTimestamp() == 0);
      this.timestamp = timestamp;
      target = getTarget(request.getStart());
    }

    @Override
    protected Message.Builder buildRequest(List<Target<ListReply>> owned) {
      return Message.newBuilder()
          .setListRequest(
              request
                  .encode()
                  .setDetail(detail)
                  .setEpoch(target.getEpoch())
                  .setTimestamp(timestamp));
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      ListReply reply = message.getListReply();
      sampleTimes(sender, reply.getNetworkTimeMillis(), /* heldMillis= */ 0);
      if (!admitVoter(target, reply.getVoter())) {
        return;
      }
      addReply(target, reply.getVoter(), reply);
      download.addSource(sender);
      latestTimestamp = Math.max(latestTimestamp, reply.getLatestTimestamp());
      if (reply.getLatestTimestamp() == 0) {
        digestsByOwner.put(sender, reply.getDigest());
      }
      if (target.getTally().hasQuorum(unused -> true)) {
        download.markAdmitted();
      }
      if (isComplete()) {
        close();
        mergeIfComplete();
      } else if (target.getTally().hasQuorum(unused -> true)) {
        close();
        startRound(latestTimestamp);
      }
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        finish(null);
      } else if (isClockCorrected()) {
        close();
        startRound(/* minTimestamp= */ 0);
      }
    }

    @Override
    protected void handleOverload() {
      close();
      PartitionRead.this.start();
    }

    void mergeIfComplete() {
      ListReply values = download.getValues();
      if (values == null || !isComplete()) {
        return;
      }
      ByteString digest = values.getDigest();
      List<ListReply> replies = target.getTally().getPositiveReplies();
      if (!Iterables.all(replies, reply -> reply.getDigest().equals(digest))) {
        sources.setSource(
            Collections.max(
                digestsByOwner.keySet(), Comparator.comparingInt(this::countEqualDigests)));
        if (detail == ListRequest.Detail.DIGEST) {
          detail = ListRequest.Detail.OUTLINE;
          startRound(timestamp);
          return;
        }
      }
      readUnsettledKeys(new PageMerge(request, values, replies));
    }

    private int countEqualDigests(Peer owner) {
      return Collections.frequency(digestsByOwner.values(), digestsByOwner.get(owner));
    }

    private void readUnsettledKeys(PageMerge merge) {
      List<ByteString> keys = merge.getUnsettledKeys();
      if (keys.isEmpty()) {
        finishIfCurrent(merge);
        return;
      }
      context.countEvent("list_key_reads");
      keyRead = new SnapshotRead(context, keys, snapshot -> handleSnapshot(merge, snapshot));
      keyRead.limitValueBytes(Limits.MAX_VALUE_BYTES);
      keyRead.startFollowingLocks(timestamp);
    }

    private void handleSnapshot(PageMerge merge, @Nullable Map<ByteString, Record> snapshot) {
      if (snapshot == null) {
        finish(null);
      } else if (snapshot.isEmpty()) {
        // The values exceed the limit, which one alone cannot.
        merge.limitUnsettledKeys(merge.getUnsettledKeys().size() / 2);
        readUnsettledKeys(merge);
      } else if (requireNonNull(keyRead).discardReplacedResult()
          || (Iterables.any(snapshot.values(), record -> record.getTimestamp() > timestamp)
              && overtakenRoundCount++ < MAX_OVERTAKEN_ROUND_COUNT)) {
        detail = ListRequest.Detail.OUTLINE;
        startRound(timestamp);
      } else {
        merge.settleKeys(snapshot, timestamp);
        finishIfCurrent(merge);
      }
    }

    private void finishIfCurrent(PageMerge merge) {
      if (context.routes().isReplaced(target.getTally().getOrigin())) {
        startRound(timestamp);
      } else {
        context.clock().getObserved().raiseTimestamp(timestamp);
        finish(merge.buildPage());
      }
    }
  }
}
