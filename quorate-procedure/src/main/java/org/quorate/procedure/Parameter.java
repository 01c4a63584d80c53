package org.quorate.procedure;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.cel.common.types.CelType;
import dev.cel.common.types.SimpleType;
import java.util.function.Function;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ProcedureCall;

/**
 * The declaration of one parameter.
 *
 * @param converter returns the value of an argument, or throws {@link IllegalArgumentException}
 *     with the rest of a sentence about it
 */
record Parameter(CelType type, Function<String, Object> converter) {
  /** The line and paragraph separators would also start a forged line of a ledger. */
  static final CharMatcher CONTROL_CHARACTERS =
      CharMatcher.javaIsoControl().or(CharMatcher.anyOf("\u2028\u2029"));

  private static final int MAX_PATTERN_LENGTH = 256;
  private static final int MAX_PROGRAM_SIZE = 1_000;
  private static final long MAX_ESTIMATED_PROGRAM_SIZE = 500_000;

  /** A counted repetition, and whether its operand may have several instructions. */
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("([)E])?\\{(?:(\\d+),?|\\d+,(\\d+))\\}");

  static Parameter parseParameter(JsonField field) {
    JsonField type = field.getField("type");
    return switch (type.getString()) {
      case "string" -> parseStringParameter(field);
      case "integer" -> parseIntegerParameter(field);
      case "boolean" -> {
        field.checkFields("type");
        yield new Parameter(
            SimpleType.BOOL,
            text -> {
              checkArgument(text.equals("true") || text.equals("false"), "must be true or false");
              return text.equals("true");
            });
      }
      default ->
          throw type.createError(
              "expected string, integer or boolean, got \"" + type.getString() + '"');
    };
  }

  private static Parameter parseIntegerParameter(JsonField field) {
    field.checkFields("type", "min", "max");
    long min = field.getField("min").getInteger();
    long max = field.getField("max").getInteger();
    field.checkValue(min <= max, "min " + min + " exceeds max " + max);
    return new Parameter(
        SimpleType.INT,
        text -> {
          Long number = Longs.tryParse(text);
          if (number == null || number < min || number > max) {
            throw new IllegalArgumentException("must be an integer from " + min + " to " + max);
          }
          return number;
        });
  }

  private static Parameter parseStringParameter(JsonField field) {
    field.checkFields("type", "max_length", "pattern", "allows_slash", "allows_control_characters");
    long maxLength = field.getField("max_length").getInteger();
    field
        .getField("max_length")
        .checkValue(
            maxLength >= 1 && maxLength <= ProcedureCall.MAX_ARGUMENT_BYTES,
            "expected 1 to " + ProcedureCall.MAX_ARGUMENT_BYTES + ", got " + maxLength);
    Pattern pattern = compilePattern(field.getField("pattern"));
    boolean allowsSlash = field.getField("allows_slash").isTrue();
    boolean allowsControlCharacters = field.getField("allows_control_characters").isTrue();
    return new Parameter(
        SimpleType.STRING,
        text -> {
          int length = text.codePointCount(0, text.length());
          checkArgument(
              length <= maxLength, "has %s characters; the limit is %s", length, maxLength);
          checkArgument(allowsSlash || text.indexOf('/') < 0, "must not contain /");
          checkArgument(
              allowsControlCharacters || CONTROL_CHARACTERS.matchesNoneOf(text),
              "must not contain a control character");
          checkArgument(pattern == null || pattern.matches(text), "must match %s", pattern);
          return text;
        });
  }

  /** RE2 matches in linear time, but expands counted repetitions before it knows their size. */
  private static @Nullable Pattern compilePattern(JsonField field) {
    if (!field.isPresent()) {
      return null;
    }
    String source = field.getString();
    field.checkValue(
        source.length() <= MAX_PATTERN_LENGTH,
        source.length() + " characters; the limit is " + MAX_PATTERN_LENGTH);
    String problem = "the pattern has too many repetitions; use * or +, with max_length";
    field.checkValue(estimateProgramSize(source) <= MAX_ESTIMATED_PROGRAM_SIZE, problem);
    try {
      Pattern pattern = Pattern.compile(source);
      field.checkValue(pattern.programSize() <= MAX_PROGRAM_SIZE, problem);
      return pattern;
    } catch (PatternSyntaxException exception) {
      throw field.createError(exception.getDescription());
    }
  }

  /** Assumes that all repetitions of groups are nested. */
  private static long estimateProgramSize(String source) {
    long groupFactor = 1;
    long maxCount = 1;
    for (MatchResult match : REPETITION.matcher(source).results().toList()) {
      Long parsed = Longs.tryParse(match.group(match.group(2) != null ? 2 : 3));
      long count = parsed == null ? Long.MAX_VALUE : Math.max(parsed, 1);
      if (match.group(1) != null) {
        groupFactor = LongMath.saturatedMultiply(groupFactor, count);
      } else {
        maxCount = Math.max(maxCount, count);
      }
    }
    return LongMath.saturatedMultiply(
        LongMath.saturatedMultiply(groupFactor, maxCount), source.length());
  }
}
