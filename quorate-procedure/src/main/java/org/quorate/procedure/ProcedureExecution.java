package org.quorate.procedure;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.cel.common.values.NullValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.api.HashedKeys;
import org.quorate.api.Limits;
import org.quorate.api.Principal;
import org.quorate.api.ProcedureCall;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;
import org.quorate.api.Write;
import org.quorate.procedure.CompiledProcedure.Read;
import org.quorate.procedure.CompiledProcedure.Requirement;
import org.quorate.procedure.CompiledProcedure.WriteRule;
import org.quorate.procedure.ExpressionCompiler.Expected;
import org.quorate.protocol.procedure.Procedure;
import org.quorate.protocol.procedure.ProcedureStep;
import org.quorate.protocol.transaction.AbortedReceipts;
import org.quorate.protocol.transaction.WritePreview;

/**
 * One evaluation of a procedure. Each requirement is checked as soon as it has its variables, so
 * that it also guards the keys of later rounds.
 */
final class ProcedureExecution implements Procedure.Execution {
  private final CompiledProcedure procedure;
  private final Map<String, String> arguments;
  private final boolean isForMember;
  private final TransactionId id;
  private final Variables variables = new Variables();
  private final List<Requirement> uncheckedRequirements;

  /** Every key so far, with the field that has named it last. */
  private final Map<String, String> fieldsByKey = new LinkedHashMap<>();

  /** The reads of all started rounds. */
  private final Map<Read, String> keysByRead = new LinkedHashMap<>();

  /** Each step decodes them anew, because a delegate's quotas count only their bytes. */
  private final Map<String, VersionedValue> recordsByKey = new HashMap<>();

  private int startedRoundCount;

  ProcedureExecution(
      CompiledProcedure procedure,
      Map<String, String> arguments,
      Principal caller,
      TransactionId id,
      long nowMillis) {
    this.procedure = procedure;
    this.arguments = arguments;
    this.isForMember = caller.isMember();
    this.id = id;
    uncheckedRequirements = new ArrayList<>(procedure.requirements());
    variables.setValue("subject", caller.subject());
    variables.setValue("id", id.toString());
    variables.setValue("now", nowMillis);
  }

  @Override
  public ProcedureStep evaluateStep(Map<String, VersionedValue> records) {
    try {
      if (startedRoundCount == 0) {
        bindArguments();
      }
      recordsByKey.putAll(records);
      bindRecords();
      String requirement = findFailedRequirement();
      if (requirement != null) {
        return new ProcedureStep.Decline(AbortedReceipts.createDecline(id, requirement));
      }
      return startedRoundCount < procedure.rounds().size() ? startRound() : createCommit();
    } catch (FailedCallException failure) {
      return new ProcedureStep.Decline(failure.createRefusal(id, isForMember));
    } finally {
      keysByRead.keySet().forEach(read -> variables.removeValue(read.name()));
    }
  }

  @Override
  public String describeKey(String key) {
    return fieldsByKey.getOrDefault(key, "writes");
  }

  private void bindArguments() throws FailedCallException {
    for (String name : arguments.keySet()) {
      if (!procedure.parameters().containsKey(name)) {
        throw FailedCallException.createForArgument(
            name, "is unknown; the parameters are " + procedure.parameters().keySet());
      }
    }
    for (Map.Entry<String, Parameter> parameter : procedure.parameters().entrySet()) {
      String name = parameter.getKey();
      String text = arguments.get(name);
      if (text == null) {
        throw FailedCallException.createForArgument(name, "is missing");
      }
      try {
        variables.setValue(name, parameter.getValue().converter().apply(text));
      } catch (IllegalArgumentException exception) {
        throw FailedCallException.createForArgument(name, String.valueOf(exception.getMessage()));
      }
    }
  }

  private void bindRecords() throws FailedCallException {
    JsonValues json = new JsonValues();
    for (Map.Entry<Read, String> entry : keysByRead.entrySet()) {
      Read read = entry.getKey();
      byte[] bytes = requireNonNull(recordsByKey.get(entry.getValue())).getBytes();
      try {
        variables.setValue(
            read.name(), bytes == null ? NullValue.NULL_VALUE : decodeRecord(read, bytes, json));
      } catch (IllegalArgumentException exception) {
        throw FailedCallException.createForField(
            read.field(),
            "the record does not have the format that \"as\" names, or has too many values",
            String.valueOf(exception.getMessage()));
      }
    }
  }

  private static Object decodeRecord(Read read, byte[] bytes, JsonValues json) {
    return switch (read.format()) {
      case TEXT -> JsonValues.decodeText(bytes);
      case JSON -> json.parseValue(bytes);
      case INTEGER -> {
        Long number = Longs.tryParse(JsonValues.decodeText(bytes));
        if (number == null) {
          throw new IllegalArgumentException("expected a decimal 64-bit integer");
        }
        yield number;
      }
    };
  }

  private @Nullable String findFailedRequirement() throws FailedCallException {
    for (Iterator<Requirement> iterator = uncheckedRequirements.iterator(); iterator.hasNext(); ) {
      Requirement requirement = iterator.next();
      if (variables.canEvaluate(requirement.condition())) {
        if (!variables.evaluateCondition(requirement.condition())) {
          return requirement.name();
        }
        iterator.remove();
      }
    }
    return null;
  }

