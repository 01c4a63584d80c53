package org.quorate.testkit.simulation.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.procedure.ProcedureRegistry;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Members with no right on any key book and cancel a few slots through procedures, repeat their
 * IDs, and vanish. The history has every execution. Each commit also logs its result.
 */
final class ProcedureWorkload {
  private static final int SLOT_COUNT = 3;
  private static final int CALL_COUNT = 40;
  private static final List<String> SUBJECTS = List.of("lea", "max", "noa");
  private static final String LOG_PREFIX = "lending/log/";

  /** Its second round of reads follows from the first, and its last write from the second. */
  private static final String BOOK =
      """
      {"name": "book", "parameters": {"slot": {"type": "integer", "min": 0, "max": 9}},
       "reads": [{"name": "holder", "key": "'lending/slot/' + string(slot)", "as": "text"},
                 {"name": "listing", "key": "'lending/item/' + string(slot)", "as": "json"},
                 {"name": "payee", "key": "'lending/payee/' + listing.lender", "as": "text"}],
       "require": [{"name": "unknown_item", "condition": "listing != null"},
                   {"name": "taken", "condition": "holder == null"}],
       "writes": [{"put": "'lending/slot/' + string(slot)", "value": "subject"},
                  {"add": "'lending/deposit/' + subject", "delta": "-listing.price - 1"},
                  {"add": "'lending/fee'", "delta": "1"},
                  {"append": "'lending/log/' + subject", "value": "id + '=' + string(now) + ';'"},
                  {"add": "'lending/deposit/' + (payee == null ? listing.lender : payee)",
                   "delta": "listing.price"}],
       "result": "now"}
      """;

  private static final String CANCEL =
      """
      {"name": "cancel", "parameters": {"slot": {"type": "integer", "min": 0, "max": 9}},
       "reads": [{"name": "holder", "key": "'lending/slot/' + string(slot)", "as": "text"}],
       "require": [{"name": "free", "condition": "holder != null"}],
       "writes": [{"delete": "'lending/slot/' + string(slot)"},
                  {"add": "'lending/fee'", "delta": "1"},
                  {"append": "'lending/log/' + subject", "value": "id + '=' + string(now) + ';'"}],
       "result": "now"}
      """;

  private static final String PAY_IN =
      """
      {"name": "pay-in", "parameters": {"slot": {"type": "integer", "min": 0, "max": 9}},
       "writes": [{"add": "'lending/deposit/' + subject", "delta": "10 * slot + 5"},
                  {"append": "'lending/log/' + subject", "value": "id + '=' + string(now) + ';'"}],
       "result": "now"}
      """;

  static final List<String> KEYS =
      Stream.of(
              IntStream.range(0, SLOT_COUNT)
                  .boxed()
                  .flatMap(slot -> Stream.of("lending/slot/" + slot, "lending/item/" + slot)),
              SUBJECTS.stream()
                  .flatMap(
                      name ->
                          Stream.of(
                              LOG_PREFIX + name,
                              "lending/deposit/" + name,
                              "lending/payee/" + name)),
              Stream.of("lending/fee"),
              Stream.of("book", "cancel", "pay-in").map(name -> ProcedureCall.KEY_PREFIX + name))
          .flatMap(keys -> keys)
          .toList();

  private final SimulatedCluster cluster;
  private final Counters counters;
  private final Choices choices;
  private final List<SimulatedClient> members = new ArrayList<>();
  private final List<TransactionResult.Committed> commits = new ArrayList<>();
  private final SimulatedClient operator;
  private int unfinishedCount;

  ProcedureWorkload(SimulatedCluster cluster, Counters counters) {
    this.cluster = cluster;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    cluster.getRecorder().declareLedgers(LOG_PREFIX);
    operator = cluster.addClient();
    SUBJECTS.forEach(subject -> members.add(addMember(subject)));
  }

  /** Schedules every call and every change by the operator within {@code durationMillis}. */
  void start(int durationMillis) {
    for (int index = 0; index < 4; index++) {
      // The first publications may fail, and the later ones replace the source.
      String padding = " ".repeat(index * 400);
      scheduleAction(index * index * (long) durationMillis / 16, () -> publishAll(padding));
    }
    for (int index = 0; index < CALL_COUNT; index += 2) {
      long delayMillis = choices.drawInteger(0, durationMillis);
      int slot = choices.drawInteger(0, SLOT_COUNT - 1);
      for (SimulatedClient member : choices.drawElements(members, 2)) {
        String name = choices.drawElement(List.of("book", "book", "book", "cancel", "pay-in"));
        ProcedureCall call = ProcedureCall.createCall(name, Map.of("slot", slot));
        scheduleAction(delayMillis, () -> startCalls(member, call));
      }
    }
  }

