package org.quorate.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.procedure.ProcedureRegistry;
import org.quorate.protocol.wire.DelegationRequest;
import org.quorate.testkit.simulation.ClusterSettings;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.network.Envelope;

/** A lending app whose members have no other right than to call the procedure "book". */
abstract class ProcedureScenario extends MemberScenario {
  static final String LISTING = "item/drill";
  static final String SLOT = "slot/drill/~/7";
  static final String LENDER_HISTORY = "history/bob";
  static final ProcedureCall BOOKING = createBooking(7);
  static final String SOURCE =
      """
      {"name": "book",
       "parameters": {"item": {"type": "string", "max_length": 64},
                      "day": {"type": "integer", "min": 1, "max": 31}},
       "reads": [{"name": "listing", "key": "'item/' + item", "as": "json"},
                 {"name": "slot", "key": "'slot/' + item + '/~/' + string(day)", "as": "text"}],
       "require": [{"name": "unknown_item", "condition": "listing != null"},
                   {"name": "taken", "condition": "slot == null"}],
       "writes": [{"put": "'slot/' + item + '/~/' + string(day)", "value": "subject"},
                  {"add": "'deposit/' + subject", "delta": "-listing.price"},
                  {"add": "'deposit/' + listing.lender", "delta": "listing.price"},
                  {"append": "'history/' + listing.lender", "value": "subject + ';'"}],
       "result": "listing.price"}
      """;

  static ProcedureCall createBooking(int day) {
    return ProcedureCall.createCall("book", Map.of("item", "drill", "day", day));
  }

  static Predicate<Envelope> matchStep(DelegationRequest.Kind kind) {
    return sent ->
        sent.message().hasDelegationRequest()
            && sent.message().getDelegationRequest().getKind() == kind;
  }

  final void startProcedureCluster(int nodeCount, ClusterSettings settings) {
    startLendingCluster(nodeCount, settings);
    writeRecords(Map.of(LISTING, "{\"price\": 20, \"lender\": \"bob\"}"));
    publishProcedure(SOURCE);
  }

  final void publishProcedure(String source) {
    assertCommitted(startCommit(ProcedureRegistry.createPublication(source.getBytes(UTF_8))));
  }

  final SimulatedClient addCaller(String subject) {
    SimulatedClient client = cluster.addClient(createMember(subject, "call:book"));
    client.createTransactionId();
    return client;
  }

  static Call startCall(SimulatedClient client, ProcedureCall call) {
    return startCall(client, client.createTransactionId(), call);
  }

  static Call startCall(SimulatedClient client, TransactionId id, ProcedureCall call) {
    return new Call(client, id, client.startProcedureCall(id, call));
  }

  static TransactionResult.Refused getRefusal(Call call) {
    assertThat(call.awaitResult()).isInstanceOf(TransactionResult.Refused.class);
    return (TransactionResult.Refused) call.awaitResult();
  }

  /** Ends a scenario in which Ada has booked {@link #SLOT} once, and nothing else was booked. */
  final void verifyBooked() {
    assertThat(auditValues(SLOT, DEPOSIT, OTHER_DEPOSIT, LENDER_HISTORY))
        .containsExactly("ada", "30", "90", "ada;");
  }

  final void verifyUnbooked() {
    assertThat(auditValues(SLOT, DEPOSIT, OTHER_DEPOSIT, LENDER_HISTORY))
        .containsExactly(null, "50", "70", null);
  }

  final List<String> auditValues(String... keys) {
    Map<String, String> values =
        Maps.transformValues(auditRecords(List.of(keys)), VersionedValue::getString);
    return List.of(keys).stream().map(values::get).toList();
  }
}
