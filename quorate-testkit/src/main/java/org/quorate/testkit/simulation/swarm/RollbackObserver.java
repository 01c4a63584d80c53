package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.Epochs;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Records;
import org.quorate.protocol.Shards;
import org.quorate.protocol.routing.Branches;
import org.quorate.protocol.wire.AttemptOutcome;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RoleId;
import org.quorate.protocol.wire.RolePhase;
import org.quorate.protocol.wire.Route;
import org.quorate.protocol.wire.Voter;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;
import org.quorate.testkit.simulation.swarm.ReplyOrder.Reply;

/**
 * Logs the replies of owners, and finds those that a known issue discards: the replies of a fork,
 * and those that a rollback has erased. There are none before {@link #recordTrigger}.
 */
final class RollbackObserver implements MessageObserver {
  /**
   * One sent reply.
   *
   * @param transactionId empty for a read
   * @param needsQuorum false if the recipient believes a single node. {@code reply} is then the
   *     sender's latest one with a voter.
   */
  record Answer(
      long sendMicros,
      SimulatedHost sender,
      ByteString recipientKey,
      ByteString transactionId,
      Reply reply,
      boolean needsQuorum) {}

  /** {@code host} has lost the writes of {@code erasedMicros}. */
  record Rollback(SimulatedHost host, Range<Long> erasedMicros) {}

  private final SimulatedCluster cluster;
  private final ReplyOrder order = new ReplyOrder();
  private final NetworkChain network = new NetworkChain();
  private final List<Answer> answers = new ArrayList<>();
  private final Map<SimulatedHost, Reply> latestReplies = new HashMap<>();
  private final Map<ByteString, ByteString> memberIdsByDelegateId = new HashMap<>();
  private final Map<Long, ByteString> transactionIdsByAttemptId = new HashMap<>();
  private final Map<Rollback, Long> replyCountsByRollback = new LinkedHashMap<>();
  private final Set<ByteString> stagedIds = new HashSet<>();
  private final Map<ByteString, Boolean> isUnannouncedByExpiredId = new HashMap<>();

  /** The nodes that have sent or received the COMMIT of each ID. */
  private final SetMultimap<ByteString, SimulatedHost> informedHostsById =
      LinkedHashMultimap.create();

  private boolean hasRevival;
  private long triggerReplyIndex = Long.MAX_VALUE;
  private List<Route> stoppedRoutes = List.of();

  RollbackObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Records that the node of {@code rollback} has resumed a role while an owner was unusable. */
  void recordTrigger(Rollback rollback) {
    triggerReplyIndex = Math.min(triggerReplyIndex, order.getReplyCount());
    replyCountsByRollback.put(rollback, order.getReplyCount());
  }

  /**
   * Takes {@code routes} for the chosen ones, although conflicts have stopped them. Their revivals
   * are chosen too.
   */
  void setStoppedRoutes(List<Route> routes) {
    stoppedRoutes = routes;
  }

  /** Returns the routes of the network's chain, also while a fork serves in its place. */
  List<Route> listChosenRoutes() {
    return network.mergeRoutes(listServingRoutes());
  }

  /** Throws {@link SimulationFailure} if a fork serves. Every fork must have stopped. */
  void checkServingRoutes() {
    for (Route route : listServingRoutes()) {
      if (network.hasDiverged(route)) {
        throw new SimulationFailure(
            "fork_replaced_network",
            "shard '%s' epoch %d is on branch %s, which has left the network's chain"
                .formatted(
                    Shards.formatPrefix(route.getShard()),
                    route.getEpoch(),
                    Branches.formatBranch(route)));
      }
    }
  }

  private List<Route> listServingRoutes() {
    List<Route> routes = new ArrayList<>(cluster.getShardMap().listRoutes());
    if (!stoppedRoutes.isEmpty()) {
      routes.removeIf(route -> Epochs.getGeneration(route.getEpoch()) == 0);
      routes.addAll(stoppedRoutes);
    }
    return routes;
  }

