package org.quorate.gateway.json;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Base64;
import org.quorate.api.TransactionRequest;

/**
 * Parses the JSON form of a transaction. Every field is optional, but there is at least one record.
 *
 * <pre>{@code
 * {"expect": {"calendar/drill": 3},
 *  "put": {"calendar/drill": "booked", "photo/drill": {"value_base64": "/9j/"}},
 *  "delete": ["hold/7"],
 *  "add": {"deposit/ada": {"delta": -20, "min": 0, "max": 500}},
 *  "append": {"log/drill": "booked by ada\n"}}
 * }</pre>
 *
 * <p>The parser follows this schema token by token, so it stops at the first unexpected nesting.
 */
public final class TransactionParser {
  /** The largest input: the largest transaction fits even if every byte is a 6-byte escape. */
  public static final int MAX_INPUT_BYTES = 8 * 1024 * 1024;

  private final JsonParser parser;
  private final JsonTokens tokens;
  private final TransactionRequest.Builder builder = TransactionRequest.newBuilder();

  private TransactionParser(JsonParser parser) {
    this.parser = parser;
    this.tokens = new JsonTokens(parser);
  }

  /**
   * Reads one transaction in UTF-8, with or without a byte order mark.
   *
   * @throws IllegalArgumentException if the input is invalid or breaks a limit; the message names
   *     the field
   * @throws IOException if {@code input} fails
   */
  public static TransactionRequest parseTransaction(InputStream input) throws IOException {
    return parseTransaction(input, /* mayBeEmpty= */ false);
  }

  /** Like the other overload, but accepts a transaction without a record if {@code mayBeEmpty}. */
  public static TransactionRequest parseTransaction(InputStream input, boolean mayBeEmpty)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(MAX_INPUT_BYTES + 1));
    checkArgument(
        bytes.limit() <= MAX_INPUT_BYTES,
        "transaction JSON has more than %s bytes, which is the limit",
        MAX_INPUT_BYTES);
    // Decoding stops at invalid UTF-8, so the parser's position there names the field.
    CharBuffer text = CharBuffer.allocate(bytes.limit());
    boolean isMalformed = UTF_8.newDecoder().decode(bytes, text, true).isError();
    String encodingError = "invalid UTF-8 at byte offset " + bytes.position();
    int start = text.position() > 0 && text.get(0) == '\uFEFF' ? 1 : 0;
    try (JsonParser parser =
        JsonTokens.FACTORY.createParser(text.array(), start, text.position() - start)) {
      try {
        TransactionRequest request = new TransactionParser(parser).readTransaction(mayBeEmpty);
        checkArgument(!isMalformed, encodingError);
        return request;
      } catch (JsonProcessingException | IllegalArgumentException exception) {
        boolean isAtEnd = parser.currentLocation().getCharOffset() >= text.position() - start;
        throw createError(
            parser,
            isMalformed && isAtEnd ? encodingError : JsonTokens.describeCause(exception),
            exception);
      }
    }
  }

  private static IllegalArgumentException createError(
      JsonParser parser, String description, Exception cause) {
    String path = parser.getParsingContext().pathAsPointer().toString();
    JsonLocation location = parser.currentLocation();
    String message =
        "invalid transaction at line %s, column %s%s: %s"
            .formatted(
                location.getLineNr(),
                location.getColumnNr(),
                path.isEmpty() ? "" : ", in " + formatPath(path),
                description.length() > 4 * JsonTokens.MAX_MESSAGE_PART_LENGTH
                    ? JsonTokens.abbreviateText(description)
                    : description);
    return new IllegalArgumentException(
        CharMatcher.javaIsoControl().replaceFrom(message, '?'), cause);
  }

  /** Turns the JSON pointer {@code /add/a~1b/min} into {@code "add"."a/b"."min"}. */
  private static String formatPath(String pointer) {
    String path = pointer.substring(1).replace("/", "\".\"").replace("~1", "/").replace("~0", "~");
    return '"' + JsonTokens.abbreviateText(path) + '"';
  }

  private TransactionRequest readTransaction(boolean mayBeEmpty) throws IOException {
    parser.nextToken();
    tokens.readObject(this::readSection);
    checkArgument(parser.nextToken() == null, "unexpected content after the transaction");
    TransactionRequest request = builder.build();
    checkArgument(
        mayBeEmpty || !request.getWrites().isEmpty() || !request.getExpectedVersions().isEmpty(),
        "transaction has no record");
    return request;
  }

  private void readSection(String name) throws IOException {
    switch (name) {
      case "expect" -> tokens.readObject(key -> builder.expect(key, tokens.readInteger()));
      case "put" -> tokens.readObject(key -> builder.put(key, readValue()));
      case "append" -> tokens.readObject(key -> builder.append(key, readValue()));
      case "add" -> tokens.readObject(this::readAddition);
      case "delete" -> tokens.readStrings("key", builder::delete);
      default -> throw JsonTokens.createUnknownFieldError("expect, put, delete, add or append");
    }
  }

  private void readAddition(String key) throws IOException {
    tokens.checkToken(JsonToken.START_OBJECT, "an object such as {\"delta\": -20, \"min\": 0}");
    Long delta = null;
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    for (String name = tokens.readFieldName(); name != null; name = tokens.readFieldName()) {
      switch (name) {
        case "delta" -> delta = tokens.readInteger();
        case "min" -> min = tokens.readInteger();
        case "max" -> max = tokens.readInteger();
        default -> throw JsonTokens.createUnknownFieldError("delta, min or max");
      }
    }
    if (delta == null) {
      throw new IllegalArgumentException("missing field \"delta\"");
    }
    builder.add(key, delta, min, max);
  }

  private byte[] readValue() throws IOException {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      return tokens.readString("a string or {\"value_base64\": ...}").getBytes(UTF_8);
    }
    checkArgument(
        "value_base64".equals(tokens.readFieldName()), "expected the field \"value_base64\"");
    byte[] value = Base64.getDecoder().decode(tokens.readString("a base64 string"));
    if (tokens.readFieldName() != null) {
      throw JsonTokens.createUnknownFieldError("only value_base64");
    }
    return value;
  }
}
