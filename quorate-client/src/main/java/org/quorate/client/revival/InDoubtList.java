package org.quorate.client.revival;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.quorate.api.TransactionId;

/**
 * The transactions that a revival may have left half applied: those that hold a lock, those of a
 * closed shard that have no outcome, and every commit that the survivors may have missed. A receipt
 * identifies only one key, so the list includes transactions that never touched a lost shard.
 *
 * @param minTimestamp the list has no commit with a lower timestamp
 * @param lostWriteIds the IDs in {@code transactions} that are expired, because their first write
 *     is lost or unknown
 * @param omissions what the list lacks, each as a noun phrase
 */
public record InDoubtList(
    long minTimestamp,
    List<Transaction> transactions,
    Set<TransactionId> lostWriteIds,
    Set<String> omissions) {
  /**
   * What survives of one transaction. A record of an earlier release does not name its last guarded
   * update, so if several transactions share that timestamp, such keys form an entry with all of
   * their IDs.
   *
   * @param keys the keys that still show it; a tombstone has a hashed key
   */
  public record Transaction(boolean isCommitted, Set<TransactionId> ids, Set<ByteString> keys) {}
}
