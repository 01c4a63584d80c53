package org.quorate.testkit.simulation.rules;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.simulation.rules.OwnerFixture.createPeer;
import static org.quorate.testkit.simulation.rules.OwnerFixture.createPrincipal;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.node.owner.RequestGate;
import org.quorate.node.replica.Replica;
import org.quorate.node.replica.ReplicaTable;
import org.quorate.node.replica.StartLineage;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.IdScope;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.runtime.MessageHandler;
import org.quorate.protocol.transaction.paxos.OutcomeQuery;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Handoff;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.PendingRevival;
import org.quorate.protocol.wire.QuorumOrigin;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Resumption;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Successors;

/** Which requests an owner serves, redirects, defers or ignores, and which quorums it trusts. */
class RequestGateTest {
  private static final long INCARNATION = 11;
  private static final long EPOCH = 5;
  private static final long VERSION_FLOOR = 100;
  private static final ByteString KEY = copyFromUtf8("stock/drill");
  private static final Peer SELF = createPeer(1, createPrincipal(Principal.Kind.NODE));
  private static final Peer CO_OWNER = createPeer(2, createPrincipal(Principal.Kind.NODE));
  private static final Peer OTHER_NODE = createPeer(3, createPrincipal(Principal.Kind.NODE));
  private static final Peer CLIENT = createPeer(4, Principal.ADMINISTRATOR);
  private static final Peer MEMBER = createPeer(5, Principal.createMember("ada", List.of()));
  private static final Peer THIRD_OWNER = createPeer(6, createPrincipal(Principal.Kind.NODE));

  /** What this node has. OUTDATED is an active replica, and a cached route of the next epoch. */
  enum Holding {
    NOTHING,
    JOINING,
    ACTIVE,
    OUTDATED,
    SEALED,
    SUSPENDED
  }

  /** The route that the sender has taken. */
  enum SenderRoute {
    EARLIER,
    SAME,
    LATER,
    LEARNER,
    FORK
  }

  enum Closure {
    OPEN,
    AWAITS_OWNERS,
    AWAITS_IMPORT,
    AWAITS_ADOPTION_CHECK,
    PENDING_REVIVAL
  }

  /** A read or a lock by a client, unless the name says otherwise. WRITE is the mode of a lock. */
  enum Request {
    READ,
    RECEIPT_READ,
    OWNER_READ,
    OWNER_LOCK,
    WRITE,
    MEMBER_WRITE,
    IMPORT,
    MEMBER_IMPORT
  }

  /** What has happened to the shard since a quorum granted a lock in epoch 5. */
  enum History {
    HANDOFF,
    ADOPTION,
    REVIVAL,
    TAKES_LOST_WRITES,
    KEEPS_BRANCH,
    KEEPS_RIVAL_BRANCH
  }

  /** BELOW_FLOOR is a write of a lower version. A FORK_ lock was granted on another branch. */
  enum LockEntry {
    VOTE,
    WRITE,
    BELOW_FLOOR,
    FORK_VOTE,
    FORK_WRITE
  }

  private final OwnerFixture owner = new OwnerFixture();
  private final ReplicaTable replicas =
      new ReplicaTable(
          owner.context,
          owner.store,
          new StartLineage(owner.store, INCARNATION, /* isAuthentic= */ true),
          SELF,
          IdScope.WITHOUT_INVITE);
  private final long position = owner.context.routes().computePosition(KEY);
  private final List<Message> replayedMessages = new ArrayList<>();
  private MessageHandler dispatcher = (sender, message) -> replayedMessages.add(message);
  private final RequestGate gate =
      new RequestGate(
          owner.context, replicas, (sender, message) -> dispatcher.handleMessage(sender, message));

