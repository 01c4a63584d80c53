package org.quorate.protocol.transaction.origin;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ForbiddenException;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.GenerationMark;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.TransactionIdTag;
import org.quorate.protocol.TransactionIdTag.TimeSource;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.routing.ShardRoute;
import org.quorate.protocol.rpc.PeerContext;

/**
 * Judges, for one coordinator, the IDs that another network, generation or clock may have created.
 * An ID that the coordinator has created in network time needs none of these checks.
 */
public final class IdOrigins {
  /** Spares a UUID library's clock a wait. A revival follows its loss by more than this. */
  private static final long MAX_FOREIGN_ID_LEAD_MILLIS = 5_000;

  private final PeerContext context;
  private final IdScope idScope;
  private final ForeignIds foreignIds;
  private final Predicate<TransactionId> hasNetworkTag;
  private final List<TransactionIdTag> earlierTags;
  private long retentionMillis = Long.MAX_VALUE;

  /** {@code hasNetworkTag} tells whether this principal created an ID in this generation. */
  public IdOrigins(PeerContext context, IdScope idScope, Predicate<TransactionId> hasNetworkTag) {
    this.context = context;
    this.idScope = idScope;
    this.hasNetworkTag = hasNetworkTag;
    this.foreignIds = new ForeignIds(idScope);
    this.earlierTags =
        idScope.createEarlierTags(context.environment().network().getLocalPrincipal());
  }

  /** Makes the coordinator expire the foreign IDs that are older than {@code retentionMillis}. */
  public void setRetentionMillis(long retentionMillis) {
    this.retentionMillis = retentionMillis;
  }

  /** Returns whether this generation of the network began with an adoption. */
  public boolean isAdopted() {
    return idScope.isAdopted();
  }

  /** Returns whether {@code id} may commit with no check of its origin or date. */
  public boolean isCurrentId(TransactionId id) {
    return hasNetworkTag.test(id)
        && TransactionIdTag.getTimeSource(id.uuid()) == TimeSource.NETWORK;
  }

  /** Returns whether this principal created {@code id} before an adoption. */
  public boolean hasEarlierTag(TransactionId id) {
    return !earlierTags.isEmpty()
        && !hasNetworkTag.test(id)
        && TransactionIdTag.matchesAny(earlierTags, id.uuid());
  }

  /**
   * Checks that the owners let this client commit or resolve {@code id}. Thread-safe.
   *
   * @throws ForbiddenException if the client is a member, which has not created {@code id}
   */
  public void checkOwnId(TransactionId id) {
    if (isForeignId(id)) {
      throw new ForbiddenException(
          "transaction ID "
              + id
              + " was not created with this member's invite; create IDs with it, as in \"quorate new-id --invite FILE\"",
          /* key= */ null);
    }
  }

  /**
   * Returns whether this client is a member that has not created {@code id} in this network.
   * Thread-safe.
   */
  public boolean isForeignId(TransactionId id) {
    return context.environment().network().getLocalPrincipal().isMember()
        && !hasNetworkTag.test(id)
        && !hasEarlierTag(id);
  }

  /**
   * Passes whether an adoption or an import has expired {@code id}, which this member has not
   * created, or null if a quorum is unavailable. A member may not read the receipt of another
   * member's ID.
   */
  public void checkForeignIdExpired(
      TransactionId id, long timeoutMillis, Consumer<@Nullable Boolean> callback) {
    if (id.belongsToMember() && idScope.isAdopted()) {
      callback.accept(true);
    } else if (id.belongsToMember()) {
      checkRestored(timeoutMillis, callback);
    } else {
      new RestoreMark(context, timeoutMillis, () -> callback.accept(null))
          .checkImported(id, foreignIds, callback::accept);
    }
  }

