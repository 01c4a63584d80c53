package org.quorate.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.quorate.testkit.scenario.Messages.matchRecipients;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionRequest;
import org.quorate.client.revival.RevivalReport;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Configuration;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReviveRequest;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedNode;
import org.quorate.testkit.simulation.disk.DiskImage;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageRule;

/** An adopted network serves only if the copies of its shards agree on every commit. */
@Tag("slow")
class AdoptionCheckScenarioTest extends ShardedScenario {
  private static final String FAILURE = "The adopted stores are from different times";

  /** The part of the transfer whose owners are copied before it. */
  private enum EarlyCopy {
    DEBIT,
    CREDIT,
    RECEIPT
  }

  @ParameterizedTest
  @EnumSource(EarlyCopy.class)
  void copiesFromDifferentTimesStayClosedUntilOperatorOpensThem(EarlyCopy early) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> earlyImages = captureDisks(getOwners(early));
    assertCommitted(startTransfer(addClient()));
    runSeconds(5);

    adoptNetwork(earlyImages);
    assertThat(hasFailureWarning()).isTrue();

    for (String key : List.of(KEY, otherKey)) {
      assertThat(addClient().startSnapshot(List.of(key)).awaitResult()).isEmpty();
      assertRefused(startCommit(addClient(), createPut(key)), RefusalReason.UNAVAILABLE);
    }
    if (early == EarlyCopy.DEBIT) {
      cluster.getNodes().forEach(SimulatedNode::restart);
      waitUntil(this::hasFailureWarning);
      assertThat(addClient().startSnapshot(List.of(otherKey)).awaitResult()).isEmpty();
    }

