package org.quorate.gateway;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.quorate.gateway.http.HttpError;

class MemoryBudgetTest {
  @Test
  void refusesReservationUntilBytesAreReleased() {
    MemoryBudget budget = new MemoryBudget(/* heapDivisor= */ 16, "watches");
    try (MemoryBudget.Reservation second = budget.createReservation()) {
      try (MemoryBudget.Reservation first = budget.createReservation()) {
        first.setSize(Long.MAX_VALUE, Duration.ZERO);

        assertThatThrownBy(() -> second.setSize(1, Duration.ZERO))
            .isInstanceOf(HttpError.class)
            .hasMessageContaining("the values of open watches have reached the limit");
      }

      assertThatCode(() -> second.setSize(Long.MAX_VALUE, Duration.ZERO))
          .doesNotThrowAnyException();
    }
  }
}