  /** Passes the remaining timeout to {@code onPermitted}, or else a result to {@code callback}. */
  public void checkOrigin(
      TransactionId id,
      long timeoutMillis,
      Consumer<TransactionResult> callback,
      LongConsumer onPermitted) {
    // Only the owners can tell a member's ID of this network from another's, by their watermark.
    if (hasNetworkTag.test(id) || id.belongsToMember()) {
      onPermitted.accept(timeoutMillis);
      return;
    }
    RestoreMark mark =
        new RestoreMark(
            context, timeoutMillis, () -> callback.accept(new TransactionResult.Unknown(id)));
    mark.checkImported(
        id,
        foreignIds,
        isImported -> {
          if (isImported) {
            callback.accept(new TransactionResult.Expired(id));
          } else {
            onPermitted.accept(mark.getRemainingMillis());
          }
        });
  }

  /** Returns how long {@code id}, which a local clock has dated, must wait for network time. */
  public long computeLeadMillis(TransactionId id) {
    return id.getCreationMillis()
        - context.clock().getIdMillis()
        - (hasNetworkTag.test(id) ? 0 : MAX_FOREIGN_ID_LEAD_MILLIS);
  }

  /** Completes a sentence about {@code id}, whose date keeps it from committing. */
  public String describeWrongDate(TransactionId id) {
    return hasNetworkTag.test(id)
        ? "was created before any node told the time, by a clock that is ahead"
        : "is dated ahead of network time by the clock that created it";
  }

  /** Returns the refusal of an unused ID whose local date is too old to lock, or null. */
  public @Nullable TransactionResult findOutdatedIdRefusal(TransactionId id) {
    return TransactionIdTag.getTimeSource(id.uuid()) == TimeSource.LOCAL
            && id.getCreationMillis() < context.clock().getIdFloorMillis()
        ? new TransactionResult.Refused(
            id,
            RefusalReason.UNAVAILABLE,
            "the ID was created before any node told the time, and an import or a slow local clock has made it too old")
        : null;
  }

  /** Returns {@code result}, or expired in place of a refusal that {@link #mayBeAbortedWrongly}. */
  public TransactionResult expireUnverifiedAbort(TransactionId id, TransactionResult result) {
    return result instanceof TransactionResult.Refused && mayBeAbortedWrongly(id)
        ? new TransactionResult.Expired(id)
        : result;
  }

  /**
   * Returns whether {@code id} may have committed in another network or generation, although this
   * one has aborted it for its age, or for an administrator or a timer, which cannot check a
   * member's tag (R9).
   */
  public boolean mayBeAbortedWrongly(TransactionId id) {
    if (precedesRetentionPeriod(id)) {
      return true;
    }
    if (!id.belongsToMember() || hasNetworkTag.test(id)) {
      return false;
    }
    ByteString receiptKey = Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()));
    ShardRoute route = context.routes().findRoute(Keys.computePosition(receiptKey));
    if (route == null) {
      return false;
    }
    // The owners let nobody abort an ID from before the adoption, so its receipt is older.
    boolean followsAdoption = id.getCreationMillis() >= Branches.getAdoptionMillis(route.wire());
    if (hasEarlierTag(id)) {
      return followsAdoption;
    }
    return id.getCreationMillis() < route.wire().getImportWatermarkMillis()
        || (followsAdoption
            && idScope.isAdopted()
            && !new GenerationMark(idScope).matchesUuid(id.uuid()));
  }

  /** The owners have no watermark that expires such an ID until their network is that old. */
  public boolean precedesRetentionPeriod(TransactionId id) {
    return context.clock().isSynchronized()
        && context.clock().getMillis() - id.getCreationMillis() > retentionMillis
        && foreignIds.containsId(ByteString.copyFrom(id.toByteArray()));
  }

  /** Passes whether an export was ever imported, or null if a quorum is unavailable. */
  public void checkRestored(long timeoutMillis, Consumer<@Nullable Boolean> callback) {
    new RestoreMark(context, timeoutMillis, () -> callback.accept(null))
        .checkRestored(callback::accept);
  }
}
