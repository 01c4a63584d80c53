package org.quorate.protocol.transaction.commit;

/** A point in the commit protocol, reported to a call's listener. */
public enum CommitStep {
  /** An attempt is about to send its lock requests. */
  SENDING_LOCKS,
  /** The attempt has passed its first requests for record locks to the network. */
  SENT_LOCKS,
  /** The attempt has sent its next step: its changes, a proposal, a confirmation or its release. */
  SENT_NEXT_STEP,
  /** A shard answered this transaction in two different epochs. */
  SPANNED_EPOCHS
}
