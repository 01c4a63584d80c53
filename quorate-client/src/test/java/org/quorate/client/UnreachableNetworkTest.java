package org.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.transport.EventLoop;

/** The client against a socket that never answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreachableNetworkTest {
  private static final TransactionRequest REQUEST =
      TransactionRequest.newBuilder().put("a", "1").build();
  private static final TransactionId FOREIGN_ID = TransactionId.create(1, new Random(1));

  private DatagramSocket silentSocket;
  private EventLoop loop;
  private QuorateClient client;

  @BeforeEach
  void connectClient() throws IOException {
    silentSocket = new DatagramSocket(new InetSocketAddress("127.0.0.1", 0));
    client =
        QuorateClient.connect(
            Invite.create(
                List.of("127.0.0.1:" + silentSocket.getLocalPort()), Invite.DEFAULT_GENESIS),
            ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(100)).withMaxAsyncCallCount(2));
    loop = client.getConnection().getLoop();
  }

  @AfterEach
  void closeClient() {
    client.close();
    silentSocket.close();
  }

  @Test
  void createsIdWithoutBlocking() {
    CountDownLatch loopRelease = new CountDownLatch(1);
    loop.execute(() -> Uninterruptibles.awaitUninterruptibly(loopRelease));

    CompletableFuture<TransactionId> id = client.createTransactionIdAsync(List.of("a"));
    loopRelease.countDown();

    assertThat(client.commit(id.join(), REQUEST)).isInstanceOf(TransactionResult.Refused.class);
  }

  @Test
  void refusesOnlyFirstUseOfOwnId() {
    TransactionId id = client.createTransactionId();

    assertThat(client.runTransaction(id, transaction -> transaction.get("a")))
        .isInstanceOfSatisfying(
            TransactionResult.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.UNAVAILABLE));
    assertThat(client.commit(id, REQUEST)).isEqualTo(new TransactionResult.Unknown(id));
    assertThat(client.commit(FOREIGN_ID, REQUEST))
        .isEqualTo(new TransactionResult.Unknown(FOREIGN_ID));
    assertThat(client.resolveOutcome(id)).isEqualTo(Outcome.UNKNOWN);
    assertThat(client.hasReachedNetwork()).isFalse();
  }

  @Test
  void startsResolutionOfForeignIdWithoutBlockingMember() throws IOException {
    Invite memberInvite =
        new CredentialIssuer(client.getConnection().getInvite())
            .createMemberInvite("ada", List.of(Permission.parse("read:*")), null);
    try (QuorateClient member =
        QuorateClient.connect(
            memberInvite, ClientOptions.DEFAULT.withTimeout(Duration.ofMillis(100)))) {
      CountDownLatch loopRelease = new CountDownLatch(1);
      member
          .getConnection()
          .getLoop()
          .execute(() -> Uninterruptibles.awaitUninterruptibly(loopRelease));

      CompletableFuture<Outcome> outcome = member.resolveOutcomeAsync(FOREIGN_ID);
      loopRelease.countDown();

      assertThat(outcome.join()).isEqualTo(Outcome.UNKNOWN);
    }
  }

  @Test
  void reportsReadsAsUnavailable() {
    assertThatExceptionOfType(UnavailableException.class)
        .isThrownBy(() -> client.getSnapshot("a"))
        .withMessageContaining("timeout of 100 ms")
        .withMessageStartingWith("the read has reached no node");
    assertThatExceptionOfType(UnavailableException.class).isThrownBy(() -> client.locate("a"));
    assertThat(client.getSnapshotAsync(List.of("a")))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(UnavailableException.class);
    assertThatExceptionOfType(UnavailableException.class).isThrownBy(client::fetchRoutes);
    assertThat(client.getNetworkStatus().isAvailable()).isFalse();
  }

  @Test
  void boundsCallsInFlightAndEndsThemOffLoopAtClose() {
    QuorateClient slowClient = client.withTimeout(Duration.ofHours(1));
    CompletableFuture<TransactionResult> commit = slowClient.commitAsync(FOREIGN_ID, REQUEST);
    CompletableFuture<Boolean> ranOnLoop = commit.thenApply(result -> loop.isInLoop());
    CompletableFuture<TransactionResult> run =
        slowClient.runTransactionAsync(FOREIGN_ID, transaction -> transaction.get("a"));

    assertThat(slowClient.resolveOutcomeAsync(FOREIGN_ID))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(RejectedExecutionException.class);
    client.close();

    assertThat(ranOnLoop.join()).isFalse();
    assertThat(List.of(commit.join(), run.join()))
        .containsOnly(new TransactionResult.Unknown(FOREIGN_ID));
    assertThatIllegalStateException().isThrownBy(() -> slowClient.commit(FOREIGN_ID, REQUEST));
  }

  @Test
  void rejectsCallOnOwnEventLoop() {
    assertThat(loop.submit(() -> client.getSnapshot("a")))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withCauseInstanceOf(IllegalStateException.class);
  }
}
