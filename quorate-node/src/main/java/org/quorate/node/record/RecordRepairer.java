package org.quorate.node.record;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.node.owner.OwnerContext;
import org.quorate.node.replica.Replica;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.RecordLock;
import org.quorate.protocol.transaction.read.SnapshotRead;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;
import org.quorate.protocol.wire.RepairHint;

/** Brings single records up to date: fetches missed commits and folds committed updates. */
final class RecordRepairer {
  /** A false hint costs a few rounds of fetches. Reconciliation covers the hints above this. */
  private static final int MAX_HINTS_PER_SECOND = 64;

  private final OwnerContext context;
  private final RecordFetcher fetcher;
  private final Set<ByteString> foldingKeys = new HashSet<>();
  private long hintSecond;
  private int hintCount;

  RecordRepairer(OwnerContext context, DurableReplies replies) {
    this.context = context;
    this.fetcher = new RecordFetcher(context, replies, this::mergeOwnedRecord);
  }

  /**
   * Fetches {@code key} from the co-owners, after {@code delayMillis}, until it has at least {@code
   * version} and {@code timestamp}. Reconciliation takes over if a few rounds do not suffice.
   */
  void fetchRecord(ByteString key, long version, long timestamp, long delayMillis) {
    fetcher.fetchRecord(key, version, timestamp, delayMillis);
  }

  /** Returns whether fetches wait for their budget. */
  boolean hasBacklog() {
    return fetcher.hasBacklog();
  }

  /** Answers the fetch of a co-owner. */
  void handleFetchRequest(Peer sender, Message message) {
    fetcher.handleRequest(sender, message);
  }

  /** Merges the records that a co-owner has folded. */
  void handleRepair(Message message) {
    for (Record record : message.getRepair().getRecordsList()) {
      if (context.gate().admitRepair(record.getKey(), message)) {
        mergeFold(record, RecordLock.decodeAll(message.getRepair().getUpdatesList()));
      }
    }
  }

  /** The updates precede the record, whose merge answers the held reads from the history. */
  private void mergeFold(Record record, Collection<RecordLock> updates) {
    if (!updates.isEmpty() && acceptsRecord(record)) {
      context.rows().getHistory().addUpdates(context.rows().getRow(record.getKey()), updates);
    }
    mergeOwnedRecord(record);
  }

  /** Fetches the record from the co-owners if {@code hint} names a newer version. */
  void handleHint(RepairHint hint) {
    long second = context.peer().getMonotonicMillis() / 1_000;
    hintCount = second == hintSecond ? hintCount + 1 : 1;
    hintSecond = second;
    if (hintCount > MAX_HINTS_PER_SECOND) {
      context.peer().countEvent("record_fetches_left_to_reconciliation");
    } else if (context.replicas().findActiveReplica(context.rows().getPosition(hint.getKey()))
        != null) {
      Record record = context.rows().getRow(hint.getKey()).getRecord();
      if (record.getVersion() < hint.getVersion()) {
        fetchRecord(hint.getKey(), 0, record.getTimestamp() + 1, 0);
      }
    }
  }

  /** Folds the committed updates of {@code row} soon, unless another owner does. */
  void scheduleFold(LiveRow row) {
    Replica replica = context.replicas().findActiveReplica(row.getPosition());
    long newest = findNewestUpdate(row);
    if (replica == null || newest == 0 || !foldingKeys.add(row.getKey())) {
      return;
    }
    ByteString key = row.getKey();
    // The first owner folds at once. Each other one acts only on updates that are still there.
    long delayMillis = replica.getOwnerIndex() * 3 * context.peer().getSlowRoundTripMillis();
    context.peer().schedule(delayMillis, () -> startFold(key, newest));
  }

  private void startFold(ByteString key, long dueTimestamp) {
    LiveRow row = context.rows().getRow(key);
    if (row.getRecord().getTimestamp() >= dueTimestamp || findNewestUpdate(row) == 0) {
      finishFold(key);
      return;
    }
    context.peer().countEvent("folds");
    new Fold(key).read.startAt(findNewestUpdate(row));
  }

  private void finishFold(ByteString key) {
    foldingKeys.remove(key);
    scheduleFold(context.rows().getRow(key));
  }

  /**
   * Merges {@code record} if this node has a replica that covers it and it is not deleted. A
   * replica with a fence takes no record, because its revival would not merge it and may reuse its
   * version. A version below the floor is from before a revival.
   */
  void mergeOwnedRecord(Record record) {
    if (acceptsRecord(record)) {
      context.rows().mergeRecord(record);
    }
  }

  private boolean acceptsRecord(Record record) {
    ByteString key = record.getKey();
    Replica replica = context.replicas().findWritableReplica(context.rows().getPosition(key));
    return replica != null
        && replica.getStored().getFencesCount() == 0
        && (Keys.isReceiptKey(key)
            ? !replica.isBelowDeleteWatermark(Keys.getTransactionId(key))
            : record.getVersion() > replica.getRoute().wire().getVersionFloor());
  }

  /** Returns the highest timestamp of a committed update that is not folded, or 0. */
  static long findNewestUpdate(LiveRow row) {
    long newest = 0;
    for (RecordLock lock : row.getLocks()) {
      newest = Math.max(newest, lock.getCommitTimestamp());
    }
    return newest;
  }

  /** Reads one record from a quorum, and installs the result here and at the co-owners. */
  private final class Fold {
    private final ByteString key;
    private final SnapshotRead read;

    Fold(ByteString key) {
      this.key = key;
      this.read = new SnapshotRead(context.peer(), ImmutableList.of(key), this::handleRecords);
    }

    private void handleRecords(@Nullable Map<ByteString, Record> records) {
      context.peer().schedule(context.peer().getSlowRoundTripMillis() / 4, () -> finishFold(key));
      if (records == null) {
        return;
      }
      Record record = requireNonNull(records.get(key));
      Set<RecordLock> updates = read.getFoldedUpdates(key);
      mergeFold(record, updates);
      Replica replica = context.replicas().findActiveReplica(context.rows().getPosition(key));
      if (replica == null || updates.isEmpty()) {
        return;
      }
      Message.Builder repair =
          replica
              .getRoute()
              .getId()
              .addressRequest(Message.newBuilder())
              .setRepair(
                  Repair.newBuilder()
                      .addRecords(record)
                      .addAllUpdates(Collections2.transform(updates, RecordLock::encodeForFold)));
      for (int index = 0; index < replica.getOwners().size(); index++) {
        if (index != replica.getOwnerIndex()) {
          context.peer().send(replica.getOwners().get(index), repair);
        }
      }
    }
  }
}
