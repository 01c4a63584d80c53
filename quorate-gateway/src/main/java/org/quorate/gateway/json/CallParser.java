package org.quorate.gateway.json;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.quorate.api.ProcedureCall;

/** Parses {@code {"procedure": "book", "arguments": {"item": "drill", "days": 2}}}. */
public final class CallParser {
  /** The largest input: the largest call fits even if every byte is a 6-byte escape. */
  public static final int MAX_INPUT_BYTES = 64 * 1024;

  private CallParser() {}

  /**
   * Reads one call in UTF-8.
   *
   * @throws IllegalArgumentException if the input is invalid or breaks a limit
   */
  public static ProcedureCall parseCall(byte[] json) throws IOException {
    String[] name = {null};
    Map<String, String> arguments = new HashMap<>();
    JsonTokens.parseBody(
        json,
        "call",
        tokens ->
            tokens.readObject(
                field -> {
                  switch (field) {
                    case "procedure" -> name[0] = tokens.readString("a procedure's name");
                    case "arguments" ->
                        tokens.readObject(
                            parameter -> arguments.put(parameter, tokens.readScalar()));
                    default -> throw JsonTokens.createUnknownFieldError("procedure or arguments");
                  }
                }));
    checkArgument(name[0] != null, "invalid call: missing field \"procedure\"");
    return new ProcedureCall(name[0], arguments);
  }
}
