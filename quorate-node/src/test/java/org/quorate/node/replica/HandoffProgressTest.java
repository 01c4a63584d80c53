package org.quorate.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.node.replica.HandoffProgress.State;

class HandoffProgressTest {
  private static final ByteString FIRST_KEY = ByteString.copyFromUtf8("first");
  private static final ByteString SECOND_KEY = ByteString.copyFromUtf8("second");

  enum Event {
    START_LOOKUP,
    START_STAGING,
    START_ELECTION,
    END_ATTEMPT
  }

  private HandoffProgress handoff = new HandoffProgress();

  /** Each cell has the next state and the number of nominated owners. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # state,    START_LOOKUP, START_STAGING, START_ELECTION, END_ATTEMPT
          IDLE,       LOOKING_UP 0, STAGING 1,     ELECTING 0,     IDLE 0
          LOOKING_UP, illegal,      STAGING 1,     illegal,        IDLE 0
          STAGING,    illegal,      STAGING 2,     ELECTING 1,     IDLE 0
          ELECTING,   illegal,      illegal,       illegal,        IDLE 0
          """)
  void followsStateTable(State state, ArgumentsAccessor row) {
    for (Event event : Event.values()) {
      String expected = row.getString(1 + List.of(Event.values()).indexOf(event));
      enterState(state);

      if (expected.equals("illegal")) {
        assertThatIllegalStateException()
            .isThrownBy(() -> applyEvent(event))
            .withMessageContaining("from state " + state);
      } else {
        applyEvent(event);
        long nominatedCount = Stream.of(FIRST_KEY, SECOND_KEY).filter(handoff::isNominated).count();
        assertThat(handoff.getState() + " " + nominatedCount)
            .as("after %s", event)
            .isEqualTo(expected);
      }
    }
  }

  private void enterState(State state) {
    handoff = new HandoffProgress();
    if (state != State.IDLE) {
      handoff.startLookup();
    }
    if (state == State.STAGING || state == State.ELECTING) {
      handoff.startStaging(List.of(FIRST_KEY));
    }
    if (state == State.ELECTING) {
      handoff.startElection();
    }
    assertThat(handoff.getState()).isEqualTo(state);
  }

  private void applyEvent(Event event) {
    switch (event) {
      case START_LOOKUP -> handoff.startLookup();
      case START_STAGING -> handoff.startStaging(List.of(SECOND_KEY));
      case START_ELECTION -> handoff.startElection();
      case END_ATTEMPT -> handoff.endAttempt();
    }
  }
}
