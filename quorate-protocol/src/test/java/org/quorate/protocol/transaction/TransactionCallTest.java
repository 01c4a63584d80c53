package org.quorate.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.quorate.protocol.ScriptedOwners.createAbandon;
import static org.quorate.protocol.transaction.ScriptedCall.KEY;

import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Principal;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.StateTable;
import org.quorate.protocol.wire.DelegationReply;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.ReadReply;
import org.quorate.protocol.wire.Record;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.ValueOfferReply;
import org.quorate.protocol.wire.Vote;

class TransactionCallTest {
  /**
   * The next state, and the callbacks of the body and the caller. Another call shares the ID, so a
   * refusal needs an aborted receipt. Only NEW, DELEGATING, BACKING_OFF, VALIDATING and FINISHED
   * have no open attempt.
   */
  private static final String TABLE =
      """
      NEW                  | START                  | EXECUTING execute
      NEW                  | START_DISCONNECTED     | FINISHED Unknown
      NEW                  | *                      | NEW

      EXECUTING READING UPLOADING DELEGATING   | START START_DISCONNECTED | illegal
      COMMITTING BACKING_OFF ABORTING FINISHED | START START_DISCONNECTED | illegal

      VALIDATING                               | START START_DISCONNECTED | illegal
      VALIDATING           | READ                   | VALIDATING onDiscarded
      UPLOADING            | READ                   | UPLOADING onDiscarded
      DELEGATING           | READ                   | DELEGATING onDiscarded
      COMMITTING           | READ                   | COMMITTING onDiscarded
      BACKING_OFF          | READ                   | BACKING_OFF onDiscarded
      ABORTING             | READ                   | ABORTING onDiscarded
      FINISHED             | READ                   | FINISHED onDiscarded

      EXECUTING            | READ                   | READING
      EXECUTING READING    | COMMIT                 | COMMITTING
      EXECUTING            | CANCEL RETRY_DEADLINE  | ABORTING
      EXECUTING UPLOADING  | RECEIPT_COMMITTED      | FINISHED Committed
      EXECUTING UPLOADING  | RECEIPT_ABORTED        | FINISHED Refused(ABORTED)
      EXECUTING UPLOADING  | ID_EXPIRED             | FINISHED Expired
      EXECUTING UPLOADING  | TIMEOUT                | FINISHED Unknown
      EXECUTING            | *                      | EXECUTING

      READING              | GRANTED                | EXECUTING onRecords
      READING              | CONFLICT               | BACKING_OFF
      READING              | CANCEL RETRY_DEADLINE  | ABORTING onDiscarded
      READING              | EXPIRED_VOTES          | ABORTING onDiscarded
      READING              | RECEIPT_COMMITTED      | FINISHED onDiscarded Committed
      READING              | RECEIPT_ABORTED        | FINISHED onDiscarded Refused(ABORTED)
      READING              | ID_EXPIRED             | FINISHED onDiscarded Expired
      READING              | TIMEOUT                | FINISHED onDiscarded Unknown
      READING              | *                      | READING

      UPLOADING            | VALUES_STORED          | COMMITTING
      UPLOADING            | RETRY_DEADLINE         | ABORTING
      UPLOADING            | *                      | UPLOADING

      DELEGATING           | DELEGATE_COMMITTED     | FINISHED Committed
      DELEGATING           | DELEGATE_FOUND_STALE   | EXECUTING execute
      DELEGATING BACKING_OFF COMMITTING | RETRY_DEADLINE | ABORTING
      DELEGATING BACKING_OFF COMMITTING | TIMEOUT        | FINISHED Unknown
      DELEGATING           | *                      | DELEGATING

      BACKING_OFF          | BACKOFF_ENDED          | COMMITTING
      BACKING_OFF          | *                      | BACKING_OFF

      COMMITTING           | CONFLICT               | BACKING_OFF
      COMMITTING           | EXPIRED_VOTES          | ABORTING
      COMMITTING           | GRANTED                | FINISHED Committed
      COMMITTING ABORTING  | RECEIPT_COMMITTED      | FINISHED Committed
      COMMITTING ABORTING  | RECEIPT_ABORTED        | FINISHED Refused(ABORTED)
      COMMITTING ABORTING  | ID_EXPIRED             | FINISHED Expired
      COMMITTING           | *                      | COMMITTING

      VALIDATING           | GRANTED                | FINISHED Refused(ABORTED)
      VALIDATING           | RETRY_DEADLINE         | ABORTING
      VALIDATING           | LATER_WRITE            | EXECUTING execute
      VALIDATING           | TIMEOUT                | FINISHED Unknown
      VALIDATING           | *                      | VALIDATING

      ABORTING             | GRANTED                | FINISHED Refused(ABORTED)
      ABORTING             | TIMEOUT                | FINISHED Unknown
      ABORTING             | *                      | ABORTING

      FINISHED             | *                      | FINISHED
      """;

