package org.quorate.node.replica;

import com.google.common.hash.Hashing;

/** A hash of the revival barriers that one replica has answered. See {@code Vote.barrier_hash}. */
public final class AnsweredBarriers {
  private long latestId;
  private long hash;

  AnsweredBarriers() {}

  /** Changes the hash, unless {@code barrierId} repeats the latest barrier. */
  public void addBarrier(long barrierId) {
    if (barrierId != latestId) {
      latestId = barrierId;
      hash = Hashing.sipHash24(hash, 0).hashLong(barrierId).asLong();
    }
  }

  /** Returns 0 before the first barrier. */
  public long getHash() {
    return hash;
  }
}
