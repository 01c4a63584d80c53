package org.quorate.example.lisbet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.quorate.client.Codec;

/** Stores a value as a JSON object, which a procedure can read. */
final class JsonCodec {
  /** The fields of a stored object. */
  record Fields(Map<String, Object> values) {
    String getString(String name) {
      return (String) requireNonNull(values.get(name), name);
    }

    long getLong(String name) {
      return ((Number) requireNonNull(values.get(name), name)).longValue();
    }
  }

  static final Codec<Fields> FIELDS = createCodec(Fields::values, fields -> fields);

  private JsonCodec() {}

  static <T> Codec<T> createCodec(
      Function<T, Map<String, Object>> formatFields, Function<Fields, T> parseFields) {
    return Codec.create(
        value -> {
          try {
            return JSON.std.asBytes(new TreeMap<>(formatFields.apply(value)));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        bytes -> {
          try {
            return parseFields.apply(new Fields(JSON.std.mapFrom(bytes)));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }
}
