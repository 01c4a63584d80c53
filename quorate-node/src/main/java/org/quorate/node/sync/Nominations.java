package org.quorate.node.sync;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.SuccessorRequest;

/**
 * The configurations that may choose a successor whose quorum needs this node. A node may not
 * retire before each has chosen, or has promised not to choose it. They are stored, because the
 * choice also binds later incarnations.
 */
final class Nominations {
  /** The entries are those of {@link NodeStore.Table#METADATA} whose key has this number. */
  private static final long KEY_NUMBER = 1;

  private static final long WITHDRAWAL_TIMEOUT_MILLIS = 2_000;

  private final ShardContext context;

  /** The latest nominating configuration of each shard. */
  private final Map<Long, Route> sourcesByShard = new LinkedHashMap<>();

  private long nextWithdrawalMillis = Long.MIN_VALUE;

  Nominations(ShardContext context) {
    this.context = context;
    context
        .store()
        .scanTable(
            NodeStore.Table.METADATA,
            KEY_NUMBER,
            KEY_NUMBER + 1,
            (key, value) -> {
              sourcesByShard.put(
                  Longs.fromByteArray(NodeStore.getKeySuffix(key).toByteArray()),
                  NodeStore.parseValue(Route.parser(), value));
              return true;
            });
  }

  /** Records that {@code source} may appoint this node to {@code shard}, from the next sync on. */
  void addNomination(long shard, Route source) {
    Route known = sourcesByShard.get(shard);
    if (known == null || (!known.equals(source) && known.getEpoch() <= source.getEpoch())) {
      sourcesByShard.put(shard, source);
      context.store().putMessage(createKey(shard), source);
    }
  }

  /** Removes the nominations that {@code replica} has superseded. */
  void handleReplicaChange(Replica replica) {
    for (Map.Entry<Long, Route> entry : ImmutableList.copyOf(sourcesByShard.entrySet())) {
      if (Shards.overlaps(entry.getKey(), replica.getShard())
          && entry.getValue().getEpoch() < replica.getId().getEpoch()) {
        removeNomination(entry.getKey(), entry.getValue());
      }
    }
  }

  /**
   * Returns whether no nomination is left, and otherwise tries to withdraw them. The caller must
   * refuse all staging requests from the first call on.
   */
  boolean pollWithdrawal() {
    if (context.getMonotonicMillis() >= nextWithdrawalMillis) {
      nextWithdrawalMillis = context.getMonotonicMillis() + WITHDRAWAL_TIMEOUT_MILLIS;
      new LinkedHashMap<>(sourcesByShard).forEach(this::startWithdrawal);
    }
    return sourcesByShard.isEmpty();
  }

  private void startWithdrawal(long shard, Route source) {
    long position = Shards.getStart(shard);
    ShardRoute latest = context.peer().routes().findRoute(position);
    if (latest != null
        && latest.getEpoch() > source.getEpoch()
        && !Iterables.any(latest.owners(), context::isSelf)) {
      removeNomination(shard, source);
      return;
    }
    context
        .directory()
        .resolveRoute(position, context.replicas().getKnownEpoch(position), () -> {});
    // A majority is not enough: a later ballot can adopt what a single owner has accepted.
    List<Peer> owners = ShardRoute.decode(source).owners();
    Set<Peer> pendingOwners = new HashSet<>(owners);
    for (Peer owner : owners) {
      context.call(
          owner,
          Message.newBuilder()
              .setSuccessorRequest(
                  SuccessorRequest.newBuilder()
                      .setRole(Branches.getRoleId(source))
                      .setIsWithdrawal(true)),
          WITHDRAWAL_TIMEOUT_MILLIS,
          reply -> {
            if (reply == null) {
              context.lookUpAddress(owner);
            } else if (reply.getSuccessorReply().getIsWithdrawn()) {
              pendingOwners.remove(owner);
            }
            if (pendingOwners.isEmpty()) {
              removeNomination(shard, source);
            }
          });
    }
  }

  private void removeNomination(long shard, Route source) {
    if (sourcesByShard.remove(shard, source)) {
      context.store().delete(createKey(shard));
    }
  }

  private static ByteString createKey(long shard) {
    return NodeStore.Table.METADATA.createKey(KEY_NUMBER, shard);
  }
}
