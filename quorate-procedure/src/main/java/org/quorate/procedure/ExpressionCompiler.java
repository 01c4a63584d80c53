package org.quorate.procedure;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.cel.checker.CelStandardDeclarations;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelIssue;
import dev.cel.common.CelOptions;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.CelSourceLocation;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelReference;
import dev.cel.common.types.CelKind;
import dev.cel.common.types.CelType;
import dev.cel.common.types.CelTypes;
import dev.cel.common.types.SimpleType;
import dev.cel.compiler.CelCompiler;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelStandardFunctions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Type-checks expressions against the variables so far. The language has no loop and no regular
 * expression, so an expression takes time linear in the values that it computes.
 */
final class ExpressionCompiler {
  /** What a field's expression has to yield. One of the type dyn is checked when it runs. */
  enum Expected {
    STRING("a string", CelKind.STRING),
    INTEGER("an int", CelKind.INT),
    BOOLEAN("a bool", CelKind.BOOL),
    VALUE(
        "a string, int, bool, map or list",
        CelKind.STRING,
        CelKind.INT,
        CelKind.BOOL,
        CelKind.MAP,
        CelKind.LIST),
    RESULT(
        "a string, int, bool or null",
        CelKind.STRING,
        CelKind.INT,
        CelKind.BOOL,
        CelKind.NULL_TYPE);

    private final String description;
    private final ImmutableSet<CelKind> kinds;

    Expected(String description, CelKind... kinds) {
      this.description = description;
      this.kinds = ImmutableSet.copyOf(kinds);
    }

    String getDescription() {
      return description;
    }
  }

  private static final int MAX_EXPRESSION_LENGTH = 2_048;
  private static final int MAX_NODE_COUNT = 256;
  private static final int MAX_DEPTH = 32;

  /** The product of the lengths in one call of {@code contains}, whose worst case is quadratic. */
  private static final long MAX_SEARCH_COST = 1 << 24;

  /** CEL parses a duration in quadratic time, so its text must not come from a record. */
  private static final Pattern COMPUTED_DURATION =
      Pattern.compile("\\bduration\\s*\\((?!\\s*('[^']*'|\"[^\"]*\")\\s*\\))");

  /** CEL's keywords, and the names of its types. */
  private static final ImmutableSet<String> RESERVED_NAMES =
      ImmutableSet.copyOf(
          ("as break const continue else false for function if import in let loop namespace null"
                  + " package return true var void while bool bytes double dyn int list map"
                  + " null_type string type uint")
              .split(" ", -1));

  private static final CelOptions OPTIONS =
      CelOptions.current()
          .maxExpressionCodePointSize(MAX_EXPRESSION_LENGTH)
          .maxParseExpressionNodeCount(MAX_NODE_COUNT)
          .maxParseRecursionDepth(MAX_DEPTH)
          .enableHeterogeneousNumericComparisons(true)
          .enableTimestampEpoch(true)
          .build();

  private static final CelCompiler BASE_COMPILER =
      CelCompilerFactory.standardCelCompilerBuilder()
          .setOptions(OPTIONS)
          .setStandardMacros(CelStandardMacro.HAS)
          .setStandardEnvironmentEnabled(false)
          .setStandardDeclarations(
              CelStandardDeclarations.newBuilder()
                  .excludeFunctions(CelStandardDeclarations.StandardFunction.MATCHES)
                  .build())
          .addFunctionDeclarations(
              declareFunction("isKeySegment", SimpleType.BOOL),
              declareFunction("hashText", SimpleType.INT))
          .build();

  private static final CelRuntime RUNTIME =
      CelRuntimeFactory.plannerRuntimeBuilder()
          .setOptions(OPTIONS)
          .setStandardFunctions(
              CelStandardFunctions.newBuilder()
                  .excludeFunctions(
                      CelStandardFunctions.StandardFunction.MATCHES,
                      CelStandardFunctions.StandardFunction.CONTAINS)
                  .build())
          .addFunctionBindings(
              CelFunctionBinding.from(
                  "isKeySegment", String.class, ExpressionCompiler::isKeySegment),
              CelFunctionBinding.from("hashText", String.class, ExpressionCompiler::hashText),
              CelFunctionBinding.from(
                  "contains_string", String.class, String.class, ExpressionCompiler::containsText))
          .build();

