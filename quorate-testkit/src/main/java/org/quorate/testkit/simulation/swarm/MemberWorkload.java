package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Permission;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.BoundedMap;
import org.quorate.protocol.Peer;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.transaction.DelegationCodec;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.simulation.DishonestClient;
import org.quorate.testkit.simulation.DishonestClient.AttemptName;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.MessageObserver;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Honest members pay each other while a dishonest one forges messages. Half of their transactions
 * also write a key that it may write, so they stay out of the history, and logs show their effects.
 */
final class MemberWorkload implements MessageObserver {
  private static final int PAYMENT_COUNT = 12;
  private static final int FORGED_ATTEMPT_COUNT = 25;
  private static final int MAX_KNOWN_ATTEMPT_COUNT = 4;
  private static final List<String> HONEST_SUBJECTS = List.of("ada", "bob");
  private static final List<String> OPEN_KEYS = List.of("open/0", "open/1");
  private static final List<String> ACCOUNTS =
      List.of("account/ada", "account/bob", "account/eve", "account/shop");
  private static final List<String> LOGS =
      List.of("log/ada", "log/bob", "log/bank", "copy/ada", "copy/bob", "copy/bank");
  private static final String SECRET = "confidential";

  /** A transaction that adds {@code deltas} and appends {@code entry} to both logs of its payer. */
  private record Payment(
      String payer, String entry, Map<String, Long> deltas, List<Operation.Call> calls) {}

  private final SimulatedCluster cluster;
  private final Counters counters;
  private final Choices choices;
  private final DishonestClient dishonest;
  private final MessageForger forger;
  private final List<Payment> payments = new ArrayList<>();
  private final Map<Long, AttemptName> knownAttempts = new BoundedMap<>(MAX_KNOWN_ATTEMPT_COUNT);
  private int openActionCount;

  /** Creates a workload whose dishonest member also aims at {@code foreignKeys}. */
  MemberWorkload(SimulatedCluster cluster, List<String> foreignKeys, Counters counters) {
    this.cluster = cluster;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    dishonest =
        new DishonestClient(
            cluster,
            createMember(
                "eve",
                "read,write:open/*",
                "read,credit:account/*",
                "debit:account/eve",
                "read:item/*",
                "read:counter/*"),
            OPEN_KEYS);
    forger =
        new MessageForger(
            choices,
            dishonest,
            OPEN_KEYS,
            ImmutableList.copyOf(
                Iterables.concat(ACCOUNTS, LOGS, choices.drawElements(foreignKeys, 10))));
  }

  static Principal createMember(String subject, String... permissions) {
    return Principal.createMember(subject, Stream.of(permissions).map(Permission::parse).toList());
  }

