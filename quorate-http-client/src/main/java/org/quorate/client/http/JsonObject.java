package org.quorate.client.http;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object from a gateway. A getter throws {@link IOException} for a missing or mistyped
 * field.
 */
final class JsonObject {
  private final Map<?, ?> fields;

  private JsonObject(@Nullable Object value) throws IOException {
    if (!(value instanceof Map<?, ?> map)) {
      throw new IOException("expected a JSON object in the answer");
    }
    fields = map;
  }

  static JsonObject parseObject(String text) throws IOException {
    return new JsonObject(JSON.std.anyFrom(text));
  }

  /** Returns false if the field is absent. */
  boolean isTrue(String name) {
    return Boolean.TRUE.equals(fields.get(name));
  }

  @Nullable String findString(String name) {
    return fields.get(name) instanceof String text ? text : null;
  }

  /** Returns a String, Long or Boolean, or null. */
  @Nullable Object findScalar(String name) {
    Object value = fields.get(name);
    if (value instanceof Number number) {
      return number.longValue();
    }
    return value instanceof String || value instanceof Boolean ? value : null;
  }

  String getString(String name) throws IOException {
    return getField(name, String.class);
  }

  long getLong(String name) throws IOException {
    return getField(name, Number.class).longValue();
  }

  boolean getBoolean(String name) throws IOException {
    return getField(name, Boolean.class);
  }

  List<JsonObject> getObjects(String name) throws IOException {
    List<JsonObject> objects = new ArrayList<>();
    for (Object element : getField(name, List.class)) {
      objects.add(new JsonObject(element));
    }
    return objects;
  }

  List<String> getStrings(String name) throws IOException {
    List<?> elements = getField(name, List.class);
    return Lists.transform(elements, String::valueOf);
  }

  /** Returns the constant that a field names; empty if it is absent, or a later release's. */
  <E extends Enum<E>> Optional<E> findConstant(String name, E[] constants) {
    return Arrays.stream(constants)
        .filter(constant -> Ascii.toLowerCase(constant.name()).equals(findString(name)))
        .findFirst();
  }

  private <T> T getField(String name, Class<T> type) throws IOException {
    Object value = fields.get(name);
    if (!type.isInstance(value)) {
      throw new IOException(
          "the answer has no field \"" + name + "\" of type " + type.getSimpleName());
    }
    return type.cast(value);
  }
}
