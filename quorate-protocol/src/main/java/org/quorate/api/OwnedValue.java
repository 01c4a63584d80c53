package org.quorate.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import java.time.Instant;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value under {@link Right#OWN}. Its first line is {@code SUBJECT}, or for a hold {@code
 * SUBJECT<TAB>EXPIRY_MS}. The rest is the application's content.
 */
public final class OwnedValue {
  private static final Pattern OWNER_LINE = Pattern.compile("(\\P{Cc}+)(?:\t([0-9]{1,15}))?");
  private static final Instant MAX_EXPIRY = Instant.ofEpochMilli(999_999_999_999_999L);

  private final String subject;
  private final @Nullable Instant expiry;
  private final byte[] content;

  private OwnedValue(String subject, @Nullable Instant expiry, byte[] content) {
    this.subject = subject;
    this.expiry = expiry;
    this.content = content;
  }

  /**
   * Returns a value that belongs to {@code subject}.
   *
   * @param expiry the network time from which any member may replace it; null for never
   * @throws IllegalArgumentException if {@code subject} is empty or has a control character, or
   *     {@code expiry} is before 1970 or has over 15 digits in milliseconds
   */
  public static byte[] encodeValue(String subject, @Nullable Instant expiry, byte[] content) {
    checkArgument(
        Utf8.encodedLength(subject) > 0
            && !subject.contains("\t")
            && OWNER_LINE.matcher(subject).matches(),
        "subject must not be empty or have a control character");
    checkArgument(
        expiry == null || !(expiry.isBefore(Instant.EPOCH) || expiry.isAfter(MAX_EXPIRY)),
        "expiry must be between %s and %s, got %s",
        Instant.EPOCH,
        MAX_EXPIRY,
        expiry);
    String line = expiry == null ? subject : subject + "\t" + expiry.toEpochMilli();
    return Bytes.concat((line + "\n").getBytes(UTF_8), content);
  }

  /** Like {@link #encodeValue(String, Instant, byte[])}, with {@code content} in UTF-8. */
  public static byte[] encodeValue(String subject, @Nullable Instant expiry, String content) {
    return encodeValue(subject, expiry, Limits.encodeText(content));
  }

  /** Parses {@code value}. Returns null if it is null or has no valid owner line. */
  public static @Nullable OwnedValue parseValue(byte @Nullable [] value) {
    if (value == null) {
      return null;
    }
    int newlineIndex = Bytes.indexOf(value, (byte) '\n');
    int lineLength = newlineIndex < 0 ? value.length : newlineIndex;
    Matcher line = OWNER_LINE.matcher(new String(value, 0, lineLength, UTF_8));
    if (!Utf8.isWellFormed(value, 0, lineLength) || !line.matches()) {
      return null;
    }
    String expiryMillis = line.group(2);
    return new OwnedValue(
        line.group(1),
        expiryMillis == null ? null : Instant.ofEpochMilli(Long.parseLong(expiryMillis)),
        Arrays.copyOfRange(value, Math.min(lineLength + 1, value.length), value.length));
  }

  /** Returns the member that the value names. */
  public String getSubject() {
    return subject;
  }

  /** Returns the end of a hold, or null if the value does not expire. */
  public @Nullable Instant getExpiry() {
    return expiry;
  }

  /** Returns whether this is a hold that has ended by the network time {@code networkMillis}. */
  public boolean isExpired(long networkMillis) {
    return expiry != null && networkMillis >= expiry.toEpochMilli();
  }

  /** Like {@link #isExpired(long)}, for the result of a client's {@code getNetworkTime}. */
  public boolean isExpired(Instant networkTime) {
    return expiry != null && !networkTime.isBefore(expiry);
  }

  /** Returns a copy of the bytes after the owner line. */
  public byte[] getBytes() {
    return content.clone();
  }

  /** Returns the bytes after the owner line, decoded as UTF-8. */
  public String getString() {
    return new String(content, UTF_8);
  }
}
