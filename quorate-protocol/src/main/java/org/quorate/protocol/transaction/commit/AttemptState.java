package org.quorate.protocol.transaction.commit;

import java.util.EnumSet;
import java.util.Set;

/** The states of an {@link Attempt}. */
enum AttemptState {
  NEW,
  /** The receipt alone is requested, because a change is outside the decision shard. */
  LOCKING_RECEIPT,
  /** The attempt waits for one contended key before it locks any other record. */
  QUEUED,
  /** Round 1 is in progress, or the validation of its records. */
  READING,
  /** The read locks are held while the function or an upload runs. */
  LOCKED,
  /** The changes are sent. The proposal waits for the receipt's lock or for votes. */
  WRITING,
  /** STAGED or a conditional COMMIT is proposed, and votes are still outstanding. */
  PROPOSED,
  /** The proposal depends on no vote, so the coordinator has nothing to abandon. */
  COMMITTING,
  /** The votes of a proposal have failed. Its writes stop, and the decision owners decide. */
  ABANDONING,
  /** A higher ballot has rejected the proposal, and the decision owners decide. */
  RECOVERING,
  /** Decided, released, or left to the decision owners. */
  CLOSED;

  /** Returns the states that may follow this one. */
  Set<AttemptState> getSuccessors() {
    return switch (this) {
      case NEW -> EnumSet.of(LOCKING_RECEIPT, QUEUED, READING, WRITING, CLOSED);
      case LOCKING_RECEIPT -> EnumSet.of(QUEUED, READING, WRITING, CLOSED);
      case QUEUED, LOCKED -> EnumSet.of(READING, WRITING, CLOSED);
      case READING -> EnumSet.of(READING, LOCKED, WRITING, CLOSED);
      case WRITING -> EnumSet.of(PROPOSED, COMMITTING, CLOSED);
      case PROPOSED -> EnumSet.of(COMMITTING, ABANDONING, CLOSED);
      case COMMITTING -> EnumSet.of(RECOVERING, CLOSED);
      case ABANDONING, RECOVERING, CLOSED -> EnumSet.of(CLOSED);
    };
  }

  /** R8: returns whether nobody else can commit the attempt, so that its coordinator may end it. */
  boolean permitsRelease() {
    return switch (this) {
      case NEW, LOCKING_RECEIPT, QUEUED, READING, LOCKED, WRITING -> true;
      case PROPOSED, COMMITTING, ABANDONING, RECOVERING, CLOSED -> false;
    };
  }
}
