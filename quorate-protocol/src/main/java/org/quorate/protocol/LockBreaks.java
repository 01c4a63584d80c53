package org.quorate.protocol;

import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.StagedWriteRequest;

/**
 * The rules of a break register, in which the owners of a record choose whether one attempt's read
 * lock ends without that attempt's outcome. See model/LockBreak.tla.
 *
 * <p>Invariant: the write that a chosen break excludes never has a quorum of acknowledgements or
 * votes, so its attempt has no proof of COMMIT.
 */
public final class LockBreaks {
  /** See {@link #getMaxUnsettledCount}. */
  public static final int MAX_UNSETTLED_COUNT = 16;

  /** With this many break registers on its node, an owner starts no further break. */
  public static final int MAX_REGISTER_COUNT = 16_384;

  /**
   * With this many, an owner refuses staged commits. The recovery of STAGED cannot wait for room,
   * and other breaks keep the rest.
   */
  public static final int MAX_REGISTER_COUNT_FOR_STAGED_COMMIT = MAX_REGISTER_COUNT / 2;

  private LockBreaks() {}

  /**
   * Returns how many unsettled breaks on its key rule out that of {@code lock}. A key can get all
   * its credit locks before the first break, and a read lock behind them.
   */
  public static int getMaxUnsettledCount(RecordLock lock) {
    return MAX_UNSETTLED_COUNT
        + (lock.isCredit() ? Records.MAX_LOCK_COUNT : lock.getPredecessorCount());
  }

  /** Returns whether {@code register} has an accepted value. */
  public static boolean hasValue(Register register) {
    return register.getLockBreak().getValueCase() != LockBreak.ValueCase.VALUE_NOT_SET;
  }

  /** Returns whether the owner of {@code register} gives its attempt no grant or vote. */
  public static boolean blocksVotes(Register register) {
    LockBreak state = register.getLockBreak();
    return register.hasLockBreak() && !(state.getChosen() && state.getKept());
  }

  /** Returns whether a break may be chosen, and its attempt may have no outcome. */
  public static boolean isUnsettled(Register register) {
    return blocksVotes(register) && !register.getLockBreak().getSettled();
  }

  /** Returns whether {@code register} has promised a ballot, and knows no chosen value. */
  public static boolean isUndecided(Register register) {
    return register.hasLockBreak() && !register.getLockBreak().getChosen();
  }

  /**
   * Returns whether a chosen break ends the lock on a record of {@code version}, and excludes a
   * write that expects it. A write of the break's own version may have committed before the break.
   */
  public static boolean isBrokenAt(Register register, long version) {
    LockBreak state = register.getLockBreak();
    return state.getChosen() && state.hasBrokenVersion() && version >= state.getBrokenVersion();
  }

  /** Returns whether a chosen break excludes the staged write that {@code request} names. */
  public static boolean excludesWrite(Register register, StagedWriteRequest request) {
    LockBreak state = register.getLockBreak();
    return state.getChosen()
        && state.hasBrokenVersion()
        && !includesWrite(state.getBrokenVersion(), state.getBrokenTimestamp(), request);
  }

  /**
   * Returns whether a record with {@code version} and {@code timestamp} has passed the lock of the
   * staged write that {@code request} names. Other updates raise the version beside a credit lock.
   */
  public static boolean includesWrite(long version, long timestamp, StagedWriteRequest request) {
    long writtenVersion = request.getWrite().getVersion();
    return writtenVersion == 0 ? timestamp >= request.getTimestamp() : version >= writtenVersion;
  }

  /** R5: returns the highest promise, and the chosen value or else that of the highest ballot. */
  public static Register mergeRegisters(Register local, Register source) {
    boolean takesSource =
        !local.getLockBreak().getChosen()
            && (source.getLockBreak().getChosen()
                || source.getAcceptedBallot() >= local.getAcceptedBallot());
    Register newest = takesSource ? source : local;
    boolean isSettled = local.getLockBreak().getSettled() || source.getLockBreak().getSettled();
    return (isSettled ? markSettled(newest) : newest)
        .toBuilder()
            .setPromisedBallot(Math.max(local.getPromisedBallot(), source.getPromisedBallot()))
            .build();
  }

  public static Register markSettled(Register register) {
    return register.toBuilder()
        .setLockBreak(register.getLockBreak().toBuilder().setSettled(true))
        .build();
  }

  public static Register markChosen(Register register) {
    return register.toBuilder()
        .setLockBreak(register.getLockBreak().toBuilder().setChosen(true))
        .build();
  }
}
