package org.quorate.protocol.transaction.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.api.Principal;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Records;
import org.quorate.protocol.ScriptedOwners;
import org.quorate.protocol.StateTable;
import org.quorate.protocol.rpc.Admission;
import org.quorate.protocol.wire.Change;
import org.quorate.protocol.wire.LockRequest;
import org.quorate.protocol.wire.Message;
import org.quorate.protocol.wire.Receipt;
import org.quorate.protocol.wire.RegisterReply;
import org.quorate.protocol.wire.Vote;

class AttemptTest {
  private static final ByteString KEY = Keys.encodeKey("balance");
  private static final LockRequest.Entry READ_ENTRY =
      LockRequest.Entry.newBuilder().setKey(KEY).build();

  /** The next state, the kinds of messages that the attempt sends, and its callbacks. */
  private static final String TABLE =
      """
      NEW                                       | LOCK_RECEIPT | LOCKING_RECEIPT LOCK_REQUEST
      NEW LOCKING_RECEIPT                       | WAIT_FOR_KEY | QUEUED LOCK_REQUEST
      NEW LOCKING_RECEIPT QUEUED READING        | READ         | READING LOCK_REQUEST
      LOCKED                                    | READ         | LOCKED onRecords
      NEW LOCKING_RECEIPT QUEUED READING        | COMMIT       | WRITING LOCK_REQUEST
      LOCKED                                    | COMMIT | PROPOSED LOCK_REQUEST REGISTER_REQUEST

      LOCKING_RECEIPT QUEUED READING LOCKED | LOCK_RECEIPT                          | illegal
      QUEUED READING LOCKED                 | WAIT_FOR_KEY                          | illegal
      WRITING PROPOSED COMMITTING           | LOCK_RECEIPT WAIT_FOR_KEY READ COMMIT | illegal
      ABANDONING RECOVERING CLOSED          | LOCK_RECEIPT WAIT_FOR_KEY READ COMMIT | illegal
      PROPOSED COMMITTING ABANDONING RECOVERING CLOSED | RELEASE                    | illegal

      NEW | RELEASE | CLOSED
      NEW | ABANDON | CLOSED failed:UNAVAILABLE
      NEW | OUTCOME | CLOSED failed:RECOVERED
      LOCKING_RECEIPT QUEUED READING LOCKED WRITING | RELEASE | CLOSED OUTCOME_ANNOUNCEMENT
      LOCKING_RECEIPT QUEUED READING LOCKED WRITING | ABANDON | CLOSED OUTCOME_ANNOUNCEMENT failed:UNAVAILABLE
      LOCKING_RECEIPT QUEUED READING LOCKED WRITING | OUTCOME | CLOSED OUTCOME_ANNOUNCEMENT failed:RECOVERED
      ABANDONING                                    | OUTCOME | CLOSED OUTCOME_ANNOUNCEMENT failed:UNAVAILABLE
      PROPOSED COMMITTING RECOVERING                | OUTCOME | CLOSED OUTCOME_ANNOUNCEMENT failed:RECOVERED
      LOCKING_RECEIPT QUEUED READING WRITING        | REFUSED | CLOSED OUTCOME_ANNOUNCEMENT failed:CONFLICT
      LOCKED                                        | TIMEOUT | CLOSED OUTCOME_ANNOUNCEMENT failed:IDLE
      NEW LOCKING_RECEIPT QUEUED READING LOCKED WRITING | CLOSE | CLOSED
      PROPOSED COMMITTING ABANDONING RECOVERING         | CLOSE | CLOSED

      LOCKING_RECEIPT     | GRANTED RECEIPT_GRANTED  | LOCKING_RECEIPT onGranted
      QUEUED              | GRANTED                  | QUEUED onGranted
      READING             | GRANTED                  | LOCKED onRecords
      WRITING             | GRANTED                  | COMMITTING REGISTER_REQUEST
      PROPOSED            | GRANTED                  | COMMITTING
      WRITING             | RECEIPT_GRANTED          | PROPOSED REGISTER_REQUEST
      PROPOSED            | ABANDON REFUSED REJECTED | ABANDONING OUTCOME_REQUEST
      COMMITTING          | REJECTED                 | RECOVERING OUTCOME_REQUEST
      PROPOSED COMMITTING | ACCEPTED                 | CLOSED OUTCOME_ANNOUNCEMENT committed

      LOCKING_RECEIPT | TIMEOUT | LOCKING_RECEIPT LOCK_REQUEST
      QUEUED          | TIMEOUT | QUEUED LOCK_REQUEST
      READING         | TIMEOUT | READING LOCK_REQUEST
      WRITING         | TIMEOUT | WRITING LOCK_REQUEST
      PROPOSED        | TIMEOUT | PROPOSED LOCK_REQUEST REGISTER_REQUEST
      COMMITTING      | TIMEOUT | COMMITTING REGISTER_REQUEST
      ABANDONING      | TIMEOUT | ABANDONING OUTCOME_REQUEST
      RECOVERING      | TIMEOUT | RECOVERING OUTCOME_REQUEST

      NEW LOCKING_RECEIPT QUEUED READING LOCKED WRITING | * | ignored
      PROPOSED COMMITTING ABANDONING RECOVERING CLOSED  | * | ignored
      """;

