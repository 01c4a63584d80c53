package org.quorate.testkit.simulation.invariant;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.node.state.NodeStore;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Lock;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RoleState;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Row;
import org.quorate.protocol.wire.SuccessorReply;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Votes;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/** R2: no grant, promise or accept leaves a node before the write that backs it is durable. */
public final class DurabilityInvariant implements MessageObserver {
  private static final byte LOCK_PREFIX = getPrefix(NodeStore.Table.LOCKS);
  private static final byte REGISTER_PREFIX = getPrefix(NodeStore.Table.REGISTERS);
  private static final byte ROLE_PREFIX = getPrefix(NodeStore.Table.ROLES);

  /** A stored number that a reply reports as durable. */
  private sealed interface Field {}

  private record GrantEpoch(long attemptId, ByteString key) implements Field {}

  private record RegisterBallot(long attemptId, boolean accepted) implements Field {}

  private record BreakPromise(long attemptId) implements Field {}

  private record SuccessorBallot(long shard, long epoch, boolean accepted) implements Field {}

  /** The highest durable value of each field; an outcome may delete it before the reply leaves. */
  private final Map<SimulatedHost, Map<Field, Long>> durableValuesByHost = new HashMap<>();

  /** Returns the listener to the durable writes of a process that starts on {@code host}. */
  public BiConsumer<ByteString, @Nullable ByteString> watchStore(SimulatedHost host) {
    // A break register answers without a new write, also in a later process.
    Map<Field, Long> values =
        new HashMap<>(
            Maps.filterKeys(
                durableValuesByHost.getOrDefault(host, Map.of()), BreakPromise.class::isInstance));
    durableValuesByHost.put(host, values);
    return (key, value) -> {
      if (value != null) {
        readFields(key.byteAt(0), value, (field, number) -> values.merge(field, number, Math::max));
      }
    };
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasVotes() || message.hasVoteCopy()) {
      Votes votes = message.hasVotes() ? message.getVotes() : message.getVoteCopy();
      for (Vote vote : votes.getVotesList()) {
        if (vote.getKind() == Vote.Kind.GRANTED) {
          Field field = new GrantEpoch(votes.getAttemptId(), vote.getKey());
          checkDurable(sender, field, vote.getVoter().getEpoch());
        }
      }
    } else if (message.hasRegisterReply() || message.hasRegisterCopy()) {
      RegisterReply reply =
          message.hasRegisterReply() ? message.getRegisterReply() : message.getRegisterCopy();
      if (reply.getKind() != RegisterReply.Kind.REJECTED) {
        boolean accepted = reply.getKind() == RegisterReply.Kind.ACCEPTED;
        checkDurable(sender, new RegisterBallot(reply.getAttemptId(), accepted), reply.getBallot());
      }
    } else if (message.hasBreakReply()) {
      Register register = message.getBreakReply().getRegister();
      checkDurable(sender, new BreakPromise(register.getAttemptId()), register.getPromisedBallot());
    } else if (message.getSuccessorReply().getGranted()) {
      SuccessorReply reply = message.getSuccessorReply();
      RoleId role = reply.getRole();
      Field field = new SuccessorBallot(role.getShard(), role.getEpoch(), reply.getIsAccept());
      checkDurable(sender, field, reply.getBallot());
    }
  }

  private void checkDurable(SimulatedHost sender, Field field, long minValue) {
    Long durableValue = durableValuesByHost.getOrDefault(sender, Map.of()).get(field);
    if (durableValue == null || durableValue < minValue) {
      throw new SimulationFailure(
          "unsynced_reply",
          "%s reports %s = %d, but the durable value is %s"
              .formatted(sender, field, minValue, durableValue));
    }
  }

  private static void readFields(byte tablePrefix, ByteString value, BiConsumer<Field, Long> sink) {
    if (tablePrefix == LOCK_PREFIX) {
      Row row = NodeStore.parseValue(Row.parser(), value);
      Lock lock = row.getLocks(0);
      sink.accept(
          new GrantEpoch(lock.getAttemptId(), row.getRecord().getKey()), lock.getGrantEpoch());
    } else if (tablePrefix == REGISTER_PREFIX) {
      Register register = NodeStore.parseValue(Row.parser(), value).getRegisters(0);
      sink.accept(
          register.hasLockBreak()
              ? new BreakPromise(register.getAttemptId())
              : new RegisterBallot(register.getAttemptId(), false),
          register.getPromisedBallot());
      if (register.hasAccepted()) {
        sink.accept(
            new RegisterBallot(register.getAttemptId(), true), register.getAcceptedBallot());
      }
    } else if (tablePrefix == ROLE_PREFIX) {
      RoleState role = NodeStore.parseValue(RoleState.parser(), value);
      Route route = role.getConfiguration().getRoute();
      sink.accept(
          new SuccessorBallot(route.getShard(), route.getEpoch(), false), role.getPromisedBallot());
      if (role.hasAccepted()) {
        sink.accept(
            new SuccessorBallot(route.getShard(), route.getEpoch(), true),
            role.getAcceptedBallot());
      }
    }
  }

  private static byte getPrefix(NodeStore.Table table) {
    return table.createKey(0, ByteString.EMPTY).byteAt(0);
  }
}
