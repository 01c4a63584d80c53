package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a published procedure, and its arguments. Immutable.
 *
 * @param arguments by parameter name, as text: an integer in decimal, and a boolean as {@code true}
 *     or {@code false}
 */
public record ProcedureCall(String name, Map<String, String> arguments) {
  /** The most parameters of a procedure. */
  public static final int MAX_ARGUMENT_COUNT = 32;

  /** The largest sum of the arguments' UTF-8 bytes. */
  public static final int MAX_ARGUMENT_BYTES = 8 * 1024;

  /** The largest string that a procedure returns, in UTF-8 bytes. */
  public static final int MAX_RESULT_BYTES = 256;

  /** Precedes the name in the key of a published procedure. No member's permission covers it. */
  public static final String KEY_PREFIX = ".quorate/procedures/~/";

  private static final int MAX_NAME_LENGTH = 64;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]*");

  /**
   * Creates a call.
   *
   * @throws IllegalArgumentException if a name is invalid, or the arguments break a limit
   */
  public ProcedureCall {
    checkName("procedure", name);
    checkArgument(
        arguments.size() <= MAX_ARGUMENT_COUNT,
        "the call has %s arguments; the limit is %s",
        arguments.size(),
        MAX_ARGUMENT_COUNT);
    arguments.keySet().forEach(parameter -> checkName("parameter", parameter));
    arguments = ImmutableSortedMap.copyOf(arguments, String::compareTo);
    long byteCount = arguments.values().stream().mapToLong(Utf8::encodedLength).sum();
    checkArgument(
        byteCount <= MAX_ARGUMENT_BYTES,
        "the arguments have %s bytes; the limit is %s",
        byteCount,
        MAX_ARGUMENT_BYTES);
  }

  /**
   * Returns the call with {@code arguments} of the types String, Long, Integer and Boolean.
   *
   * @throws IllegalArgumentException for another type, and as the constructor does
   */
  public static ProcedureCall createCall(String name, Map<String, ?> arguments) {
    Map<String, String> texts = new HashMap<>();
    arguments.forEach((parameter, value) -> texts.put(parameter, formatArgument(parameter, value)));
    return new ProcedureCall(name, texts);
  }

  /**
   * Returns {@code name}, which an error calls that of a {@code noun}.
   *
   * @throws IllegalArgumentException unless it has 1 to 64 ASCII letters, digits or {@code _.-}
   */
  public static String checkName(String noun, String name) {
    checkArgument(
        name.length() <= MAX_NAME_LENGTH && NAME.matcher(name).matches(),
        "the name of a %s has 1 to %s ASCII letters, digits or _, or . or - after the first, got \"%s\"",
        noun,
        MAX_NAME_LENGTH,
        Ascii.truncate(name, 2 * MAX_NAME_LENGTH, "..."));
    return name;
  }

  private static String formatArgument(String parameter, @Nullable Object value) {
    checkArgument(
        value instanceof String
            || value instanceof Long
            || value instanceof Integer
            || value instanceof Boolean,
        "argument \"%s\" must be a String, Long, Integer or Boolean, got %s",
        parameter,
        value == null ? null : value.getClass().getName());
    return String.valueOf(value);
  }
}