  /** Numbers a reply that {@code voter} sends now, for {@link #areAllForked}. */
  Reply addReply(Voter voter) {
    return order.addReply(voter);
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasLockRequest()) {
      transactionIdsByAttemptId.putIfAbsent(
          message.getLockRequest().getAttemptId(), message.getLockRequest().getTransactionId());
    }
    // A member's client may forge replies.
    if (sender.isOutboundOnly()) {
      return;
    }
    if (message.hasHandoff()) {
      network.recordHandoff(message.getHandoff(), !replyCountsByRollback.isEmpty());
    }
    long nowMicros = cluster.getQueue().getMicros();
    recordDelegation(message.getLockRequest());
    ByteString id = getTransactionId(message);
    id = memberIdsByDelegateId.getOrDefault(id, id);
    hasRevival |= message.hasReviveReply();
    if (message.getRegisterReply().getRegister().getAccepted().hasStaged()) {
      stagedIds.add(id);
    } else if (Records.expiresTransaction(message.getRegisterReply().getRegister().getAccepted())
        && (hasRevival || !replyCountsByRollback.isEmpty())) {
      isUnannouncedByExpiredId.computeIfAbsent(id, this::isUnannounced);
    }
    recordCommit(sender, message);
    for (Voter voter : listVoters(message)) {
      Reply reply = addReply(voter);
      latestReplies.put(sender, reply);
      answers.add(new Answer(nowMicros, sender, recipient.publicKey(), id, reply, true));
    }
    Reply latest = latestReplies.get(sender);
    if (latest != null && (message.hasOutcomeReply() || message.hasOutcomeAnnouncement())) {
      answers.add(new Answer(nowMicros, sender, recipient.publicKey(), id, latest, false));
    }
  }

  /** The reply to a pin names no voter, so the owner is asked, outside its task. */
  @Override
  public void observeDelivery(Envelope envelope) {
    if (!envelope.recipient().isOutboundOnly()) {
      recordCommit(envelope.recipient(), envelope.message());
    }
    if (envelope.message().hasPinRequest() && !replyCountsByRollback.isEmpty()) {
      cluster.getQueue().scheduleMicros(0, () -> recordPin(envelope));
    }
  }

  /** Returns whether a fork has sent all of {@code replies}. The fork must have stopped. */
  boolean areAllForked(Collection<Reply> replies) {
    List<Route> chosen = listChosenRoutes();
    return replies.stream().allMatch(reply -> isForked(reply, chosen));
  }

  /** Returns the answers of forks, which must have stopped. */
  List<Answer> listForkedAnswers() {
    List<Route> chosen = listChosenRoutes();
    return answers.stream().filter(answer -> isForked(answer.reply(), chosen)).toList();
  }

  /**
   * Returns the answers about staged attempts whose ID expired after a revival or a fork, while no
   * running node knew the commit.
   */
  List<Answer> listExpiredAnswers() {
    return answers.stream()
        .filter(answer -> stagedIds.contains(answer.transactionId()))
        .filter(answer -> isUnannouncedByExpiredId.getOrDefault(answer.transactionId(), false))
        .toList();
  }

  /**
   * Returns the erased answers of each restored node, in the roles from whose resumption the chosen
   * chain continues. None needs a quorum, since the loss of one voter breaks it.
   */
  List<Answer> listErasedAnswers() {
    List<Route> chosen = listChosenRoutes();
    List<Answer> erased = new ArrayList<>();
    replyCountsByRollback.forEach(
        (rollback, replyCount) -> {
          for (Answer answer : answers) {
            Reply reply = answer.reply();
            if (answer.sender().equals(rollback.host())
                && rollback.erasedMicros().contains(answer.sendMicros())
                && hasResumption(chosen, reply.role())
                && !order.isForked(new Reply(reply.role(), reply.voter(), replyCount), chosen)) {
              erased.add(
                  new Answer(
                      answer.sendMicros(),
                      answer.sender(),
                      answer.recipientKey(),
                      answer.transactionId(),
                      reply,
                      /* needsQuorum= */ false));
            }
          }
        });
    return erased;
  }

  private void recordCommit(SimulatedHost host, Message message) {
    AttemptOutcome outcome =
        message.hasOutcomeReply() ? message.getOutcomeReply() : message.getOutcomeAnnouncement();
    if (Records.isCommit(outcome.getDecision())) {
      ByteString id = outcome.getTransactionId();
      informedHostsById.put(memberIdsByDelegateId.getOrDefault(id, id), host);
    }
  }

  /** A node that has lost the outcome in a crash still counts, which errs toward a failed run. */
  private boolean isUnannounced(ByteString id) {
    return cluster.getRunningNodes().stream()
        .noneMatch(node -> informedHostsById.containsEntry(id, node.getHost()));
  }

  private void recordPin(Envelope request) {
    SimulatedHost owner = request.recipient();
    long range = request.message().getPinRequest().getRange();
    cluster.getRunningNodes().stream()
        .filter(node -> node.getHost().equals(owner))
        .flatMap(node -> node.getStatus().getRolesList().stream())
        .filter(role -> role.getPhase() == RolePhase.ROLE_ACTIVE)
        .map(role -> role.getConfiguration().getRoute())
        .filter(route -> Shards.overlaps(route.getShard(), range))
        .forEach(
            route ->
                answers.add(
                    new Answer(
                        cluster.getQueue().getMicros(),
                        owner,
                        request.sender().getPublicKey(),
                        ByteString.EMPTY,
                        addReply(createVoter(route, owner)),
                        /* needsQuorum= */ true)));
  }

  private static Voter createVoter(Route route, SimulatedHost owner) {
    return Voter.newBuilder()
        .setShard(route.getShard())
        .setEpoch(route.getEpoch())
        .setBranch(Branches.getRoleId(route).getBranch())
        .setIndex(RollbackWitnesses.listOwnerKeys(route).indexOf(owner.getPublicKey()))
        .setCount(route.getOwnersCount())
        .build();
  }

  private static boolean hasResumption(List<Route> routes, RoleId role) {
    return routes.stream()
        .filter(route -> Shards.overlaps(route.getShard(), role.getShard()))
        .flatMap(route -> route.getResumptionsList().stream())
        .anyMatch(resumption -> resumption.getEpoch() == role.getEpoch());
  }

  /** A delegate commits under an ID of its own, and locks the receipt of its member's ID too. */
  private void recordDelegation(LockRequest request) {
    CoordinatorObserver.findMemberId(request)
        .ifPresent(memberId -> memberIdsByDelegateId.put(request.getTransactionId(), memberId));
  }

  private boolean isForked(Reply reply, List<Route> chosen) {
    return reply.replyIndex() > triggerReplyIndex && order.isForked(reply, chosen);
  }

  private static List<Voter> listVoters(Message message) {
    return switch (message.getBodyCase()) {
      case READ_REPLY ->
          message.getReadReply().getEntriesList().stream()
              .filter(entry -> entry.hasVoter())
              .map(entry -> entry.getVoter())
              .distinct()
              .toList();
      case VOTES ->
          message.getVotes().getVotesList().stream()
              .filter(vote -> vote.hasVoter())
              .map(vote -> vote.getVoter())
              .distinct()
              .toList();
      case REGISTER_REPLY -> List.of(message.getRegisterReply().getVoter());
      case CHANGE_REPLY -> List.of(message.getChangeReply().getVoter());
      case LIST_REPLY ->
          message.getListReply().hasVoter()
              ? List.of(message.getListReply().getVoter())
              : List.of();
      default -> List.of();
    };
  }

  private ByteString getTransactionId(Message message) {
    return switch (message.getBodyCase()) {
      case VOTES ->
          transactionIdsByAttemptId.getOrDefault(
              message.getVotes().getAttemptId(), ByteString.EMPTY);
      case REGISTER_REPLY -> message.getRegisterReply().getTransactionId();
      case OUTCOME_REPLY -> message.getOutcomeReply().getTransactionId();
      case OUTCOME_ANNOUNCEMENT -> message.getOutcomeAnnouncement().getTransactionId();
      default -> ByteString.EMPTY;
    };
  }
}
