package org.quorate.protocol.bulk;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.quorate.api.ExportSummary;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.QuorumOrigins;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Route;

/** The earlier export of an increment. The increment's owners must have its commits (R7). */
final class ExportBase {
  /** Covers the lead of an export's timestamp, and the duration of an election. */
  private static final long MAX_PROPOSAL_AGE_MILLIS = 10_000;

  private final ExportOrigin origin;
  private final long timestampMillis;

  ExportBase(ExportSummary since) {
    origin = ExportOrigin.parse(since.network());
    timestampMillis = since.timestamp() / 1_000;
  }

  /** Returns whether this export has followed each of the restores {@code restoreIds}. */
  boolean followsRestores(Set<String> restoreIds) {
    return origin.restoreIds().containsAll(restoreIds);
  }

  /** Returns whether each of {@code pins} is on the chain that this export has read. */
  boolean precedesPins(List<RangePin> pins) {
    return Iterables.all(
        pins,
        pin -> Iterables.all(origin.pinOrigins(), earlier -> hasState(pin.getRoute(), earlier)));
  }

  /** Returns the origins that overlap {@code ranges}, which a later increment has to check. */
  Set<QuorumOrigin> selectOrigins(Set<Long> ranges) {
    return ImmutableSet.copyOf(
        Sets.filter(
            origin.pinOrigins(),
            earlier ->
                Shards.isValid(earlier.getShard())
                    && Iterables.any(ranges, range -> Shards.overlaps(range, earlier.getShard()))));
  }

  /**
   * Resumed owners have no branch of their own before their first handoff. That handoff lists their
   * resumption, and is proposed no earlier than shortly before their last pin.
   */
  private boolean hasState(Route route, QuorumOrigin earlier) {
    boolean listsResumption =
        Iterables.any(
            route.getResumptionsList(),
            resumption ->
                resumption.getEpoch() == earlier.getEpoch()
                    && resumption.getClockMillis() >= timestampMillis - MAX_PROPOSAL_AGE_MILLIS);
    return !QuorumOrigins.lacksState(
        route, listsResumption ? earlier.toBuilder().setIsResumed(false).build() : earlier);
  }
}
