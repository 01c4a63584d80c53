package org.quorate.node.replica.restart;

import com.google.common.collect.Iterables;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.StartLineage;

/**
 * Lets the only owner of a new network resume only with a permit (R7). No co-owner could tell it
 * that its store is a snapshot, from which it would found the network a second time.
 */
public final class FoundingGate {
  public static final String MISSING_PERMIT_WARNING =
      "This store is from before its network had three owners, and the node has crashed, rebooted or been restored since."
          + " If the network has never had three owners, run \"quorate found --data-directory DIR\"."
          + " Otherwise the node rejoins once it reaches the other nodes.";

  private final ReplicaTable replicas;
  private final StartLineage lineage;

  /** Never stored, because a snapshot would contain it. */
  private boolean hasPermit;

  public FoundingGate(ReplicaTable replicas, StartLineage lineage) {
    this.replicas = replicas;
    this.lineage = lineage;
  }

  /** Lets this incarnation found the network. */
  public void grantPermit() {
    hasPermit = true;
  }

  /** Returns whether a permit may still become necessary in this incarnation. */
  public boolean awaitsPermit() {
    return Iterables.any(
        replicas.getReplicas(), replica -> isUnfounded(replica) && !mayFound(replica));
  }

  /** Returns whether this incarnation may still found the network, and so pass a permit on. */
  public boolean mayFoundNetwork() {
    return Iterables.any(
        replicas.getReplicas(), replica -> isUnfounded(replica) && mayFound(replica));
  }

  /**
   * Returns whether {@code replica} needs a permit to resume. The only acceptor has chosen what it
   * has accepted, so such a replica can only repeat that choice. An adoption is an operator's word.
   */
  public boolean lacksPermit(Replica replica) {
    return isUnfounded(replica)
        && !mayFound(replica)
        && !replica.getStored().hasAccepted()
        && !lineage.isAdopted(replica.getNamedIncarnation());
  }

  private boolean mayFound(Replica replica) {
    return hasPermit || (replica.isActing() && !replica.isInherited());
  }

  private static boolean isUnfounded(Replica replica) {
    return replica.getConfiguration().getAwaitsOwners() && !replica.getStored().hasSuccessors();
  }
}
