package org.quorate.node.owner;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.LockBreaks;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.runtime.Timer;
import org.quorate.protocol.wire.BreakReply;
import org.quorate.protocol.wire.BreakRequest;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.LockBreak;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.Register;

/** One ballot on a break register: both Paxos phases, and the announcement of the chosen value. */
public final class BreakBallot {
  private final PeerContext context;
  private final ByteString key;
  private final QuorumOrigin origin;
  private final boolean mayBreak;
  private final String counterPrefix;
  private final Runnable onEnd;
  private Consumer<Register> onChosen = chosen -> {};
  private Timer phase = Timer.NONE;

  /** The write lock that a promise has reported. KEPT brings it to the other owners. */
  private @Nullable Lock write;

  /**
   * Creates a ballot in the configuration {@code origin}.
   *
   * @param mayBreak if false, the ballot keeps the lock unless it has to adopt a break
   * @param counterPrefix with "_kept" or "_broken", the counter of a value that this ballot chooses
   * @param onEnd runs after the announcement, a rejection or a stall
   */
  public BreakBallot(
      PeerContext context,
      ByteString key,
      QuorumOrigin origin,
      boolean mayBreak,
      String counterPrefix,
      Runnable onEnd) {
    this.context = context;
    this.key = key;
    this.origin = origin;
    this.mayBreak = mayBreak;
    this.counterPrefix = counterPrefix;
    this.onEnd = onEnd;
  }

  /** Starts phase 1 above the promise of the {@code stored} register. */
  public void start(ByteString transactionId, Register stored) {
    Register prepared =
        Register.newBuilder()
            .setAttemptId(stored.getAttemptId())
            .setPromisedBallot(
                Ballots.createBallotAbove(
                    stored.getPromisedBallot(), context.environment().random()))
            .setLockBreak(LockBreak.newBuilder().setTransactionId(transactionId))
            .build();
    startPhase(prepared, promises -> proposeValue(prepared, promises));
  }

  /** Makes {@code listener} get the chosen value, once its announcement has started. */
  public void setChosenListener(Consumer<Register> listener) {
    onChosen = listener;
  }

  /** Stops without a callback. */
  public void close() {
    phase.cancel();
  }

  private void proposeValue(Register prepared, List<BreakReply> promises) {
    Register highest = prepared;
    boolean keepsLock = !mayBreak;
    long version = 0;
    long timestamp = 0;
    for (BreakReply promise : promises) {
      if (promise.getRegister().getAcceptedBallot() > highest.getAcceptedBallot()) {
        highest = promise.getRegister();
      }
      keepsLock |= promise.getHasChange();
      write = promise.hasWrite() ? promise.getWrite() : write;
      version = Math.max(version, promise.getVersion());
      timestamp = Math.max(timestamp, promise.getTimestamp());
    }
    LockBreak.Builder value = highest.getLockBreak().toBuilder();
    if (!LockBreaks.hasValue(highest)) {
      value =
          keepsLock
              ? value.setKept(true)
              : value.setBrokenVersion(version).setBrokenTimestamp(timestamp);
    }
    Register proposal =
        prepared.toBuilder()
            .setAcceptedBallot(prepared.getPromisedBallot())
            .setLockBreak(value)
            .build();
    startPhase(proposal, accepts -> handleChosen(proposal));
  }

  private void handleChosen(Register proposal) {
    context.countEvent(counterPrefix + (proposal.getLockBreak().getKept() ? "_kept" : "_broken"));
    announceValue(LockBreaks.markChosen(proposal));
  }

  private void announceValue(Register chosen) {
    startCall(chosen, replies -> onEnd.run());
    onChosen.accept(chosen);
  }

  private void startPhase(Register request, Consumer<List<BreakReply>> onSuccess) {
    startCall(
        request,
        replies -> {
          List<Register> registers = Lists.transform(replies, BreakReply::getRegister);
          Register chosen =
              Iterables.find(registers, register -> register.getLockBreak().getChosen(), null);
          if (chosen != null) {
            announceValue(chosen);
          } else if (Iterables.all(
              registers, register -> register.getPromisedBallot() == request.getPromisedBallot())) {
            onSuccess.accept(replies);
          } else {
            onEnd.run();
          }
        });
  }

  private void startCall(Register request, Consumer<List<BreakReply>> onQuorum) {
    BreakRequest.Builder message =
        BreakRequest.newBuilder().setKey(key).setOrigin(origin).setRegister(request);
    if (write != null && request.getLockBreak().getKept()) {
      message.setWrite(write);
    }
    BreakCall call = new BreakCall(context, message, onQuorum, onEnd);
    phase = call::close;
    call.start();
    // The outage has often taken co-owners too, and then each lost message delays the quorum.
    call.sendDuplicates();
  }
}
