package org.quorate.node.owner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.shard.Role;
import org.quorate.node.state.LiveRow;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.coordinator.CommittedRead;
import org.quorate.protocol.coordinator.SnapshotRead;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Repair;

/** Brings single records up to date: fetches missed commits and folds committed updates. */
final class RecordRepairer {
  private static final int MAX_FETCH_COUNT = 4_096;
  private static final int MAX_FETCH_ROUND_COUNT = 6;

  private final OwnerContext context;

  /** The state that each running fetch has to reach. */
  private final Map<ByteString, Goal> goalsByKey = new HashMap<>();

  private final Set<ByteString> foldingKeys = new HashSet<>();

  private record Goal(long version, long timestamp) {
    boolean isMetBy(Record record) {
      return record.getVersion() >= version && record.getTimestamp() >= timestamp;
    }
  }

  RecordRepairer(OwnerContext context) {
    this.context = context;
  }

  /**
   * Fetches {@code key} from the co-owners, after {@code delayMillis}, until it has at least {@code
   * version} and {@code timestamp}. Reconciliation takes over if a few rounds do not suffice.
   */
  void fetchRecord(ByteString key, long version, long timestamp, long delayMillis) {
    Goal running = goalsByKey.get(key);
    if (running != null) {
      goalsByKey.put(
          key,
          new Goal(Math.max(running.version(), version), Math.max(running.timestamp(), timestamp)));
    } else if (goalsByKey.size() < MAX_FETCH_COUNT) {
      goalsByKey.put(key, new Goal(version, timestamp));
      context.peer().schedule(delayMillis, () -> runFetchRound(key, 1));
    }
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

  private void runFetchRound(ByteString key, int roundNumber) {
    if (isFetchFinished(key) || roundNumber > MAX_FETCH_ROUND_COUNT) {
      goalsByKey.remove(key);
      return;
    }
    context.peer().countEvent("record_fetches");
    Consumer<@Nullable Record> callback =
        record -> {
          if (record != null) {
            mergeOwnedRecord(record);
          }
          if (isFetchFinished(key)) {
            goalsByKey.remove(key);
            return;
          }
          long delayMillis = context.peer().getSlowRoundTripMillis() * roundNumber / 2;
          context.peer().schedule(delayMillis, () -> runFetchRound(key, roundNumber + 1));
        };
    Goal goal = requireNonNull(goalsByKey.get(key));
    // No lock request waits for a goal without a version, so the cheap read comes first.
    if (roundNumber == 1 && goal.version() == 0) {
      readFromCoOwner(key, goal.timestamp(), callback);
    } else {
      CommittedRead.fetchRecord(context.peer(), key, callback);
    }
  }

  /** Asks one co-owner, the same for all keys of a commit, so that the reads share datagrams. */
  private void readFromCoOwner(
      ByteString key, long commitTimestamp, Consumer<@Nullable Record> callback) {
    Role role = requireNonNull(context.roles().findActiveRole(context.rows().getPosition(key)));
    List<Peer> owners = role.getOwners();
    int offset = 1 + LongMath.mod(commitTimestamp / 1_000, Math.max(1, owners.size() - 1));
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .addEntries(
                ReadRequest.Entry.newBuilder().setKey(key).setEpoch(role.getId().getEpoch()));
    context
        .peer()
        .requester()
        .call(
            owners.get((role.getOwnerIndex() + offset) % owners.size()),
            Message.newBuilder().setReadRequest(request),
            context.peer().getSlowRoundTripMillis(),
            reply ->
                callback.accept(
                    reply == null || reply.getReadReply().getEntriesCount() == 0
                        ? null
                        : reply.getReadReply().getEntries(0).getRecord()));
  }

  private boolean isFetchFinished(ByteString key) {
    LiveRow row = context.rows().getRow(key);
    return requireNonNull(goalsByKey.get(key)).isMetBy(row.getRecord())
        || context.roles().findActiveRole(row.getPosition()) == null;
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
