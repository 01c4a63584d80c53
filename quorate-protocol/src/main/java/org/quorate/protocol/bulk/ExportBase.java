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

/** The earlier export of an increment. The increment's owners must have its commits (R7). */
final class ExportBase {

  private final ExportOrigin origin;

  ExportBase(ExportSummary since) {
    origin = ExportOrigin.parse(since.network());
  }

  /** Returns whether this export has followed each of the restores {@code restoreIds}. */
  boolean followsRestores(Set<String> restoreIds) {
    return origin.restoreIds().containsAll(restoreIds);
  }

  /** Returns whether each of {@code pins} is on the chain that this export has read. */
  boolean precedesPins(List<RangePin> pins) {
    return Iterables.all(
        pins,
        pin ->
            Iterables.all(
                origin.pinOrigins(),
                earlier -> !QuorumOrigins.lacksState(pin.getRoute(), earlier)));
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
}
