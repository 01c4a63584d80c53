package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.api.Invite;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientInstrumentation;
import org.quorate.client.ClientOptions;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.RemoteFunctions;
import org.quorate.client.Transaction;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.runtime.Network;
import org.quorate.protocol.wire.StatusReply;
import org.quorate.transport.EventLoop;
import org.quorate.transport.UdpEndpoint;

/** Only an execution whose reads agree with real time decides what a function's call returns. */
class FunctionOrderTest extends NetworkTest {
  private static final String FIRST_KEY = "calendar/drill";
  private static final String SECOND_KEY = "calendar/saw";

  enum Ending {
    DECLINE,
    EXCEPTION,
    ERROR,
    GUARD,
    GUARD_IN_READ
  }

  /** Reads the counters of the client that it has connected. */
  private static final class CounterReader extends ClientInstrumentation {
    private Supplier<Map<String, Long>> countsSupplier = Map::of;

    QuorateClient connectObservedClient(Invite invite, ClientOptions options) throws IOException {
      return connectClient(invite, options);
    }

    @Override
    protected Network wrapEndpoint(UdpEndpoint endpoint, EventLoop loop, Counters counters) {
      countsSupplier = () -> loop.submit(counters::getCounts).join();
      return endpoint;
    }

    Multiset<String> readCounts() {
      Multiset<String> counts = HashMultiset.create();
      countsSupplier.get().forEach((name, count) -> counts.add(name, Math.toIntExact(count)));
      return counts;
    }
  }

  private CountDownLatch firstRead = new CountDownLatch(1);
  private CountDownLatch commits = new CountDownLatch(1);

  @ParameterizedTest
  @EnumSource
  void rerunsFunctionThatHasLostItsLocks(Ending ending) throws Exception {
    RecordClient member = network.addResource(QuorateClient.connect(network.createMember("ada")));

    // On a stalled machine the delegate validates the read, and a refusal may then rest on it.
    Optional<TransactionResult> result = Optional.empty();
    for (int callCount = 0; callCount < 10 && result.isEmpty(); callCount++) {
      result = runOvertakenFunction(member, ending);
    }

    assertThat(result).get().isInstanceOf(TransactionResult.Committed.class);
  }

  /** Returns the result, or nothing if the read was validated before the commits. */
  private Optional<TransactionResult> runOvertakenFunction(RecordClient member, Ending ending)
      throws Exception {
    firstRead = new CountDownLatch(1);
    commits = new CountDownLatch(1);
    putBothValues("0");
    long validationCount = getFunctionValidationCount();

    CompletableFuture<TransactionResult> result =
        member.runTransactionAsync(
            transaction -> {
              transaction.getAll(FIRST_KEY, SECOND_KEY);
              awaitCommits();
              endIfFirstIsZero(transaction, ending);
            });
    firstRead.await();
    putBothValues("1");
    boolean isReadValidated = getFunctionValidationCount() > validationCount;
    commits.countDown();

    if (isReadValidated) {
      result.exceptionally(error -> null).get();
      return Optional.empty();
    }
    return Optional.of(result.get());
  }

  private long getFunctionValidationCount() {
    // After a failed validation, the next attempt confirms the same versions.
    StatusReply status = network.node.getStatus();
    return status.getCountersOrDefault("function_validations_passed", 0)
        + status.getCountersOrDefault("function_validations_failed", 0);
  }

  @ParameterizedTest
  @EnumSource
  void gatewayShowsLaterCommitOnlyWithEarlierOne(Ending ending) throws Exception {
    RecordClient member = network.connectHttp(network.createMember("ada"), network.gateway);
    putBothValues("0");

    CompletableFuture<TransactionResult> result =
        member.runTransactionAsync(
            transaction -> {
              transaction.get(FIRST_KEY);
              awaitCommits();
              assertThat(transaction.get(SECOND_KEY).getString()).isEqualTo("1");
              endIfFirstIsZero(transaction, ending);
            });
    commitDuringFunction();

    assertThat(result.get().isCommitted()).isTrue();
  }