  private ProcedureStep startRound() throws FailedCallException {
    List<String> roundKeys = new ArrayList<>();
    for (Read read : procedure.rounds().get(startedRoundCount++)) {
      String key = evaluateKey(read.key(), read.field());
      roundKeys.add(key);
      keysByRead.put(read, key);
    }
    Set<String> declaredKeys = new LinkedHashSet<>();
    Map<String, Write> knownWrites = new LinkedHashMap<>();
    if (startedRoundCount == procedure.rounds().size()) {
      declareWrites(declaredKeys, knownWrites);
    }
    return new ProcedureStep.Read(roundKeys, List.copyOf(declaredKeys), knownWrites);
  }

  /** Adds the keys that are written unless a requirement fails, and the writes known for them. */
  private void declareWrites(Set<String> declaredKeys, Map<String, Write> knownWrites) {
    Set<String> incompleteKeys = new LinkedHashSet<>();
    for (WriteRule rule : procedure.writes()) {
      try {
        if (variables.canEvaluate(rule.key())
            && variables.canEvaluate(rule.condition())
            && isEnabled(rule)) {
          String key = evaluateKey(rule.key(), rule.field());
          declaredKeys.add(key);
          if (Iterables.all(rule.listOperands(), variables::canEvaluate)) {
            addWrite(knownWrites, key, rule);
          } else {
            incompleteKeys.add(key);
          }
        }
      } catch (FailedCallException unused) {
        // A requirement of the last round may refuse the call before this write counts.
        break;
      }
    }
    knownWrites.keySet().removeAll(incompleteKeys);
  }

  private ProcedureStep createCommit() throws FailedCallException {
    Map<String, Write> writes = new LinkedHashMap<>();
    for (WriteRule rule : procedure.writes()) {
      if (isEnabled(rule)) {
        addWrite(writes, evaluateKey(rule.key(), rule.field()), rule);
      }
    }
    Object result = procedure.result() == null ? null : evaluateResult(procedure.result());
    TransactionRequest.Builder request = TransactionRequest.newBuilder();
    String field = "writes";
    try {
      for (Map.Entry<String, Write> write : writes.entrySet()) {
        field = describeKey(write.getKey());
        request.write(write.getKey(), write.getValue());
      }
      field = "writes";
      return new ProcedureStep.Commit(request.build(), result);
    } catch (IllegalArgumentException exception) {
      throw FailedCallException.createForField(
          field,
          "a value is too large, or min exceeds max",
          String.valueOf(exception.getMessage()));
    }
  }

  private boolean isEnabled(WriteRule rule) throws FailedCallException {
    return rule.condition() == null || variables.evaluateCondition(rule.condition());
  }

  private String evaluateKey(Expression expression, String field) throws FailedCallException {
    String key = variables.evaluateString(expression);
    try {
      checkArgument(!HashedKeys.isHashedKey(key), "the key is hashed");
      checkArgument(!key.startsWith(ProcedureCall.KEY_PREFIX), "the key is that of a procedure");
      Limits.checkKey(key);
      Limits.checkRecordCount(fieldsByKey.size() + (fieldsByKey.containsKey(key) ? 0 : 1));
    } catch (IllegalArgumentException exception) {
      throw FailedCallException.createForField(
          expression.field(), String.valueOf(exception.getMessage()));
    }
    fieldsByKey.put(key, field);
    return key;
  }

  private void addWrite(Map<String, Write> writes, String key, WriteRule rule)
      throws FailedCallException {
    Write write = createWrite(rule);
    Write previous = writes.get(key);
    Write combined =
        previous == null
            ? write
            : WritePreview.combineUpdates(previous, write, /* mayAddBound= */ false);
    if (combined == null) {
      throw FailedCallException.createForField(
          rule.field(), "it does not combine with an earlier write of the same key");
    }
    writes.put(key, combined);
  }

  private Write createWrite(WriteRule rule) throws FailedCallException {
    return switch (rule.operation()) {
      case PUT -> new Write.Put(evaluateBytes(requireNonNull(rule.operand())), 0);
      case DELETE -> new Write.Delete(0);
      case APPEND -> new Write.Append(evaluateBytes(requireNonNull(rule.operand())));
      case ADD -> {
        long delta = variables.evaluateInteger(requireNonNull(rule.operand()));
        long defaultMin = delta < 0 ? 0 : Long.MIN_VALUE;
        yield new Write.Add(
            delta,
            rule.min() == null ? defaultMin : variables.evaluateInteger(rule.min()),
            rule.max() == null ? Long.MAX_VALUE : variables.evaluateInteger(rule.max()));
      }
    };
  }

  /** A string is stored as it is, and any other value as JSON. */
  private byte[] evaluateBytes(Expression expression) throws FailedCallException {
    Object value = variables.evaluateValue(expression);
    if (value instanceof NullValue) {
      throw Variables.createTypeError(expression, Expected.VALUE);
    }
    try {
      return Limits.encodeText(value instanceof String text ? text : JsonValues.formatValue(value));
    } catch (IllegalArgumentException exception) {
      throw FailedCallException.createForField(
          expression.field(), String.valueOf(exception.getMessage()));
    }
  }

  private @Nullable Object evaluateResult(Expression expression) throws FailedCallException {
    Object value = variables.evaluateValue(expression);
    if (value instanceof String text && Utf8.encodedLength(text) > ProcedureCall.MAX_RESULT_BYTES) {
      throw FailedCallException.createForField(
          expression.field(), "it has more than " + ProcedureCall.MAX_RESULT_BYTES + " bytes");
    } else if (value instanceof String || value instanceof Long || value instanceof Boolean) {
      return value;
    } else if (value instanceof NullValue) {
      return null;
    }
    throw Variables.createTypeError(expression, Expected.RESULT);
  }
}
