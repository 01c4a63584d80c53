package org.quorate.node.replica;

/** Why a node asks to be replaced, from the shortest absence to the longest. */
public enum DrainMode {
  /** The process is stopping. A shard that can spare it waits a few seconds for its return. */
  QUIT,
  /** Every shard that another node can take is handed off. */
  DRAIN,
  /** A sibling retires while its machine stays, so it keeps a shard that no peer can take. */
  LEAVE_AS_SIBLING,
  /** The node retires. A configuration also shrinks if no peer can replace the node. */
  LEAVE
}
