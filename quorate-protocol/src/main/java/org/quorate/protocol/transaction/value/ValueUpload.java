package org.quorate.protocol.transaction.value;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Keys;
import org.quorate.protocol.LargeValues;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.QuorumCall;
import org.quorate.protocol.rpc.ShardLatencies;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ValueOffer;
import org.quorate.protocol.wire.ValueOfferReply;
import org.quorate.protocol.wire.ValuePiece;
import org.quorate.protocol.wire.ValueReference;

/**
 * Brings the large values of an attempt to a quorum of their owners, so that round 2 only names
 * them.
 *
 * <p>Each piece of a value goes to one owner, which forwards it to the others. An owner gets more
 * pieces as it acknowledges earlier ones, so a faulty one takes few. An owner that still lacks a
 * piece after {@link #getForwardingMillis} gets it directly, so no piece depends on a minority.
 *
 * <p>This is not a vote. An owner still grants a lock only once it has stored the value with it.
 */
public final class ValueUpload extends QuorumCall<Integer> {
  /** Up to this total, a copy for every owner is quicker than forwarding, even at 2 Mbit/s. */
  private static final int MAX_DIRECT_BYTES = 12 * 1024;

  /** A reference is not much shorter than a value of this size. */
  private static final int MIN_REFERENCED_BYTES = 256;

  /** What a link of 1 Mbit/s carries and queues in one wide-area round trip. */
  private static final int MIN_WINDOW_BYTES = 56 * 1024;

  /** The repair of a larger upload could keep its attempt's locks for many seconds. */
  private static final int MAX_EARLY_WINDOW_COUNT = 2;

  private static final long MIN_QUEUE_MILLIS = 20;

  /** Half of the shortest time for which an owner keeps an unused value. */
  private static final long RENEWAL_MILLIS = 10_000;

  /** The piece mask of an owner that has the whole value. */
  private static final int COMPLETE = -1;

  /** The pieces that an owner had at some time. */
  private record Report(int pieceMask, long receivedMillis) {}

  /** A piece on its way to an owner. */
  private record Delivery(Transfer transfer, int index, Peer owner) {
    ByteString getData() {
      return transfer.pieces.get(index);
    }
  }

  /** The state of one value. Pieces are first sent in order. */
  private static final class Transfer {
    private final ByteString key;
    private final List<ByteString> pieces;
    private final int byteCount;

    /** When each piece was last sent for forwarding. */
    private final long[] forwardMillis;

    /** The pieces that a second owner was asked to forward. */
    private final Set<Integer> repeatedIndexes = new HashSet<>();

    private final ValueReference.Builder reference = ValueReference.newBuilder();
    private final Map<Peer, Report> reportsByOwner = new LinkedHashMap<>();
    private int sentCount;

    Transfer(ByteString key, ByteString value) {
      this.key = key;
      byteCount = value.size();
      pieces = LargeValues.splitValue(value);
      forwardMillis = new long[pieces.size()];
      reference.setDigest(LargeValues.computeDigest(value));
    }
  }

  private final Map<ByteString, Transfer> transfersByKey = new LinkedHashMap<>();
  private final Map<Delivery, Long> sentMillisByDelivery = new LinkedHashMap<>();
  private Consumer<@Nullable Map<ByteString, ValueReference>> callback;
  private BooleanSupplier isUrgent = () -> false;

  private final long priority = context.clock().getTimestamp();

  /** The public keys of the owners whose latest reply asks this upload to pause. */
  private final Set<ByteString> queueingOwnerKeys = new HashSet<>();

  /** The transport has a window for each owner, but all of them share this client's uplink. */
  private int windowBytes = MIN_WINDOW_BYTES;

  /** The public keys of the owners whose piece has timed out since the last prompt delivery. */
  private final Set<ByteString> timedOutOwnerKeys = new HashSet<>();

  private long renewedMillis = context.getMonotonicMillis();

  /** Creates an upload whose {@code callback} gets the references, or null if it stalls. */
  public ValueUpload(
      PeerContext context,
      Map<ByteString, ByteString> values,
      Consumer<@Nullable Map<ByteString, ValueReference>> callback) {
    super(context, values.keySet(), pieceMask -> pieceMask == COMPLETE);
    values.forEach((key, value) -> transfersByKey.put(key, new Transfer(key, value)));
    this.callback = callback;
  }