  enum Event {
    START,
    START_DISCONNECTED,
    READ,
    COMMIT,
    CANCEL,
    GRANTED,
    CONFLICT,
    DENIED,
    EXPIRED_VOTES,
    RECOVERED,
    RECEIPT_COMMITTED,
    RECEIPT_ABORTED,
    ID_EXPIRED,
    VALUES_STORED,
    DELEGATE_COMMITTED,
    DELEGATE_FOUND_STALE,
    LATER_WRITE,
    BACKOFF_ENDED,
    RETRY_DEADLINE,
    TIMEOUT
  }

  static List<Arguments> listCases() {
    return StateTable.parseTable(CallState.class, Event.class, TABLE);
  }

  @ParameterizedTest(name = "{1} in {0}: {2}")
  @MethodSource("listCases")
  void followsStateTable(CallState state, Event event, String expected) {
    ScriptedCall script = createCall(state);

    if (expected.equals("illegal")) {
      assertThatThrownBy(() -> applyEvent(script, event))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining(state.name());
    } else {
      applyEvent(script, event);
      assertThat((script.call.getState() + " " + String.join(" ", script.callbacks)).strip())
          .isEqualTo(expected);
    }
  }

  @Test
  void refusesOnlyUseOfIdWithoutAbortedReceipt() {
    ScriptedCall script = new ScriptedCall(Principal.ADMINISTRATOR);

    List.of(Event.START, Event.COMMIT, Event.RETRY_DEADLINE)
        .forEach(event -> applyEvent(script, event));

    assertThat(script.callbacks).containsExactly("execute", "Refused(UNAVAILABLE)");
  }

  @Test
  void optimisticRerunMayOmitDeclaredWrite() {
    ScriptedCall script = new ScriptedCall(Principal.ADMINISTRATOR);
    ScriptedOwners owners = script.owners;
    for (int index = 0; index < 20; index++) {
      owners.getContext().requester().getRoundTrip().addSample(1_000);
    }
    List.of(Event.START, Event.READ, Event.GRANTED).forEach(event -> applyEvent(script, event));
    // The broken guard needs a snapshot of the expected version, which finds the read stale.
    script
        .getExecution()
        .commit(TransactionRequest.newBuilder().add(KEY, -1, 0, 10).expect("other", 1).build());
    owners.sendRecords(Record.newBuilder().setVersion(1).setTimestamp(1).build());
    owners.sendRecords(Record.newBuilder().setVersion(1).setTimestamp(1).build());

    script.getExecution().declareWrites(List.of("unwritten"));
    List.of(Event.READ, Event.GRANTED, Event.COMMIT, Event.GRANTED)
        .forEach(event -> applyEvent(script, event));

    assertThat(script.callbacks)
        .containsExactly("execute", "onRecords", "execute", "onRecords", "Committed");
  }

