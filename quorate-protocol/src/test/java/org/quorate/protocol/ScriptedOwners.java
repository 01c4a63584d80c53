package org.quorate.protocol;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.routing.RouteCache;
import org.quorate.protocol.rpc.PeerContext;
import org.quorate.protocol.rpc.Requester;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Environment;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.ReadRequest;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.Register;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Vote;
import org.quorate.protocol.wire.Voter;
import org.quorate.protocol.wire.Votes;

/** The network of one client: two shards of three owners each, which send only what a test says. */
public final class ScriptedOwners implements Network {
  /** A message that the client has sent, and the identity of its recipient as a voter. */
  public record Request(Peer owner, Voter voter, Message message) {}

  private static final int OWNER_COUNT = 3;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Map<Peer, Voter> votersByOwner = new HashMap<>();
  private final List<Request> unansweredRequests = new ArrayList<>();
  private final List<Request> recentRequests = new ArrayList<>();
  private final Principal principal;
  private final PeerContext context;
  private long latestAttemptId;

  public ScriptedOwners(Principal principal) {
    this.principal = principal;
    Environment environment = new Environment(scheduler, this, new Random(1), new Counters());
    context =
        new PeerContext(
            environment,
            new Requester(environment),
            new RouteCache(),
            (position, knownEpoch, callback) -> {},
            new NetworkClock(scheduler));
    setEpoch(1);
  }

  /** Moves both shards to {@code epoch} with the same owners, and tells the client. */
  public void setEpoch(long epoch) {
    for (long shard : List.of(2 * Shards.ROOT, 2 * Shards.ROOT + 1)) {
      Route.Builder route = Route.newBuilder().setShard(shard).setEpoch(epoch);
      for (int index = 0; index < OWNER_COUNT; index++) {
        byte[] key = new byte[Peer.KEY_BYTES];
        key[0] = (byte) (shard * OWNER_COUNT + index);
        Peer owner =
            new Peer(
                ByteString.copyFrom(key),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), key[0]));
        route.addOwners(owner.encode());
        votersByOwner.put(
            owner,
            Voter.newBuilder()
                .setShard(shard)
                .setEpoch(epoch)
                .setIndex(index)
                .setCount(OWNER_COUNT)
                .build());
      }
      context.routes().addRoute(route.build());
    }
  }

  public PeerContext getContext() {
    return context;
  }

  /** Returns an ID whose decision shard does not contain {@code key}. */
  public TransactionId createIdOutsideShard(ByteString key) {
    while (true) {
      TransactionId id =
          TransactionId.create(scheduler.getWallClockMillis(), context.environment().random());
      if (context
          .routes()
          .hasKeyOutsideShard(
              Keys.getReceiptKey(ByteString.copyFrom(id.toByteArray())), Set.of(key))) {
        return id;
      }
    }
  }

  public void advanceTime(long durationMillis) {
    scheduler.advanceTime(durationMillis);
  }

  /** Returns the messages that the client has sent since the previous call. */
  public List<Request> takeRequests() {
    List<Request> requests = List.copyOf(recentRequests);
    recentRequests.clear();
    return requests;
  }

  /**
   * Answers the unanswered requests of {@code type}, but none that the replies cause.
   *
   * @param replier returns null for a request that stays unanswered
   */
  public void answerRequests(
      Message.BodyCase type, Function<Request, Message.@Nullable Builder> replier) {
    for (Request request : List.copyOf(unansweredRequests)) {
      Message.Builder reply =
          request.message().getBodyCase() == type ? replier.apply(request) : null;
      if (reply != null) {
        unansweredRequests.remove(request);
        sendReply(request, reply);
      }
    }
  }

  public void sendReply(Request request, Message.Builder reply) {
    context
        .requester()
        .dispatchReply(
            request.owner(), reply.setRequestId(request.message().getRequestId()).build());
  }

  /** Answers each entry of the unanswered lock requests with a copy of {@code vote}. */
  public void sendVotes(Vote.Builder vote) {
    answerRequests(Message.BodyCase.LOCK_REQUEST, request -> createVotes(request, vote));
  }

  public void sendVotes(Vote.Kind kind) {
    sendVotes(Vote.newBuilder().setKind(kind));
  }

  /** Returns a copy of {@code vote} for each entry. The grant of a write is an acknowledgement. */
  public static Message.Builder createVotes(Request request, Vote.Builder vote) {
    Votes.Builder votes = Votes.newBuilder();
    for (LockRequest.Entry entry : request.message().getLockRequest().getEntriesList()) {
      boolean isAcknowledged = vote.getKind() == Vote.Kind.GRANTED && entry.hasLockOrigin();
      votes.addVotes(
          vote.clone()
              .setKey(entry.getKey())
              .setVoter(request.voter())
              .setKind(isAcknowledged ? Vote.Kind.ACKNOWLEDGED : vote.getKind()));
    }
    return Message.newBuilder().setVotes(votes);
  }

  /** Answers the unanswered register requests. An accept repeats the proposed decision. */
  public void sendRegisterReplies(RegisterReply.Kind kind) {
    answerRequests(
        Message.BodyCase.REGISTER_REQUEST,
        request -> {
          RegisterRequest phase = request.message().getRegisterRequest();
          RegisterReply.Builder reply =
              RegisterReply.newBuilder()
                  .setVoter(request.voter())
                  .setBallot(phase.getBallot())
                  .setKind(kind);
          if (kind == RegisterReply.Kind.ACCEPTED) {
            reply.setRegister(Register.newBuilder().setAccepted(phase.getProposal().getDecision()));
          }
          return Message.newBuilder().setRegisterReply(reply);
        });
  }

  public static AttemptOutcome.Builder createAbandon() {
    return AttemptOutcome.newBuilder().setDecision(Records.ABANDON);
  }

  /** Sends {@code outcome} to the coordinator of the latest attempt, if there is one. */
  public void sendOutcome(AttemptOutcome.Builder outcome) {
    Message.Builder notice =
        Message.newBuilder()
            .setRequestId(latestAttemptId)
            .setOutcomeReply(outcome.setAttemptId(latestAttemptId));
    context.requester().dispatchReply(votersByOwner.keySet().iterator().next(), notice.build());
  }

  /** Answers the unanswered read requests with {@code record} for each key. */
  public void sendRecords(Record record) {
    answerRequests(
        Message.BodyCase.READ_REQUEST,
        request -> createReadReply(request, ReadReply.Entry.newBuilder().setRecord(record)));
  }

  /** Returns a copy of {@code template} for each key of {@code request}. */
  public static Message.Builder createReadReply(Request request, ReadReply.Entry.Builder template) {
    ReadReply.Builder reply = ReadReply.newBuilder();
    for (ReadRequest.Entry entry : request.message().getReadRequest().getEntriesList()) {
      reply.addEntries(
          template
              .clone()
              .setVoter(request.voter())
              .setRecord(template.getRecord().toBuilder().setKey(entry.getKey())));
    }
    return Message.newBuilder().setReadReply(reply);
  }

  @Override
  public void send(Peer peer, Message message, int expectedReplyBytes) {
    Request request = new Request(peer, requireNonNull(votersByOwner.get(peer)), message);
    unansweredRequests.add(request);
    recentRequests.add(request);
    if (message.hasLockRequest()) {
      latestAttemptId = message.getLockRequest().getAttemptId();
    }
  }

  @Override
  public void sendFromFreshPort(Peer peer, Message message) {
    throw new UnsupportedOperationException("only nodes probe their peers");
  }

  @Override
  public Principal getLocalPrincipal() {
    return principal;
  }
}
