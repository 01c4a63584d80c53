package org.quorate.protocol.bulk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.api.ChangeEvent;
import org.quorate.api.HashedKeys;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.wire.ChangeReply;
import org.quorate.protocol.wire.ChangeRequest;
import org.quorate.protocol.wire.ChangedKey;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.QuorumOrigin;

/** Asks a quorum for one page of the changes in one range of a cursor. */
final class ChangeCall extends QuorumCall<ChangeReply> {
  private final ChangeRequest request;
  private final Target<ChangeReply> target;
  private final Runnable onEnd;

  /** Creates a call that runs {@code onEnd} once it has a quorum or has stalled. */
  ChangeCall(PeerContext context, ChangeRequest request, Runnable onEnd) {
    super(
        context,
        ImmutableList.of(Keys.createHashedKey(request.getStart(), ByteString.EMPTY)),
        reply -> true);
    this.request = request;
    this.onEnd = onEnd;
    target = getTargets().iterator().next();
  }

  ChangeRequest getRequest() {
    return request;
  }

  QuorumOrigin getOrigin() {
    return target.getTally().getOrigin();
  }

  /** Returns whether the quorum's configuration does not descend from the cursor's origin. */
  boolean isReset() {
    return Iterables.any(getReplies(), ChangeReply::getIsReset);
  }

  /** Returns the end of the positions that the whole quorum has covered. */
  long computeEnd() {
    return Collections.min(Lists.transform(getReplies(), ChangeReply::getEnd));
  }

  long computeSettledTimestamp() {
    return Collections.min(Lists.transform(getReplies(), ChangeReply::getSettledTimestamp));
  }

  /** Returns one event for each key below {@link #computeEnd} that any owner has listed. */
  List<ChangeEvent> mergeEvents() {
    KeyLayout layout = context.routes().getLayout();
    Set<ChangedKey> listedKeys = new LinkedHashSet<>();
    getReplies().forEach(reply -> listedKeys.addAll(reply.getKeysList()));
    Map<ByteString, ChangedKey> changesByHashedKey = new LinkedHashMap<>();
    for (ChangedKey listed : listedKeys) {
      changesByHashedKey.merge(layout.hashKey(listed.getKey()), listed, ChangeCall::mergeChanges);
    }
    long end = computeEnd();
    List<ChangeEvent> events = new ArrayList<>();
    changesByHashedKey.forEach(
        (hashedKey, change) -> {
          if (layout.computePosition(hashedKey) < end) {
            events.add(
                change.getIsDeleted() || Keys.isHashedKey(change.getKey())
                    ? new ChangeEvent(
                        ChangeEvent.Kind.KEY_HASH, HashedKeys.formatHash(Keys.decodeKey(hashedKey)))
                    : new ChangeEvent(ChangeEvent.Kind.KEY, change.getKey().toStringUtf8()));
          }
        });
    return events;
  }

  /** Returns the later change of one key, with the key's text if either has it. */
  private static ChangedKey mergeChanges(ChangedKey first, ChangedKey second) {
    ChangedKey later = first.getTimestamp() > second.getTimestamp() ? first : second;
    return later.toBuilder()
        .setKey(Keys.isHashedKey(first.getKey()) ? second.getKey() : first.getKey())
        .build();
  }

  private List<ChangeReply> getReplies() {
    return target.getTally().getPositiveReplies();
  }

  @Override
  protected Message.Builder buildRequest(List<Target<ChangeReply>> owned) {
    return Message.newBuilder().setChangeRequest(request.toBuilder().setEpoch(target.getEpoch()));
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    ChangeReply reply = message.getChangeReply();
    long shard = reply.getVoter().getShard();
    checkArgument(
        Shards.isValid(shard)
            && Shards.containsPosition(shard, request.getStart())
            && (reply.getIsReset()
                || (request.getStart() < reply.getEnd()
                    && reply.getEnd() <= Math.min(request.getEnd(), Shards.getEnd(shard)))),
        "shard %s or end %s is outside the requested positions",
        shard,
        reply.getEnd());
    addReply(target, reply.getVoter(), reply);
    if (isComplete()) {
      close();
      onEnd.run();
    }
  }

  @Override
  protected long computeRetransmitMillis() {
    return Math.min(super.computeRetransmitMillis(), getMillisUntilStall());
  }

  @Override
  protected void handleTimeout() {
    if (isStalled()) {
      close();
      onEnd.run();
    }
  }
}
