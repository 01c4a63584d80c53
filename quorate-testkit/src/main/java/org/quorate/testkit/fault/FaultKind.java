package org.quorate.testkit.fault;

/** One episode of a fault test. Permanent losses never exceed a minority of a shard's owners. */
public enum FaultKind {
  /** SIGKILL and restart of a minority. */
  KILL_MINORITY(false),
  /** SIGSTOP and SIGCONT of a minority. */
  PAUSE_MINORITY(false),
  /** A minority that clients reach and the other nodes do not, in one or both directions. */
  PARTITION_MINORITY(false),
  /** Lost, duplicated, replayed, truncated and altered datagrams. */
  BAD_DATAGRAMS(false),
  /** A minority whose stores or whole data directories are deleted. */
  WIPE(false),
  /** A minority whose data directories are replaced with earlier copies. */
  RESTORE(false),
  /** A minority whose store files have flipped bytes. */
  CORRUPT(false),
  /** Two running copies of one data directory. */
  DUPLICATE(false),
  /** A minority whose disk writes fail. */
  FULL_DISK_MINORITY(false),
  /** One member that sends valid requests to one node as fast as it can. */
  MEMBER_FLOOD(false),
  /** An outsider that sends random datagrams to one node as fast as it can. */
  OUTSIDER_FLOOD(false),
  /** SIGKILL and restart of a majority. */
  KILL_MAJORITY(true),
  /** SIGKILL and restart of every node, sometimes twice in succession. */
  KILL_ALL(true),
  /** SIGKILL of every node, after which a minority has wiped, restored or corrupt disks. */
  KILL_ALL_AND_LOSE_DISKS(true),
  /** SIGSTOP and SIGCONT of a majority. */
  PAUSE_MAJORITY(true),
  /** A restart of each node in turn, with no wait for the previous one to rejoin. */
  ROLLING_RESTART(true),
  /** Nodes and clients divided into two or three sides. */
  PARTITION_SIDES(true),
  /** Changing partitions of single links, with kills and pauses during the handoffs. */
  MIXED(true),
  /** Disk writes that fail on every node. */
  FULL_DISK_ALL(true),
  /** A load far above capacity on nodes that share one core, and then the normal load on it. */
  OVERLOAD(true),
  /** A minority of which one half is restored in place while the other half is cut off. */
  RESTORE_IN_PARTITION(false),
  /** An export under load, from which a second network is restored. */
  RESTORE_EXPORT(false),
  /** SIGKILL and restart of every node in one of the three zones. */
  KILL_ZONE(false),
  /** SIGKILL and restart of every volunteer. */
  KILL_VOLUNTEERS(false);

  private final boolean isOutage;

  FaultKind(boolean isOutage) {
    this.isOutage = isOutage;
  }

  /** Returns whether a quorum may be unreachable. If not, transactions must keep committing. */
  boolean isOutage() {
    return isOutage;
  }
}
