package org.quorate.node.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** This node's attempt to replace one configuration, and the requests for its successors. */
public final class HandoffProgress {
  /** An election that succeeds seals the replica, which ends the attempt. */
  public enum State {
    IDLE,
    /** A lookup confirms the candidates of the plan. */
    LOOKING_UP,
    /** The new owners of the plan, and those of its hedges, copy the shard. */
    STAGING,
    /** One ballot of Paxos chooses the successors. */
    ELECTING
  }

  private State state = State.IDLE;

  /** The public keys of the owners in the plans that are staged or proposed. Empty in IDLE. */
  private final Set<ByteString> nominatedKeys = new HashSet<>();

  private long highestRejectedBallot;
  private long otherStagingMillis = Long.MIN_VALUE / 2;

  private boolean isOpenRequested;
  private boolean isRevivalStepRequested;
  private long requestedImportMillis;
  private List<Long> requestedFloors = ImmutableList.of();

  public State getState() {
    return state;
  }

  public void startLookup() {
    setState(State.LOOKING_UP, state == State.IDLE);
  }

  /** Stages a plan, or a hedge of it, whose copying owners have {@code publicKeys}. */
  public void startStaging(Collection<ByteString> publicKeys) {
    setState(State.STAGING, state != State.ELECTING);
    nominatedKeys.addAll(publicKeys);
  }

  /** Proposes the staged plan, or from IDLE a plan that keeps every owner. */
  public void startElection() {
    setState(State.ELECTING, state == State.IDLE || state == State.STAGING);
  }

  public void endAttempt() {
    state = State.IDLE;
    nominatedKeys.clear();
  }

  private void setState(State next, boolean isLegal) {
    checkState(isLegal, "a handoff cannot go from state %s to %s", state, next);
    state = next;
  }

  public boolean isNominated(ByteString publicKey) {
    return nominatedKeys.contains(publicKey);
  }

  /** Records a {@code ballot} that has beaten this node in an election. */
  public void recordRejection(long ballot) {
    highestRejectedBallot = Math.max(highestRejectedBallot, ballot);
  }

  public long getHighestRejectedBallot() {
    return highestRejectedBallot;
  }

  /** Records that another owner has asked this node to stage a successor. */
  public void recordOtherStaging(long nowMillis) {
    otherStagingMillis = nowMillis;
  }

  public long getOtherStagingMillis() {
    return otherStagingMillis;
  }

  /** Asks for successors that await no import. */
  public void requestOpening() {
    isOpenRequested = true;
  }

  public boolean isOpenRequested() {
    return isOpenRequested;
  }

  /** Asks for a successor that ends this configuration's step of a pending revival. */
  public void requestRevivalStep() {
    isRevivalStepRequested = true;
  }

  public boolean isRevivalStepRequested() {
    return isRevivalStepRequested;
  }

  /** Asks for successors whose import watermark is at least {@code millis}. */
  public void requestImportWatermark(long millis) {
    requestedImportMillis = Math.max(requestedImportMillis, millis);
  }

  /** Asks for successors that list the earlier version {@code floors} of an import. */
  public void requestEarlierFloors(List<Long> floors) {
    requestedFloors = floors;
  }

  public List<Long> getRequestedFloors() {
    return requestedFloors;
  }

  public long getRequestedImportMillis() {
    return requestedImportMillis;
  }
}
