package org.quorate.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;
import org.quorate.api.VersionedValue;

/**
 * Converts between an application's type and the bytes of a value. Implementations are thread-safe.
 *
 * <pre>{@code
 * Codec<Calendar> codec = Codec.create(Calendar::toByteArray, Calendar::fromByteArray);
 * }</pre>
 */
public interface Codec<T> {
  /** Text in UTF-8. Malformed text or bytes throw {@link IllegalArgumentException}. */
  Codec<String> STRING =
      create(
          Limits::encodeText,
          bytes -> {
            checkArgument(Utf8.isWellFormed(bytes), "the value is not UTF-8");
            return new String(bytes, UTF_8);
          });

  /** Integers in decimal, the form that {@link Transaction#add} works on. */
  Codec<Long> LONG =
      create(
          number -> STRING.encodeValue(number.toString()),
          bytes -> Long.valueOf(STRING.decodeValue(bytes)));

  /** Returns the bytes to store for {@code value}. */
  byte[] encodeValue(T value);

  /** Returns the value that {@code bytes} encode, or throws an unchecked exception. */
  T decodeValue(byte[] bytes);

  /** Returns the value of {@code record}, or null if the record is absent or deleted. */
  default @Nullable T decodeRecord(VersionedValue record) {
    byte[] bytes = record.getBytes();
    return bytes == null ? null : decodeValue(bytes);
  }

  /** Returns the codec that consists of two functions. */
  static <T> Codec<T> create(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    return new Codec<>() {
      @Override
      public byte[] encodeValue(T value) {
        return encoder.apply(value);
      }

      @Override
      public T decodeValue(byte[] bytes) {
        return decoder.apply(bytes);
      }
    };
  }
}
