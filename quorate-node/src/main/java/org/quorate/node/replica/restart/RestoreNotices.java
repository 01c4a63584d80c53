package org.quorate.node.replica.restart;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.dht.PeerDirectory;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ShardContext;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RestoreNotice;
import org.quorate.protocol.wire.StatusReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shards of a lost network from returning beside its restored generation, until this node
 * restarts. A shard that has kept its quorum since the restore was not lost, and keeps serving.
 */
public final class RestoreNotices {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreNotices.class);

  /** Forwarding ends as long as fewer restores send notices at one time. */
  private static final int MAX_GENERATION_COUNT = 1_024;

  private final ShardContext context;

  /** The highest age among the notices of each restore. */
  private final Map<Long, Long> ageMillisByGeneration = new BoundedMap<>(MAX_GENERATION_COUNT);

  /** The generation whose notice has found a lost shard here, or null. */
  private @Nullable Long restoredGeneration;

  /** Creates the state of a node that has received no notice. */
  public RestoreNotices(ShardContext context) {
    this.context = context;
  }

  /** Stops the lost shards, and forwards {@code notice} to their owners. */
  public void handleNotice(RestoreNotice notice) {
    Long highestAgeMillis = ageMillisByGeneration.get(notice.getGeneration());
    if (notice.getIsForwarded()
        && highestAgeMillis != null
        && notice.getAgeMillis() <= highestAgeMillis) {
      return;
    }
    ageMillisByGeneration.merge(notice.getGeneration(), notice.getAgeMillis(), Math::max);
    long restoreMillis = context.peer().clock().getMillis() - notice.getAgeMillis();
    Set<Peer> recipients = new LinkedHashSet<>();
    for (Replica replica : context.replicas().getReplicas()) {
      if (replica.isActing() && hasResumedAfter(replica, restoreMillis)) {
        LOGGER.warn("Stopping {}, because a restore has replaced its network", replica);
        context.replicas().suspendReplica(replica);
      }
      if (!replica.isActing()) {
        restoredGeneration = notice.getGeneration();
        replica
            .getOwners()
            .forEach(owner -> recipients.add(context.addresses().resolveAddress(owner)));
      }
    }
    if (!notice.getIsForwarded()) {
      // The addresses of an invite need not be those of owners.
      context
          .directory()
          .getClosestEligiblePeers(
              context.peer().environment().random().nextLong() >>> 2, PeerDirectory.LOOKUP_SIZE)
          .forEach(info -> recipients.add(Peer.decode(info.getPeer())));
    }
    recipients.removeIf(context::isSelf);
    for (Peer recipient : recipients) {
      context
          .peer()
          .send(
              recipient,
              Message.newBuilder().setRestoreNotice(notice.toBuilder().setIsForwarded(true)));
    }
  }

  /** Adds a warning to {@code status} if a notice keeps a replica from resuming. */
  public void addWarning(StatusReply.Builder status) {
    if (isNetworkReplaced()
        && Iterables.any(
            context.replicas().getReplicas(),
            replica ->
                !replica.isActing() && replica.countActivatedOwners() < replica.getQuorumSize())) {
      status.addWarnings(
          "\"quorate init --restore\" has replaced this network by generation "
              + restoredGeneration
              + ", so this node resumes no shard. To join that one, start it on an empty directory. If the"
              + " restore was a test or is abandoned, stop its first node, and restart the nodes of this network.");
    }
  }

  boolean isNetworkReplaced() {
    return restoredGeneration != null;
  }

  private static boolean hasResumedAfter(Replica replica, long restoreMillis) {
    return replica.getConfiguration().getResumptionMillis() > restoreMillis;
  }
}
