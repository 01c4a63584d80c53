package org.quorate.client.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.api.Invite;
import org.quorate.api.Outcome;
import org.quorate.api.Permission;
import org.quorate.api.RefusalKind;
import org.quorate.api.RefusalReason;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionIdReusedException;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.client.ClientOptions;
import org.quorate.client.CredentialIssuer;
import org.quorate.client.QuorateClient;
import org.quorate.client.RecordClient;
import org.quorate.client.UnfinishedTransaction;
import org.quorate.procedure.ProcedureRegistry;

/** What {@code callProcedure} means on every client. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class ProcedureCallTest extends NetworkTest {
  private static final long LARGE = Long.MAX_VALUE - 1;
  private static final Map<String, Object> DRILL = Map.of("item", "drill", "code", LARGE);

  private Invite ada;

  @BeforeEach
  void publishProcedure() {
    TransactionResult result =
        new ProcedureRegistry(network.operator)
            .publishProcedure(
                """
                {"name": "book",
                 "parameters": {"item": {"type": "string", "max_length": 9},
                                "code": {"type": "integer", "min": 0, "max": 9223372036854775807}},
                 "reads": [{"name": "slot", "key": "'slot/' + item", "as": "text"}],
                 "require": [{"name": "taken", "condition": "slot == null"}],
                 "writes": [{"put": "'slot/' + item", "value": "subject"},
                            {"append": "'ledger'", "value": "item + ';'"}],
                 "result": "code"}
                """);
    assertThat(result.isCommitted()).isTrue();
    ada =
        new CredentialIssuer(network.invite)
            .createMemberInvite("ada", List.of(Permission.parse("call:book")), null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void idIsBoundToTheNameAndTheArguments(String transport) throws IOException {
    RecordClient client = network.connectOver(transport, ada);
    TransactionId id = client.createTransactionId();

    assertThat(client.callProcedure(id, "book", DRILL))
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ false, LARGE));

    assertThat(client.callProcedureAsync(id, "book", DRILL).join())
        .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true, LARGE));
    assertThatThrownBy(() -> client.callProcedure(id, "book", Map.of("item", "saw", "code", LARGE)))
        .isInstanceOf(TransactionIdReusedException.class);
    assertThatThrownBy(() -> client.callProcedure(id, "cancel", DRILL))
        .isInstanceOf(TransactionIdReusedException.class);
    assertThatThrownBy(() -> client.commit(id, TransactionRequest.newBuilder().build()))
        .isInstanceOf(TransactionIdReusedException.class);
    assertThat(readValue("ledger")).isEqualTo("drill;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"udp", "http", "fallback"})
  void refusalNamesItsCause(String transport) throws IOException {
    RecordClient client = network.connectOver(transport, ada);
    putValue("slot/drill", "bob");

    TransactionResult taken = client.callProcedure("book", DRILL);
    TransactionResult invalid = client.callProcedure("book", Map.of("item", "a/b", "code", 1));
    TransactionResult forbidden = client.callProcedure("cancel", DRILL);

    assertThat(assertRefused(taken, RefusalReason.DECLINED).requirement()).isEqualTo("taken");
    assertThat(assertRefused(invalid, RefusalReason.DECLINED).kind())
        .isEqualTo(RefusalKind.INVALID_ARGUMENT);
    assertThat(assertRefused(forbidden, RefusalReason.FORBIDDEN).kind())
        .isEqualTo(RefusalKind.CALL_FORBIDDEN);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.callProcedure("book", Map.of("code", 1.5)))
        .withMessageContaining("\"code\" must be a String, Long");
    assertThat(readValue("ledger")).isNull();
  }

  @Test
  void repeatedRequestIsTheCallsOwnCommit() throws IOException {
    RecordClient client =
        network.connectHttp(
            ada,
            network.startProxy(
                call -> {
                  if (call.isCommit()) {
                    call.fetchResponse().body().close();
                  }
                  call.forwardRequest();
                }));

    TransactionResult result = client.callProcedure("book", DRILL);

    assertThat(result)
        .isEqualTo(new TransactionResult.Committed(result.id(), /* byEarlierCall= */ false, LARGE));
  }

  @Test
  void restartedAppFindsTheCallInItsOutbox() throws IOException {
    ClientOptions options = ClientOptions.DEFAULT.withStateDirectory(directory.resolve("app"));
    TransactionId id;
    try (QuorateClient client = QuorateClient.connect(ada, options)) {
      id = client.createTransactionId("drill");
      assertThat(client.callProcedure(id, "book", DRILL).isCommitted()).isTrue();
      assertRefused(client.callProcedure("book", DRILL), RefusalReason.DECLINED);
    }

    try (QuorateClient client = QuorateClient.connect(ada, options)) {
      assertThat(client.resolveUnfinishedTransactions())
          .containsExactly(new UnfinishedTransaction(id, "drill", Outcome.COMMITTED));
      assertThat(client.callProcedure(id, "book", DRILL))
          .isEqualTo(new TransactionResult.Committed(id, /* byEarlierCall= */ true, LARGE));
    }
  }

  @Test
  void functionThatHasReadMayNotCall() {
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                network.operator.runTransaction(
                    transaction -> {
                      transaction.get("ledger");
                      network.operator.callProcedure("book", DRILL);
                    }))
        .withMessageContaining("called a procedure");
  }
}
