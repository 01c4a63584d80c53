package org.quorate.cli;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.Watch;
import org.quorate.testcluster.TestCluster;
import org.quorate.testing.KnownBugError;

/** The Java client's calls beside its own threads, listeners and outbox. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConcurrentClientCallsTest {
  private static TestCluster cluster;
  private static QuorateClient client;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start(1);
    client = cluster.connectClient().withTimeout(Duration.ofSeconds(60));
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void appliesTransactionThatFunctionStartsOnAnotherThreadOnce() {
    Runnable chargeFee = () -> client.runTransaction(nested -> nested.add("deposit", -1, -99, 0));

    TransactionResult result =
        client.runTransaction(
            transaction -> {
              transaction.get("deposit");
              CompletableFuture.runAsync(chargeFee).join();
              transaction.put("calendar", "booked");
            });

    assertThat(client.getRecord("deposit").getString()).isEqualTo("-1");
    assertThat(client.getRecord("calendar").getVersion()).isZero();
    assertThat(result)
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.CONFLICT));
  }

  @Test
  void commitsFunctionWhoseReadKeyAnotherThreadOnlyDeclares() {
    Runnable chargeFee =
        () ->
            client.runTransaction(
                rival -> {
                  rival.declareWrites("ladder", "fees");
                  rival.add("fees", 1, 0, 9);
                });

    TransactionResult result =
        client.runTransaction(
            transaction -> {
              transaction.get("ladder");
              CompletableFuture.runAsync(chargeFee).join();
              transaction.put("ladder", "booked");
            });

    assertThat(result).isEqualTo(new TransactionResult.Committed(result.id()));
  }

  @Test
  void stopsRerunsOfFunctionThatUsesSecondClientOnAnotherThread() throws IOException {
    QuorateClient other = cluster.connectClient().withTimeout(client.getTimeout());
    Runnable chargeFee = () -> other.runTransaction(nested -> nested.add("wallet", -1, -999, 0));

    TransactionResult result =
        client.runTransaction(
            transaction -> {
              transaction.get("wallet");
              CompletableFuture.runAsync(chargeFee).join();
              transaction.put("diary", "booked");
            });

    assertThat(client.getRecord("wallet").getString()).isEqualTo("-1");
    assertThat(result.isCommitted()).isFalse();
  }

  /** The client sees the same calls as from a function that joins a nested transaction. */
  @Test
  void commitsIndependentTransactionWhileFunctionOfSameClientIsBlocked() {
    CountDownLatch hasRead = new CountDownLatch(1);
    CountDownLatch mayReturn = new CountDownLatch(1);
    CompletableFuture<TransactionResult> blockedCall =
        client.runTransactionAsync(
            transaction -> {
              transaction.get("pump");
              hasRead.countDown();
              awaitUninterruptibly(mayReturn);
            });
    awaitUninterruptibly(hasRead);

    TransactionResult result = client.runTransaction(rival -> rival.put("pump", "ben"));
    mayReturn.countDown();
    blockedCall.join();

    assertThat(result.isCommitted()).isTrue();
  }

  @Test
  void appliesNestedTransactionThatSpansSecondReadOnce() {
    client.runTransaction(
        transaction -> {
          transaction.get("fee");
          CountDownLatch hasStarted = new CountDownLatch(1);
          CompletableFuture<?> charge =
              CompletableFuture.runAsync(
                  () ->
                      client.runTransaction(
                          nested -> {
                            hasStarted.countDown();
                            nested.add("fee", -1, -99, 0);
                          }));
          awaitUninterruptibly(hasStarted);
          transaction.get("ban");
          charge.join();
        });

    assertThat(client.getRecord("fee").getString()).isEqualTo("-1");
  }

  @Test
  void commitsFunctionDuringWhichEarlierCommitIsRepeated() {
    TransactionId id = client.createTransactionId();
    TransactionRequest request = TransactionRequest.newBuilder().put("ladder", "free").build();
    client.commit(id, request);

    TransactionResult result =
        client.runTransaction(
            transaction -> {
              transaction.get("ladder");
              CompletableFuture.runAsync(() -> client.commit(id, request)).join();
              transaction.put("ladder", "ada");
            });

    assertThat(result.isCommitted()).isTrue();
  }

  @Test
  void refusesFunctionThatUsesUpItsTimeoutBeforeOutboxStoresId() throws IOException {
    try (QuorateClient phone = connectWithOutbox()) {
      TransactionResult result =
          phone
              .withTimeout(Duration.ofMillis(50))
              .runTransaction(
                  transaction -> {
                    sleepUninterruptibly(Duration.ofMillis(100));
                    transaction.put("late", "ada");
                  });

      assertThat(result).isInstanceOf(TransactionResult.Refused.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void connectsWhileReadOfRouteCacheHangs() throws Exception {
    Path file = directory.resolve("routes-" + cluster.getInvite().getNetworkId());
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory).withOutbox(false);

    try (QuorateClient phone =
        QuorateClient.connect(cluster.getInvite(), options.withTimeout(Duration.ofSeconds(1)))) {
      // This ends the read.
      Files.newOutputStream(file).close();
      assertThat(phone.withTimeout(client.getTimeout()).getRecord("absent").isPresent()).isFalse();
    }
  }

  @Test
  @ExpectedToFail(value = "nested-transaction-on-thread", withExceptions = KnownBugError.class)
  void rejectsTransactionThatFunctionStartsOnAnotherThread() {
    Runnable chargeFee = () -> client.runTransaction(nested -> nested.add("savings", -1, -99, 0));

    client.runTransaction(
        transaction -> {
          transaction.get("savings");
          CompletableFuture.runAsync(chargeFee).exceptionally(rejection -> null).join();
          transaction.decline("the test has ended");
        });

    VersionedValue savings = client.getRecord("savings");
    KnownBugError.throwIf("-1".equals(savings.getString()));
    assertThat(savings.isPresent()).isFalse();
  }

  @Test
  void watchSkipsQueuedSnapshotThatOwnCommitHasReplaced() throws Exception {
    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    BlockingQueue<Long> otherVersions = new LinkedBlockingQueue<>();
    CountDownLatch isBlocked = new CountDownLatch(1);
    CountDownLatch mayReturn = new CountDownLatch(1);
    QuorateClient rival = cluster.connectClient();
    try (Watch watch = watchVersions(versions);
        Watch unused = watchVersions(otherVersions)) {
      assertThat(List.of(versions.take(), otherVersions.take())).containsOnly(0L);
      watch.setStateListener(
          state -> {
            isBlocked.countDown();
            awaitUninterruptibly(mayReturn);
          });
      isBlocked.await();
      rival.runTransaction(transaction -> transaction.put("drill", "free"));
      assertThat(otherVersions.take()).isOne();
      client.runTransaction(transaction -> transaction.put("drill", "ada"));

      mayReturn.countDown();

      assertThat(versions.take()).isEqualTo(2);
    }
  }

  @Test
  void outboxDropsIdOfRejectedCall() throws IOException {
    TransactionId id = client.createPortableTransactionId();
    client.commit(id, TransactionRequest.newBuilder().put("saw", "ada").build());

    try (QuorateClient phone = connectWithOutbox()) {
      assertThatThrownBy(
              () -> phone.commit(id, TransactionRequest.newBuilder().put("saw", "ben").build()))
          .isInstanceOf(TransactionIdReusedException.class);
    }

    try (QuorateClient phone = connectWithOutbox()) {
      assertThat(phone.resolveUnfinishedTransactions()).isEmpty();
    }
  }

  @Test
  void connectsWithOutboxOnInterruptedThread() throws IOException {
    Thread.currentThread().interrupt();
    try (QuorateClient phone = connectWithOutbox()) {
      assertThat(Thread.interrupted()).isTrue();
      assertThat(phone.resolveUnfinishedTransactions()).isEmpty();
    }
  }

  private QuorateClient connectWithOutbox() throws IOException {
    return QuorateClient.connect(
        cluster.getInvite(), ClientOptions.DEFAULT.withStateDirectory(directory));
  }

  private static Watch watchVersions(BlockingQueue<Long> versions) {
    return client.watch(
        List.of("drill"), records -> versions.add(records.get("drill").getVersion()));
  }
}
