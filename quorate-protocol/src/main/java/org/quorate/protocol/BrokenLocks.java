package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.quorate.protocol.wire.BrokenLock;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;

/**
 * The lists of chosen breaks in changes and records. See model/LostBreak.tla.
 *
 * <p>Invariant: until a broken attempt has an outcome, each later version of the key lists its
 * break. The survivors of a revival therefore know the break if they have any such version.
 */
public final class BrokenLocks {
  /** An owner starts no further break on a key with this many unsettled ones. */
  public static final int MAX_UNSETTLED_COUNT = 16;

  private static final int MAX_LIST_LENGTH = Shards.OWNER_COUNT * MAX_UNSETTLED_COUNT;

  static final Comparator<Iterable<BrokenLock>> LIST_ORDER =
      Ordering.from(
              Comparator.<BrokenLock, ByteString>comparing(
                  BrokenLock::toByteString, ByteString.unsignedLexicographicalComparator()))
          .lexicographical();

  private BrokenLocks() {}

  /** Returns the unsettled breaks among {@code registers} that an owner knows to be chosen. */
  public static List<BrokenLock> listUnsettled(Iterable<Register> registers, Record record) {
    ImmutableList.Builder<BrokenLock> unsettled = ImmutableList.builder();
    for (Register register : Iterables.filter(registers, LockBreaks::isUnsettled)) {
      LockBreak state = register.getLockBreak();
      if (state.getChosen()) {
        unsettled.add(
            BrokenLock.newBuilder()
                .setTransactionId(state.getTransactionId())
                .setAttemptId(register.getAttemptId())
                .setVersion(state.getBrokenVersion())
                .build());
      } else {
        unsettled.addAll(
            Iterables.filter(
                record.getBrokenLocksList(),
                lock -> lock.getAttemptId() == register.getAttemptId()));
      }
    }
    return unsettled.build();
  }

  /** Returns a register that has chosen the break of {@code lock}, at an unknown ballot. */
  public static Register toRegister(BrokenLock lock) {
    return Register.newBuilder()
        .setAttemptId(lock.getAttemptId())
        .setPromisedBallot(1)
        .setAcceptedBallot(1)
        .setLockBreak(
            LockBreak.newBuilder()
                .setTransactionId(lock.getTransactionId())
                .setBrokenVersion(lock.getVersion())
                .setChosen(true))
        .build();
  }

  /** Returns the union of both lists. Beyond the limit, it omits the last of {@code older}. */
  public static List<BrokenLock> mergeLists(
      Iterable<BrokenLock> newer, Iterable<BrokenLock> older) {
    return FluentIterable.from(ImmutableSet.copyOf(Iterables.concat(newer, older)))
        .limit(MAX_LIST_LENGTH)
        .toList();
  }

  /**
   * Checks the list in a peer's {@code change}.
   *
   * @throws IllegalArgumentException if it is too long, or has a malformed transaction ID
   */
  public static void checkList(Change change) {
    checkArgument(
        change.getBrokenLocksCount() <= MAX_LIST_LENGTH,
        "change lists %s broken locks; the limit is %s",
        change.getBrokenLocksCount(),
        MAX_LIST_LENGTH);
    for (BrokenLock lock : change.getBrokenLocksList()) {
      checkArgument(
          lock.getTransactionId().size() == Keys.TRANSACTION_ID_BYTES,
          "invalid transaction ID length %s in a broken lock",
          lock.getTransactionId().size());
    }
  }
}
