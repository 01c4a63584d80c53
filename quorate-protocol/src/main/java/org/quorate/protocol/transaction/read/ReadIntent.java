package org.quorate.protocol.transaction.read;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.transaction.commit.FloorRound;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;

/**
 * Orders one snapshot in a chain of appends, as if it were an append with a floor check. Later
 * appends on its keys then end only after the floor has passed it, and by that time everything that
 * precedes the snapshot has started. Its validation may therefore ignore them. See
 * journal/read-intents.md and model/ReadIntent.tla.
 */
final class ReadIntent {
  private final PeerContext context;
  private final Set<ByteString> keys;
  private final long id;
  private Timer round = Timer.NONE;
  private long timestamp;

  /** Null until the floor check has ended. */
  private @Nullable Boolean hasPassedCheck;

  private Runnable onCheck = () -> {};

  ReadIntent(PeerContext context, Set<ByteString> keys) {
    this.context = context;
    this.keys = keys;
    this.id = context.environment().createId();
  }

  /**
   * Installs the intents, and passes a fresh timestamp of at least {@code minTimestamp} at which to
   * read; or 0 if a quorum is unavailable.
   */
  void start(long minTimestamp, LongConsumer callback) {
    context.countEvent("read_intents");
    startRound(
        latest -> {
          if (latest != null) {
            timestamp = Math.max(Math.max(latest, minTimestamp), context.clock().getTimestamp());
            startRound(this::handleAnnouncements);
          }
          callback.accept(timestamp);
        });
  }

  /**
   * Passes the ID that the validation of a result at {@code readTimestamp} may name, or 0, once the
   * floor check has ended.
   */
  void awaitValidationId(long readTimestamp, LongConsumer callback) {
    onCheck =
        () ->
            callback.accept(
                Boolean.TRUE.equals(hasPassedCheck) && readTimestamp == timestamp ? id : 0);
    if (hasPassedCheck != null || readTimestamp != timestamp) {
      round.cancel();
      onCheck.run();
    }
  }

  /** Stops the rounds without a callback, and releases the intents. */
  void close() {
    round.cancel();
    Map<Peer, ReadRequest.Builder> requestsByOwner = new LinkedHashMap<>();
    for (ByteString key : keys) {
      for (Peer owner : context.routes().findOwners(key)) {
        requestsByOwner
            .computeIfAbsent(
                owner, unused -> ReadRequest.newBuilder().setIntentId(id).setReleasesIntent(true))
            .addEntries(ReadRequest.Entry.newBuilder().setKey(key));
      }
    }
    requestsByOwner.forEach(
        (owner, request) -> context.send(owner, Message.newBuilder().setReadRequest(request)));
  }

  private void handleAnnouncements(@Nullable Long latest) {
    if (latest == null) {
      finishCheck(/* hasPassed= */ false);
    } else {
      FloorRound check = FloorRound.createCheck(context, timestamp + 1, this::finishCheck);
      round = check::close;
      check.start();
    }
  }

  private void finishCheck(boolean hasPassed) {
    hasPassedCheck = hasPassed;
    onCheck.run();
  }

  private void startRound(Consumer<@Nullable Long> callback) {
    Round started = new Round(callback);
    round = started::close;
    started.start();
  }

  /** Passes the highest timestamp that its quorums report, or null if it has stalled. */
  private final class Round extends QuorumCall<Long> {
    private final Consumer<@Nullable Long> callback;

    Round(Consumer<@Nullable Long> callback) {
      super(ReadIntent.this.context, keys, latest -> true);
      this.callback = callback;
    }

    @Override
    protected Message.Builder buildRequest(List<Target<Long>> owned) {
      return createReadMessage(
          ReadRequest.newBuilder().setIntentId(id).setTimestamp(timestamp), owned);
    }

    @Override
    protected void handleReply(Peer sender, Message message) {
      for (ReadReply.Entry entry : message.getReadReply().getEntriesList()) {
        addReply(
            getTarget(entry.getRecord().getKey()), entry.getVoter(), entry.getLatestTimestamp());
      }
      if (isComplete()) {
        close();
        long latest = 0;
        for (Target<Long> target : getTargets()) {
          latest = Math.max(latest, Collections.max(target.getTally().getPositiveReplies()));
        }
        callback.accept(latest);
      }
    }

    @Override
    protected void handleTimeout() {
      if (isStalled()) {
        close();
        callback.accept(null);
      }
    }
  }
}