  private static ScriptedCall createCall(CallState state) {
    ScriptedCall script =
        new ScriptedCall(
            state == CallState.DELEGATING ? ScriptedCall.MEMBER : Principal.ADMINISTRATOR);
    script.call.markShared();
    List<Event> events =
        switch (state) {
          case NEW -> List.of();
          case EXECUTING, UPLOADING -> List.of(Event.START, Event.READ, Event.GRANTED);
          case READING, VALIDATING, DELEGATING -> List.of(Event.START, Event.READ);

          case COMMITTING -> List.of(Event.START, Event.COMMIT);
          case BACKING_OFF -> List.of(Event.START, Event.COMMIT, Event.CONFLICT);
          case ABORTING -> List.of(Event.START, Event.CANCEL);
          case FINISHED -> List.of(Event.START, Event.READ, Event.ID_EXPIRED);
        };
    events.forEach(event -> applyEvent(script, event));
    if (state == CallState.DELEGATING) {
      script.sendDelegatedRecord();
      applyEvent(script, Event.COMMIT);
    }
    if (state == CallState.VALIDATING) {
      Vote.Builder grant =
          Vote.newBuilder()
              .setKind(Vote.Kind.GRANTED)
              .setRecord(Record.newBuilder().setVersion(1).setTimestamp(1));
      script.owners.sendVotes(grant);
      script.owners.sendVotes(grant);
      script.readNextKey();
      script.owners.sendVotes(grant);
      script.getExecution().cancel();
    }
    if (state == CallState.UPLOADING) {
      script
          .getExecution()
          .commit(TransactionRequest.newBuilder().put(KEY, new byte[20_000]).build());
    }
    assertThat(script.call.getState()).isEqualTo(state);
    script.callbacks.clear();
    return script;
  }

  private static void applyEvent(ScriptedCall script, Event event) {
    ScriptedOwners owners = script.owners;
    if (script.call.getState() == CallState.NEW
        && EnumSet.of(Event.READ, Event.COMMIT, Event.CANCEL).contains(event)) {
      return; // No body runs yet.
    }
    switch (event) {
      case START, START_DISCONNECTED -> script.call.start(/* isConnected= */ event == Event.START);
      case READ -> script.readNextKey();
      case COMMIT -> script.commitAppend();
      case CANCEL -> script.getExecution().cancel();
      case GRANTED -> {
        owners.sendRecords(Record.getDefaultInstance());
        // The receipt's round precedes that of the records.
        owners.sendVotes(Vote.Kind.GRANTED);
        owners.sendVotes(Vote.Kind.GRANTED);
        owners.sendRegisterReplies(RegisterReply.Kind.ACCEPTED);
      }
      case CONFLICT -> owners.sendVotes(Vote.Kind.LATE);
      case DENIED -> owners.sendVotes(Vote.Kind.DENIED);
      case EXPIRED_VOTES -> owners.sendVotes(Vote.Kind.EXPIRED);
      case RECOVERED -> owners.sendOutcome(createAbandon());
      case RECEIPT_COMMITTED -> {
        owners.sendOutcome(createAbandon().setReceiptAborted(false));
        if (script.call.getState() == CallState.ABORTING) {
          owners.sendRecords(Record.newBuilder().setVersion(1).build());
        }
      }
      case RECEIPT_ABORTED -> owners.sendOutcome(createAbandon().setReceiptAborted(true));
      case ID_EXPIRED -> owners.sendOutcome(createAbandon().setExpired(true));
      case VALUES_STORED -> {
        if (script.call.getState() == CallState.UPLOADING) {
          owners.advanceTime(0);
        }
        script.sendOfferReplies(ValueOfferReply.Entry.newBuilder().setPieceMask(0b11));
      }
      case DELEGATE_COMMITTED ->
          script.sendDelegationReplies(
              DelegationReply.newBuilder().setState(DelegationReply.State.COMMITTED));
      case DELEGATE_FOUND_STALE -> script.sendStaleReadRefusal();
      case LATER_WRITE ->
          owners.answerRequests(
              Message.BodyCase.READ_REQUEST,
              request ->
                  ScriptedOwners.createReadReply(
                      request, ReadReply.Entry.newBuilder().setLatestTimestamp(Long.MAX_VALUE)));
      case BACKOFF_ENDED -> owners.advanceTime(0);
      case RETRY_DEADLINE -> owners.advanceTime(ScriptedCall.TIMEOUT_MILLIS - 1);
      case TIMEOUT -> owners.advanceTime(ScriptedCall.TIMEOUT_MILLIS);
    }
  }
}
