package org.quorate.protocol.transaction;

import java.util.EnumSet;
import java.util.Set;

/** The states of a {@link TransactionCall}. */
enum CallState {
  NEW,
  /** The body runs. An attempt that fails meanwhile is replaced at the body's next request. */
  EXECUTING,
  /** The body waits for records, from read locks, a delegate or a snapshot. */
  READING,
  /** Large values go to their owners, ahead of the lock requests that refer to them. */
  UPLOADING,
  /** A node commits the request, because this member may not. */
  DELEGATING,
  /** The request is checked, locked and proposed. */
  COMMITTING,
  /** A conflict delays the retry of a step. */
  BACKING_OFF,
  /** A refusal rests on several records, and waits for their validation. */
  VALIDATING,
  /**
   * R9: the call is refused, and commits an aborted receipt before it reports that. If the ID stays
   * open for a remote function's rerun, it only reads the receipt. So does a call to which one
   * owner has shown a committed receipt.
   */
  ABORTING,
  FINISHED;

  /** Returns the states that may follow this one. A state follows itself in a retry. */
  Set<CallState> getSuccessors() {
    return switch (this) {
      case NEW -> EnumSet.of(EXECUTING, FINISHED);
      case EXECUTING ->
          EnumSet.of(EXECUTING, READING, DELEGATING, COMMITTING, VALIDATING, ABORTING, FINISHED);
      case READING, BACKING_OFF -> EnumSet.complementOf(EnumSet.of(NEW, UPLOADING));
      case UPLOADING -> EnumSet.of(EXECUTING, COMMITTING, ABORTING, FINISHED);
      case DELEGATING -> EnumSet.of(EXECUTING, DELEGATING, VALIDATING, ABORTING, FINISHED);
      case COMMITTING -> EnumSet.complementOf(EnumSet.of(NEW, READING));
      case VALIDATING -> EnumSet.of(EXECUTING, ABORTING, FINISHED);
      case ABORTING -> EnumSet.of(ABORTING, FINISHED);
      case FINISHED -> EnumSet.noneOf(CallState.class);
    };
  }
}
