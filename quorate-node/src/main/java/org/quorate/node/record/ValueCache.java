package org.quorate.node.record;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Configurations;
import org.quorate.node.replica.Replica;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.HeapLimits;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.CoalescedTask;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.protocol.wire.ValueOfferReply;
import org.quorate.protocol.wire.ValueReference;
import org.quorate.protocol.wire.ValueReply;
import org.quorate.protocol.wire.ValueRequest;

/**
 * Keeps the large values that clients offer, fetches those that it has missed, and puts them into
 * the lock requests that refer to them. Losing a value only delays or refuses its attempt.
 */
final class ValueCache {
  private static final int MAX_CACHED_BYTES = HeapLimits.scaleBytes(16 << 20);
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  static final int DIGEST_BYTES = 32;
  private static final int MAX_FETCH_COUNT = 256;
  private static final int MAX_WAITERS_PER_FETCH = 4;
  private static final long FETCH_TIMEOUT_MILLIS = 15_000;

  /** A value is dropped after one to two of these intervals without use. */
  private static final long EXPIRY_MILLIS = 20_000;

  /** A fetch moves to the holder that a later request names once it has run for this long. */
  private static final long HOLDER_CHANGE_MILLIS = 4_000;

  /** The request for one value, and the work that each waiting request resumes with. */
  private static final class Fetch {
    private final Map<Long, Runnable> waiters = new BoundedMap<>(MAX_WAITERS_PER_FETCH);
    private @Nullable Peer holder;
    private long changeMillis = Long.MIN_VALUE;
    private Timer call = Timer.NONE;
  }

  private final OwnerContext context;

  /** Least recently used first. */
  private final Map<ByteString, ByteString> valuesByDigest = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<ByteString> recentlyUsedDigests = new HashSet<>();
  private final Map<ByteString, Fetch> fetchesByDigest = new HashMap<>();
  private final PartialValues partialValues = new PartialValues();
  private final UploadQueue uploads;
  private int cachedBytes;
  private final CoalescedTask expiry;

  ValueCache(OwnerContext context) {
    this.context = context;
    this.uploads =
        new UploadQueue(context.peer().environment().scheduler(), MAX_CACHED_BYTES / 4 * 2);
    this.expiry =
        new CoalescedTask(
            context.peer().environment().scheduler(), EXPIRY_MILLIS, this::removeUnusedValues);
  }

  void handleOffer(Peer sender, Message message) {
    List<ValueOffer.Entry> entries = message.getValueOffer().getEntriesList();
    Limits.checkRecordCount(entries.size());
    checkArgument(
        message.getValueOffer().getByteCount() == 0
            || !Iterables.any(entries, ValueOffer.Entry::hasPiece),
        "an offer with a piece must have no byte_count");
    ValueOfferReply.Builder reply = ValueOfferReply.newBuilder();
    for (ValueOffer.Entry entry : entries) {
      ByteString digest = entry.getDigest();
      checkArgument(digest.size() == DIGEST_BYTES, "digest has %s bytes", digest.size());
      if (entry.hasPiece() && findValue(digest) == null) {
        ByteString value = partialValues.addPiece(entry.getKey(), digest, entry.getPiece());
        if (value != null) {
          addValue(digest, value);
        }
      }
      if (!message.getValueOffer().getIsForwarded()) {
        answerEntry(sender, message, entry, reply);
      }
    }
    scheduleExpiry();
    if (message.getValueOffer().getByteCount() > 0 && !hasValues(message.getValueOffer())) {
      uploads.addUpload(sender, message, () -> handleOffer(sender, message));
    }
    if (reply.getEntriesCount() > 0) {
      reply.setIsQueued(uploads.isQueued(message.getRequestId()));
      context.peer().sendReply(sender, message, Message.newBuilder().setValueOfferReply(reply));
    }
  }

  private boolean hasValues(ValueOffer offer) {
    return Iterables.all(
        offer.getEntriesList(), entry -> valuesByDigest.containsKey(entry.getDigest()));
  }

