package org.quorate.procedure;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.protocol.procedure.Procedure;

/**
 * A procedure that has passed every check.
 *
 * @param rounds the reads, each in the first round in which its key is known
 */
record CompiledProcedure(
    String name,
    Map<String, Parameter> parameters,
    List<List<Read>> rounds,
    List<Requirement> requirements,
    List<WriteRule> writes,
    @Nullable Expression result)
    implements Procedure {
  enum Format {
    TEXT,
    INTEGER,
    JSON
  }

  enum Operation {
    PUT,
    DELETE,
    ADD,
    APPEND
  }

  record Read(String field, String name, Expression key, Format format) {}

  record Requirement(String name, Expression condition) {}

  /** One element of {@code writes}. Its {@code operand} is the value or the delta. */
  record WriteRule(
      String field,
      Operation operation,
      Expression key,
      @Nullable Expression condition,
      @Nullable Expression operand,
      @Nullable Expression min,
      @Nullable Expression max) {
    List<Expression> listOperands() {
      return Stream.of(operand, min, max).filter(Objects::nonNull).toList();
    }
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Execution startExecution(
      Map<String, String> arguments, Principal caller, TransactionId id, long nowMillis) {
    return new ProcedureExecution(this, arguments, caller, id, nowMillis);
  }
}
