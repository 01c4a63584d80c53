package org.quorate.node.replica;

import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.List;

/** A hash of the revival barriers that one replica has answered. See {@code Vote.barrier_hash}. */
public final class AnsweredBarriers {
  private long latestId;
  private long hash;
  private long firstEpochWithoutBarrier;

  AnsweredBarriers() {}

  /** Changes the hash, unless {@code barrierId} repeats the latest barrier. */
  public void addBarrier(long barrierId) {
    if (barrierId != latestId) {
      latestId = barrierId;
      hash = Hashing.sipHash24(hash, 0).hashLong(barrierId).asLong();
    }
  }

  /**
   * Adopts the {@link #getEpochForSuccessor} of the sources of the replica. They are a majority, or
   * have merged one, so they include an owner of each quorum that has answered a barrier.
   */
  public void inheritEpochs(List<Long> sourceEpochs, long ownEpoch) {
    firstEpochWithoutBarrier = sourceEpochs.contains(0L) ? ownEpoch : Collections.max(sourceEpochs);
  }

  /** See {@code Vote.first_epoch_without_barrier}. */
  public long getFirstEpochWithoutBarrier() {
    return firstEpochWithoutBarrier;
  }

  /**
   * Returns that epoch if the replica has answered no barrier, and 0 otherwise or after a restart.
   */
  public long getEpochForSuccessor() {
    return hash == 0 ? firstEpochWithoutBarrier : 0;
  }

  /** Returns 0 before the first barrier. */
  public long getHash() {
    return hash;
  }
}
