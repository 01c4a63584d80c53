package org.quorate.node.owner;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.QuorumOrigins;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.RouteUpdate;

/**
 * Finds the active replica for a request's key. It tells a sender whose route is stale, and keeps a
 * request that arrives during a handoff's pause until the new replica is active. It also checks the
 * configurations that a request names, so that the services need no rules for forks.
 */
public final class RequestGate {
  private static final int MAX_DEFERRED_BYTES = 4 << 20;
  private static final int DEFERRED_OVERHEAD_BYTES = 300;

  /** An older request has been retransmitted or given up. */
  private static final long MAX_DEFERRAL_MILLIS = 1_500;

  private record Deferred(Peer sender, Message message, long arrivalMillis) {}

  private final PeerContext context;
  private final ReplicaTable replicas;
  private final MessageHandler dispatcher;
  private final Deque<Deferred> deferred = new ArrayDeque<>();
  private int deferredBytes;
  private @Nullable Message redirectedMessage;
  private final Set<Long> redirectedShards = new HashSet<>();

  /** Creates a gate that replays deferred requests through {@code dispatcher}. */
  public RequestGate(PeerContext context, ReplicaTable replicas, MessageHandler dispatcher) {
    this.context = context;
    this.replicas = replicas;
    this.dispatcher = dispatcher;
    replicas.addListener(
        replica -> {
          if (replica.isActive() && !deferred.isEmpty()) {
            context.schedule(0, this::replayRequests);
          }
        });
  }

  /** Like the other overload; this node does not answer for an outcome that it has yet to copy. */
  public @Nullable Replica admitRequest(
      Peer sender, Message message, ByteString key, long position, long senderEpoch) {
    Replica replica = admitRequest(sender, message, position, senderEpoch);
    return replica == null || replica.lacksKey(key) ? null : replica;
  }

  /**
   * Returns the replica in which this node answers for {@code position}, or null if there is none.
   */
  public @Nullable Replica admitRequest(
      Peer sender, Message message, long position, long senderEpoch) {
    Replica replica = replicas.findActiveReplica(position);
    if (replica != null && isReplaced(replica, position, senderEpoch)) {
      replica = null;
    }
    if (replica != null && !replica.getRoute().getId().isAddressedBy(message)) {
      // The sender's cache decides whether this route succeeds its own, or is a fork.
      sendRoute(sender, message, replica.getConfiguration().getRoute());
      return null;
    }
    if (replica != null && isClosed(replica, sender, message, position)) {
      return null;
    }
    if (replica != null) {
      replica.countRequest();
      if (replica.getId().getEpoch() > senderEpoch) {
        sendRoute(sender, message, replica.getConfiguration().getRoute());
      } else if (replica.pollQuorumLoss()) {
        reportLoss(sender, message, replica);
      }
      return replica;
    }
    Replica latest = replicas.findLatestReplica(position);
    // An active replica that does not answer may be about to learn of its handoff.
    if (latest != null && (latest.getPhase() == RolePhase.ROLE_JOINING || latest.mayElect())) {
      deferRequest(sender, message);
    }
    ShardRoute known = context.routes().findRoute(position);
    if (known != null && known.getEpoch() > senderEpoch) {
      sendRoute(sender, message, known.wire());
    }
    return null;
  }

  /**
   * Returns whether this node serves {@code key} on a branch that {@code message} addresses. A
   * co-owner may be in another chain, where the same version has another value (R7).
   */
  public boolean admitRepair(ByteString key, Message message) {
    Replica replica = replicas.findActiveReplica(context.routes().computePosition(key));
    return replica != null && replica.getRoute().getId().isAddressedBy(message);
  }

  /** Returns whether {@code replica} may lack the state of the quorum of {@code origin} (R7). */
  public static boolean lacksState(Replica replica, QuorumOrigin origin) {
    return QuorumOrigins.lacksState(replica.getRoute().wire(), origin);
  }

  /**
   * Returns whether the read lock of {@code entry} may not have reached {@code replica} (R7). A
   * write that an adoption or a revival has separated from its lock is exempt, because other shards
   * may have applied its COMMIT.
   */
  public static boolean lacksReadLock(Replica replica, LockRequest.Entry entry) {
    QuorumOrigin origin = entry.getLockOrigin();
    if (!lacksState(replica, origin)) {
      return false;
    }
    if (entry.getMode() != LockRequest.Mode.WRITE) {
      return true;
    }
    return Epochs.getGeneration(origin.getEpoch()) < replica.getRoute().getId().getGeneration()
        ? !takesLostWrite(replica, entry)
        : !Branches.continuesBranch(replica.getRoute().wire(), origin.getBranch());
  }

  /**
   * Returns whether the revived {@code replica} takes a write of the lost chain. A change below the
   * floor belongs to a chain that an earlier revival has replaced.
   */
  private static boolean takesLostWrite(Replica replica, LockRequest.Entry entry) {
    PendingRevival pending = replica.getConfiguration().getPendingRevival();
    return pending.getTakesLostWrites()
        && entry.getChange().getReplace().getExpectedVersion()
            >= replica.getRoute().wire().getVersionFloor()
        && !(pending.hasKeptRoute()
            && QuorumOrigins.lacksState(pending.getKeptRoute(), entry.getLockOrigin()));
  }

