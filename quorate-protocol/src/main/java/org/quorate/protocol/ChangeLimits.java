package org.quorate.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import org.quorate.api.Limits;

/** What the owners and the readers of the change feed agree on. */
public final class ChangeLimits {
  /** A poll raises read marks to this long ago, which is below the lock requests in flight. */
  public static final long MARK_AGE_MICROS = 2_000_000;

  /** An owner's page ends once its keys have at most this size. */
  public static final int MAX_REPLY_BYTES = 64 * 1024;

  /** The ranges of one page share this many bytes of keys. Each may exceed its share by one key. */
  public static final int MAX_PAGE_BYTES = 512 * 1024;

  /** The longest text of a cursor. It has room for 65,536 shards. */
  public static final int MAX_CURSOR_LENGTH = 4 << 20;

  private ChangeLimits() {}

  /** Throws {@link IllegalArgumentException} unless a key can start with {@code prefix}. */
  public static void checkPrefix(String prefix) {
    int byteCount = Utf8.encodedLength(prefix);
    checkArgument(
        byteCount <= Limits.MAX_KEY_BYTES,
        "prefix has %s bytes; the limit is %s",
        byteCount,
        Limits.MAX_KEY_BYTES);
  }
}
