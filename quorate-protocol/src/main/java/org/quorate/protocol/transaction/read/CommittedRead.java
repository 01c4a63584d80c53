package org.quorate.protocol.transaction.read;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;

/**
 * Reads the committed state that a quorum holds, without waiting for locks. The result is not a
 * snapshot: it serves owners that catch up, checks of durability and passive observers.
 */
public final class CommittedRead extends QuorumCall<Record> {
  private final Map<ByteString, Long> minTimestamps;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;

  private CommittedRead(
      PeerContext context,
      Collection<ByteString> keys,
      Map<ByteString, Long> minTimestamps,
      Consumer<@Nullable Map<ByteString, Record>> callback) {
    super(
        context,
        keys,
        record -> record.getTimestamp() >= minTimestamps.getOrDefault(record.getKey(), 0L));
    this.minTimestamps = minTimestamps;
    this.callback = callback;
  }

  /** Passes the newest record of a quorum of {@code key}'s owners, or null if unavailable. */
  public static CommittedRead fetchRecord(
      PeerContext context, ByteString key, Consumer<@Nullable Record> callback) {
    CommittedRead read =
        new CommittedRead(
            context,
            ImmutableList.of(key),
            ImmutableMap.of(),
            records -> callback.accept(records == null ? null : records.get(key)));
    read.start();
    return read;
  }

  /**
   * Passes whether, for each key of {@code minTimestamps}, which is not empty, a quorum durably
   * holds a record with at least that timestamp.
   */
  public static CommittedRead verifyApplied(
      PeerContext context, Map<ByteString, Long> minTimestamps, Consumer<Boolean> callback) {
    CommittedRead read =
        new CommittedRead(
            context,
            minTimestamps.keySet(),
            minTimestamps,
            records -> callback.accept(records != null));
    read.start();
    return read;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<Record>> owned) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setOmitValues(!minTimestamps.isEmpty());
    for (Target<Record> target : owned) {
      request.addEntries(
          ReadRequest.Entry.newBuilder().setKey(target.getKey()).setEpoch(target.getEpoch()));
    }
    return Message.newBuilder().setReadRequest(request);
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    sampleTimes(sender, reply.getReadReply().getNetworkTimeMillis(), 0);
    for (ReadReply.Entry entry : reply.getReadReply().getEntriesList()) {
      addReply(getTarget(entry.getRecord().getKey()), entry.getVoter(), entry.getRecord());
    }
    if (!isComplete()) {
      return;
    }
    close();
    Map<ByteString, Record> records = new HashMap<>();
    for (Target<Record> target : getTargets()) {
      records.put(
          target.getKey(),
          Collections.max(
              target.getTally().getPositiveReplies(),
              Comparator.comparingLong(Record::getVersion)));
    }
    callback.accept(records);
  }

  @Override
  protected void handleTimeout() {
    if (isStalled()) {
      close();
      callback.accept(null);
    }
  }
}
