package org.quorate.example.lisbet;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.quorate.client.Codec;

/** Stores a value as lines of fields that are separated by spaces. */
final class TextCodec {
  private TextCodec() {}

  static <T> Codec<T> createCodec(
      Function<T, List<List<String>>> formatLines, Function<List<List<String>>, T> parseLines) {
    return Codec.create(
        value ->
            Codec.STRING.encodeValue(
                formatLines.apply(value).stream()
                    .map(fields -> String.join(" ", fields) + "\n")
                    .collect(Collectors.joining())),
        bytes ->
            parseLines.apply(
                Codec.STRING
                    .decodeValue(bytes)
                    .lines()
                    .map(line -> List.of(line.split(" ")))
                    .toList()));
  }
}
