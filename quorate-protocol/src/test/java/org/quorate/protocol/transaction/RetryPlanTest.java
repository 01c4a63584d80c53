package org.quorate.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.Keys;
import org.quorate.protocol.transaction.commit.AttemptFailure;
import org.quorate.protocol.transaction.commit.AttemptFailure.Kind;

/** The retry rules of a call. The column of earlier events lists those of {@link #recordEvent}. */
class RetryPlanTest {
  private static final long SLOW_ROUND_TRIP_MILLIS = 200;
  private static final ByteString KEY = Keys.encodeKey("balance");
  private static final ByteString OTHER_KEY = Keys.encodeKey("limit");
  private static final TransactionId ID =
      new TransactionId(new UUID(0x0190_0000_0000_7000L, Long.MIN_VALUE));

  private final RetryPlan plan = new RetryPlan(() -> SLOW_ROUND_TRIP_MILLIS);

  /** How far the call is when an attempt fails on {@link #KEY}. */
  private enum Stage {
    READING(CallState.READING, Set.of(), false),
    BLIND_COMMIT(CallState.COMMITTING, Set.of(), true),
    COMMIT_AFTER_READ(CallState.COMMITTING, Set.of(KEY), true),
    COMMIT_AFTER_OTHER(CallState.COMMITTING, Set.of(OTHER_KEY), true),
    VALIDATING(CallState.VALIDATING, Set.of(KEY), true),
    ABORTING(CallState.ABORTING, Set.of(), false);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final RetryPlan.Progress progress;

