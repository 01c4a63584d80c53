package org.quorate.protocol.transaction;

/** When a call locks the records that its body reads. */
enum ReadMode {
  /** At each read. */
  LOCKING,
  /** At the commit. The body reads snapshots. */
  SNAPSHOT,
  /** Never: the body reads snapshots, and the keys are committed as voted keys. */
  OPTIMISTIC,
  /** An optimistic body has submitted its request. A rerun would read under locks. */
  OPTIMISTIC_COMMIT;

  boolean readsSnapshots() {
    return this == SNAPSHOT || this == OPTIMISTIC;
  }

  boolean isOptimistic() {
    return this == OPTIMISTIC || this == OPTIMISTIC_COMMIT;
  }
}
