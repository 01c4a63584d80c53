package org.quorate.procedure;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import dev.cel.common.values.NullValue;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.api.Limits;

/** Converts between JSON and CEL's values: maps, lists, String, Long, Double, Boolean and null. */
final class JsonValues {
  private static final int MAX_DEPTH = 32;

  /** For all texts of one instance. An object of 8 bytes takes about 250 bytes of heap. */
  private static final int MAX_VALUE_COUNT = 50_000;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  private int valueCount;

  /**
   * Returns the one value in {@code json}, which may have a byte order mark.
   *
   * @throws IllegalArgumentException if it is malformed; the message has the line and the column
   */
  Object parseValue(byte[] json) {
    String text = decodeText(json);
    try (JsonParser parser =
        FACTORY.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
      try {
        checkArgument(parser.nextToken() != null, "no input");
        Object value = readValue(parser);
        checkArgument(parser.nextToken() == null, "unexpected content after the value");
        return value;
      } catch (JsonProcessingException | IllegalArgumentException exception) {
        JsonLocation location = parser.currentLocation();
        throw new IllegalArgumentException(
            "invalid JSON at line %s, column %s: %s"
                .formatted(
                    location.getLineNr(),
                    location.getColumnNr(),
                    JsonField.abbreviateText(describeCause(exception))),
            exception);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static String decodeText(byte[] bytes) {
    checkArgument(Utf8.isWellFormed(bytes), "the text is not UTF-8");
    return new String(bytes, UTF_8);
  }

  private static String describeCause(Exception exception) {
    if (exception instanceof JsonEOFException) {
      return "unexpected end of input";
    }
    // The rest of Jackson's message is about its own settings.
    return exception instanceof JsonProcessingException syntaxError
        ? syntaxError
            .getOriginalMessage()
            .replaceFirst("(: enable `| \\(not recognized| \\(for \\w+ starting|, from `).*", "")
        : String.valueOf(exception.getMessage());
  }

  private Object readValue(JsonParser parser) throws IOException {
    checkArgument(
        ++valueCount <= MAX_VALUE_COUNT, "the records have over %s values", MAX_VALUE_COUNT);
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          fields.put(checkText(name), readValue(parser));
        }
        yield fields;
      }
      case START_ARRAY -> {
        List<Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser));
        }
        yield elements;
      }
      case VALUE_STRING -> checkText(parser.getText());
      case VALUE_NUMBER_INT -> {
        Long number = Longs.tryParse(parser.getText());
        if (number == null) {
          throw new IllegalArgumentException("the integer exceeds 64 bits");
        }
        yield number;
      }
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> NullValue.NULL_VALUE;
    };
  }

  /** Rejects an unpaired surrogate, with which a text could become a hashed key. */
  private static String checkText(String text) {
    int unused = Utf8.encodedLength(text);
    return text;
  }

  /**
   * Returns the JSON of {@code value}.
   *
   * @throws IllegalArgumentException if JSON has no such value, or it is too large for a record
   */
  static String formatValue(Object value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = FACTORY.createGenerator(text)) {
      writeValue(json, value, text.getBuffer());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }

  private static void writeValue(JsonGenerator json, Object value, CharSequence written)
      throws IOException {
    checkArgument(
        written.length() <= Limits.MAX_VALUE_BYTES,
        "the value has more than %s bytes",
        Limits.MAX_VALUE_BYTES);
    if (value instanceof Map<?, ?> fields) {
      json.writeStartObject();
      for (Map.Entry<?, ?> field : fields.entrySet()) {
        checkArgument(field.getKey() instanceof String, "the keys of a JSON object are strings");
        json.writeFieldName((String) field.getKey());
        writeValue(json, field.getValue(), written);
      }
      json.writeEndObject();
    } else if (value instanceof List<?> elements) {
      json.writeStartArray();
      for (Object element : elements) {
        writeValue(json, element, written);
      }
      json.writeEndArray();
    } else if (value instanceof NullValue) {
      json.writeNull();
    } else {
      checkArgument(
          value instanceof String
              || value instanceof Long
              || value instanceof Boolean
              || (value instanceof Double number && Double.isFinite(number)),
          "JSON has only maps, lists, strings, finite numbers, booleans and null");
      json.writeObject(value);
    }
  }
}
