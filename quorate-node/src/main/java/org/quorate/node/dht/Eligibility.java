package org.quorate.node.dht;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import org.quorate.protocol.wire.NodeState;
import org.quorate.protocol.wire.PeerInfo;
import org.quorate.protocol.wire.Placement;

/**
 * The state that this node announces. It may own shards if it is reachable, has been up long enough
 * and is neither draining nor slow.
 */
final class Eligibility {
  private final Reachability reachability;
  private final Runnable changeListener;
  private NodeState state;
  private boolean uptimeElapsed;
  private boolean startedAlone;
  private boolean draining;
  private boolean slow;
  private boolean ready;

  Eligibility(Reachability reachability, long incarnation, Runnable changeListener) {
    this.reachability = reachability;
    this.changeListener = changeListener;
    state =
        NodeState.newBuilder()
            .setInfo(
                PeerInfo.newBuilder()
                    .setPeer(reachability.getSelf().encode())
                    .setIncarnation(incarnation))
            .build();
  }

  NodeState getState() {
    return state;
  }

  void setPlacement(Placement placement) {
    if (!placement.equals(Placement.getDefaultInstance())) {
      state =
          state.toBuilder().setInfo(state.getInfo().toBuilder().setPlacement(placement)).build();
    }
  }

  void setUptimeElapsed(boolean value) {
    uptimeElapsed = value;
    updateState();
  }

  void setDraining(boolean value) {
    if (draining != value) {
      draining = value;
      updateState();
    }
  }

  /** Returns whether only this node's speed keeps it from being eligible. */
  boolean isIneligibleForSpeed() {
    return ready && slow;
  }

  void setSlow(boolean value) {
    if (slow != value) {
      slow = value;
      updateState();
    }
  }

  /** Makes a node with no peer to probe it eligible, until peers join and fail to reach it. */
  void markAlone() {
    startedAlone = true;
    updateState();
  }

  void updateState() {
    boolean reachable = reachability.isReached() || (startedAlone && !reachability.isUnreachable());
    ready = reachable && (uptimeElapsed || startedAlone) && !draining;
    boolean eligible = ready && !slow;
    ByteString self = reachability.getSelf().encode();
    boolean hasChanged =
        reachable != state.getReachable()
            || eligible != state.getInfo().getEligible()
            || !self.equals(state.getInfo().getPeer());
    state =
        state.toBuilder()
            .setInfo(state.getInfo().toBuilder().setPeer(self).setEligible(eligible))
            .setReachable(reachable)
            .setProblem(Strings.nullToEmpty(reachability.getWarning()))
            .setVersion(state.getVersion() + (hasChanged ? 1 : 0))
            .build();
    if (hasChanged) {
      changeListener.run();
    }
  }
}