  /** A cell lists "serve", "route" for a reply with a route, and "defer"; a dash is silence. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # holding, EARLIER,     SAME,        LATER, LEARNER, FORK
          NOTHING,   -,           -,           -,     -,       -
          JOINING,   route defer, defer,       defer, defer,   defer
          ACTIVE,    serve route, serve,       defer, serve,   route
          OUTDATED,  route defer, route defer, defer, defer,   route defer
          SEALED,    route,       route,       -,     -,       route
          SUSPENDED, route,       -,           -,     -,       -
          """)
  void followsEpochTable(Holding holding, ArgumentsAccessor row) {
    for (SenderRoute route : SenderRoute.values()) {
      assertThat(new RequestGateTest().listReactions(holding, route))
          .as("to a sender whose route is %s", route)
          .isEqualTo(row.getString(1 + route.ordinal()));
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # closure, READ, RECEIPT_READ, OWNER_READ, OWNER_LOCK, WRITE, MEMBER_WRITE, IMPORT, MEMBER_IMPORT
          OPEN,                  serve, serve, serve, serve, serve, serve, serve, serve
          AWAITS_OWNERS,         -,     -,     -,     -,     -,     -,     -,     -
          AWAITS_IMPORT,         -,     serve, serve, -,     -,     -,     serve, -
          AWAITS_ADOPTION_CHECK, -,     serve, serve, -,     serve, -,     -,     -
          PENDING_REVIVAL,       -,     serve, -,     -,     serve, -,     -,     -
          """)
  void followsClosureTable(Closure closure, ArgumentsAccessor row) {
    Configuration.Builder configuration =
        createConfiguration(createRoute(EPOCH))
            .setAwaitsOwners(closure == Closure.AWAITS_OWNERS)
            // A restored network awaits both.
            .setAwaitsImport(closure == Closure.AWAITS_OWNERS || closure == Closure.AWAITS_IMPORT)
            .setAwaitsAdoptionCheck(closure == Closure.AWAITS_ADOPTION_CHECK);
    if (closure == Closure.PENDING_REVIVAL) {
      configuration.setPendingRevival(PendingRevival.getDefaultInstance());
    }
    createActiveReplica(configuration);

    for (Request request : Request.values()) {
      assertThat(isServed(request) ? "serve" : "-")
          .as("%s", request)
          .isEqualTo(row.getString(1 + request.ordinal()));
    }
  }

  /** A cell says whether the replica takes an entry that follows a read lock of epoch 5. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # history,          VOTE, WRITE, BELOW_FLOOR, FORK_VOTE, FORK_WRITE
          HANDOFF,            take, take,  take,        -,         -
          ADOPTION,           take, take,  take,        -,         -
          REVIVAL,            -,    -,     -,           -,         -
          TAKES_LOST_WRITES,  -,    take,  -,           -,         take
          KEEPS_BRANCH,       -,    take,  -,           -,         -
          KEEPS_RIVAL_BRANCH, -,    -,     -,           -,         take
          """)
  void followsLockOriginTable(History history, ArgumentsAccessor row) {
    Replica replica = createActiveReplica(createConfiguration(history));

    for (LockEntry entry : LockEntry.values()) {
      assertThat(RequestGate.lacksReadLock(replica, createEntry(entry)) ? "-" : "take")
          .as("%s", entry)
          .isEqualTo(row.getString(1 + entry.ordinal()));
    }
  }

  /** This node owns shard 2, and has cached a route of shard 3. Both are in epoch 5. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # shard, epoch, is fork, is replaced, lookups
          2,       5,     false,   false,       0
          2,       5,     true,    true,        0
          3,       5,     false,   false,       0
          3,       5,     true,    true,        1
          3,       6,     true,    false,       0
          """)
  void followsQuorumTable(
      long shard, long epoch, boolean isFork, boolean isReplaced, int lookupCount) {
    Replica replica = createActiveReplica(createConfiguration(createRoute(EPOCH).setShard(2)));
    owner.context.routes().addRoute(createRoute(EPOCH).setShard(3).build());
    Route.Builder route = isFork ? createForkRoute(epoch) : createRoute(epoch);

    assertThat(gate.isQuorumReplaced(replica, createOrigin(route.setShard(shard))))
        .isEqualTo(isReplaced);
    assertThat(owner.lookups).hasSize(lookupCount);
  }

  @Test
  void admitsRepairOnlyInActiveReplicaOfAddressedBranch() {
    assertThat(gate.admitRepair(KEY, createRead(createRoute(EPOCH)))).isFalse();

    enterHolding(Holding.ACTIVE);

    assertThat(gate.admitRepair(KEY, createRead(createRoute(EPOCH)))).isTrue();
    assertThat(gate.admitRepair(KEY, createRead(createForkRoute(EPOCH)))).isFalse();
  }

  @Test
  void replaysEachRecentRequestOnceAlthoughOneIsMalformed() {
    enterHolding(Holding.JOINING);
    List<Message> requests = new ArrayList<>();
    for (long waitMillis : List.of(1_500L, 0L, 0L)) {
      Message request = Message.newBuilder().setRequestId(requests.size() + 1).build();
      requests.add(request);
      // A request passes the gate once for each of its keys.
      gate.admitRequest(CLIENT, request, position, EPOCH);
      gate.admitRequest(CLIENT, request, position, EPOCH);
      owner.runMillis(waitMillis);
    }
    dispatcher =
        (sender, message) -> {
          replayedMessages.add(message);
          throw new IllegalArgumentException("a key is malformed");
        };

    activateNextReplica();

    assertThat(replayedMessages).isEqualTo(requests.subList(1, 3));
  }

  private String listReactions(Holding holding, SenderRoute route) {
    enterHolding(holding);
    long senderEpoch =
        switch (route) {
          case EARLIER -> EPOCH - 1;
          case SAME, FORK -> EPOCH;
          case LATER -> EPOCH + 1;
          case LEARNER -> OutcomeQuery.LEARNER_EPOCH;
        };
    Message request =
        createRead(route == SenderRoute.FORK ? createForkRoute(EPOCH) : createRoute(EPOCH));
    List<String> reactions = new ArrayList<>();
    if (gate.admitRequest(CLIENT, request, KEY, position, senderEpoch) != null) {
      reactions.add("serve");
    }
    owner.sentMessages.stream()
        .filter(Message::hasRouteUpdate)
        .forEach(reply -> reactions.add("route"));
    activateNextReplica();
    replayedMessages.forEach(message -> reactions.add("defer"));
    return reactions.isEmpty() ? "-" : String.join(" ", reactions);
  }

  private void enterHolding(Holding holding) {
    Configuration.Builder configuration = createConfiguration(createRoute(EPOCH));
    switch (holding) {
      case NOTHING -> {}
      case JOINING -> learnHandoff(createForeignConfiguration(EPOCH - 1), configuration);
      case ACTIVE -> createActiveReplica(configuration);
      case OUTDATED -> {
        createActiveReplica(configuration);
        owner.context.routes().addRoute(createRoute(EPOCH + 1).build());
      }
      case SEALED -> {
        createActiveReplica(configuration);
        learnHandoff(configuration, createForeignConfiguration(EPOCH + 1));
      }
      case SUSPENDED -> replicas.suspendReplica(createActiveReplica(configuration));
    }
  }

  private boolean isServed(Request request) {
    TransactionId id = TransactionId.create(OwnerFixture.NOW_MILLIS, new Random(1));
    ByteString key =
        request == Request.RECEIPT_READ
            ? Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray()))
            : KEY;
    Message.Builder message =
        switch (request) {
          case READ, RECEIPT_READ, OWNER_READ -> createRead(key);
          case WRITE, MEMBER_WRITE -> createLock(LockEntry.WRITE);
          case OWNER_LOCK -> createLock(LockEntry.VOTE);
          case IMPORT, MEMBER_IMPORT -> createLock(LockEntry.VOTE).setIsImport(true);
        };
    Peer sender =
        switch (request) {
          case OWNER_READ, OWNER_LOCK -> CO_OWNER;
          case MEMBER_WRITE, MEMBER_IMPORT -> MEMBER;
          default -> CLIENT;
        };
    long keyPosition = owner.context.routes().computePosition(key);
    return gate.admitRequest(sender, message.build(), key, keyPosition, EPOCH) != null;
  }

  private Replica createActiveReplica(Configuration.Builder configuration) {
    owner.execute(() -> replicas.createRevivedReplica(configuration.build(), () -> {}));
    return requireNonNull(replicas.findReplica(Branches.getRoleId(configuration.getRoute())));
  }

  /** Makes the gate replay what it has deferred. */
  private void activateNextReplica() {
    createActiveReplica(createConfiguration(createRoute(EPOCH + 2)));
  }

