package org.quorate.procedure;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.cel.common.types.CelType;
import dev.cel.common.types.NullableType;
import dev.cel.common.types.SimpleType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.api.Limits;
import org.quorate.api.ProcedureCall;
import org.quorate.procedure.CompiledProcedure.Format;
import org.quorate.procedure.CompiledProcedure.Operation;
import org.quorate.procedure.CompiledProcedure.Read;
import org.quorate.procedure.CompiledProcedure.Requirement;
import org.quorate.procedure.CompiledProcedure.WriteRule;
import org.quorate.procedure.ExpressionCompiler.Expected;

/** Checks and compiles the JSON form of one procedure, which docs/procedures.md describes. */
final class ProcedureParser {
  private static final int MAX_ROUND_COUNT = 3;
  private static final int MAX_REQUIREMENT_COUNT = 64;

  private final ExpressionCompiler expressions = new ExpressionCompiler();

  private ProcedureParser() {}

  /**
   * Returns the procedure in {@code source}.
   *
   * @throws IllegalArgumentException if it is invalid; the message names the field
   */
  static CompiledProcedure parseProcedure(byte[] source) {
    return new ProcedureParser().parseRoot(new JsonField("", new JsonValues().parseValue(source)));
  }

  private CompiledProcedure parseRoot(JsonField root) {
    root.checkFields("name", "parameters", "reads", "require", "writes", "result");
    return new CompiledProcedure(
        parseName(root.getField("name"), "procedure"),
        parseParameters(root.getField("parameters")),
        parseReads(root.getField("reads")),
        root.getField("require").listElements(MAX_REQUIREMENT_COUNT).stream()
            .map(this::parseRequirement)
            .toList(),
        root.getField("writes").listElements(Limits.MAX_RECORD_COUNT).stream()
            .map(this::parseWrite)
            .toList(),
        expressions.compileOptionalField(root.getField("result"), Expected.RESULT));
  }

  private static String parseName(JsonField field, String noun) {
    String name = field.getString();
    try {
      return ProcedureCall.checkName(noun, name);
    } catch (IllegalArgumentException exception) {
      throw field.createError(String.valueOf(exception.getMessage()));
    }
  }

  private Map<String, Parameter> parseParameters(JsonField object) {
    Map<String, JsonField> fields = object.listFields();
    object.checkValue(
        fields.size() <= ProcedureCall.MAX_ARGUMENT_COUNT,
        fields.size() + " parameters; the limit is " + ProcedureCall.MAX_ARGUMENT_COUNT);
    Map<String, Parameter> parameters = new LinkedHashMap<>();
    fields.forEach(
        (name, field) -> {
          Parameter parameter = Parameter.parseParameter(field);
          expressions.addVariable(field, name, parameter.type());
          parameters.put(name, parameter);
        });
    return ImmutableMap.copyOf(parameters);
  }

  private List<List<Read>> parseReads(JsonField array) {
    List<List<Read>> rounds = new ArrayList<>();
    Map<String, Integer> roundNumbersByName = new HashMap<>();
    for (JsonField field : array.listElements(Limits.MAX_RECORD_COUNT)) {
      field.checkFields("name", "key", "as");
      Expression key = expressions.compileField(field.getField("key"), Expected.STRING);
      Format format = parseFormat(field.getField("as"));
      String name = field.getField("name").getString();
      expressions.addVariable(field.getField("name"), name, getType(format));
      int roundIndex =
          key.variables().stream()
              .mapToInt(variable -> roundNumbersByName.getOrDefault(variable, 0))
              .max()
              .orElse(0);
      field.checkValue(
          roundIndex < MAX_ROUND_COUNT,
          "its key needs "
              + roundIndex
              + " earlier rounds of reads; the limit is "
              + MAX_ROUND_COUNT
              + " rounds in all");
      roundNumbersByName.put(name, roundIndex + 1);
      if (roundIndex == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(roundIndex).add(new Read(field.path(), name, key, format));
    }
    return rounds;
  }

  private static Format parseFormat(JsonField field) {
    String name = field.getString();
    return Arrays.stream(Format.values())
        .filter(format -> getName(format).equals(name))
        .findFirst()
        .orElseThrow(
            () -> field.createError("expected text, integer or json, got \"" + name + '"'));
  }

  private static CelType getType(Format format) {
    return switch (format) {
      case TEXT -> NullableType.create(SimpleType.STRING);
      case INTEGER -> NullableType.create(SimpleType.INT);
      case JSON -> SimpleType.DYN;
    };
  }

  private Requirement parseRequirement(JsonField field) {
    field.checkFields("name", "condition");
    return new Requirement(
        parseName(field.getField("name"), "requirement"),
        expressions.compileField(field.getField("condition"), Expected.BOOLEAN));
  }

  private WriteRule parseWrite(JsonField field) {
    Operation operation =
        Arrays.stream(Operation.values())
            .filter(candidate -> field.getField(getName(candidate)).isPresent())
            .findFirst()
            .orElseThrow(() -> field.createError("expected a field put, delete, add or append"));
    String name = getName(operation);
    switch (operation) {
      case PUT, APPEND -> field.checkFields(name, "value", "when");
      case DELETE -> field.checkFields(name, "when");
      case ADD -> field.checkFields(name, "delta", "min", "max", "when");
    }
    return new WriteRule(
        field.path(),
        operation,
        expressions.compileField(field.getField(name), Expected.STRING),
        expressions.compileOptionalField(field.getField("when"), Expected.BOOLEAN),
        switch (operation) {
          case PUT, APPEND -> expressions.compileField(field.getField("value"), Expected.VALUE);
          case ADD -> expressions.compileField(field.getField("delta"), Expected.INTEGER);
          case DELETE -> null;
        },
        expressions.compileOptionalField(field.getField("min"), Expected.INTEGER),
        expressions.compileOptionalField(field.getField("max"), Expected.INTEGER));
  }

  private static String getName(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }
}
