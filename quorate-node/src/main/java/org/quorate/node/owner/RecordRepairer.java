package org.quorate.node.owner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.coordinator.SnapshotRead;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;

/** Brings single records up to date: fetches missed commits and folds committed updates. */
final class RecordRepairer {
  private final OwnerContext context;
  private final RecordFetcher fetcher;
  private final Set<ByteString> foldingKeys = new HashSet<>();

  RecordRepairer(OwnerContext context) {
    this.context = context;
    this.fetcher = new RecordFetcher(context, this::mergeOwnedRecord);
  }

  /**
   * Fetches {@code key} from the co-owners, after {@code delayMillis}, until it has at least {@code
   * version} and {@code timestamp}. Reconciliation takes over if a few rounds do not suffice.
   */
  void fetchRecord(ByteString key, long version, long timestamp, long delayMillis) {
    fetcher.fetchRecord(key, version, timestamp, delayMillis);
  }

  /** Answers the fetch of a co-owner. */
  void handleFetchRequest(Peer sender, Message message) {
    fetcher.handleRequest(sender, message);
  }

  /** Merges the records of {@code repair}, and fetches those that it only names. */
  void handleRepair(Repair repair) {
    repair.getRecordsList().forEach(this::mergeOwnedRecord);
    for (Record record : repair.getRecordsWithoutValuesList()) {
      fetchRecord(record.getKey(), 0, record.getTimestamp(), 0);
    }
  }

  /** Folds the committed updates of {@code row} soon, unless another owner or a reader does. */
  void scheduleFold(LiveRow row) {
    Role role = context.roles().findActiveRole(row.getPosition());
    long newest = findNewestUpdate(row);
    if (role == null || newest == 0 || !foldingKeys.add(row.getKey())) {
      return;
    }
    ByteString key = row.getKey();
    // The first owner folds at once. Each other one acts only on updates that are still there.
    long delayMillis = role.getOwnerIndex() * 3 * context.peer().getSlowRoundTripMillis();
    context.peer().schedule(delayMillis, () -> startFold(key, newest));
  }

  private void startFold(ByteString key, long dueTimestamp) {
    LiveRow row = context.rows().getRow(key);
    if (row.getRecord().getTimestamp() >= dueTimestamp || findNewestUpdate(row) == 0) {
      finishFold(key);
      return;
    }
    context.peer().countEvent("folds");
    new SnapshotRead(
            context.peer(),
            ImmutableList.of(key),
            records -> {
              if (records != null) {
                mergeOwnedRecord(requireNonNull(records.get(key)));
              }
              context
                  .peer()
                  .schedule(context.peer().getSlowRoundTripMillis() / 4, () -> finishFold(key));
            })
        .startFold(findNewestUpdate(row));
  }

  private void finishFold(ByteString key) {
    foldingKeys.remove(key);
    scheduleFold(context.rows().getRow(key));
  }

  /** Merges {@code record} if this node has a role that covers it and it is not deleted. */
  void mergeOwnedRecord(Record record) {
    ByteString key = record.getKey();
    Role role = context.roles().findLatestRole(context.rows().getPosition(key));
    if (role != null
        && !(Keys.isReceiptKey(key) && role.isBelowDeleteWatermark(Keys.getTransactionId(key)))) {
      context.rows().mergeRecord(record);
    }
  }

  /** Returns the highest timestamp of a committed update that is not folded, or 0. */
  static long findNewestUpdate(LiveRow row) {
    long newest = 0;
    for (Lock lock : row.getLocks()) {
      newest = Math.max(newest, lock.getCommitTimestamp());
    }
    return newest;
  }
}
