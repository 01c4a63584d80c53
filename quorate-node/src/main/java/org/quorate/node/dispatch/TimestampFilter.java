package org.quorate.node.dispatch;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.transaction.paxos.Proposals;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;

/**
 * Rejects requests whose timestamp is far ahead of every time that the network has had. Read marks
 * and commit timestamps never fall, so one such request would affect all later ones.
 *
 * <p>The limit follows the horizon as well as the network time, because timestamps from before a
 * correction of the clocks stay in use, and a transaction takes them to every shard that it
 * touches.
 *
 * <p>A member may exceed the network time by seconds only, or reach a timestamp already in use.
 */
public final class TimestampFilter {
  /** Covers a daylight saving error of most clocks before the horizon has spread. */
  private static final long MAX_LEAD_MILLIS = 2 * 3_600_000;

  /** Covers the read marks' 10 s lease after a restart, on top of the slowest links' lead. */
  private static final long MAX_MEMBER_LEAD_MILLIS = 30_000;

  /** How far the horizon advances before it is stored again. */
  private static final long STORED_STEP_MILLIS = 600_000;

  private static final ByteString HORIZON_KEY = NodeStore.createMetadataKey("horizon");

  private final PeerContext context;
  private final NetworkClock clock;
  private final NodeStore store;
  private final LongSupplier storedTimestamp;
  private final Runnable onRejection;
  private long storedHorizonMillis;

  /**
   * Creates a filter that admits {@code storedTimestamp}, the highest one in {@code store}.
   *
   * @param onRejection runs for each rejected message, because the local horizon may be stale
   */
  public TimestampFilter(
      PeerContext context, NodeStore store, LongSupplier storedTimestamp, Runnable onRejection) {
    this.context = context;
    this.clock = context.clock();
    this.store = store;
    this.storedTimestamp = storedTimestamp;
    this.onRejection = onRejection;
    storedHorizonMillis = store.getNumber(HORIZON_KEY);
    clock.raiseHorizon(storedHorizonMillis);
    clock.raiseHorizon(storedTimestamp.getAsLong() / 1_000);
  }

  /**
   * Returns whether {@code message} is too far ahead. A sender that gets no reply asks for routes,
   * and learns the network time with them.
   */
  public boolean rejectMessage(Peer sender, Message message) {
    // Handoffs and outcome replies also store timestamps.
    clock.raiseTimestampBound(storedTimestamp.getAsLong() / 1_000);
    long millis = findHighestTimestamp(message) / 1_000;
    if (millis == 0) {
      return false;
    }
    if (millis > Math.max(clock.getMillis(), clock.getHorizonMillis()) + MAX_LEAD_MILLIS
        || (sender.principal().isMember() && millis > getMemberLimitMillis())) {
      context.countEvent("timestamps_rejected");
      onRejection.run();
      return true;
    }
    // Whatever one owner admits, all must admit once the horizon has reached them.
    clock.raiseHorizon(millis - MAX_LEAD_MILLIS);
    clock.raiseTimestampBound(millis);
    if (clock.getHorizonMillis() > storedHorizonMillis + STORED_STEP_MILLIS) {
      storedHorizonMillis = clock.getHorizonMillis();
      store.putNumber(HORIZON_KEY, storedHorizonMillis);
    }
    return false;
  }

  private long getMemberLimitMillis() {
    return Math.max(clock.getMillis() + MAX_MEMBER_LEAD_MILLIS, clock.getTimestampBoundMillis());
  }

  private static long findHighestTimestamp(Message message) {
    return switch (message.getBodyCase()) {
      case READ_REQUEST -> message.getReadRequest().getTimestamp();
      case LIST_REQUEST -> message.getListRequest().getTimestamp();
      case PIN_REQUEST -> message.getPinRequest().getTimestamp();
      case LOCK_REQUEST ->
          Longs.max(
              message.getLockRequest().getTimestamp(),
              message.getLockRequest().getReadBound(),
              message.getLockRequest().getCommitTimestamp());
      case OUTCOME_ANNOUNCEMENT ->
          message.getOutcomeAnnouncement().getDecision().getCommitTimestamp();
      case REGISTER_REQUEST ->
          Proposals.getTimestamp(message.getRegisterRequest().getProposal().getDecision());
      case REPAIR ->
          message.getRepair().getRecordsList().stream()
              .mapToLong(Record::getTimestamp)
              .max()
              .orElse(0);
      default -> 0;
    };
  }
}
