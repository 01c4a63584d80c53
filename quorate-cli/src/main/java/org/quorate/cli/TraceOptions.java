package org.quorate.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.testkit.simulation.network.Envelope;
import org.quorate.testkit.simulation.network.MessageFilters;
import picocli.CommandLine.Option;

/** Selects the messages that {@code quorate simulate} prints. */
final class TraceOptions {
  @Option(names = "--trace", description = "With --seed: print every fault, call and message.")
  private boolean trace;

  @Option(names = "--trace-events", description = "With --seed: print only faults and calls.")
  private boolean traceEvents;

  @Option(
      names = "--trace-key",
      paramLabel = "KEY",
      description = "Trace the messages that name this key. Repeatable; filters add up.")
  private List<String> traceKeys = new ArrayList<>();

  @Option(
      names = "--trace-transaction",
      paramLabel = "ID",
      description = "Trace the messages that name this transaction.")
  private List<String> traceTransactions = new ArrayList<>();

  @Option(
      names = "--trace-node",
      paramLabel = "NAME",
      description = "Trace the messages of a peer such as node-3 or client-0.")
  private List<String> traceNodes = new ArrayList<>();

  /** Returns the filter of the traced messages, or null if no option asks for a trace. */
  @Nullable Predicate<Envelope> createFilter() {
    List<Predicate<Envelope>> filters = new ArrayList<>();
    traceKeys.forEach(key -> filters.add(MessageFilters.matchKey(key)));
    traceTransactions.forEach(
        id -> filters.add(MessageFilters.matchTransaction(TransactionId.parse(id))));
    traceNodes.forEach(name -> filters.add(MessageFilters.matchHostName(name)));
    if (filters.isEmpty() && (trace || traceEvents)) {
      return envelope -> trace;
    }
    return filters.stream().reduce(Predicate::or).orElse(null);
  }
}