  /**
   * While {@code condition} holds, passes the references of a short upload as soon as each piece
   * has reached one owner. The upload then continues until it is closed or complete.
   */
  public void setEarlyCallbackCondition(BooleanSupplier condition) {
    isUrgent = condition;
  }

  /** Returns the values of {@code changes} that should be uploaded ahead of the lock requests. */
  public static Map<ByteString, ByteString> selectValues(Map<ByteString, Change> changes) {
    Map<ByteString, ByteString> values = new LinkedHashMap<>();
    int byteCount = 0;
    for (Map.Entry<ByteString, Change> entry : changes.entrySet()) {
      ByteString value = LargeValues.getValue(entry.getValue());
      if (value.size() > MIN_REFERENCED_BYTES && !Keys.isReceiptKey(entry.getKey())) {
        values.put(entry.getKey(), value);
        byteCount += value.size();
      }
    }
    return byteCount > MAX_DIRECT_BYTES ? values : ImmutableMap.of();
  }

  @Override
  protected Message.Builder buildRequest(List<Target<Integer>> owned) {
    ValueOffer.Builder offer = ValueOffer.newBuilder().setPriority(priority);
    for (Target<Integer> target : owned) {
      Transfer transfer = getTransfer(target.getKey());
      offer.setByteCount(offer.getByteCount() + transfer.byteCount);
      // Repeating every entry would take much of a slow uplink.
      if (offer.getEntriesCount() == 0 || getSendCount() == 1 || transfer.sentCount > 0) {
        offer.addEntries(createEntry(transfer));
      }
    }
    context.schedule(0, this::sendPieces);
    return Message.newBuilder().setValueOffer(offer);
  }

  @Override
  protected int countUploadBytes() {
    return transfersByKey.values().stream().mapToInt(transfer -> transfer.byteCount).sum();
  }

  @Override
  protected boolean isUploading() {
    return true;
  }

  @Override
  protected void handleReply(Peer sender, Message message) {
    if (message.getValueOfferReply().getIsQueued()) {
      queueingOwnerKeys.add(sender.publicKey());
    } else {
      queueingOwnerKeys.remove(sender.publicKey());
    }
    message.getValueOfferReply().getEntriesList().forEach(entry -> recordReport(sender, entry));
    if (isComplete()) {
      close();
    } else {
      sendPieces();
    }
    if (isComplete() || (hasDeliveredPieces() && isUrgent.getAsBoolean())) {
      Consumer<@Nullable Map<ByteString, ValueReference>> pending = callback;
      callback = unused -> {};
      pending.accept(
          ImmutableMap.copyOf(
              Maps.transformValues(transfersByKey, transfer -> transfer.reference.build())));
    }
  }

  private boolean hasDeliveredPieces() {
    return sentMillisByDelivery.isEmpty()
        && countUploadBytes() <= MAX_EARLY_WINDOW_COUNT * windowBytes
        && Iterables.all(
            transfersByKey.values(), transfer -> transfer.sentCount == transfer.pieces.size());
  }

  @Override
  protected void handleTimeout() {
    if (isStalled()) {
      close();
      callback.accept(null);
      return;
    }
    sentMillisByDelivery.keySet().stream()
        .filter(delivery -> !delivery.transfer().reportsByOwner.containsKey(delivery.owner()))
        .forEach(
            delivery -> context.requester().getShardLatencies().setSilent(delivery.owner(), true));
    // The transport does not retransmit a piece that fits one datagram.
    long cutoffMillis = context.getMonotonicMillis() - 3 * getForwardingMillis();
    Map<Delivery, Long> timedOut =
        Maps.filterValues(sentMillisByDelivery, sentMillis -> sentMillis < cutoffMillis);
    timedOut.keySet().forEach(delivery -> timedOutOwnerKeys.add(delivery.owner().publicKey()));
    timedOut.clear();
    if (context.getMonotonicMillis() - renewedMillis >= RENEWAL_MILLIS) {
      renewValues();
    }
  }

