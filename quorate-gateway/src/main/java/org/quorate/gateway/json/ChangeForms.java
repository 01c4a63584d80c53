package org.quorate.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.Limits;
import org.quorate.protocol.ChangeLimits;

/** The JSON forms of the change feed. */
public final class ChangeForms {
  /** The largest query: the longest cursor, and a prefix in which every byte is a 6-byte escape. */
  public static final int MAX_QUERY_BYTES =
      ChangeLimits.MAX_CURSOR_LENGTH + 8 * Limits.MAX_KEY_BYTES;

  /** The arguments of one page. */
  public record Query(@Nullable ChangeCursor cursor, String prefix) {}

  private ChangeForms() {}

  /**
   * Parses {@code {"cursor", "prefix"}}, in which each field may be null or absent.
   *
   * @throws IllegalArgumentException if {@code json} is invalid
   */
  public static Query parseQuery(byte[] json) throws IOException {
    Map<String, String> fields = new HashMap<>();
    JsonTokens.parseBody(
        json,
        "query of changes",
        tokens ->
            tokens.readObject(
                name -> {
                  if (!name.equals("cursor") && !name.equals("prefix")) {
                    throw JsonTokens.createUnknownFieldError("cursor or prefix");
                  }
                  if (!tokens.isNull()) {
                    fields.put(name, tokens.readString("the " + name + " as a string"));
                  }
                }));
    String cursor = fields.get("cursor");
    return new Query(
        cursor == null ? null : new ChangeCursor(cursor), fields.getOrDefault("prefix", ""));
  }

  /** Returns an object with one field, which is named after the kind of {@code event}. */
  public static String formatEvent(ChangeEvent event) {
    return JsonForms.formatObject(json -> writeEvent(json, event));
  }

  /** Writes {@code {"changes", "cursor", "has_more"}} to {@code output} in UTF-8. */
  public static void writePage(OutputStream output, ChangePage page) throws IOException {
    JsonForms.writeObject(
        output,
        json -> {
          JsonForms.writeArray(json, "changes", page.changes(), event -> writeEvent(json, event));
          json.writeStringField("cursor", page.cursor().text());
          json.writeBooleanField("has_more", page.hasMore());
        });
  }

  private static void writeEvent(JsonGenerator json, ChangeEvent event) throws IOException {
    json.writeStringField(Ascii.toLowerCase(event.kind().name()), event.value());
  }
}
