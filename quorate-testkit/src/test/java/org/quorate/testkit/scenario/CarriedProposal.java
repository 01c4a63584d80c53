package org.quorate.testkit.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.quorate.protocol.Ballots;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.KeyChange;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Proposal;
import org.quorate.protocol.wire.RegisterRequest;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;

/**
 * Gives the decision owners the register that an earlier release would have stored for the next
 * attempt with read-locked writes: an accepted COMMIT that carries them. Owners take such writes
 * only at a recovery's ballot, which later recoveries treat like the coordinator's.
 */
public final class CarriedProposal implements MessageObserver {
  private final SimulatedCluster cluster;
  private final SimulatedClient injector;
  private final Table<Long, ByteString, KeyChange> writes = HashBasedTable.create();
  private final UnaryOperator<KeyChange> writeEditor;
  private final Set<Long> recoveredAttemptIds = new HashSet<>();
  private int maxAttemptCount = 1;
  private Predicate<RegisterRequest> isReplaceable = request -> true;

  private CarriedProposal(
      SimulatedCluster cluster, SimulatedClient injector, UnaryOperator<KeyChange> writeEditor) {
    this.writeEditor = writeEditor;
    this.cluster = cluster;
    this.injector = injector;
  }

  /** Replaces the next such proposal, whose keys must all be read-locked. */
  static void replaceNextProposal(SimulatedCluster cluster) {
    replaceNextProposal(cluster, UnaryOperator.identity());
  }

  /** Does so with the proposal of a recovery that has delivered the writes to their quorums. */
  static void replaceNextProposalAsIrrevocable(SimulatedCluster cluster) {
    replaceNextProposal(cluster, write -> write.toBuilder().setIrrevocable(true).build());
  }

  static void replaceNextProposal(SimulatedCluster cluster, UnaryOperator<KeyChange> writeEditor) {
    replaceNextProposal(cluster, cluster.addClient(), writeEditor);
  }

  /** {@code injector} sends the replacement, and gets the accepts. */
  static void replaceNextProposal(
      SimulatedCluster cluster, SimulatedClient injector, UnaryOperator<KeyChange> writeEditor) {
    new CarriedProposal(cluster, injector, writeEditor).start();
  }

  static void replaceNextProposals(SimulatedCluster cluster, int attemptCount) {
    CarriedProposal replacement =
        new CarriedProposal(cluster, cluster.addClient(), UnaryOperator.identity());
    replacement.maxAttemptCount = attemptCount;
    replacement.start();
  }

  /**
   * Replaces each proposal that has no voted key and precedes the recovery of its attempt. The
   * first recovery uses the injected ballot too, so it is delayed by {@code maxDelayMillis}. All
   * values must be inline.
   */
  public static void replaceUncontestedProposals(SimulatedCluster cluster, long maxDelayMillis) {
    CarriedProposal replacement =
        new CarriedProposal(cluster, cluster.addClient(), UnaryOperator.identity());
    Map<Long, Boolean> choicesByAttemptId = new HashMap<>();
    cluster
        .holdMessages(envelope -> envelope.message().getOutcomeRequest().getStartsRecovery())
        .setDelayMillis(() -> maxDelayMillis);
    replacement.maxAttemptCount = Integer.MAX_VALUE;
    replacement.isReplaceable =
        request ->
            choicesByAttemptId.computeIfAbsent(
                request.getAttemptId(),
                id ->
                    !replacement.recoveredAttemptIds.contains(id)
                        && replacement.hasAllWrites(request));
    replacement.start();
  }

  private boolean hasAllWrites(RegisterRequest request) {
    return request.getProposal().getConditionsList().stream()
        .allMatch(condition -> writes.contains(request.getAttemptId(), condition.getKey()));
  }

  private void start() {
    cluster.setStagedCommitPermitted(false);
    cluster.getNetwork().addObserver(this);
    cluster.dropMessages(envelope -> isReplaced(envelope.message()));
  }

  /** Returns {@code request} as a recovery delivers it. */
  static LockRequest toDelivery(LockRequest request) {
    LockRequest.Builder delivery = request.toBuilder().clearBackups().clearEntries();
    request
        .getEntriesList()
        .forEach(entry -> delivery.addEntries(entry.toBuilder().setMode(LockRequest.Mode.WRITE)));
    return delivery.build();
  }

  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.getOutcomeRequest().getStartsRecovery()) {
      recoveredAttemptIds.add(message.getOutcomeRequest().getAttemptId());
    } else if (Ballots.isRecovery(message.getRegisterReply().getBallot())) {
      recoveredAttemptIds.add(message.getRegisterReply().getAttemptId());
    }
    LockRequest request = message.getLockRequest();
    for (LockRequest.Entry entry : request.getEntriesList()) {
      // In those releases, a credit was a voted key.
      if (entry.getMode() == LockRequest.Mode.UPGRADE
          && entry.getChange().hasReplace()
          && (writes.rowKeySet().size() < maxAttemptCount
              || writes.containsRow(request.getAttemptId()))) {
        writes.put(
            request.getAttemptId(),
            entry.getKey(),
            KeyChange.newBuilder()
                .setKey(entry.getKey())
                .setChange(entry.getChange())
                .setLockOrigin(entry.getLockOrigin())
                .build());
      }
    }
    if (isReplaced(message)
        && message.getRegisterRequest().getProposal().getConditionsCount() > 0) {
      Message.Builder replacement =
          message.toBuilder().setRegisterRequest(addWrites(message.getRegisterRequest()));
      cluster
          .getQueue()
          .scheduleMillis(
              0,
              () ->
                  injector.execute(
                      () -> injector.getSession().getContext().send(recipient, replacement)));
    }
  }

  private boolean isReplaced(Message message) {
    RegisterRequest request = message.getRegisterRequest();
    return request.hasProposal()
        && writes.containsRow(request.getAttemptId())
        && !Ballots.isRecovery(request.getBallot())
        && isReplaceable.test(request);
  }

  private RegisterRequest.Builder addWrites(RegisterRequest request) {
    Proposal.Builder proposal =
        request.getProposal().toBuilder().clearConditions().setPromiseEpoch(request.getEpoch());
    for (Proposal.Condition condition : request.getProposal().getConditionsList()) {
      proposal.addWrites(
          writeEditor.apply(
              requireNonNull(writes.get(request.getAttemptId(), condition.getKey()))));
    }
    return request.toBuilder().setBallot(Ballots.FIRST_RECOVERY).setProposal(proposal);
  }
}
