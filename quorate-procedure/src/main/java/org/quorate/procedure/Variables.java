package org.quorate.procedure;

import com.google.common.base.Ascii;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.procedure.ExpressionCompiler.Expected;

/** The variables of one execution so far, and the cost of its expressions. */
final class Variables {
  /** The characters and elements of all values that one execution computes or uses. */
  private static final long MAX_COST = 4 << 20;

  private final Map<String, Object> valuesByName = new HashMap<>();
  private long cost;

  void setValue(String name, Object value) {
    valuesByName.put(name, value);
  }

  void removeValue(String name) {
    valuesByName.remove(name);
  }

  /** Returns whether {@code expression} is absent, or has all its variables. */
  boolean canEvaluate(@Nullable Expression expression) {
    return expression == null || valuesByName.keySet().containsAll(expression.variables());
  }

  boolean evaluateCondition(Expression expression) throws FailedCallException {
    return evaluateAs(expression, Boolean.class, Expected.BOOLEAN);
  }

  long evaluateInteger(Expression expression) throws FailedCallException {
    return evaluateAs(expression, Long.class, Expected.INTEGER);
  }

  String evaluateString(Expression expression) throws FailedCallException {
    return evaluateAs(expression, String.class, Expected.STRING);
  }

  Object evaluateValue(Expression expression) throws FailedCallException {
    try {
      return expression.program().trace(valuesByName, this::chargeValue);
    } catch (CelEvaluationException exception) {
      throw FailedCallException.createForField(
          expression.field(),
          cost > MAX_COST
              ? "the execution has used more than " + MAX_COST + " characters and elements"
              : Ascii.toLowerCase(exception.getErrorCode().name()).replace('_', ' '),
          String.valueOf(exception.getMessage()));
    }
  }

  static FailedCallException createTypeError(Expression expression, Expected expected) {
    return FailedCallException.createForField(
        expression.field(), "it must yield " + expected.getDescription());
  }

  private <T> T evaluateAs(Expression expression, Class<T> type, Expected expected)
      throws FailedCallException {
    Object value = evaluateValue(expression);
    if (!type.isInstance(value)) {
      throw createTypeError(expression, expected);
    }
    return type.cast(value);
  }

  /** It also throws for each enclosing node, so that "|| true" cannot absorb the exception. */
  private void chargeValue(CelExpr node, Object value) {
    if (value instanceof String text) {
      cost += text.length();
    } else if (value instanceof CelByteString bytes) {
      cost += bytes.size();
    } else if (value instanceof Collection<?> elements) {
      cost += elements.size();
    } else if (value instanceof Map<?, ?> fields) {
      cost += fields.size();
    }
    if (cost > MAX_COST) {
      throw new IllegalStateException("cost " + cost + " exceeds " + MAX_COST);
    }
  }
}