  /** The gateway then reads a snapshot, and the function continues under the same ID. */
  @Test
  void refusedLockingReadLeavesIdOpen() throws IOException {
    QuorateClient member = network.addResource(QuorateClient.connect(network.createMember("ada")));
    var id = member.createPortableTransactionId();

    assertThat(new RemoteFunctions().lockRecords(member, id, 1, List.of("secret"), 1_000)).isNull();

    assertThat(member.runTransaction(id, transaction -> transaction.put(FIRST_KEY, "1")))
        .isInstanceOf(TransactionResult.Committed.class);
  }

  /** The second execution reads under the gateway's locks, and loses them before it declines. */
  @Test
  void rerunsFunctionThatDeclinesUnderLocksOfGateway() throws Exception {
    RecordClient member =
        network
            .connectHttp(network.createMember("ada"), network.gateway)
            .withTimeout(Duration.ofSeconds(60));
    putBothValues("0");
    AtomicInteger executionCount = new AtomicInteger();

    TransactionResult result =
        member.runTransaction(
            transaction -> {
              transaction.getAll(FIRST_KEY, SECOND_KEY);
              if (executionCount.incrementAndGet() <= 2) {
                putBothValues("execution " + executionCount.get());
              }
              if (executionCount.get() == 2) {
                transaction.decline("second execution");
              }
            });

    assertThat(result).isInstanceOf(TransactionResult.Committed.class);
    assertThat(executionCount).hasValue(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLINE", "EXCEPTION"})
  void withholdsEndingWhoseReadsCannotBeValidated(Ending ending) throws IOException {
    putBothValues("0");
    CounterReader counters = new CounterReader();
    RecordClient client =
        network.addResource(
            counters.connectObservedClient(
                network.invite, ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(4))));

    // Right after the puts, or on a stalled machine, the read has a validation of its own.
    assertThat(
            Stream.generate(() -> runCheckedFunction(client, counters, ending))
                .limit(10)
                .dropWhile(RefusalReason.DECLINED::equals)
                .findFirst())
        .hasValue(RefusalReason.UNAVAILABLE);
  }

  /** Asserts that a reported ending rests on a validation, a second attempt or a snapshot. */
  private RefusalReason runCheckedFunction(
      RecordClient client, CounterReader counters, Ending ending) {
    Multiset<String> earlierCounts = counters.readCounts();
    RefusalReason reason = runCutOffFunction(client, ending);
    Multiset<String> events = Multisets.difference(counters.readCounts(), earlierCounts);

    if (reason == RefusalReason.DECLINED && events.count("attempts") <= 1) {
      assertThat(events.elementSet()).containsAnyOf("function_validations_passed", "read_rounds");
    }
    return reason;
  }

  /** Returns the reason of the refusal, or DECLINED for the function's exception. */
  private RefusalReason runCutOffFunction(RecordClient client, Ending ending) {
    network.relay.setBlocked(false);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
    AtomicBoolean hasRead = new AtomicBoolean();
    try {
      TransactionResult result =
          client.runTransaction(
              transaction -> {
                transaction.getAll(FIRST_KEY, SECOND_KEY);
                hasRead.set(true);
                network.relay.setBlocked(true);
                endIfFirstIsZero(transaction, ending);
              });
      assertThat(hasRead).isTrue();
      return ((TransactionResult.Refused) result).reason();
    } catch (IllegalStateException exception) {
      assertThat(exception).hasMessage("zero");
      return RefusalReason.DECLINED;
    }
  }

  private static void endIfFirstIsZero(Transaction transaction, Ending ending) {
    if (!"0".equals(transaction.get(FIRST_KEY).getString())) {
      return;
    }
    switch (ending) {
      case DECLINE -> transaction.decline("zero");
      case EXCEPTION -> throw new IllegalStateException("zero");
      case ERROR -> throw new AssertionError("zero");
      case GUARD -> transaction.add(FIRST_KEY, -1, 0, 1);
      case GUARD_IN_READ -> {
        transaction.add(FIRST_KEY, -1, 0, 1);
        transaction.get(FIRST_KEY);
      }
    }
  }

  private void awaitCommits() {
    firstRead.countDown();
    Uninterruptibles.awaitUninterruptibly(commits);
  }

  private void commitDuringFunction() throws InterruptedException {
    firstRead.await();
    putBothValues("1");
    commits.countDown();
  }

  private void putBothValues(String value) {
    putValue(FIRST_KEY, value);
    putValue(SECOND_KEY, value);
  }
}
