package org.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.transaction.origin.ForeignIds;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Fence;
import org.quorate.protocol.wire.ObservedWriteSequences;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;

class ReplicaTest {
  private static final long NAMED_INCARNATION = 1;

  enum Event {
    ACTIVATE,
    SEAL,
    SUSPEND,
    FENCE,
    REJECT,
    RESUME,
    RESTART,
    RETIRE
  }

  private Replica replica = createReplica(createJoiningRow(), NAMED_INCARNATION);

  /** A dash is no change. {@link #enterState} shows how each state was reached. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # state,   ACTIVATE, SEAL,      SUSPEND,   FENCE,  REJECT,   RESUME,   RESTART,   RETIRE
          JOINING,   ACTIVE,   -,         SUSPENDED, FENCED, REJECTED, -,        SUSPENDED, RETIRED
          ACTIVE,    -,        SEALED,    SUSPENDED, FENCED, REJECTED, -,        SUSPENDED, RETIRED
          ELECTING,  -,        SEALED,    SUSPENDED, FENCED, REJECTED, -,        SUSPENDED, RETIRED
          SEALED,    -,        -,         SUSPENDED, -,      REJECTED, -,        SUSPENDED, RETIRED
          SUSPENDED, -,        -,         -,         FENCED, REJECTED, ELECTING, -,         RETIRED
          FENCED,    -,        SUSPENDED, -,         -,      REJECTED, illegal,  -,         RETIRED
          REJECTED,  -,        -,         -,         -,      -,        ACTIVE,   SUSPENDED, RETIRED
          RETIRED,   -,        -,         -,         -,      -,        -,        -,         -
          """)
  void followsStateTable(ReplicaState state, ArgumentsAccessor row) {
    for (Event event : Event.values()) {
      String expected = row.getString(1 + List.of(Event.values()).indexOf(event));
      enterState(state);
      if (expected.equals("illegal")) {
        assertThatIllegalStateException()
            .isThrownBy(() -> applyEvent(event))
            .withMessageContaining("from state " + state);
        continue;
      }
      applyEvent(event);
      ReplicaState next = expected.equals("-") ? state : ReplicaState.valueOf(expected);
      assertThat(replica.getState()).as("after %s", event).isEqualTo(next);
      assertThat(replica.isActive()).isEqualTo(next == ReplicaState.ACTIVE);
      assertThat(replica.mayElect())
          .isEqualTo(next == ReplicaState.ACTIVE || next == ReplicaState.ELECTING);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JOINING", "ACTIVE", "ELECTING", "SEALED"})
  void resumesInStateBeforeSuspension(ReplicaState state) {
    enterState(state);

    replica.suspend();
    replica.resume();

    assertThat(replica.getState()).isEqualTo(state);
  }

  @Test
  void staysJoiningUntilActivationIsDurable() {
    replica.startActivation(/* deferredOutcomes= */ null, /* deferredBytes= */ 0);

    assertThat(replica.getState()).isEqualTo(ReplicaState.JOINING);
  }

  @Test
  void neverServesIfSealedWhileJoining() {
    applyEvent(Event.SEAL);
    applyEvent(Event.ACTIVATE);

    assertThat(replica.getState()).isEqualTo(ReplicaState.SEALED);
  }

  private void enterState(ReplicaState state) {
    List<Event> events =
        switch (state) {
          case JOINING -> List.of();
          case ACTIVE -> List.of(Event.ACTIVATE);
          case ELECTING -> List.of(Event.ACTIVATE, Event.RESTART, Event.RESUME);
          case SEALED -> List.of(Event.ACTIVATE, Event.SEAL);
          case SUSPENDED -> List.of(Event.ACTIVATE, Event.RESTART);
          case FENCED -> List.of(Event.ACTIVATE, Event.FENCE);
          case REJECTED -> List.of(Event.ACTIVATE, Event.REJECT);
          case RETIRED -> List.of(Event.ACTIVATE, Event.SEAL, Event.RETIRE);
        };
    replica = createReplica(createJoiningRow(), NAMED_INCARNATION);
    events.forEach(this::applyEvent);
    assertThat(replica.getState()).isEqualTo(state);
  }

  private void applyEvent(Event event) {
    switch (event) {
      case ACTIVATE -> {
        replica.startActivation(/* deferredOutcomes= */ null, /* deferredBytes= */ 0);
        replica.finishActivation();
      }
      case SEAL -> replica.seal(Successors.getDefaultInstance());
      case SUSPEND -> replica.suspend();
      case FENCE -> {
        replica.setStored(replica.getStored().toBuilder().addFences(Fence.getDefaultInstance()));
        replica.applyFences();
      }
      case REJECT -> replica.reject();
      case RESUME -> replica.resume();
      case RESTART -> replica = createReplica(replica.getStored(), NAMED_INCARNATION + 1);
      case RETIRE -> replica.retire();
    }
  }

  private static RoleState createJoiningRow() {
    ByteString owner =
        new Peer(Peer.UNKNOWN_KEY, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1))
            .encode();
    Route route = Route.newBuilder().setShard(Shards.ROOT).setEpoch(1).addOwners(owner).build();
    return RoleState.newBuilder()
        .setConfiguration(
            Configuration.newBuilder().setRoute(route).addIncarnations(NAMED_INCARNATION))
        .build();
  }

  private static Replica createReplica(RoleState stored, long incarnation) {
    return new Replica(
        stored,
        ObservedWriteSequences.getDefaultInstance(),
        /* ownerIndex= */ 0,
        incarnation,
        /* nowMillis= */ 0,
        new ForeignIds(IdScope.WITHOUT_INVITE));
  }
}