  private final Map<String, CelType> typesByName =
      new LinkedHashMap<>(
          Map.of("subject", SimpleType.STRING, "id", SimpleType.STRING, "now", SimpleType.INT));

  /** Null after a new variable. */
  private @Nullable CelCompiler compiler;

  /** Declares the variable {@code name}, which {@code field} defines. */
  void addVariable(JsonField field, String name, CelType type) {
    field.checkValue(
        name.matches("[A-Za-z_][A-Za-z0-9_]{0,63}"),
        "a name has 1 to 64 ASCII letters, digits or _, and no digit first, got \"" + name + '"');
    field.checkValue(!RESERVED_NAMES.contains(name), "the name \"" + name + "\" is reserved");
    field.checkValue(
        typesByName.putIfAbsent(name, type) == null, "the name \"" + name + "\" is already used");
    compiler = null;
  }

  /** Like {@link #compileField}, but returns null for an absent field. */
  @Nullable Expression compileOptionalField(JsonField field, Expected expected) {
    return field.isPresent() ? compileField(field, expected) : null;
  }

  Expression compileField(JsonField field, Expected expected) {
    field.checkValue(
        !field.isPresent() || field.value() instanceof String,
        "expected an expression in a JSON string, such as \"0\" or \"'text'\"");
    try {
      CelAbstractSyntaxTree tree = getCompiler().compile(field.getString()).getAst();
      CelType type = tree.getResultType();
      field.checkValue(
          type.kind() == CelKind.DYN || expected.kinds.contains(type.kind()),
          "the expression must yield " + expected.description + ", got " + CelTypes.format(type));
      Set<String> variables = new HashSet<>();
      for (CelReference reference : tree.getReferenceMap().values()) {
        variables.add(reference.name());
        field.checkValue(
            !reference.overloadIds().contains("string_to_duration")
                || !COMPUTED_DURATION.matcher(field.getString()).find(),
            "duration needs a literal, such as '24h'");
      }
      variables.retainAll(typesByName.keySet());
      return new Expression(
          field.path(), RUNTIME.createProgram(tree), ImmutableSet.copyOf(variables));
    } catch (CelValidationException exception) {
      throw field.createError(describeIssue(exception.getErrors().get(0)));
    } catch (CelEvaluationException exception) {
      throw field.createError(String.valueOf(exception.getMessage()));
    }
  }

  private CelCompiler getCompiler() {
    if (compiler == null) {
      var builder = BASE_COMPILER.toCompilerBuilder();
      typesByName.forEach(builder::addVar);
      compiler = builder.build();
    }
    return compiler;
  }

  private static String describeIssue(CelIssue issue) {
    CelSourceLocation location = issue.getSourceLocation();
    String message = issue.getMessage().replace(" (in container '')", "");
    if (location.getColumn() < 0) {
      return message;
    }
    String line = location.getLine() > 1 ? "line " + location.getLine() + ", " : "";
    return line + "column " + (location.getColumn() + 1) + " of the expression: " + message;
  }

  private static CelFunctionDecl declareFunction(String name, CelType resultType) {
    return CelFunctionDecl.newFunctionDeclaration(
        name, CelOverloadDecl.newGlobalOverload(name, resultType, SimpleType.STRING));
  }

  private static boolean isKeySegment(String text) {
    return !text.isEmpty()
        && text.indexOf('/') < 0
        && Parameter.CONTROL_CHARACTERS.matchesNoneOf(text);
  }

  /** Published procedures may derive keys from this hash, so it must never change. */
  private static long hashText(String text) {
    return Hashing.sipHash24().hashString(text, UTF_8).asLong() >>> 1;
  }

  private static boolean containsText(String text, String part) {
    checkArgument(
        (long) text.length() * part.length() <= MAX_SEARCH_COST,
        "the strings of contains are too long");
    return text.contains(part);
  }
}
