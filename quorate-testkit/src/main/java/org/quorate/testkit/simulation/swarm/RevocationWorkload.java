package org.quorate.testkit.simulation.swarm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.wire.CredentialRejection;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.RevocationNotice;
import org.quorate.protocol.wire.RouteRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.network.SimulatedInvites;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Revokes a member amid its transactions. A node that has confirmed the revocation must not serve
 * it while its disk is intact, and must spread the revocation to every node.
 */
final class RevocationWorkload implements MessageObserver {
  static final List<String> KEYS = List.of("lapsed/0", "lapsed/1");

  private static final String SUBJECT = "lapsed";
  private static final long CUTOFF_MILLIS = SimulatedHost.START_EPOCH_MILLIS - 1_000;
  private static final int COMMIT_COUNT = 20;
  private static final long CALL_TIMEOUT_MILLIS = 10_000;
  private static final Duration SPREAD_BOUND = Duration.ofSeconds(60);

  private final SimulatedCluster cluster;
  private final Counters counters;
  private final Choices choices;
  private final SimulatedClient operator;
  private final SimulatedClient member;

  /** The incarnation in which each node has sent its confirmation. */
  private final Map<SimulatedNode, Long> confirmingIncarnations = new LinkedHashMap<>();

  private int unfinishedCount = COMMIT_COUNT;
  private boolean isRejected;

  RevocationWorkload(SimulatedCluster cluster, Counters counters) {
    this.cluster = cluster;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    operator = cluster.addClient();
    member = addMember(CUTOFF_MILLIS);
    cluster.getRecorder().declareLedgers(KEYS.get(1));
  }

  /** Schedules the commits and the revocation, to start within {@code durationMillis}. */
  void start(int durationMillis) {
    cluster.getNetwork().addObserver(this);
    int revocationMillis = choices.drawInteger(0, durationMillis);
    cluster.getQueue().scheduleMillis(revocationMillis, this::sendRevocation);
    for (int index = 0; index < COMMIT_COUNT; index++) {
      String value = "r" + index;
      long delayMillis =
          index % 2 == 0
              ? choices.drawInteger(0, durationMillis)
              : Math.max(0, revocationMillis - choices.drawLogUniform(1, 2_000));
      cluster.getQueue().scheduleMillis(delayMillis, () -> startCommit(value));
    }
  }

  boolean isFinished() {
    return unfinishedCount == 0 || !member.isRunning();
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    // A lookup that began before the revocation still ends with its routes.
    if (recipient.publicKey().equals(member.getHost().getPublicKey())
        && !message.hasCredentialRejection()
        && !message.hasRouteUpdate()
        && listIntactConfirmers().stream().anyMatch(node -> node.getHost().equals(sender))) {
      throw new SimulationFailure(
          "revoked_member_served", sender + " has sent it a " + message.getBodyCase());
    }
  }

  /**
   * A public client ends its session once nodes reject it, and a simulated one would retry forever.
   */
  @Override
  public void observeDelivery(Envelope envelope) {
    if (envelope.recipient().equals(member.getHost())
        && envelope.message().getCredentialRejection().getCause()
            == CredentialRejection.Cause.REVOKED
        && !isRejected) {
      isRejected = true;
      cluster.getQueue().scheduleMillis(choices.drawLogUniform(1, 5_000), member::crash);
    }
  }

  /** Checks that every node rejects the credential, and that a later one works. */
  void checkFinalState() {
    if (listIntactConfirmers().stream().noneMatch(SimulatedNode::isRunning)) {
      counters.increment("revocations_unconfirmed_or_lost");
      return;
    }
    cluster.runFor(SPREAD_BOUND);
    Map<SimulatedNode, @Nullable Message> replies = new LinkedHashMap<>();
    List<SimulatedNode> nodes = cluster.getRunningNodes();
    callNodes(
        addMember(CUTOFF_MILLIS),
        nodes,
        Message.newBuilder().setRouteRequest(RouteRequest.getDefaultInstance()),
        replies::put);
    cluster.waitUntil(() -> replies.size() == nodes.size(), SPREAD_BOUND);
    replies.forEach(
        (node, reply) -> {
          if (reply != null && !reply.hasCredentialRejection()) {
            throw new SimulationFailure(
                "revocation_not_spread", node + " serves the member after " + SPREAD_BOUND);
          }
        });
    addMember(CUTOFF_MILLIS + 1).readSnapshot(KEYS);
    counters.increment("revocations_spread");
  }

  private List<SimulatedNode> listIntactConfirmers() {
    List<SimulatedNode> nodes = new ArrayList<>(confirmingIncarnations.keySet());
    nodes.removeIf(node -> !node.hasIntactState(confirmingIncarnations.getOrDefault(node, 0L)));
    return nodes;
  }

  private void sendRevocation() {
    List<SimulatedNode> nodes = choices.drawSubset(cluster.getRunningNodes());
    Map<SimulatedNode, Long> incarnations = new LinkedHashMap<>();
    nodes.forEach(node -> incarnations.put(node, node.getStatus().getNode().getIncarnation()));
    callNodes(
        operator,
        nodes,
        Message.newBuilder()
            .setRevocationNotice(
                RevocationNotice.newBuilder()
                    .addRevocations(
                        SimulatedInvites.ISSUER.signRevocation(SUBJECT, CUTOFF_MILLIS))),
        (node, reply) -> {
          if (reply == null || !reply.hasRevocationReply()) {
            return;
          }
          if (reply.getRevocationReply().getMachineId() != node.getMachineId()) {
            throw new SimulationFailure(
                "wrong_confirming_machine", node + " confirms for another machine than its own");
          }
          counters.increment("revocations_confirmed");
          confirmingIncarnations.put(node, incarnations.getOrDefault(node, 0L));
        });
  }

  private static void callNodes(
      SimulatedClient client,
      List<SimulatedNode> nodes,
      Message.Builder request,
      BiConsumer<SimulatedNode, @Nullable Message> callback) {
    for (SimulatedNode node : nodes) {
      client.execute(
          () ->
              client
                  .getSession()
                  .getRequester()
                  .call(
                      node.getHost().getPeer(),
                      request.clone(),
                      CALL_TIMEOUT_MILLIS,
                      reply -> callback.accept(node, reply)));
    }
  }

  /** The append needs a delegate. */
  private void startCommit(String value) {
    if (!member.isRunning()) {
      return;
    }
    TransactionRequest.Builder request = TransactionRequest.newBuilder().put(KEYS.get(0), value);
    if (choices.drawChance(0.5)) {
      request.append(KEYS.get(1), value + ";");
    }
    member
        .startCreateTransactionId()
        .addCallback(
            created ->
                created.ifPresentOrElse(
                    id ->
                        member
                            .startCommit(id, request.build())
                            .addCallback(result -> unfinishedCount--),
                    () -> unfinishedCount--));
  }

  private SimulatedClient addMember(long issuedMillis) {
    return cluster.addClient(
        new Principal(
            Principal.Kind.MEMBER,
            SUBJECT,
            List.of(
                Permission.parse("read,write:" + KEYS.get(0)),
                Permission.parse("read,append:" + KEYS.get(1))),
            issuedMillis,
            Principal.NO_EXPIRY,
            0));
  }
}