    Stage(CallState state, Set<ByteString> readKeys, boolean hasRequest) {
      progress = new RetryPlan.Progress(state, readKeys, hasRequest);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Earlier events | Stage              | Failure        | Action                | Read mode  | Queues as | Locks key
          ''               | BLIND_COMMIT       | CONFLICT       | RETRY_AFTER_BACKOFF   | LOCKING    |           | false
          ''               | BLIND_COMMIT       | RECOVERED      | RETRY_STEP            | LOCKING    |           | false
          ''               | BLIND_COMMIT       | DENIED         | RETRY_IN_QUEUE        | LOCKING    | DENIED    | false
          DENIED           | BLIND_COMMIT       | BLOCKED        | RETRY_IN_QUEUE        | LOCKING    | BLOCKED   | false
          DENIED           | BLIND_COMMIT       | CONFLICT       | RETRY_AFTER_BACKOFF   | LOCKING    | DENIED    | false
          ''               | BLIND_COMMIT       | SILENT         | RETRY_AFTER_QUORUM    | LOCKING    |           | false
          SILENT           | BLIND_COMMIT       | SILENT         | RETRY_IN_QUEUE        | LOCKING    | BLOCKED   | false
          ''               | BLIND_COMMIT       | QUEUE_TOO_LONG | REFUSE_CONTENDED      | LOCKING    |           | false
          ''               | BLIND_COMMIT       | UNAVAILABLE    | REFUSE_UNGRANTED      | LOCKING    |           | false
          ''               | BLIND_COMMIT       | SHED           | RETRY_AFTER_ADMISSION | LOCKING    |           | false
          ''               | BLIND_COMMIT       | OVERLOADED     | RETRY_AFTER_OVERLOAD  | LOCKING    |           | false
          ''               | BLIND_COMMIT       | IDLE           | AWAIT_REQUEST         | LOCKING    |           | false
          ''               | BLIND_COMMIT       | CHECK_FAILED   | RETRY_AFTER_SNAPSHOT  | LOCKING    |           | false
          ''               | COMMIT_AFTER_READ  | CHECK_FAILED   | RETRY_AFTER_SNAPSHOT  | LOCKING    |           | true
          ''               | COMMIT_AFTER_OTHER | NEEDS_SNAPSHOT | RETRY_AFTER_SNAPSHOT  | LOCKING    |           | true
          ''               | READING            | NEEDS_SNAPSHOT | RETRY_STEP            | SNAPSHOT   |           | false
          slowLink         | COMMIT_AFTER_READ  | CHECK_FAILED   | RERUN_BODY            | LOCKING    |           | false
          slowLink         | COMMIT_AFTER_OTHER | CHECK_FAILED   | RETRY_AFTER_SNAPSHOT  | LOCKING    |           | true
          slowLink         | COMMIT_AFTER_READ  | CONFLICT       | RETRY_AFTER_BACKOFF   | LOCKING    |           | false
          slowLink         | COMMIT_AFTER_READ  | IDLE           | AWAIT_REQUEST         | OPTIMISTIC |           | false
          slowLink         | COMMIT_AFTER_READ  | SHED           | RETRY_AFTER_ADMISSION | OPTIMISTIC |           | false
          slowLink         | VALIDATING         | DENIED         | AWAIT_VALIDATION      | OPTIMISTIC |           | false
          deadline         | VALIDATING         | DENIED         | REFUSE_TIMED_OUT      | LOCKING    |           | false
          deadline         | BLIND_COMMIT       | SHED           | REFUSE_TIMED_OUT      | LOCKING    |           | false
          deadline         | ABORTING           | UNAVAILABLE    | RETRY_ABORT           | LOCKING    |           | false
          """)
  void followsFailureTable(
      String events,
      Stage stage,
      Kind kind,
      RetryAction expectedAction,
      ReadMode expectedMode,
      Kind expectedContention,
      boolean locksKey) {
    recordEvents(events);

    RetryAction action = plan.recordFailure(new AttemptFailure(kind, KEY), stage.progress);

    assertThat(action).isEqualTo(expectedAction);
    assertThat(plan.getReadMode()).isEqualTo(expectedMode);
    assertThat(plan.getContention())
        .isEqualTo(expectedContention == null ? null : new AttemptFailure(expectedContention, KEY));
    assertThat(plan.getFailedKeys().contains(KEY)).isEqualTo(locksKey);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Events                               | Read mode  | Locks key | Delegate locks it first
          slowLink                               | OPTIMISTIC | false     | false
          slowLinkInOverload                     | LOCKING    | false     | false
          slowLink request                       | OPTIMISTIC | false     | false
          slowLink missingLocks                  | LOCKING    | false     | false
          delegation                             | SNAPSHOT   | false     | false
          delegation request                     | LOCKING    | false     | false
          member                                 | DELEGATED  | false     | false
          member delegation request              | DELEGATED  | false     | false
          delegation staleRead                   | DELEGATED  | true      | false
          member largeRead                       | SNAPSHOT   | false     | false
          member largeRead staleRead             | SNAPSHOT   | true      | true
          member largeRead staleRead request     | LOCKING    | true      | false
          member largeLockableRead               | LOCKING    | false     | false
          partialLocks                           | LOCKING    | true      | false
          CHECK_FAILED passedCheck               | LOCKING    | false     | false
          CHECK_FAILED CHECK_FAILED passedCheck  | LOCKING    | true      | false
          """)
  void followsReadModeTable(
      String events, ReadMode expectedMode, boolean locksKey, boolean isStaleKey) {
    recordEvents(events);

    assertThat(plan.getReadMode()).isEqualTo(expectedMode);
    assertThat(plan.getFailedKeys().contains(KEY)).isEqualTo(locksKey);
    assertThat(plan.keepsLocksDuringSnapshot()).isEqualTo(locksKey);
    assertThat(plan.selectStaleKeys(Set.of(KEY, OTHER_KEY)))
        .isEqualTo(isStaleKey ? Set.of(KEY) : Set.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Events                                | Longest backoff | Recovery delay
          ''                                      | 0               | 400
          backoff                                 | 100             | 400
          staleRead failedValidation              | 200             | 400
          backoff backoff backoff backoff backoff | 400             | 400
          RECOVERED                               | 0               | 800
          RECOVERED RECOVERED RECOVERED RECOVERED | 0               | 6000
          IDLE IDLE IDLE                          | 0               | 1600
          """)
  void followsDelayTable(String events, long expectedBackoffMillis, int expectedRecoveryMillis) {
    recordEvents(events);

    assertThat(plan.recordBackoff()).isEqualTo(expectedBackoffMillis);
    assertThat(plan.getRecoveryDelayMillis()).isEqualTo(expectedRecoveryMillis);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Events               | Reason      | Key     | Detail
          ''                     | UNAVAILABLE |         | timeout before
          BLOCKED                | UNAVAILABLE |         | timeout before
          BLOCKED blockedAttempt | CONFLICT    |         | after 1 contended
          backoff staleRead      | CONFLICT    |         | after 2 contended
          backoff DENIED         | CONFLICT    | balance | ''
          """)
  void namesCauseOfTimeout(String events, String reason, String key, String detail) {
    recordEvents(events);

    TransactionResult.Refused refusal = (TransactionResult.Refused) plan.createTimeoutRefusal(ID);

    assertThat(refusal.reason()).hasToString(reason);
    assertThat(refusal.key()).isEqualTo(key);
    assertThat(refusal.detail()).contains(detail);
  }

  @Test
  void refusesReadThatFindsReceiptOfMember() {
    ByteString receiptKey = Keys.getReceiptKey(ByteString.copyFrom(ID.toByteArray()));

    assertThat(
            plan.recordFailure(
                new AttemptFailure(Kind.CHECK_FAILED, receiptKey), Stage.READING.progress))
        .isEqualTo(RetryAction.REFUSE_MEMBER_RECEIPT);
  }

  @Test
  void keepsLocksOnlyDuringValidationThatFollowsFailedOne() {
    assertThat(plan.keepsLocksDuringValidation(CallState.EXECUTING)).isFalse();

    plan.recordFailedValidation();

    assertThat(plan.keepsLocksDuringValidation(CallState.EXECUTING)).isTrue();
    assertThat(plan.keepsLocksDuringValidation(CallState.READING)).isFalse();
  }

  @Test
  void keepsRenewalIntervalAfterShedAttemptAndWhileCallEnds() {
    assertThat(Arrays.stream(RetryAction.values()).filter(action -> !action.restartsIdRenewal()))
        .containsExactlyInAnyOrder(
            RetryAction.RETRY_AFTER_ADMISSION,
            RetryAction.AWAIT_VALIDATION,
            RetryAction.RETRY_ABORT,
            RetryAction.REFUSE_TIMED_OUT);
  }

  @Test
  void rejectsExpiredId() {
    assertThatThrownBy(() -> recordEvent("EXPIRED")).isInstanceOf(IllegalArgumentException.class);
  }

  private void recordEvents(String events) {
    Splitter.on(' ').omitEmptyStrings().split(events).forEach(this::recordEvent);
  }

  /** The name of a {@link Kind} stands for such a failure of a commit that has read the key. */
  private void recordEvent(String event) {
    switch (event) {
      case "slowLink", "slowLinkInOverload" ->
          plan.selectReadMode(
              Principal.ADMINISTRATOR,
              /* meanRoundTripMillis= */ 801,
              event.equals("slowLinkInOverload"));
      case "member" ->
          plan.selectReadMode(
              ScriptedCall.MEMBER, /* meanRoundTripMillis= */ 800, /* hasRecentOverload= */ false);
      case "request" -> plan.recordRequest();
      case "missingLocks" -> plan.recordMissingLocks();
      case "partialLocks" -> plan.recordPartialLocks(Set.of(KEY));
      case "delegation" -> plan.recordDelegation();
      case "largeRead" -> plan.recordLargeRead(/* canLock= */ false);
      case "largeLockableRead" -> plan.recordLargeRead(/* canLock= */ true);
      case "staleRead" -> plan.recordStaleRead(KEY);
      case "passedCheck" -> plan.recordPassedCheck();
      case "failedValidation" -> plan.recordFailedValidation();
      case "backoff" -> plan.recordBackoff();
      case "blockedAttempt" -> plan.recordBlockedAttempt();
      case "deadline" -> plan.recordDeadline();
      default ->
          plan.recordFailure(
              new AttemptFailure(Kind.valueOf(event), KEY), Stage.COMMIT_AFTER_READ.progress);
    }
  }
}
