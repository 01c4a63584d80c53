package org.quorate.node.replica;

/** Why a node asks to be replaced, from the shortest absence to the longest. */
public enum DrainMode {
  /** The process is stopping. A shard that can spare it waits a few seconds for its return. */
  QUIT,
  /** Every shard that another node can take is handed off. */
  DRAIN,
  /** The node retires, and keeps a shard until a peer can take it at the same fault tolerance. */
  LEAVE,
  /** The node retires even if a configuration has to shrink, or one zone gets its majority. */
  LEAVE_UNCONDITIONALLY
}