  enum Event {
    LOCK_RECEIPT,
    WAIT_FOR_KEY,
    READ,
    COMMIT,
    RELEASE,
    ABANDON,
    CLOSE,
    RECEIPT_GRANTED,
    GRANTED,
    REFUSED,
    ACCEPTED,
    REJECTED,
    /** A decision owner reports ABANDON. */
    OUTCOME,
    /** No owner answers for longer than a function may hold its locks. */
    TIMEOUT
  }

  private final ScriptedOwners owners = new ScriptedOwners(Principal.ADMINISTRATOR);
  private final List<String> callbacks = new ArrayList<>();
  private final Attempt attempt =
      new Attempt(
          owners.getContext(),
          new AttemptPlan(
              ByteString.copyFrom(owners.createIdOutsideShard(KEY).toByteArray()),
              /* priority= */ 1,
              /* expiresAtMillis= */ Long.MAX_VALUE,
              /* recoveryDelayMillis= */ 400,
              /* abandonedAttemptNonce= */ 0,
              /* snapshotTimestamp= */ 0,
              Admission.createExempt(owners.getContext()),
              /* isUnprompted= */ false,
              /* memberTransactionId= */ ByteString.EMPTY,
              /* permitsStagedCommit= */ false),
          (outcome, failure) ->
              callbacks.add(
                  Records.isCommit(outcome.getDecision())
                      ? "committed"
                      : "failed:" + failure.kind()));

  static List<Arguments> listCases() {
    return StateTable.parseTable(AttemptState.class, Event.class, TABLE);
  }

  @ParameterizedTest(name = "{1} in {0}: {2}")
  @MethodSource("listCases")
  void followsStateTable(AttemptState state, Event event, String expected) {
    enterState(state);

    if (expected.equals("illegal")) {
      assertThatThrownBy(() -> applyEvent(event))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining(state.name());
    } else {
      applyEvent(event);
    }

    assertThat(describeResult())
        .isEqualTo(Set.of("illegal", "ignored").contains(expected) ? state.name() : expected);
  }

  private String describeResult() {
    List<String> words = new ArrayList<>(List.of(attempt.getState().name()));
    owners.takeRequests().stream()
        .filter(request -> !request.message().hasProgress())
        .map(request -> request.message().getBodyCase().name())
        .distinct()
        .sorted()
        .forEach(words::add);
    words.addAll(callbacks);
    return String.join(" ", words);
  }

  private void enterState(AttemptState state) {
    List<Event> events =
        switch (state) {
          case NEW -> List.of();
          case LOCKING_RECEIPT -> List.of(Event.LOCK_RECEIPT);
          case QUEUED -> List.of(Event.WAIT_FOR_KEY);
          case READING -> List.of(Event.READ);
          case LOCKED -> List.of(Event.READ, Event.GRANTED);
          case WRITING -> List.of(Event.COMMIT);
          case PROPOSED -> List.of(Event.COMMIT, Event.RECEIPT_GRANTED);
          case COMMITTING -> List.of(Event.COMMIT, Event.GRANTED);
          case ABANDONING -> List.of(Event.COMMIT, Event.RECEIPT_GRANTED, Event.ABANDON);
          case RECOVERING -> List.of(Event.COMMIT, Event.GRANTED, Event.REJECTED);
          case CLOSED -> List.of(Event.COMMIT, Event.RECEIPT_GRANTED, Event.CLOSE);
        };
    events.forEach(this::applyEvent);
    assertThat(attempt.getState()).isEqualTo(state);
    owners.takeRequests();
    callbacks.clear();
  }

  private void applyEvent(Event event) {
    Runnable onGranted = () -> callbacks.add("onGranted");
    switch (event) {
      case LOCK_RECEIPT -> attempt.lockReceiptBefore(Set.of(KEY), onGranted);
      case WAIT_FOR_KEY ->
          attempt.waitForKey(READ_ENTRY, /* waitsForPredecessors= */ true, onGranted);
      case READ ->
          attempt.readRecords(
              new ReadPlan(
                  Set.of(KEY),
                  Set.of(KEY),
                  Set.of(),
                  Map.of(),
                  Map.of(),
                  /* isForFunction= */ true,
                  /* holdMillis= */ 0),
              records -> callbacks.add("onRecords"));
      case COMMIT -> {
        Change deletion =
            Change.newBuilder().setReplace(Change.Replace.newBuilder().setDelete(true)).build();
        attempt.commit(Receipt.newBuilder(), Map.of(KEY, deletion), Map.of(), Map.of());
      }
      case RELEASE -> attempt.release(/* isDeclined= */ false);
      case ABANDON -> attempt.abandon(new AttemptFailure(AttemptFailure.Kind.UNAVAILABLE));
      case CLOSE -> attempt.close();
      case RECEIPT_GRANTED ->
          owners.answerRequests(
              Message.BodyCase.LOCK_REQUEST,
              request ->
                  Keys.isReceiptKey(request.message().getLockRequest().getEntries(0).getKey())
                      ? ScriptedOwners.createVotes(
                          request, Vote.newBuilder().setKind(Vote.Kind.GRANTED))
                      : null);
      case GRANTED -> owners.sendVotes(Vote.Kind.GRANTED);
      case REFUSED -> owners.sendVotes(Vote.Kind.LATE);
      case ACCEPTED -> owners.sendRegisterReplies(RegisterReply.Kind.ACCEPTED);
      case REJECTED -> owners.sendRegisterReplies(RegisterReply.Kind.REJECTED);
      case OUTCOME -> attempt.handleOutcome(ScriptedOwners.createAbandon().build());
      case TIMEOUT -> owners.advanceTime(5_000);
    }
  }
}
