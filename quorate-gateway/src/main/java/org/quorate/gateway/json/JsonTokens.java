package org.quorate.gateway.json;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads JSON token by token, with errors that name the expected and the actual value. */
final class JsonTokens {
  static final int MAX_MESSAGE_PART_LENGTH = 200;

  /** The end of a Jackson message that is about its own settings, which users cannot change. */
  private static final Pattern LIBRARY_ADVICE =
      Pattern.compile("(: enable `| \\(not recognized as one| \\(for \\w+ starting at).*");

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          // A long key is left to the key limit, whose message is the more useful one.
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
          .build();

  private final JsonParser parser;

  JsonTokens(JsonParser parser) {
    this.parser = parser;
  }

  /**
   * Reads the one value in {@code json} with {@code reader}. Errors call it {@code description}.
   */
  static void parseBody(byte[] json, String description, BodyReader reader) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json)) {
      checkArgument(Utf8.isWellFormed(json), "the body is not UTF-8");
      parser.nextToken();
      reader.readBody(new JsonTokens(parser));
      checkArgument(parser.nextToken() == null, "unexpected content after the object");
    } catch (JsonProcessingException
        | CharConversionException
        | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "invalid " + description + ": " + describeCause(exception), exception);
    }
  }

  static String describeCause(Exception exception) {
    if (exception instanceof JsonEOFException) {
      return "unexpected end of input";
    }
    return exception instanceof JsonProcessingException syntaxError
        ? LIBRARY_ADVICE.matcher(syntaxError.getOriginalMessage()).replaceFirst("")
        : String.valueOf(exception.getMessage());
  }

  static String abbreviateText(String text) {
    return Ascii.truncate(text, MAX_MESSAGE_PART_LENGTH, "...");
  }

  String readString(String expected) throws IOException {
    checkToken(JsonToken.VALUE_STRING, expected);
    String text = parser.getText();
    // Rejects an unpaired surrogate, which encoding would silently replace.
    int unused = Utf8.encodedLength(text);
    return text;
  }

  /** Reads an array of strings, each of which errors call {@code elementName}. */
  void readStrings(String elementName, Consumer<String> consumer) throws IOException {
    checkToken(JsonToken.START_ARRAY, "an array of " + elementName + "s");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      consumer.accept(readString("a " + elementName + " as a string"));
    }
  }

  /** Returns the text of a string, an integer or a boolean. */
  String readScalar() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return Long.toString(readInteger());
    }
    return parser.currentToken().isBoolean()
        ? parser.getText()
        : readString("a string, an integer or a boolean");
  }

  boolean isNull() {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  long readInteger() throws IOException {
    checkToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    Long value = Longs.tryParse(parser.getText());
    if (value == null) {
      throw new IllegalArgumentException("expected a 64-bit integer, got " + describeToken());
    }
    return value;
  }

  void readObject(FieldReader reader) throws IOException {
    checkToken(JsonToken.START_OBJECT, "an object");
    for (String name = readFieldName(); name != null; name = readFieldName()) {
      reader.readField(name);
    }
  }

  /** Advances to the value of the next field and returns its name, or null after the last. */
  @Nullable String readFieldName() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  void checkToken(JsonToken token, String expected) throws IOException {
    if (!parser.hasToken(token)) {
      throw new IllegalArgumentException("expected " + expected + ", got " + describeToken());
    }
  }

  private String describeToken() throws IOException {
    if (!parser.hasCurrentToken()) {
      return "no input";
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> "the string \"" + abbreviateText(parser.getText()) + '"';
      default -> abbreviateText(parser.getText());
    };
  }

  static IllegalArgumentException createUnknownFieldError(String expected) {
    return new IllegalArgumentException("unknown field; expected " + expected);
  }

  interface BodyReader {
    void readBody(JsonTokens tokens) throws IOException;
  }

  interface FieldReader {
    void readField(String name) throws IOException;
  }
}