  private void answerEntry(
      Peer sender, Message message, ValueOffer.Entry entry, ValueOfferReply.Builder reply) {
    long position = context.rows().getPosition(entry.getKey());
    Replica replica = context.gate().admitRequest(sender, message, position, entry.getEpoch());
    if (replica == null) {
      return;
    }
    if (entry.getPiece().getForward()) {
      Message forwarded =
          Message.newBuilder()
              .setValueOffer(ValueOffer.newBuilder().setIsForwarded(true).addEntries(entry))
              .build();
      for (Peer owner : replica.getOwners()) {
        if (!owner.equals(replica.getOwners().get(replica.getVoter().getIndex()))) {
          context.peer().environment().network().send(owner, forwarded);
        }
      }
    }
    ValueOfferReply.Entry.Builder answer =
        ValueOfferReply.Entry.newBuilder()
            .setKey(entry.getKey())
            .setVoter(replica.getVoter())
            .setHasValue(findValue(entry.getDigest()) != null);
    if (!answer.getHasValue()) {
      Message query =
          Message.newBuilder()
              .setValueOffer(ValueOffer.newBuilder().addEntries(entry.toBuilder().clearPiece()))
              .setRequestId(message.getRequestId())
              .build();
      answer.setPieceMask(
          partialValues.addWaiter(
              entry.getKey(), entry.getDigest(), query, () -> handleOffer(sender, query)));
    }
    reply.addEntries(answer);
  }

  void handleValueRequest(Peer sender, Message message) {
    ByteString value = findValue(message.getValueRequest().getDigest());
    ValueReply.Builder reply = ValueReply.newBuilder();
    if (value != null) {
      reply.setValue(value);
    }
    context.peer().sendReply(sender, message, Message.newBuilder().setValueReply(reply));
  }

  /**
   * Returns the lock request in {@code message} with values in place of references. An entry whose
   * value is missing is left out, and {@code onFetched} runs once the value has arrived.
   */
  Message resolveReferences(Message message, Runnable onFetched) {
    List<LockRequest.Entry> entries = message.getLockRequest().getEntriesList();
    if (!Iterables.any(entries, LockRequest.Entry::hasValueReference)) {
      return message;
    }
    LockRequest.Builder request = message.getLockRequest().toBuilder().clearEntries();
    for (LockRequest.Entry entry : entries) {
      if (!entry.hasValueReference()) {
        request.addEntries(entry);
        continue;
      }
      ByteString value = findValue(entry.getValueReference().getDigest());
      if (value == null) {
        fetchValue(
            entry.getKey(),
            Keys.isMemberId(request.getTransactionId())
                ? restrictHolder(entry)
                : entry.getValueReference(),
            message.getRequestId(),
            onFetched);
      } else {
        request.addEntries(
            entry.toBuilder()
                .clearValueReference()
                .setChange(LargeValues.replaceValue(entry.getChange(), value)));
      }
    }
    return message.toBuilder().setLockRequest(request).build();
  }

  /** Returns the reference of a member's {@code entry}, with an owner of its key as the holder. */
  private ValueReference restrictHolder(LockRequest.Entry entry) {
    ValueReference reference = entry.getValueReference();
    Replica replica =
        context.replicas().findLatestReplica(context.rows().getPosition(entry.getKey()));
    if (replica == null || reference.getHolder().isEmpty()) {
      return reference.toBuilder().clearHolder().build();
    }
    List<Peer> owners = replica.getOwners();
    int index = Configurations.findOwnerIndex(owners, Peer.decode(reference.getHolder()));
    if (index < 0) {
      // A handoff may have replaced the holder. Most of the other owners have the value too.
      index = context.peer().environment().random().nextInt(owners.size());
    }
    return reference.toBuilder().setHolder(owners.get(index).encode()).build();
  }

  private @Nullable ByteString findValue(ByteString digest) {
    ByteString value = valuesByDigest.get(digest);
    if (value != null) {
      recentlyUsedDigests.add(digest);
    }
    return value;
  }