  boolean isFinished() {
    return unfinishedCount == 0;
  }

  /** Checks that each reported result is that of the execution which has committed. */
  void checkFinalState(boolean hadFork) {
    Map<String, String> resultsById = new HashMap<>();
    List<String> logKeys = SUBJECTS.stream().map(subject -> LOG_PREFIX + subject).toList();
    for (VersionedValue log : cluster.addClient().readSnapshot(logKeys).values()) {
      // The splitter rejects a repeated ID.
      resultsById.putAll(
          Splitter.on(';')
              .omitEmptyStrings()
              .withKeyValueSeparator('=')
              .split(requireNonNullElse(log.getString(), "")));
    }
    for (TransactionResult.Committed commit : commits) {
      String logged = resultsById.get(commit.id().toString());
      if (Objects.equals(logged, String.valueOf(commit.result()))) {
        counters.increment("procedure_results_checked");
      } else if (hadFork) {
        counters.increment(KnownIssues.FORKED_PAYMENT_COUNTER);
      } else {
        throw new SimulationFailure("procedure_result", commit + " has logged " + logged);
      }
    }
  }

  private SimulatedClient addMember(String subject) {
    return cluster.addClient(MemberWorkload.createMember(subject, "call:*"));
  }

  private void publishAll(String padding) {
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    for (String source : List.of(BOOK, CANCEL, PAY_IN)) {
      ProcedureRegistry.createPublication((source + padding).getBytes(UTF_8))
          .getWrites()
          .forEach(request::write);
    }
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      request.put(
          "lending/item/" + slot,
          "{\"price\": %d, \"lender\": \"%s\"}"
              .formatted(choices.drawInteger(1, 30), choices.drawElement(SUBJECTS)));
    }
    request.put("lending/payee/" + choices.drawElement(SUBJECTS), choices.drawElement(SUBJECTS));
    SUBJECTS.forEach(name -> request.add("lending/deposit/" + name, choices.drawInteger(0, 20)));
    createId(
        operator,
        id -> {
          unfinishedCount++;
          operator.startCommit(id, request.build()).addCallback(result -> unfinishedCount--);
        });
  }

  /** Makes one call, which may vanish, and possibly more with its ID from other devices. */
  private void startCalls(SimulatedClient member, ProcedureCall call) {
    Principal principal = member.getHost().getPrincipal();
    boolean vanishes = choices.drawChance(0.15);
    SimulatedClient caller = vanishes ? addMember(principal.subject()) : member;
    createId(
        caller,
        boundId -> {
          TransactionId id =
              choices.drawChance(0.5) ? boundId : caller.createPortableTransactionId();
          if (vanishes) {
            var unused = caller.startProcedureCall(id, call);
            scheduleAction(choices.drawLogUniform(1, 2_000), caller::crash);
          } else {
            startCall(caller, id, call);
          }
          if (choices.drawChance(0.4)) {
            scheduleAction(
                choices.drawLogUniform(1, 10_000),
                () ->
                    startCall(
                        choices.drawChance(0.5) ? member : addMember(principal.subject()),
                        id,
                        call));
          }
        });
  }

  private void startCall(SimulatedClient caller, TransactionId id, ProcedureCall call) {
    unfinishedCount++;
    caller.startProcedureCall(id, call).addCallback(this::recordResult);
  }

  private void recordResult(TransactionResult result) {
    unfinishedCount--;
    if (result instanceof TransactionResult.Committed committed) {
      commits.add(committed);
      counters.increment(
          committed.byEarlierCall() ? "procedure_retries_committed" : "procedure_commits");
    } else if (result instanceof TransactionResult.Refused refused) {
      counters.increment(
          refused.requirement() != null
              ? "procedure_requirements_failed"
              : "procedure_refusals_" + refused.reason().name().toLowerCase(Locale.ROOT));
    }
  }

  private void createId(SimulatedClient client, Consumer<TransactionId> next) {
    unfinishedCount++;
    client
        .startCreateTransactionId()
        .addCallback(
            created -> {
              unfinishedCount--;
              created.ifPresent(next);
            });
  }

  private void scheduleAction(long delayMillis, Runnable action) {
    unfinishedCount++;
    cluster
        .getQueue()
        .scheduleMillis(
            delayMillis,
            () -> {
              unfinishedCount--;
              action.run();
            });
  }
}
