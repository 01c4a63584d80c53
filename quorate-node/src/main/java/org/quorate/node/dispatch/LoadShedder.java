package org.quorate.node.dispatch;

import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.runtime.DurationHistogram;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionRequest;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;

/**
 * Rejects the first requests of new calls while this node is behind, so that the work of admitted
 * calls completes. See journal/admission-control.md.
 */
public final class LoadShedder {
  private static final int MAX_CO_OWNER_COUNT = 1_024;

  private final Environment environment;
  private final DurationHistogram queueWaits;
  private final AdmissionRate nodeRate = new AdmissionRate();

  /** Limits a sender that overloads the node alone, as a gateway can, and spares the others. */
  private final AdmissionRate senderRate = new AdmissionRate();

  private final Set<Peer> coOwners =
      Collections.newSetFromMap(new BoundedMap<>(MAX_CO_OWNER_COUNT));

  private Runnable limitListener = () -> {};

  /** Creates a shedder that admits everything. */
  public LoadShedder(Environment environment) {
    this.environment = environment;
    this.queueWaits = environment.counters().getHistogram("queue_wait");
  }

  /** Measures the load, and returns true if it has answered {@code message} with a rejection. */
  boolean rejectMessage(Peer sender, Message message) {
    int rank = message.getSheddingRank();
    SheddingRanks.checkRank(rank);
    if (message.hasHeartbeat()) {
      coOwners.add(sender);
      environment.network().prioritizeSender(sender);
    }
    sampleDelay(sender, rank != SheddingRanks.EXEMPT || message.hasAdmissionRequest());
    if (rank == SheddingRanks.EXEMPT) {
      return false;
    }
    int keyCount = countKeys(message);
    // An admitted call was counted when it asked.
    addOffer(
        rank, rank == SheddingRanks.ADMITTED ? 0 : keyCount, AdmissionRequest.getDefaultInstance());
    AdmissionLimit limit = selectStricter(findNodeLimit(), findSenderLimit(sender));
    if (limit == null || rank <= limit.getMaxRank()) {
      nodeRate.addAdmission(rank, keyCount);
      senderRate.addAdmission(rank, keyCount);
      environment.load().setCapacity(nodeRate.getCapacityPerMilli());
      return false;
    }
    environment.counters().increment("requests_shed");
    nodeRate.getOffers().addRejection(keyCount);
    if (rank != SheddingRanks.ADMITTED) {
      // No owner sees the first round of a call that its delegate rejects.
      DelegationRequest step = message.getDelegationRequest();
      addOffer(
          rank,
          (step.getReadsCount() + step.getDeclaredKeysCount()) * Shards.OWNER_COUNT,
          AdmissionRequest.getDefaultInstance());
    }
    environment
        .network()
        .send(
            sender,
            Message.newBuilder().setRequestId(message.getRequestId()).setOverloaded(limit).build());
    return true;
  }

  private void sampleDelay(Peer sender, boolean isNewCall) {
    long delayMillis = environment.network().getQueueDelayMillis();
    if (delayMillis < 0) {
      return;
    }
    queueWaits.addSample(delayMillis);
    // Bulk jobs are exempt and keep their own queues long on purpose, so they are not sampled.
    if (coOwners.contains(sender)) {
      environment.load().addCoOwnerSample(sender, delayMillis);
    } else if (isNewCall) {
      environment.load().addSample(sender, delayMillis);
    }
  }

  /** Sets the listener that runs at each offer while this node has a limit. */
  void setLimitListener(Runnable listener) {
    limitListener = listener;
  }

  /** See {@link OfferedCalls#addOffer}. */
  void addOffer(int rank, int keyCount, AdmissionRequest query) {
    if (findNodeLimit() != null) {
      limitListener.run();
    }
    senderRate.updateLimit(
        environment.getMonotonicMillis(),
        environment.load().getMaxDelayMillis(),
        environment.load().getMaxDelayMillis(),
        /* totalBusyMillis= */ 0);
    int totalKeyCount = keyCount * environment.network().getRepresentedCount();
    if (totalKeyCount > 0) {
      nodeRate.getOffers().addOffer(rank, totalKeyCount, query);
      senderRate.getOffers().addOffer(rank, totalKeyCount, query);
    }
  }

  /** Returns this node's limit for all senders, or null. */
  @Nullable AdmissionLimit findNodeLimit() {
    nodeRate.updateLimit(
        environment.getMonotonicMillis(),
        environment.load().getAdmissionDelayMillis(),
        environment.load().getDelayMillis(),
        environment.scheduler().getBusyMillis());
    AdmissionLimit limit = nodeRate.findLimit();
    environment.network().setMaxRank(limit == null ? SheddingRanks.MAX_RANK : limit.getMaxRank());
    return limit;
  }

  /** Returns the limit for {@code sender} alone, as of the latest offer, or null. */
  @Nullable AdmissionLimit findSenderLimit(Peer sender) {
    return environment.load().isMostDelayed(sender) ? senderRate.findLimit() : null;
  }

  static @Nullable AdmissionLimit selectStricter(
      @Nullable AdmissionLimit first, @Nullable AdmissionLimit second) {
    return first == null || (second != null && SheddingRanks.LIMIT_ORDER.compare(second, first) < 0)
        ? second
        : first;
  }

  private static int countKeys(Message message) {
    int keyCount = message.getReadRequest().getEntriesCount();
    for (LockRequest.Entry entry : message.getLockRequest().getEntriesList()) {
      keyCount += Keys.isReceiptKey(entry.getKey()) ? 0 : 1;
    }
    return Math.max(keyCount, PageRequest.computeWeight(message.getListRequest().getLimit()));
  }
}