  /**
   * Returns whether {@code replica}, or a cached route of another shard, shows that the quorum of
   * {@code origin} no longer counts (R7). That route may itself be a fork's, so it is looked up.
   */
  public boolean isQuorumReplaced(Replica replica, QuorumOrigin origin) {
    if (Shards.overlaps(replica.getShard(), origin.getShard())) {
      return lacksState(replica, origin);
    }
    long position = Shards.getStart(origin.getShard());
    ShardRoute cached = context.routes().findRoute(position);
    if (cached == null
        || cached.getEpoch() < origin.getEpoch()
        || !QuorumOrigins.lacksState(cached.wire(), origin)) {
      return false;
    }
    context.resolver().resolveRoute(position, cached.getEpoch(), () -> {});
    return true;
  }

  /**
   * Returns whether the sender or this node knows a later epoch than that of {@code replica} (R3).
   */
  private boolean isReplaced(Replica replica, long position, long senderEpoch) {
    long epoch = replica.getId().getEpoch();
    return replicas.getKnownEpoch(position) > epoch
        || (senderEpoch > epoch && senderEpoch != OutcomeQuery.LEARNER_EPOCH);
  }

  /**
   * A shard that a revival or an adoption has closed still serves decision records, so that other
   * shards settle.
   */
  private boolean isClosed(Replica replica, Peer sender, Message message, long position) {
    Configuration configuration = replica.getConfiguration();
    if (configuration.hasPendingRevival()) {
      return !isWriteDelivery(sender, message) && usesRecords(message, position);
    }
    boolean awaitsCheck = configuration.getAwaitsAdoptionCheck();
    if (configuration.getAwaitsOwners() || !(awaitsCheck || configuration.getAwaitsImport())) {
      return configuration.getAwaitsOwners();
    }
    // Owners read and forward values to repair each other. They lock records only as delegates.
    boolean isRepair =
        !message.hasLockRequest()
            && !message.getReadRequest().getNeedsOpenShard()
            && Iterables.any(
                replica.getOwners(), owner -> owner.publicKey().equals(sender.publicKey()));
    boolean isExempt =
        awaitsCheck
            ? isWriteDelivery(sender, message)
            : message.getIsImport() && !sender.principal().isMember();
    return !isRepair && !isExempt && usesRecords(message, position);
  }

  private static boolean isWriteDelivery(Peer sender, Message message) {
    return message.hasLockRequest()
        && !sender.principal().isMember()
        && Iterables.all(
            message.getLockRequest().getEntriesList(),
            entry -> entry.getMode() == LockRequest.Mode.WRITE);
  }

  private boolean usesRecords(Message message, long position) {
    Predicate<ByteString> isRecordKey =
        key -> !Keys.isReceiptKey(key) && context.routes().computePosition(key) == position;
    return switch (message.getBodyCase()) {
      case READ_REQUEST ->
          Iterables.any(
              message.getReadRequest().getEntriesList(), entry -> isRecordKey.test(entry.getKey()));
      case LOCK_REQUEST ->
          Iterables.any(
              message.getLockRequest().getEntriesList(), entry -> isRecordKey.test(entry.getKey()));
      case WATCH_REQUEST, LIST_REQUEST, CHANGE_REQUEST, PIN_REQUEST, VALUE_OFFER -> true;
      default -> false;
    };
  }

  /** Returns true once for each pair of {@code message} and {@code shard}. */
  @SuppressWarnings("ReferenceEquality") // One request passes the gate once for each of its keys.
  private boolean isFirstUpdate(Message message, long shard) {
    if (message != redirectedMessage) {
      redirectedMessage = message;
      redirectedShards.clear();
    }
    return redirectedShards.add(shard);
  }

  /** The request is still served, because its sender may reach the owners that this node cannot. */
  private void reportLoss(Peer sender, Message message, Replica replica) {
    if (isFirstUpdate(message, replica.getShard())) {
      context.sendReply(
          sender,
          message,
          Message.newBuilder()
              .setRouteUpdate(
                  RouteUpdate.newBuilder()
                      .setLostShard(replica.getShard())
                      .setLostEpoch(replica.getId().getEpoch())));
    }
  }

  private void sendRoute(Peer sender, Message message, Route route) {
    if (isFirstUpdate(message, route.getShard())) {
      context.countEvent("redirects");
      context.sendReply(
          sender,
          message,
          Message.newBuilder().setRouteUpdate(RouteUpdate.newBuilder().addRoutes(route)));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void deferRequest(Peer sender, Message message) {
    if (!deferred.isEmpty() && deferred.getLast().message() == message) {
      return;
    }
    deferred.add(new Deferred(sender, message, context.getMonotonicMillis()));
    deferredBytes += DEFERRED_OVERHEAD_BYTES + message.getSerializedSize();
    while (deferredBytes > MAX_DEFERRED_BYTES) {
      deferredBytes -= DEFERRED_OVERHEAD_BYTES + deferred.remove().message().getSerializedSize();
    }
  }

  private void replayRequests() {
    List<Deferred> requests = new ArrayList<>(deferred);
    deferred.clear();
    deferredBytes = 0;
    for (Deferred request : requests) {
      if (context.getMonotonicMillis() - request.arrivalMillis() <= MAX_DEFERRAL_MILLIS) {
        context.countEvent("requests_replayed");
        try {
          dispatcher.handleMessage(request.sender(), request.message());
        } catch (IllegalArgumentException exception) {
          // A later key of a deferred request may be malformed. Its first pass has reported that.
          context.countEvent("malformed_messages");
        }
      }
    }
  }
}
