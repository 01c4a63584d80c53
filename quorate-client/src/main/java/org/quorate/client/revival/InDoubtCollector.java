package org.quorate.client.revival;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.quorate.api.TransactionId;
import org.quorate.protocol.Peer;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.wire.CommitListReply;

/** Reads the pages of an {@link InDoubtList} from some nodes. */
final class InDoubtCollector {
  /** {@code attemptId} is 0 for the keys of all guarded updates at {@code timestamp}. */
  private record CommitId(long timestamp, long attemptId) {}

  private static final int MAX_COMMIT_COUNT = 200_000;

  private final PeerContext context;
  private final long mergedTimestamp;
  private final long minTimestamp;
  private final Consumer<InDoubtList> callback;
  private final Map<ByteString, InDoubtList.Transaction> lockHoldersById = new LinkedHashMap<>();
  private final NavigableMap<CommitId, InDoubtList.Transaction> commitsById =
      new TreeMap<>(
          Comparator.comparingLong(CommitId::timestamp)
              .thenComparing(CommitId::attemptId, Long::compareUnsigned));
  private final Set<TransactionId> lostWriteIds = new LinkedHashSet<>();
  private final Set<String> omissions = new TreeSet<>();

  /** Creates a collector of all lock holders, and of the commits from {@code minTimestamp} on. */
  InDoubtCollector(
      PeerContext context,
      long mergedTimestamp,
      long minTimestamp,
      Consumer<InDoubtList> callback) {
    this.context = context;
    this.mergedTimestamp = mergedTimestamp;
    this.minTimestamp = Math.max(0, minTimestamp);
    this.callback = callback;
  }

  void start(List<Peer> nodes) {
    // A record names only its last writer, so nothing shows whether such a commit exists.
    omissions.add(
        CommitListScan.isPermitted(context)
            ? "any commit whose outcome is lost and whose surviving keys have all changed again;"
                + " those keys are listed under their latest commits"
            : "every transaction, because only the full invite may list them");
    new CommitListScan(
            context,
            CommitListScan.createRequest(minTimestamp),
            this::addEntry,
            node -> omissions.add("some rows of " + node + ", which stopped answering"),
            this::reportList)
        .start(nodes);
  }

  private void reportList() {
    commitsById.values().forEach(this::mergeLockHolders);
    commitsById.keySet().removeIf(id -> id.attemptId() == 0 && assignUpdatedKeys(id));
    callback.accept(
        new InDoubtList(
            minTimestamp,
            ImmutableList.copyOf(Iterables.concat(lockHoldersById.values(), commitsById.values())),
            lostWriteIds,
            omissions));
  }

  /** An owner may still hold a lock of {@code commit}. */
  private void mergeLockHolders(InDoubtList.Transaction commit) {
    for (TransactionId id : commit.ids()) {
      InDoubtList.Transaction holder =
          lockHoldersById.remove(ByteString.copyFrom(id.toByteArray()));
      if (holder != null) {
        commit.keys().addAll(holder.keys());
      }
    }
  }

  /**
   * Adds the keys of {@code updateId} to the only commit with its timestamp, and returns true.
   * Otherwise they stay an entry of their own, which gets the IDs of all such commits.
   */
  private boolean assignUpdatedKeys(CommitId updateId) {
    InDoubtList.Transaction updates = requireNonNull(commitsById.get(updateId));
    Collection<InDoubtList.Transaction> candidates =
        commitsById
            .subMap(
                new CommitId(updateId.timestamp(), 1), new CommitId(updateId.timestamp() + 1, 0))
            .values();
    if (candidates.size() == 1) {
      requireNonNull(Iterables.getOnlyElement(candidates)).keys().addAll(updates.keys());
      return true;
    }
    candidates.forEach(candidate -> updates.ids().addAll(candidate.ids()));
    return false;
  }

  private void addEntry(CommitListReply.Entry entry) {
    ByteString id = entry.getTransactionId();
    InDoubtList.Transaction transaction =
        entry.getTimestamp() == 0
            ? lockHoldersById.computeIfAbsent(
                id, unused -> createTransaction(/* isCommitted= */ false))
            : commitsById.computeIfAbsent(
                new CommitId(entry.getTimestamp(), entry.getAttemptId()),
                unused -> createTransaction(/* isCommitted= */ true));
    if (!id.isEmpty()) {
      transaction.ids().add(TransactionId.fromByteArray(id.toByteArray()));
    }
    if (entry.getHasLostWrite()) {
      lostWriteIds.add(TransactionId.fromByteArray(id.toByteArray()));
    }
    if (!entry.getKey().isEmpty()) {
      transaction.keys().add(entry.getKey());
    }
    if (commitsById.size() > MAX_COMMIT_COUNT) {
      removeFarthestCommit();
    }
  }

  /** The commits that the survivors have missed are most likely next to their latest one. */
  private void removeFarthestCommit() {
    CommitId first = commitsById.firstKey();
    CommitId last = commitsById.lastKey();
    boolean removesFirst = mergedTimestamp - first.timestamp() > last.timestamp() - mergedTimestamp;
    lostWriteIds.removeAll(requireNonNull(commitsById.remove(removesFirst ? first : last)).ids());
    omissions.add(
        "the "
            + (removesFirst ? "earliest" : "latest")
            + " commits, because its limit is "
            + MAX_COMMIT_COUNT);
  }

  private static InDoubtList.Transaction createTransaction(boolean isCommitted) {
    return new InDoubtList.Transaction(isCommitted, new LinkedHashSet<>(), new LinkedHashSet<>());
  }
}
