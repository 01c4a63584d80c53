package org.quorate.node.dispatch;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.SheddingRanks;
import org.quorate.protocol.SheddingRanks.RankClass;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.wire.AdmissionLimit;
import org.quorate.protocol.wire.AdmissionReply;
import org.quorate.protocol.wire.AdmissionRequest;
import org.quorate.protocol.wire.Message;

/**
 * Tells a client up to which rank a quorum of a shard admits new calls. Co-owners send each other
 * their limits while they have one, so that any one of them can answer.
 */
public final class AdmissionService {
  private static final long CHECK_INTERVAL_MILLIS = 200;

  /** A limit is announced sooner only if it has changed by this fraction. */
  private static final double MIN_CHANGE_FRACTION = 0.2;

  private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 600;

  /** Exceeds that interval plus the longest wait in the inbound queue. */
  private static final long MAX_REPORT_AGE_MILLIS = 1_500;

  private static final int MAX_REPORT_COUNT = 1_024;

  private record Report(AdmissionLimit limit, long arrivalMillis) {}

  private final PeerContext context;
  private final ReplicaTable replicas;
  private final LoadShedder shedder;
  private final Map<ByteString, Report> reportsByOwnerKey = new BoundedMap<>(MAX_REPORT_COUNT);
  private boolean isAnnouncing;
  private AdmissionLimit announcedLimit = AdmissionLimit.getDefaultInstance();
  private long nextAnnouncementMillis = Long.MIN_VALUE;

  /** Creates a service that announces the limits of {@code shedder}. */
  public AdmissionService(PeerContext context, ReplicaTable replicas, LoadShedder shedder) {
    this.context = context;
    this.replicas = replicas;
    this.shedder = shedder;
    shedder.setLimitListener(
        () -> {
          if (!isAnnouncing) {
            announceLimit();
          }
        });
  }

  /** Returns the handler of each kind of message that concerns admission. */
  public Map<Message.BodyCase, MessageHandler> getHandlers() {
    return ImmutableMap.of(
        Message.BodyCase.ADMISSION_REQUEST,
        this::handleRequest,
        Message.BodyCase.ADMISSION_LIMIT,
        (sender, message) -> addReport(sender, message.getAdmissionLimit()),
        Message.BodyCase.ROUTE_REQUEST,
        (sender, message) -> warnClient(sender));
  }

  private void handleRequest(Peer sender, Message message) {
    AdmissionRequest request = message.getAdmissionRequest();
    SheddingRanks.checkRank(request.getRank());
    checkArgument(request.getRetryCount() >= 0, "invalid retry count %s", request.getRetryCount());
    Limits.checkRecordCount(request.getPositionsCount());
    AdmissionLimit limit = null;
    int keyCount = 0;
    for (long position : request.getPositionsList()) {
      checkArgument(
          position >= 0 && position < Shards.POSITION_LIMIT, "invalid position %s", position);
      Replica replica = replicas.findActiveReplica(position);
      // The client has asked one owner at random, so the request stands for one to each.
      keyCount += replica == null ? 0 : replica.getOwners().size();
      limit =
          LoadShedder.selectStricter(
              limit, replica == null ? null : findQuorumLimit(replica.getOwners()));
    }
    shedder.addOffer(
        request.getRank(), keyCount * PageRequest.computeWeight(request.getPageLimit()), request);
    limit = LoadShedder.selectStricter(limit, shedder.findSenderLimit(sender));
    AdmissionReply.Builder reply = AdmissionReply.newBuilder();
    if (limit != null) {
      reply.setLimit(limit);
      if (request.getRank() > limit.getMaxRank()) {
        context.countEvent("requests_shed");
      }
    }
    context.sendReply(sender, message, Message.newBuilder().setAdmissionReply(reply));
  }

  /** Returns the highest limit that a quorum of {@code owners} reaches, or null if it has none. */
  private @Nullable AdmissionLimit findQuorumLimit(List<Peer> owners) {
    List<AdmissionLimit> limits = new ArrayList<>(owners.size());
    for (Peer owner : owners) {
      Report report = reportsByOwnerKey.get(owner.publicKey());
      if (report != null
          && context.getMonotonicMillis() - report.arrivalMillis() <= MAX_REPORT_AGE_MILLIS) {
        limits.add(report.limit());
      }
    }
    int index = owners.size() - Shards.getQuorumSize(owners.size());
    if (index >= limits.size()) {
      return null;
    }
    return AdmissionLimit.newBuilder()
        .setMaxRank(selectValue(limits, AdmissionLimit::getMaxRank, index))
        .setMaxDeferredRank(selectValue(limits, AdmissionLimit::getMaxDeferredRank, index))
        .setMaxWaitMillis(selectValue(limits, AdmissionLimit::getMaxWaitMillis, index))
        .build();
  }

  private static int selectValue(
      List<AdmissionLimit> limits, ToIntFunction<AdmissionLimit> field, int sortedIndex) {
    return limits.stream().mapToInt(field).sorted().toArray()[sortedIndex];
  }

  /**
   * A client that asks for routes has usually just started, and knows of no overload yet. The
   * warning costs its next call a query, so a stall or a minority of a shard causes none.
   */
  private void warnClient(Peer client) {
    if (!isAnnouncing) {
      return;
    }
    for (Replica replica : Iterables.filter(replicas.getReplicas(), Replica::isActive)) {
      AdmissionLimit limit = findQuorumLimit(replica.getOwners());
      if (limit != null && limit.getMaxDeferredRank() < SheddingRanks.MAX_RANK) {
        sendLimit(client, limit);
        return;
      }
    }
  }

  private void announceLimit() {
    AdmissionLimit limit = shedder.findNodeLimit();
    isAnnouncing = limit != null;
    if (limit == null) {
      return;
    }
    context.schedule(CHECK_INTERVAL_MILLIS, this::announceLimit);
    if (context.getMonotonicMillis() < nextAnnouncementMillis && !isUrgent(limit)) {
      return;
    }
    announcedLimit = limit;
    nextAnnouncementMillis = context.getMonotonicMillis() + ANNOUNCEMENT_INTERVAL_MILLIS;
    Set<Peer> owners = new LinkedHashSet<>();
    for (Replica replica : Iterables.filter(replicas.getReplicas(), Replica::isActive)) {
      owners.addAll(replica.getOwners());
    }
    owners.forEach(owner -> sendLimit(owner, limit));
  }

  /** Behind a queue, the announcements also give an owner with few clients its delay samples. */
  private boolean isUrgent(AdmissionLimit limit) {
    int maxRank = announcedLimit.getMaxRank();
    return context.environment().load().isOverloaded()
        || limit.getMaxDeferredRank() != announcedLimit.getMaxDeferredRank()
        || Math.abs(limit.getMaxRank() - maxRank)
            > MIN_CHANGE_FRACTION
                * Math.abs(maxRank - RankClass.findClass(maxRank).interpolateRank(0));
  }

  private void sendLimit(Peer peer, AdmissionLimit limit) {
    context.send(peer, Message.newBuilder().setAdmissionLimit(limit));
  }

  private void addReport(Peer owner, AdmissionLimit limit) {
    reportsByOwnerKey.put(owner.publicKey(), new Report(limit, context.getMonotonicMillis()));
  }
}
