package org.quorate.api;

/** Whether a watch currently learns of changes. */
public enum WatchState {
  /** The first snapshot is being read. */
  CONNECTING,

  /** A quorum of every key's owners has answered, and reports changes as they commit. */
  CONNECTED,

  /** The owners answer, but are at their limit of subscriptions. Changes arrive within 20 s. */
  POLLING,

  /** A quorum of some key's owners does not answer. The latest snapshot may be stale. */
  DISCONNECTED
}