  /** Schedules every payment and forged message, to start within {@code durationMillis}. */
  void start(int durationMillis) {
    cluster.getNetwork().addObserver(this);
    cluster.addUnrecordedKeys(Iterables.concat(ACCOUNTS, LOGS, OPEN_KEYS));
    for (int index = 0; index < FORGED_ATTEMPT_COUNT; index++) {
      scheduleAction(choices.drawInteger(0, durationMillis), this::forgeAttempt);
    }
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      String payer = index < 2 ? "bank" : choices.drawElement(HONEST_SUBJECTS);
      scheduleAction(
          index == 0 ? 0 : choices.drawInteger(0, durationMillis), () -> startPayment(payer));
      scheduleAction(choices.drawInteger(0, durationMillis), this::forgePayment);
    }
  }

  boolean isFinished() {
    return openActionCount == 0;
  }

  /** The dishonest client knows more than a real one could: every attempt's IDs and nonce. */
  @Override
  public void observeSend(SimulatedHost sender, Peer recipient, Message message) {
    if (message.hasLockRequest()) {
      knownAttempts.put(
          message.getLockRequest().getAttemptId(),
          AttemptName.fromRequest(message.getLockRequest()));
    }
  }

  /**
   * Checks each payment, the balances and the secrets, and that the harmed keys work again. A wrong
   * result that {@code forkFilter} removes is counted as a known issue.
   */
  void checkFinalState(AnswerFilter forkFilter) {
    SimulatedClient auditor = cluster.addClient();
    List<@Nullable Map<String, VersionedValue>> snapshots = new ArrayList<>();
    auditor.execute(
        () ->
            auditor
                .getSession()
                .getCoordinator()
                .readSnapshot(
                    ImmutableList.copyOf(Iterables.concat(ACCOUNTS, LOGS, OPEN_KEYS)),
                    20_000,
                    snapshots::add));
    cluster.waitUntil(() -> !snapshots.isEmpty(), Duration.ofMinutes(1));
    Map<String, VersionedValue> records = snapshots.get(0);
    if (records == null) {
      throw new SimulationFailure("unavailable", "cannot read the members' records");
    }
    Map<String, Long> surpluses =
        new TreeMap<>(
            Maps.toMap(
                ACCOUNTS,
                key ->
                    Long.parseLong(
                        requireNonNullElse(requireNonNull(records.get(key)).getString(), "0"))));
    if (Collections.min(surpluses.values()) < 0) {
      throw new SimulationFailure("negative_balance", "the balances are " + surpluses);
    }
    for (Payment payment : payments) {
      List<Operation.Call> calls = Lists.transform(payment.calls(), forkFilter::filterCall);
      boolean isApplied = checkPayment(payment, calls, records);
      if (hasWrongResult(payment.calls(), isApplied)) {
        counters.increment(KnownIssues.FORKED_PAYMENT_COUNTER);
      }
      if (isApplied) {
        counters.increment("members_payment_applied");
        payment.deltas().forEach((key, delta) -> surpluses.merge(key, -delta, Long::sum));
      }
    }
    if (surpluses.values().stream().mapToLong(Long::longValue).sum() > 0
        || Collections.min(Maps.filterKeys(surpluses, key -> !key.equals("account/eve")).values())
            < 0) {
      throw new SimulationFailure(
          "money_created", "beyond the honest payments, the accounts hold " + surpluses);
    }
    if (Stream.of(SECRET, "log/")
        .anyMatch(text -> dishonest.hasLearned(ByteString.copyFromUtf8(text)))) {
      throw new SimulationFailure(
          "secret_leaked", dishonest.getHost() + " has received an unreadable key or value");
    }
  }

  /** Returns whether {@code payment} is applied. */
  private static boolean checkPayment(
      Payment payment, List<Operation.Call> calls, Map<String, VersionedValue> records) {
    List<Integer> counts =
        Stream.of("log/", "copy/")
            .map(
                prefix ->
                    requireNonNullElse(
                        requireNonNull(records.get(prefix + payment.payer())).getString(), ""))
            .map(log -> Iterables.size(Splitter.on(payment.entry()).split(log)) - 1)
            .distinct()
            .toList();
    int count = counts.get(0);
    if (counts.size() > 1 || count > 1 || hasWrongResult(calls, /* isApplied= */ count == 1)) {
      throw new SimulationFailure(
          "member_payment", payment + " is in its logs " + counts + " times");
    }
    return count == 1;
  }

  private static boolean hasWrongResult(List<Operation.Call> calls, boolean isApplied) {
    return Iterables.any(
        calls,
        call -> isApplied ? call.result().isRefused() : call.result() == CallResult.COMMITTED);
  }

  private void startPayment(String payer) {
    boolean isBank = payer.equals("bank");
    long amount = choices.drawInteger(1, 60);
    // Without deltas, the member may write every key, and coordinates the transaction itself.
    Map<String, Long> deltas =
        isBank
            ? Maps.toMap(ACCOUNTS, key -> amount)
            : choices.drawChance(0.3)
                ? ImmutableMap.of()
                : ImmutableMap.of(
                    "account/" + payer,
                    -amount,
                    payer.equals("ada") ? "account/bob" : "account/ada",
                    amount);
    Payment payment = new Payment(payer, SECRET + payments.size() + ";", deltas, new ArrayList<>());
    payments.add(payment);
    TransactionRequest.Builder request =
        TransactionRequest.newBuilder()
            .append("log/" + payer, payment.entry())
            .append("copy/" + payer, payment.entry());
    deltas.forEach((key, delta) -> request.add(key, delta, Long.MIN_VALUE, Long.MAX_VALUE));
    List<String> readKeys =
        new ArrayList<>(
            choices.drawChance(0.5) ? List.of("log/" + payer, "copy/" + payer) : List.of());
    if (choices.drawChance(0.5)) {
      readKeys.add(0, choices.drawElement(OPEN_KEYS));
      request.put(readKeys.get(0), payer);
    }
    TransactionBody body =
        transaction ->
            transaction.read(readKeys, records -> transaction.commit(request.build()), () -> {});
    SimulatedClient client =
        cluster.addClient(
            isBank
                ? Principal.ADMINISTRATOR
                : createMember(
                    payer,
                    "read,write:open/*",
                    "read,write:log/" + payer,
                    "read,write:copy/" + payer,
                    "debit:account/" + payer,
                    "credit:account/*"));
    openActionCount++;
    client
        .startCreateTransactionId()
        .addCallback(
            created -> {
              openActionCount--;
              created.ifPresent(
                  id -> {
                    for (int callIndex = choices.drawChance(0.3) ? 1 : 0;
                        callIndex >= 0;
                        callIndex--) {
                      scheduleAction(
                          callIndex * choices.drawLogUniform(1, 5_000),
                          () -> startCall(client, id, body, payment));
                    }
                  });
            });
    scheduleAction(choices.drawLogUniform(1, 2_000), this::forgeAttempt);
  }

  private void startCall(
      SimulatedClient client, TransactionId id, TransactionBody body, Payment payment) {
    openActionCount++;
    long startMicros = cluster.getQueue().getMicros();
    client.execute(
        () ->
            client
                .getSession()
                .getCoordinator()
                .runTransaction(
                    id,
                    20_000,
                    body,
                    result -> {
                      openActionCount--;
                      cluster.logEvent(client + " gets " + result);
                      payment
                          .calls()
                          .add(
                              new Operation.Call(
                                  client.getHost().getIndex(),
                                  id.uuid(),
                                  startMicros,
                                  cluster.getQueue().getMicros(),
                                  CallResult.fromResult(result),
                                  List.of()));
                    }));
  }

  /** Sends contradictory messages about one attempt, each to all nodes or to some. */
  private void forgeAttempt() {
    AttemptName own = dishonest.createAttempt();
    AttemptName other =
        knownAttempts.isEmpty() ? own : choices.drawElement(List.copyOf(knownAttempts.values()));
    List<AttemptName> names =
        choices.drawChance(0.6)
            ? List.of(own, own, dishonest.createAttempt(own.transactionId()))
            : List.of(
                other,
                dishonest.createAttempt(other.transactionId()),
                new AttemptName(own.transactionId(), other.attemptId(), other.nonce()));
    for (int count = choices.drawInteger(1, 20); count > 0; count--) {
      scheduleAction(
          choices.drawLogUniform(1, 2_000),
          () -> {
            counters.increment("members_message_forged");
            dishonest.sendMessage(
                forger.drawMessage(choices.drawElement(names)),
                choices.drawChance(0.5)
                    ? cluster.getNodes()
                    : choices.drawSubset(cluster.getNodes()));
          });
    }
  }

  private void forgePayment() {
    DelegationRequest.Builder delegation =
        DelegationRequest.newBuilder()
            .setTransactionId(dishonest.createAttempt().transactionId())
            .setDelegationId(choices.drawInteger(1, 1_000_000))
            .setKind(DelegationRequest.Kind.OPEN);
    dishonest.sendMessage(Message.newBuilder().setDelegationRequest(delegation));
    long amount = choices.drawInteger(1, 40);
    TransactionRequest request =
        TransactionRequest.newBuilder()
            .add(
                choices.drawChance(0.8) ? "account/eve" : "account/ada",
                -amount,
                Long.MIN_VALUE,
                Long.MAX_VALUE)
            .add("account/shop", amount + (choices.drawChance(0.3) ? 1 : 0), 0, Long.MAX_VALUE)
            .build();
    delegation.setTimeoutMillis(20_000).setMaxSilenceMillis(choices.drawInteger(0, 2_000));
    if (choices.drawChance(0.5)) {
      forgeEarlyRead(delegation.clone(), List.copyOf(request.getWrites().keySet()));
    }
    delegation
        .setKind(DelegationRequest.Kind.COMMIT)
        .setStepNumber(2)
        .addAllEntries(DelegationCodec.encodeRequest(request, Map.of()));
    scheduleAction(
        1_000,
        () ->
            dishonest.sendMessage(
                Message.newBuilder().setDelegationRequest(delegation),
                choices.drawSubset(cluster.getNodes())));
    scheduleAction(1_000 + choices.drawLogUniform(1, 1_000), this::forgeAttempt);
    AttemptName rival = dishonest.createAttempt(delegation.getTransactionId());
    for (int count = choices.drawInteger(0, 8); count > 0; count--) {
      scheduleAction(
          1_000 + choices.drawLogUniform(1, 1_000),
          () -> dishonest.sendMessage(forger.drawMessage(rival)));
    }
  }

  /** Has some nodes lock {@code keys}, before or after the payment arrives. */
  private void forgeEarlyRead(DelegationRequest.Builder step, List<String> keys) {
    step.setKind(DelegationRequest.Kind.READ)
        .setStepNumber(choices.drawInteger(1, 3))
        .setExecutionNumber(choices.drawInteger(0, 1))
        .addReads(DelegationRequest.Entry.newBuilder().setKey(choices.drawElement(keys)))
        .addAllDeclaredKeys(keys);
    scheduleAction(
        choices.drawInteger(500, 1_200),
        () ->
            dishonest.sendMessage(
                Message.newBuilder().setDelegationRequest(step),
                choices.drawSubset(cluster.getNodes())));
  }

  private void scheduleAction(long delayMillis, Runnable action) {
    openActionCount++;
    cluster
        .getQueue()
        .scheduleMillis(
            delayMillis,
            () -> {
              openActionCount--;
              action.run();
            });
  }
}
