package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;

/**
 * Rights on some keys.
 *
 * @param keys one key, or a prefix followed by {@code *}
 */
public record Permission(Set<Right> rights, String keys) {
  /**
   * Creates a permission.
   *
   * @throws IllegalArgumentException if {@code rights} is empty, or {@code keys} is no valid key
   */
  public Permission {
    checkArgument(!rights.isEmpty(), "permission on \"%s\" has no rights", keys);
    Limits.checkKey(keys);
    if (rights.contains(Right.CALL)) {
      checkArgument(
          rights.size() == 1,
          "the right call needs a permission of its own, got %s on \"%s\"",
          rights,
          keys);
      if (!keys.equals("*")) {
        ProcedureCall.checkName(
            "procedure", keys.endsWith("*") ? keys.substring(0, keys.length() - 1) : keys);
      }
    }
    rights = Sets.immutableEnumSet(rights);
  }

  /**
   * Parses {@code RIGHTS:KEYS}, such as {@code read,write:calendar/*}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static Permission parse(String text) {
    int colonIndex = text.indexOf(':');
    checkArgument(
        colonIndex > 0 && colonIndex < text.length() - 1,
        "permission must be RIGHTS:KEYS, such as read,write:calendar/*, got \"%s\"",
        text);
    Set<Right> rights = EnumSet.noneOf(Right.class);
    for (String name : Splitter.on(',').trimResults().split(text.substring(0, colonIndex))) {
      rights.add(Right.parse(name));
    }
    int starIndex = text.indexOf('*');
    checkArgument(
        starIndex < 0 || starIndex == text.length() - 1,
        "KEYS may have * only at its end, got \"%s\"",
        text);
    return new Permission(rights, text.substring(colonIndex + 1));
  }

  /** Returns whether {@code key} is among {@link #keys}. That of a procedure never is. */
  public boolean coversKey(String key) {
    return !key.startsWith(ProcedureCall.KEY_PREFIX)
        && (keys.endsWith("*")
            ? key.regionMatches(0, keys, 0, keys.length() - 1)
            : key.equals(keys));
  }

  /** Returns the form that {@link #parse} reads. */
  @Override
  public String toString() {
    return Joiner.on(',').join(rights) + ":" + keys;
  }
}