  /** Offers the complete values again, which their owners would drop before a long upload ends. */
  private void renewValues() {
    renewedMillis = context.getMonotonicMillis();
    Map<Peer, ValueOffer.Builder> offersByOwner = new LinkedHashMap<>();
    for (Transfer transfer : transfersByKey.values()) {
      transfer.reportsByOwner.forEach(
          (owner, report) -> {
            if (report.pieceMask() == COMPLETE) {
              offersByOwner
                  .computeIfAbsent(owner, unused -> ValueOffer.newBuilder())
                  .addEntries(createEntry(transfer));
            }
          });
    }
    offersByOwner.forEach(this::sendOffer);
  }

  private void recordReport(Peer sender, ValueOfferReply.Entry entry) {
    Target<Integer> target = getTarget(entry.getKey());
    Transfer transfer = getTransfer(entry.getKey());
    int pieceMask = entry.getHasValue() ? COMPLETE : entry.getPieceMask();
    addReply(target, entry.getVoter(), pieceMask);
    // A host with several addresses may answer from another one than its route names.
    Peer owner =
        Iterables.tryFind(target.getOwners(), peer -> peer.publicKey().equals(sender.publicKey()))
            .or(sender);
    long nowMillis = context.getMonotonicMillis();
    context.requester().getShardLatencies().setSilent(owner, false);
    transfer.reportsByOwner.put(owner, new Report(pieceMask, nowMillis));
    if (entry.getHasValue() && transfer.reference.getHolder().isEmpty()) {
      transfer.reference.setHolder(owner.encode());
    }
    for (int index = 0; index < transfer.sentCount; index++) {
      Delivery delivery = new Delivery(transfer, index, owner);
      Long sentMillis = hasPiece(pieceMask, index) ? sentMillisByDelivery.remove(delivery) : null;
      if (sentMillis != null) {
        boolean wasQueued = nowMillis - sentMillis > getUnqueuedLimitMillis(owner);
        if (!wasQueued) {
          timedOutOwnerKeys.clear();
        }
        int pieceBytes = delivery.getData().size();
        windowBytes =
            Math.max(windowBytes + (wasQueued ? -pieceBytes : pieceBytes), MIN_WINDOW_BYTES);
      }
    }
  }

  /** Owners differ in distance. The margin covers jitter and the pacing of one piece. */
  private long getUnqueuedLimitMillis(Peer owner) {
    long meanMillis = context.requester().getRoundTrip().getMeanMillis();
    return context
            .requester()
            .getShardLatencies()
            .estimateQuorumMillis(ImmutableList.of(owner), meanMillis)
        + Math.max(meanMillis / 2, MIN_QUEUE_MILLIS);
  }

  private void sendPieces() {
    while (!isClosed()
        && !isQueued()
        && !isUplinkCongested()
        && hasWindowSpace()
        && (sendNewPiece() || sendMissingPiece())) {
      context.countEvent("value_pieces_sent");
    }
  }

  /** Returns whether a majority of some key's owners asks this upload to pause. */
  private boolean isQueued() {
    return containsMajority(queueingOwnerKeys);
  }

  private boolean containsMajority(Set<ByteString> ownerKeys) {
    return !ownerKeys.isEmpty()
        && Iterables.any(
            getTargets(),
            target ->
                2
                        * Collections2.filter(
                                target.getOwners(), owner -> ownerKeys.contains(owner.publicKey()))
                            .size()
                    > target.getOwners().size());
  }

  /**
   * Returns whether pieces time out at a majority while the transport still has one to send. The
   * minimum rates of its connections to all owners may together exceed the uplink.
   */
  private boolean isUplinkCongested() {
    return containsMajority(timedOutOwnerKeys)
        && context.environment().network().getPendingBytes() >= LargeValues.MAX_PIECE_BYTES
        && !sentMillisByDelivery.isEmpty();
  }

  /** An overdue piece is stuck at its owner, not in the uplink. */
  private boolean hasWindowSpace() {
    long cutoffMillis = context.getMonotonicMillis() - getForwardingMillis();
    int byteCount = LargeValues.MAX_PIECE_BYTES;
    for (Map.Entry<Delivery, Long> entry : sentMillisByDelivery.entrySet()) {
      byteCount += entry.getValue() < cutoffMillis ? 0 : entry.getKey().getData().size();
    }
    return byteCount <= windowBytes;
  }

