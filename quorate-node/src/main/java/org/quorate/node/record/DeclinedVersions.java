package org.quorate.node.record;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.LockRequest;

/** The versions that transactions have read without writing. They affect progress only. */
final class DeclinedVersions {
  private static final int MAX_KEY_COUNT = 1_024;

  /** A crowd has ended after this time without a request. */
  private static final long MAX_GAP_MILLIS = 500;

  private record Decline(long timestamp, long crowdEndMillis) {}

  private final PeerContext context;
  private final Map<ByteString, Decline> declinesByKey = new BoundedMap<>(MAX_KEY_COUNT);

  DeclinedVersions(PeerContext context) {
    this.context = context;
  }

  /** Notes that a transaction has read the record of {@code row} and will not write. */
  void addDecline(LiveRow row) {
    declinesByKey.merge(
        row.getKey(),
        new Decline(row.getRecord().getTimestamp(), Long.MIN_VALUE),
        (known, added) -> known.timestamp() == added.timestamp() ? known : added);
  }

  /**
   * Returns whether {@code request} should read a snapshot in place of taking a read lock. A full
   * queue starts that, and it lasts while requests keep arriving, so that no lock holds the
   * snapshots.
   */
  boolean divertRequest(LiveRow row, LockRequest request, boolean hasRoom) {
    Decline decline = declinesByKey.get(row.getKey());
    if (decline == null
        || decline.timestamp() != row.getRecord().getTimestamp()
        || decline.timestamp() < request.getSnapshotTimestamp()
        || (hasRoom && context.getMonotonicMillis() > decline.crowdEndMillis())) {
      return false;
    }
    declinesByKey.put(
        row.getKey(),
        new Decline(decline.timestamp(), context.getMonotonicMillis() + MAX_GAP_MILLIS));
    return true;
  }
}