  private void learnHandoff(Configuration.Builder predecessor, Configuration.Builder successor) {
    Handoff.Builder handoff =
        Handoff.newBuilder()
            .setPredecessor(predecessor)
            .setSuccessors(Successors.newBuilder().addConfigurations(successor));
    owner.execute(() -> assertThat(replicas.learnHandoff(handoff.build())).isTrue());
  }

  private static Route.Builder createRoute(long epoch) {
    return Route.newBuilder()
        .setShard(Shards.ROOT)
        .setEpoch(epoch)
        .addAllOwners(List.of(SELF.encode(), CO_OWNER.encode(), THIRD_OWNER.encode()));
  }

  /** Returns a route of the chain that has resumed epoch 3. */
  private static Route.Builder createForkRoute(long epoch) {
    return createRoute(epoch).addResumptions(Resumption.newBuilder().setEpoch(3).setId(1));
  }

  private static Configuration.Builder createConfiguration(Route.Builder route) {
    return Configuration.newBuilder()
        .setRoute(route)
        .addAllIncarnations(List.of(INCARNATION, 2L, 3L));
  }

  private static Configuration.Builder createConfiguration(History history) {
    Route.Builder revived =
        createRoute(Epochs.computeRevivalEpoch(EPOCH))
            .addRevivalIds(-1)
            .setVersionFloor(VERSION_FLOOR);
    PendingRevival.Builder pending = PendingRevival.newBuilder().setTakesLostWrites(true);
    Resumption.Builder adoption =
        Resumption.newBuilder().setEpoch(EPOCH).setId(2).setIsAdoption(true).setClockMillis(1);
    return switch (history) {
      case HANDOFF -> createConfiguration(createRoute(EPOCH + 1));
      case ADOPTION -> createConfiguration(createRoute(EPOCH + 1).addResumptions(adoption));
      case REVIVAL -> createConfiguration(revived);
      case TAKES_LOST_WRITES -> createConfiguration(revived).setPendingRevival(pending);
      case KEEPS_BRANCH ->
          createConfiguration(revived).setPendingRevival(pending.setKeptRoute(createRoute(EPOCH)));
      case KEEPS_RIVAL_BRANCH ->
          createConfiguration(revived)
              .setPendingRevival(pending.setKeptRoute(createForkRoute(EPOCH)));
    };
  }