    openShards();
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .containsEntry(KEY, early == EarlyCopy.DEBIT ? "10" : "7")
        .containsEntry(otherKey, early == EarlyCopy.CREDIT ? "10" : "13");
    assertThat(hasFailureWarning()).isFalse();
  }

  /** The receipt and the debit are lost, and the credit's record has a later timestamp. */
  @Test
  void lostTransferWhoseCreditHasChangedAgainKeepsShardsClosed() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> earlyImages = captureDisks(keyOwners);
    SimulatedClient client = addClient();
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").append(otherKey, "+3").build();
    assertCommitted(startCommit(client, createIdInShardOf(client, KEY), transfer));
    TransactionRequest append = TransactionRequest.newBuilder().append(otherKey, "+1").build();
    assertCommitted(startCommit(client, createIdInShardOf(client, otherKey), append));
    runSeconds(60);

    adoptNetwork(earlyImages);

    assertThat(hasFailureWarning()).isTrue();
    assertThat(addClient().startSnapshot(List.of(otherKey)).awaitResult()).isEmpty();
  }

  /** The early copies have STAGED and one write. The late ones have only a rival's version. */
  @Test
  void rivalInLaterCopyDoesNotProveAbandonedTransfer() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    client.setTimeout(Duration.ofSeconds(3));
    dropMessages(Messages.CHANGE.or(StagedMessages.WRITE_CHECK).and(matchRecipients(otherOwners)));
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    Call call = startCommit(client, createIdInShardOf(client, KEY), transfer);
    awaitMessage(StagedMessages.STAGED_ACCEPT);
    cluster.runFor(Duration.ofMillis(100));
    Map<SimulatedNode, DiskImage> earlyImages = captureDisks(keyOwners);
    call.awaitResult();
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.ABORTED);
    removeNetworkFaults();
    SimulatedClient rival = addClient();
    TransactionRequest put = TransactionRequest.newBuilder().put(otherKey, "20").build();
    assertCommitted(startCommit(rival, createIdInShardOf(rival, otherKey), put));
    runSeconds(5);

    adoptNetwork(earlyImages);

    assertThat(hasFailureWarning()).isFalse();
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .containsEntry(KEY, "10")
        .containsEntry(otherKey, "20");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.EXPIRED);
  }

  /** The same early copies, but the transfer has committed before its credit changed again. */
  @Test
  void keepsStagedTransferWhoseCreditHasChangedAgain() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    MessageRule outcomes = holdMessages(Messages.ANNOUNCEMENT.or(Messages.RECOVERY));
    TransactionRequest transfer =
        TransactionRequest.newBuilder().put(KEY, "7").put(otherKey, "13").build();
    Call call = startCommit(client, createIdInShardOf(client, KEY), transfer);
    assertCommitted(call);
    Map<SimulatedNode, DiskImage> earlyImages = captureDisks(keyOwners);
    outcomes.release();
    TransactionRequest put = TransactionRequest.newBuilder().put(otherKey, "20").build();
    assertCommitted(startCommit(client, createIdInShardOf(client, otherKey), put));
    runSeconds(5);

    adoptNetwork(earlyImages);

    assertThat(hasFailureWarning()).isFalse();
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .containsEntry(KEY, "7")
        .containsEntry(otherKey, "20");
    assertThat(resolveOutcome(call.id())).isEqualTo(Outcome.COMMITTED);
  }

  /** The revived shard has only the receipt of the transfer, or also one of its writes. */
  @ParameterizedTest
  @EnumSource(EarlyCopy.class)
  void revivalKeepsCopiesFromDifferentTimesClosed(EarlyCopy revivedPart) {
    startShardedCluster(createSettings().withoutInvariantChecks());
    Map<SimulatedNode, DiskImage> earlyImages = captureDisks(otherOwners);
    assertCommitted(startTransfer(addClient()));
    runSeconds(5);
    List<Envelope> pages = watchMessages(Messages.matchMessage(Message::hasAdoptionPageReply));

    adoptAndReviveNetwork(earlyImages, getOwners(revivedPart).get(0));

    // Only a revival from before the copies may explain a loss.
    assertThat(pages)
        .extracting(page -> page.message().getAdoptionPageReply().getRevivalMillis())
        .containsOnly(0L);
    assertThat(hasFailureWarning()).isTrue();
    assertThat(addClient().startSnapshot(List.of(KEY)).awaitResult()).isEmpty();
    openShards();
    assertThat(cluster.readRecords(List.of(KEY))).containsEntry(KEY, "7");
  }

  @Test
  void revivalOfCopiesFromOneTimeOpensWithoutOperator() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    assertCommitted(startTransfer(addClient()));
    runSeconds(5);

    adoptAndReviveNetwork(Map.of(), keyOwners.get(0));

    assertThat(hasFailureWarning()).isFalse();
    assertThat(cluster.readRecords(List.of(KEY, otherKey)))
        .isEqualTo(Map.of(KEY, "7", otherKey, "13"));
  }

  /** The owners of one shard stop under load, and all others later, with commits in flight. */
  @Test
  void copiesOfStoppedNodesOpenWithoutOperator() {
    startShardedCluster(createSettings().withoutInvariantChecks());
    SimulatedClient client = addClient();
    assertCommitted(
        startCommit(
            client, TransactionRequest.newBuilder().delete("absent").delete(otherKey).build()));
    LedgerLoad load = new LedgerLoad(cluster);
    load.setClients(Stream.generate(this::addClient).limit(4).toList());
    load.runTransactions(40, 300);
    cluster.getOwners(LedgerLoad.SHARED_KEYS.get(0)).forEach(SimulatedNode::crash);
    load.runTransactions(20, 300);

    adoptNetwork(Map.of());
    assertThat(hasFailureWarning()).isFalse();

    Map<String, String> values = cluster.readRecords(LedgerLoad.SHARED_KEYS);
    for (LedgerLoad.Entry entry : load.entries) {
      assertThat(entry.keys().subList(0, 2))
          .filteredOn(key -> values.getOrDefault(key, "").contains(entry.token()))
          .size()
          .isIn(0, 2);
    }
  }

  private static Map<SimulatedNode, DiskImage> captureDisks(List<SimulatedNode> nodes) {
    return Maps.toMap(nodes, SimulatedNode::captureDisk);
  }

  private static TransactionRequest createPut(String key) {
    return TransactionRequest.newBuilder().put(key, "0").build();
  }

  private List<SimulatedNode> getOwners(EarlyCopy part) {
    return switch (part) {
      case DEBIT -> keyOwners;
      case CREDIT -> otherOwners;
      case RECEIPT -> decisionOwners;
    };
  }

  private void adoptStores(Map<SimulatedNode, DiskImage> earlyImages) {
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getClients().forEach(SimulatedClient::crash);
    earlyImages.forEach(SimulatedNode::restoreFiles);
    cluster.getNodes().forEach(SimulatedNode::adoptStore);
  }

  private void adoptAndReviveNetwork(
      Map<SimulatedNode, DiskImage> earlyImages, SimulatedNode lostNode) {
    adoptStores(earlyImages);
    cluster.getNodes().stream().filter(node -> node != lostNode).forEach(SimulatedNode::start);
    runSeconds(30);
    RevivalReport report = addClient().startRecovery().awaitResult();
    assertThat(report.failures()).isEmpty();
    assertThat(report.openedShards()).isNotEmpty();
    waitUntil(() -> hasFailureWarning() || listClosedConfigurations().isEmpty());
  }

  private void adoptNetwork(Map<SimulatedNode, DiskImage> earlyImages) {
    adoptStores(earlyImages);
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntil(() -> !listClosedConfigurations().isEmpty());
    waitUntil(() -> hasFailureWarning() || listClosedConfigurations().isEmpty());
  }

  private boolean hasFailureWarning() {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> node.getStatus().getWarningsList().stream())
        .anyMatch(warning -> warning.startsWith(FAILURE) && warning.contains("--open"));
  }

  private List<Configuration> listClosedConfigurations() {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .flatMap(node -> node.getStatus().getRolesList().stream())
        .map(StatusReply.Role::getConfiguration)
        .filter(Configuration::getAwaitsAdoptionCheck)
        .distinct()
        .toList();
  }

  /** Sends the requests of {@code quorate recover --open}. */
  private void openShards() {
    SimulatedClient operator = addClient();
    for (int round = 0; round < 30 && !listClosedConfigurations().isEmpty(); round++) {
      for (Configuration closed : listClosedConfigurations()) {
        ReviveRequest.Builder request =
            ReviveRequest.newBuilder().setStep(ReviveRequest.Step.OPEN).setConfiguration(closed);
        for (ByteString owner : closed.getRoute().getOwnersList()) {
          operator
              .getSession()
              .getRequester()
              .call(
                  Peer.decode(owner),
                  Message.newBuilder().setReviveRequest(request),
                  1_000,
                  reply -> {});
        }
      }
      runSeconds(1);
    }
  }
}