  private boolean sendNewPiece() {
    for (Transfer transfer : listIncompleteTransfers()) {
      Peer owner = transfer.sentCount < transfer.pieces.size() ? selectForwarder(transfer) : null;
      if (owner != null) {
        sendPiece(new Delivery(transfer, transfer.sentCount++, owner), /* forward= */ true);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the nearest owner with the fewest unacknowledged pieces, or null without a route. A
   * silent owner still gets each offer, and is used again once it has answered one.
   */
  private @Nullable Peer selectForwarder(Transfer transfer) {
    ShardLatencies latencies = context.requester().getShardLatencies();
    List<Peer> owners =
        latencies.selectNearestOwners(getTarget(transfer.key).getOwners(), Shards.OWNER_COUNT);
    Multiset<Peer> recipients =
        HashMultiset.create(Iterables.transform(sentMillisByDelivery.keySet(), Delivery::owner));
    return owners.isEmpty()
        ? null
        : Collections.min(
            owners, Comparator.comparing(latencies::isSilent).thenComparingInt(recipients::count));
  }

  private boolean sendMissingPiece() {
    for (Transfer transfer : listIncompleteTransfers()) {
      // The owners that have the most pieces are the likeliest to form the quorum.
      List<Map.Entry<Peer, Report>> reports = new ArrayList<>(transfer.reportsByOwner.entrySet());
      reports.sort(
          Comparator.comparingInt(entry -> -Integer.bitCount(entry.getValue().pieceMask())));
      for (Map.Entry<Peer, Report> entry : reports) {
        Delivery delivery = findMissingPiece(transfer, entry.getKey(), entry.getValue());
        if (delivery != null) {
          sendPiece(delivery, /* forward= */ transfer.repeatedIndexes.add(delivery.index()));
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Delivery findMissingPiece(Transfer transfer, Peer owner, Report report) {
    if (Iterables.any(
        sentMillisByDelivery.keySet(),
        sent -> sent.transfer().equals(transfer) && sent.owner().equals(owner))) {
      return null;
    }
    for (int index = 0; index < transfer.sentCount; index++) {
      if (!hasPiece(report.pieceMask(), index)
          && report.receivedMillis() - transfer.forwardMillis[index] > getForwardingMillis()) {
        return new Delivery(transfer, index, owner);
      }
    }
    return null;
  }

  private void sendPiece(Delivery delivery, boolean forward) {
    sentMillisByDelivery.put(delivery, context.getMonotonicMillis());
    if (forward) {
      delivery.transfer().forwardMillis[delivery.index()] = context.getMonotonicMillis();
    }
    ValuePiece.Builder piece =
        ValuePiece.newBuilder()
            .setIndex(delivery.index())
            .setCount(delivery.transfer().pieces.size())
            .setData(delivery.getData())
            .setForward(forward);
    ValueOffer.Builder offer =
        ValueOffer.newBuilder().addEntries(createEntry(delivery.transfer()).setPiece(piece));
    sendOffer(delivery.owner(), offer);
  }

  private void sendOffer(Peer owner, ValueOffer.Builder offer) {
    context.send(owner, Message.newBuilder().setRequestId(getRequestId()).setValueOffer(offer));
  }

  /** Returns the time for a piece's two hops and the report, with one retransmission. */
  private long getForwardingMillis() {
    return 5 * context.getSlowRoundTripMillis() / 2;
  }

  private Iterable<Transfer> listIncompleteTransfers() {
    return Iterables.filter(
        transfersByKey.values(), transfer -> !getTarget(transfer.key).getTally().hasQuorum());
  }

  private Transfer getTransfer(ByteString key) {
    return requireNonNull(transfersByKey.get(key));
  }

  private ValueOffer.Entry.Builder createEntry(Transfer transfer) {
    return ValueOffer.Entry.newBuilder()
        .setKey(transfer.key)
        .setEpoch(getTarget(transfer.key).getEpoch())
        .setDigest(transfer.reference.getDigest());
  }

  private static boolean hasPiece(int pieceMask, int index) {
    return (pieceMask >> index & 1) != 0;
  }
}