  private static Configuration.Builder createForeignConfiguration(long epoch) {
    return createConfiguration(createRoute(epoch).setOwners(0, OTHER_NODE.encode()));
  }

  private static QuorumOrigin createOrigin(Route.Builder route) {
    RoleId id = Branches.getRoleId(route.build());
    return QuorumOrigin.newBuilder()
        .setShard(id.getShard())
        .setEpoch(id.getEpoch())
        .setBranch(id.getBranch())
        .build();
  }

  private static LockRequest.Entry createEntry(LockEntry kind) {
    boolean isFork = kind == LockEntry.FORK_VOTE || kind == LockEntry.FORK_WRITE;
    Change.Replace.Builder replace =
        Change.Replace.newBuilder()
            .setExpectedVersion(kind == LockEntry.BELOW_FLOOR ? VERSION_FLOOR - 1 : VERSION_FLOOR);
    LockRequest.Entry.Builder entry =
        LockRequest.Entry.newBuilder()
            .setKey(KEY)
            .setChange(Change.newBuilder().setReplace(replace))
            .setLockOrigin(createOrigin(isFork ? createForkRoute(EPOCH) : createRoute(EPOCH)));
    boolean isVote = kind == LockEntry.VOTE || kind == LockEntry.FORK_VOTE;
    return (isVote ? entry : entry.setMode(LockRequest.Mode.WRITE)).build();
  }

  private static Message.Builder createLock(LockEntry kind) {
    return Message.newBuilder()
        .setLockRequest(LockRequest.newBuilder().addEntries(createEntry(kind)));
  }

  private static Message.Builder createRead(ByteString key) {
    return Message.newBuilder()
        .setReadRequest(
            ReadRequest.newBuilder().addEntries(ReadRequest.Entry.newBuilder().setKey(key)));
  }

  private static Message createRead(Route.Builder takenRoute) {
    return createRead(KEY).addRouteBranches(createOrigin(takenRoute).getBranch()).build();
  }
}