  private void fetchValue(
      ByteString key, ValueReference reference, long waiterId, Runnable waiter) {
    ByteString digest = reference.getDigest();
    if (reference.getHolder().isEmpty()) {
      // The value is still being forwarded.
      partialValues.addWaiter(
          key, digest, Message.newBuilder().setRequestId(waiterId).build(), waiter);
      scheduleExpiry();
      return;
    }
    if (fetchesByDigest.size() >= MAX_FETCH_COUNT && !fetchesByDigest.containsKey(digest)) {
      return;
    }
    Peer named = Peer.decode(reference.getHolder());
    Fetch fetch = fetchesByDigest.computeIfAbsent(digest, unused -> new Fetch());
    fetch.waiters.put(waiterId, waiter);
    long nowMillis = context.peer().getMonotonicMillis();
    Replica replica = context.replicas().findLatestReplica(context.rows().getPosition(key));
    Peer current = fetch.holder;
    if (current != null
        && !hasMissedHeartbeat(replica, current)
        && (hasMissedHeartbeat(replica, named) || nowMillis < fetch.changeMillis)) {
      return;
    }
    Peer holder =
        hasMissedHeartbeat(replica, named)
            ? selectOtherOwner(requireNonNull(replica), named)
            : named;
    if (current != null && holder.isIdenticalTo(current)) {
      return;
    }
    context.peer().countEvent("value_fetches");
    fetch.holder = holder;
    fetch.changeMillis = nowMillis + HOLDER_CHANGE_MILLIS;
    fetch.call.cancel();
    fetch.call =
        context
            .peer()
            .requester()
            .call(
                holder,
                Message.newBuilder().setValueRequest(ValueRequest.newBuilder().setDigest(digest)),
                FETCH_TIMEOUT_MILLIS,
                reply -> handleValueReply(digest, reply));
  }

  private static boolean hasMissedHeartbeat(@Nullable Replica replica, Peer peer) {
    int index = replica == null ? -1 : Configurations.findOwnerIndex(replica.getOwners(), peer);
    return index >= 0 && requireNonNull(replica).getViews().get(index).health.hasMissedHeartbeat();
  }

  /**
   * Returns a random co-owner that answers, or {@code holder} if none does. An attempt names one
   * holder until it ends, but its upload has reached a majority.
   */
  private Peer selectOtherOwner(Replica replica, Peer holder) {
    List<Peer> owners = new ArrayList<>(replica.getOwners());
    owners.remove(replica.getOwnerIndex());
    owners.removeIf(owner -> hasMissedHeartbeat(replica, owner));
    return owners.isEmpty()
        ? holder
        : owners.get(context.peer().environment().random().nextInt(owners.size()));
  }

  private void handleValueReply(ByteString digest, @Nullable Message reply) {
    if (reply != null
        && reply.getValueReply().hasValue()
        && reply.getValueReply().getValue().size() <= Limits.MAX_VALUE_BYTES) {
      ByteString value = reply.getValueReply().getValue();
      addValue(LargeValues.computeDigest(value), value);
    }
    fetchesByDigest.remove(digest);
  }

  private void addValue(ByteString digest, ByteString value) {
    checkArgument(
        value.size() <= Limits.MAX_VALUE_BYTES,
        "value has %s bytes; the limit is %s",
        value.size(),
        Limits.MAX_VALUE_BYTES);
    if (valuesByDigest.put(digest, value) == null) {
      cachedBytes += ENTRY_OVERHEAD_BYTES + value.size();
    }
    recentlyUsedDigests.add(digest);
    while (cachedBytes > MAX_CACHED_BYTES) {
      removeValue(valuesByDigest.keySet().iterator().next());
    }
    scheduleExpiry();
    partialValues.removeValue(digest).forEach(waiter -> context.peer().schedule(0, waiter));
    uploads.removeUploads(this::hasValues);
    Fetch fetch = fetchesByDigest.remove(digest);
    if (fetch != null) {
      fetch.call.cancel();
      fetch.waiters.values().forEach(waiter -> context.peer().schedule(0, waiter));
    }
  }

  private void removeValue(ByteString digest) {
    cachedBytes -= ENTRY_OVERHEAD_BYTES + requireNonNull(valuesByDigest.remove(digest)).size();
    recentlyUsedDigests.remove(digest);
  }

  private void scheduleExpiry() {
    expiry.scheduleIf(!valuesByDigest.isEmpty() || !partialValues.isEmpty());
  }

  private void removeUnusedValues() {
    Sets.difference(valuesByDigest.keySet(), recentlyUsedDigests)
        .immutableCopy()
        .forEach(this::removeValue);
    recentlyUsedDigests.clear();
    partialValues.removeUnusedValues();
    scheduleExpiry();
  }
}
