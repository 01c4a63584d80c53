package org.quorate.gateway.json;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Parses {@code {"keys": ["calendar/drill"]}}. */
public final class KeyListParser {
  /** The largest input: the most keys fit even if every byte is a 6-byte escape. */
  public static final int MAX_INPUT_BYTES = 256 * 1024;

  private KeyListParser() {}

  /**
   * Returns the keys in {@code json}.
   *
   * @throws IllegalArgumentException if it is invalid or has no key
   */
  public static List<String> parseKeys(byte[] json) throws IOException {
    List<String> keys = new ArrayList<>();
    JsonTokens.parseBody(
        json,
        "key list",
        tokens ->
            tokens.readObject(
                name -> {
                  if (!name.equals("keys")) {
                    throw JsonTokens.createUnknownFieldError("keys");
                  }
                  tokens.readStrings("key", keys::add);
                }));
    checkArgument(
        !keys.isEmpty(), "invalid key list: expected at least one key in the field \"keys\"");
    return keys;
  }
}
