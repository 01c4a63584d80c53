package org.quorate.node.shard;

import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.protocol.wire.WriteMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a restarted node resumes a role instead of rejoining through a handoff (R7). */
final class RoleResumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleResumer.class);

  /** A reply counts for this long. */
  private static final long REPLY_VALIDITY_MILLIS = 5_000;

  /** How long silent owners get to show that they are running, or to witness a rollback. */
  private static final long GRACE_MILLIS = 2_000;

  /** A report of a later epoch expires, because its sender's cache may predate a restore. */
  private static final long REPORT_VALIDITY_MILLIS = 60_000;

  private final ShardContext context;

  /** Since when each suspended role has met the conditions. */
  private final Map<RoleId, Long> qualifiedSinceMillis = new HashMap<>();

  RoleResumer(ShardContext context) {
    this.context = context;
  }

  void handleTick() {
    qualifiedSinceMillis.keySet().removeIf(id -> context.roles().findRole(id) == null);
    context.roles().getRoles().forEach(this::resumeIfNeeded);
  }

  /** Applies the second rollback check to a mark that a co-owner has witnessed in {@code role}. */
  void handleWitness(Role role, WriteMark witnessed) {
    long named = getNamedIncarnation(role);
    StartLineage lineage = context.lineage();
    if (named == lineage.getIncarnation()
        || !lineage.isTrusted(named)
        || !lineage.isContradicted(named, witnessed)) {
      return;
    }
    context.peer().countEvent("rollbacks_witnessed");
    LOGGER.warn("A co-owner of {} has seen writes that this store lacks", role);
    lineage.distrustEarlierStarts();
    context.store().sync(() -> {});
    for (Role other : context.roles().getRoles()) {
      if (other.isActing && getNamedIncarnation(other) != lineage.getIncarnation()) {
        context.roles().setActing(other, false);
      }
    }
  }

  /**
   * Notes the suspended roles that are at least two epochs older than the route that a member has
   * cached for {@code target}. One epoch is not enough: its predecessor may still be needed.
   */
  void recordReportedEpoch(RouteRequest.Target target) {
    long epoch = target.getKnownEpoch();
    for (Role role : context.roles().getRoles()) {
      if (!role.isActing
          && epoch >= role.id.getEpoch() + 2
          && Epochs.getGeneration(epoch) == Epochs.getGeneration(role.id.getEpoch())
          && Shards.containsPosition(role.getShard(), target.getPosition())) {
        role.reportedOutlivedMillis = context.getMonotonicMillis();
      }
    }
  }

  /** Returns whether {@code role} is needed but only an operator can make it resume. */
  boolean requiresAdoption(Role role) {
    return !role.isActing
        && !role.isFenced()
        && !context.lineage().isTrusted(getNamedIncarnation(role))
        && role.countActivatedOwners() < role.getQuorumSize()
        && context.getMonotonicMillis() - role.createdMillis > GRACE_MILLIS;
  }

  private void resumeIfNeeded(Role role) {
    if (role.isActing
        || role.isFenced()
        || context.roles().getFences().isReplacedByRevival(role.id)
        || !context.lineage().isTrusted(getNamedIncarnation(role))) {
      return;
    }
    long nowMillis = context.getMonotonicMillis();
    int replyCount = 1;
    int runningCount = 0;
    int joiningCount = 0;
    for (Role.OwnerView view : role.views) {
      if (nowMillis - view.repliedMillis <= REPLY_VALIDITY_MILLIS) {
        replyCount++;
        runningCount += view.isActivated() ? 1 : 0;
        joiningCount += view.phase == RolePhase.ROLE_JOINING ? 1 : 0;
      }
    }
    if (replyCount < role.getQuorumSize() || runningCount >= role.getQuorumSize()) {
      qualifiedSinceMillis.remove(role.id);
      return;
    }
    if (!qualifiedSinceMillis.containsKey(role.id)) {
      lookUpRevival(role);
    }
    long waitedMillis = nowMillis - qualifiedSinceMillis.computeIfAbsent(role.id, id -> nowMillis);
    long requiredMillis = replyCount == role.views.size() && role.isRouteChecked ? 0 : GRACE_MILLIS;
    if (runningCount + joiningCount >= role.getQuorumSize()) {
      requiredMillis = 3 * GRACE_MILLIS;
    }
    if (waitedMillis < requiredMillis) {
      return;
    }
    if (isReportedOutlived(role)) {
      context.peer().countEvent("resumptions_deferred");
    } else {
      context.peer().countEvent("roles_resumed");
      LOGGER.info("Resuming {}, which has too few running owners", role);
      context.readMarks().restoreMarks();
      context.roles().setActing(role, true);
    }
  }

  /**
   * A sealed role only serves copies, and an adopted store is expected to be behind its clients.
   */
  private boolean isReportedOutlived(Role role) {
    return context.getMonotonicMillis() - role.reportedOutlivedMillis <= REPORT_VALIDITY_MILLIS
        && !role.state.hasSuccessors()
        && !context.lineage().isAdopted(getNamedIncarnation(role));
  }

  /** If every owner was lost, only the DHT knows whether the shard has been created anew. */
  private void lookUpRevival(Role role) {
    long position = Shards.computePoint(role.getShard());
    context
        .directory()
        .resolveRoute(
            position, context.roles().getKnownEpoch(position), () -> role.isRouteChecked = true);
  }

  private static long getNamedIncarnation(Role role) {
    return role.getConfiguration().getIncarnations(role.getOwnerIndex());
  }
}
