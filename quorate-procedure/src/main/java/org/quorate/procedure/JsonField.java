package org.quorate.procedure;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.cel.common.values.NullValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A part of a procedure's source. Its getters throw {@link IllegalArgumentException} with its path.
 *
 * @param path such as {@code writes[1].delta}; empty for the whole source
 * @param value from {@link JsonValues}, or null if the field is absent
 */
record JsonField(String path, @Nullable Object value) {
  private static final int MAX_MESSAGE_PART_LENGTH = 300;

  boolean isPresent() {
    return value != null;
  }

  JsonField getField(String name) {
    return new JsonField(
        path.isEmpty() ? name : path + "." + name, getValue(Map.class, "an object").get(name));
  }

  /** Returns the fields of an object by name, and none if it is absent. */
  Map<String, JsonField> listFields() {
    Map<String, JsonField> fields = new LinkedHashMap<>();
    if (isPresent()) {
      for (Object name : getValue(Map.class, "an object").keySet()) {
        fields.put((String) name, getField((String) name));
      }
    }
    return fields;
  }

  /** Checks that this is an object with no other fields than {@code names}. */
  void checkFields(String... names) {
    var unused = getValue(Map.class, "an object");
    listFields()
        .forEach(
            (name, field) ->
                field.checkValue(
                    List.of(names).contains(name),
                    "unknown field; expected one of " + String.join(", ", names)));
  }

  /** Returns the at most {@code maxCount} elements of an array, and none if it is absent. */
  List<JsonField> listElements(int maxCount) {
    List<JsonField> elements = new ArrayList<>();
    for (Object element : isPresent() ? getValue(List.class, "an array") : List.of()) {
      elements.add(new JsonField(path + "[" + elements.size() + "]", element));
    }
    checkValue(
        elements.size() <= maxCount, elements.size() + " elements; the limit is " + maxCount);
    return elements;
  }

  String getString() {
    return getValue(String.class, "a string");
  }

  long getInteger() {
    return getValue(Long.class, "an integer");
  }

  /** Returns false if the field is absent. */
  boolean isTrue() {
    return isPresent() && getValue(Boolean.class, "true or false");
  }

  void checkValue(boolean isValid, String problem) {
    if (!isValid) {
      throw createError(problem);
    }
  }

  IllegalArgumentException createError(String problem) {
    String location = path.isEmpty() ? "" : " in " + abbreviateText(path);
    return new IllegalArgumentException(
        "invalid procedure" + location + ": " + abbreviateText(problem));
  }

  /** Returns {@code text} as a part of a message of one short line. */
  static String abbreviateText(String text) {
    return CharMatcher.javaIsoControl()
        .replaceFrom(Ascii.truncate(text, MAX_MESSAGE_PART_LENGTH, "..."), '?');
  }

  private <T> T getValue(Class<T> type, String expected) {
    if (!type.isInstance(value)) {
      throw createError(
          value == null
              ? "the field is missing; expected " + expected
              : "expected " + expected + ", got " + describeValue(value));
    }
    return type.cast(value);
  }

  private static String describeValue(Object value) {
    if (value instanceof Map) {
      return "an object";
    } else if (value instanceof List) {
      return "an array";
    } else if (value instanceof NullValue) {
      return "null";
    }
    return value instanceof String ? "the string \"" + value + '"' : value.toString();
  }
}
