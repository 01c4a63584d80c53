package org.quorate.node.replica;

import java.util.EnumSet;
import java.util.Set;
import org.quorate.protocol.wire.RolePhase;

/** The states of a {@link Replica}, each with the phase that other nodes and the status see. */
public enum ReplicaState {
  /** Merges the rows of its predecessor. */
  JOINING(RolePhase.ROLE_JOINING),
  /** The only state that serves requests. */
  ACTIVE(RolePhase.ROLE_ACTIVE),
  /** Has resumed after a restart. It votes only on its successors, and serves copies (R7). */
  ELECTING(RolePhase.ROLE_ELECTING),
  /** Knows its successors, and serves their copies. */
  SEALED(RolePhase.ROLE_SEALED),
  /** Stopped by a restart, a rollback, a fork or a conflict. It may resume. */
  SUSPENDED(RolePhase.ROLE_SUSPENDED),
  /** Stopped by a revival, which may read its rows. It cannot resume. */
  FENCED(RolePhase.ROLE_SUSPENDED),
  /** Stopped by a revival that has chosen another chain. */
  REJECTED(RolePhase.ROLE_SUSPENDED),
  /** No successor needs its rows, or it was deleted as a fork. */
  RETIRED(RolePhase.ROLE_RETIRED);

  private final RolePhase phase;

  ReplicaState(RolePhase phase) {
    this.phase = phase;
  }

  RolePhase getPhase() {
    return phase;
  }

  /** Returns the other states that may follow this one. */
  Set<ReplicaState> getSuccessors() {
    return switch (this) {
      case JOINING, SUSPENDED -> EnumSet.complementOf(EnumSet.of(this));
      case ACTIVE, ELECTING -> EnumSet.of(SEALED, SUSPENDED, FENCED, REJECTED, RETIRED);
      case SEALED, FENCED -> EnumSet.of(SUSPENDED, REJECTED, RETIRED);
      case REJECTED -> EnumSet.of(JOINING, ACTIVE, ELECTING, SEALED, RETIRED);
      case RETIRED -> EnumSet.noneOf(ReplicaState.class);
    };
  }
}
