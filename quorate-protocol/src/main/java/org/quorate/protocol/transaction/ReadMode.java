package org.quorate.protocol.transaction;

/** When a call locks the records that its body reads. */
enum ReadMode {
  /** At each read. */
  LOCKING,
  /** At each read, through a delegate. */
  DELEGATED,
  /** At the commit. The body reads snapshots. */
  SNAPSHOT,
  /** Never: the body reads snapshots, and the keys are committed as voted keys. */
  OPTIMISTIC
}
