package org.quorate.protocol.transaction.read;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
public final class CommittedRead extends QuorumCall<ReadReply.Entry> {
  private final boolean omitsValues;
  private final Consumer<@Nullable Map<ByteString, Record>> callback;

  private CommittedRead(
      PeerContext context,
      Collection<ByteString> keys,
      boolean omitsValues,
      Predicate<ReadReply.Entry> isFinal,
      Consumer<@Nullable Map<ByteString, Record>> callback) {
    super(context, keys, isFinal);
    this.omitsValues = omitsValues;
    this.callback = callback;
  }

  /** Passes the newest record of a quorum of {@code key}'s owners, or null if unavailable. */
  public static CommittedRead fetchRecord(
      PeerContext context, ByteString key, Consumer<@Nullable Record> callback) {
    return fetchRecord(context, key, entry -> true, callback);
  }

  /**
   * Like {@link #fetchRecord}, but counts no owner at which the receipt {@code key} is a pending
   * change. A chosen outcome is a change or a record at a quorum, so the result includes it.
   */
  public static CommittedRead fetchDecidedReceipt(
      PeerContext context, ByteString key, Consumer<@Nullable Record> callback) {
    return fetchRecord(
        context,
        key,
        entry -> entry.getRecord().getVersion() > 0 || !entry.getIncomplete(),
        callback);
  }

  private static CommittedRead fetchRecord(
      PeerContext context,
      ByteString key,
      Predicate<ReadReply.Entry> isFinal,
      Consumer<@Nullable Record> callback) {
    CommittedRead read =
        new CommittedRead(
            context,
            ImmutableList.of(key),
            /* omitsValues= */ false,
            isFinal,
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
            /* omitsValues= */ true,
            entry ->
                entry.getRecord().getTimestamp()
                    >= minTimestamps.getOrDefault(entry.getRecord().getKey(), 0L),
            records -> callback.accept(records != null));
    read.start();
    return read;
  }

  @Override
  protected Message.Builder buildRequest(List<Target<ReadReply.Entry>> owned) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setOmitValues(omitsValues);
    for (Target<ReadReply.Entry> target : owned) {
      request.addEntries(
          ReadRequest.Entry.newBuilder().setKey(target.getKey()).setEpoch(target.getEpoch()));
    }
    return Message.newBuilder().setReadRequest(request);
  }

  @Override
  protected void handleReply(Peer sender, Message reply) {
    sampleTimes(sender, reply.getReadReply().getNetworkTimeMillis(), 0);
    for (ReadReply.Entry entry : reply.getReadReply().getEntriesList()) {
      addReply(getTarget(entry.getRecord().getKey()), entry.getVoter(), entry);
    }
    if (!isComplete()) {
      return;
    }
    close();
    Map<ByteString, Record> records = new HashMap<>();
    for (Target<ReadReply.Entry> target : getTargets()) {
      records.put(
          target.getKey(),
          Collections.max(
              Collections2.transform(
                  target.getTally().getPositiveReplies(), ReadReply.Entry::getRecord),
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
