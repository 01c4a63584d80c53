package org.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.api.Invite;
import org.quorate.api.Limits;
import org.quorate.api.Outcome;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.CallerClients;
import org.quorate.client.ClientOptions;
import org.quorate.client.Codec;
import org.quorate.client.QuorateClient;
import org.quorate.client.Submission;
import org.quorate.client.TimingRecorder;
import org.quorate.client.Transaction;
import org.quorate.client.TransactionFunction;
import org.quorate.testcluster.TestCluster;

/** The Java client against three embedded nodes on loopback. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientEndToEndTest {
  private static TestCluster cluster;
  private static Invite invite;
  private static QuorateClient client;

  @BeforeAll
  @Timeout(120)
  static void startCluster() throws IOException {
    cluster = TestCluster.start(3);
    invite = cluster.getInvite();
    client = cluster.connectClient();
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void losesNoConcurrentIncrement() {
    List<CompletableFuture<TransactionResult>> results = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      results.add(
          client.runTransactionAsync(
              client.createTransactionId(), transaction -> incrementValue(transaction, "counter")));
    }

    assertThat(results)
        .extracting(CompletableFuture::join)
        .hasOnlyElementsOfType(TransactionResult.Committed.class);
    assertThat(readText("counter")).isEqualTo("8");
  }

  @Test
  void rejectsIdDatedMoreThanRetentionPeriodAhead() throws IOException {
    long limitMillis = System.currentTimeMillis() + invite.getGenesis().getRetentionMillis();
    TransactionId lateId = TransactionId.create(limitMillis + 3_600_000, new Random(1));
    TransactionId permittedId = TransactionId.create(limitMillis - 3_600_000, new Random(1));
    TransactionRequest request = TransactionRequest.newBuilder().put("dated", "1").build();

    try (QuorateClient coldClient = QuorateClient.connect(invite)) {
      assertThatThrownBy(() -> coldClient.commit(lateId, request))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll(lateId.toString(), "ahead of network time", "604800 s");
    }
    assertThatThrownBy(
            () -> client.runTransaction(lateId, transaction -> transaction.put("dated", "1")))
        .isInstanceOf(IllegalArgumentException.class);

    assertThatThrownBy(() -> client.resolveOutcome(lateId))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("ahead of network time");

    assertThat(client.peekOutcome(lateId)).isEqualTo(Outcome.UNKNOWN);
    assertThat(client.commit(permittedId, request))
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.detail()).contains("ahead of network time"));
    assertThat(client.getRecord("dated").getVersion()).isZero();
  }

  @Test
  void fetchedRoutesReplaceInviteAddresses(@TempDir Path stateDirectory) throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(stateDirectory);
    try (QuorateClient first = QuorateClient.connect(invite, options)) {
      first.fetchRoutes();
    }

    try (QuorateClient second =
        QuorateClient.connect(invite.withBootstrapAddresses(List.of()), options)) {
      assertThat(second.getRecord("fetched").getVersion()).isZero();
    }
  }

  @Test
  void appliesRetriedIdOnce() throws IOException {
    TransactionId id = client.createTransactionId();
    TransactionFunction function = transaction -> incrementValue(transaction, "once");
    assertThat(client.runTransaction(id, function)).isEqualTo(new TransactionResult.Committed(id));

    try (QuorateClient other = QuorateClient.connect(invite)) {
      assertThat(other.runTransaction(id, function))
          .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
      assertThat(other.resolveOutcomeAsync(id).join()).isEqualTo(Outcome.COMMITTED);
    }
    assertThat(readText("once")).isEqualTo("1");
  }

  @Test
  void unwindsFunctionBeforeItSeesPartOfAnotherTransaction() throws IOException {
    AtomicInteger executionCount = new AtomicInteger();
    List<List<Long>> seenVersions = new ArrayList<>();
    TransactionRequest concurrentRequest =
        TransactionRequest.newBuilder().put("left", "1").put("right", "1").build();

    TransactionResult result;
    try (QuorateClient other = QuorateClient.connect(invite)) {
      result =
          other.runTransaction(
              other.createTransactionId(),
              transaction -> {
                long leftVersion = transaction.get("left").getVersion();
                if (executionCount.incrementAndGet() == 1) {
                  // Like that of another process, this commit does not count as a nested one.
                  CallerClients.commitExecution(
                      client,
                      client.createTransactionId(),
                      /* callTag= */ 0,
                      new Submission.Request(concurrentRequest),
                      /* isFromFunction= */ false,
                      new TimingRecorder());
                }
                seenVersions.add(List.of(leftVersion, transaction.get("right").getVersion()));
              });
    }

    assertThat(result).isInstanceOf(TransactionResult.Committed.class);
    assertThat(executionCount).hasValueGreaterThan(1);
    assertThat(seenVersions).containsOnly(List.of(1L, 1L));
  }

  @Test
  void rethrowsExceptionOfFunctionUnlessIdHasCommitted() {
    RuntimeException failure = new RuntimeException("the slot is taken");
    TransactionFunction failingFunction =
        transaction -> {
          transaction.put("cancelled", "1");
          throw failure;
        };
    assertThatThrownBy(() -> client.runTransaction(client.createTransactionId(), failingFunction))
        .isSameAs(failure);

    TransactionId id = client.runTransaction(transaction -> transaction.put("earlier", "1")).id();

    assertThat(client.runTransaction(id, failingFunction))
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true));
    assertThat(readText("cancelled")).isNull();
  }

  @Test
  void refusesWholeTransactionWhenGuardBreaks() {
    for (int additionCount = 1; additionCount <= 2; additionCount++) {
      int count = additionCount;
      TransactionResult result =
          client.runTransaction(
              client.createTransactionId(),
              transaction -> {
                transaction.put("guarded-slot", "booked");
                for (int index = 0; index < count; index++) {
                  transaction.add("empty-deposit", -20, 0, Long.MAX_VALUE);
                }
              });

      assertThat(result)
          .isInstanceOfSatisfying(
              TransactionResult.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.GUARD));
    }
    assertThat(readText("guarded-slot")).isNull();
  }

  @Test
  void commitsAndReadsLargestTransaction() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES - 6];
    new Random(1).nextBytes(value);
    List<String> keys = List.of("large0", "large1", "large2", "large3");
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    keys.forEach(key -> request.put(key, value));
    commitRequest(request.build());

    Map<String, VersionedValue> records = client.getSnapshotAsync(keys).join();

    assertThat(records.keySet()).containsExactlyElementsOf(keys);
    assertThat(records.values()).allSatisfy(read -> assertThat(read.getBytes()).isEqualTo(value));
  }

  @Test
  void entersNetworkThroughSavedRoutesAndIgnoresDamagedOnes(@TempDir Path stateDirectory)
      throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(stateDirectory);
    for (Invite usedInvite : List.of(invite, invite.withBootstrapAddresses(List.of()))) {
      try (QuorateClient other = QuorateClient.connect(usedInvite, options)) {
        assertThat(other.getSnapshot("absent")).containsValue(new VersionedValue(0, null));
      }
    }

    Files.writeString(stateDirectory.resolve("routes-" + invite.getNetworkId()), "damaged");

    try (QuorateClient other = QuorateClient.connect(invite, options)) {
      assertThat(other.locate("absent").owners()).hasSize(3);
    }
  }

  private static void incrementValue(Transaction transaction, String key) {
    Long value = transaction.get(key, Codec.LONG);
    transaction.put(key, value == null ? 1 : value + 1, Codec.LONG);
  }

  private static TransactionId commitRequest(TransactionRequest request) {
    TransactionId id = client.createTransactionId();
    assertThat(client.commitAsync(id, request).join())
        .isEqualTo(new TransactionResult.Committed(id));
    return id;
  }

  private static String readText(String key) {
    return client.getSnapshot(key).get(key).getString();
  }
}
