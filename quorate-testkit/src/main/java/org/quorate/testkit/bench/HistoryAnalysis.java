package org.quorate.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.check.HistoryChecker;

/** Holds the complete history of a run in memory, for the checker and the time table. */
public final class HistoryAnalysis implements Consumer<Operation> {
  private final HistoryChecker checker;
  private final List<Operation.Booking> bookings = new ArrayList<>();

  /** Creates an analysis of histories whose clocks differ by at most {@code clockTolerance}. */
  public HistoryAnalysis(Duration clockTolerance) {
    checker = new HistoryChecker(clockTolerance);
  }

  /** Thread-safe. */
  @Override
  public void accept(Operation operation) {
    if (operation instanceof Operation.Booking booking) {
      synchronized (bookings) {
        bookings.add(booking);
      }
    } else {
      checker.accept(operation);
    }
  }

  /** Checks the history, once it has ended, and returns the report of {@code result}. */
  public JsonNode createReport(ShareResult result, List<MachineFault> faults) {
    faults.forEach(fault -> checker.accept(fault.computeOutage(result.logs())));
    return Report.createReport(result, checker.checkHistory(), faults, bookings);
  }
}
