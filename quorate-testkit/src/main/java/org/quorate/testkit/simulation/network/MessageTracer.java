package org.quorate.testkit.simulation.network;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.wire.Message;
import org.quorate.testkit.simulation.runtime.EventQueue;

/** Prints delivered messages, one to a line, with peers by name and IDs as UUIDs. */
public final class MessageTracer implements MessageObserver {
  private static final int MAX_TEXT_LENGTH = 48;
  private static final Pattern STRING_FIELD = Pattern.compile("(?m)\"(.*)\"$");

  /** The header, fields that are 0, and the numbers of enum values. */
  private static final Pattern REDUNDANT_LINE =
      Pattern.compile("(?m)^(#.*| *\\w+: 0| *\\w+_value: \\d+)$");

  private final EventQueue queue;
  private final SimulatedNetwork network;
  private final PrintWriter output;
  private final Predicate<Envelope> filter;

  /** Creates a tracer of the messages that match {@code filter}. */
  public MessageTracer(
      EventQueue queue, SimulatedNetwork network, PrintWriter output, Predicate<Envelope> filter) {
    this.queue = queue;
    this.network = network;
    this.output = output;
    this.filter = filter;
  }

  /** Returns an encoded transaction ID as a UUID. */
  public static String formatTransactionId(ByteString transactionId) {
    if (transactionId.size() != 2 * Long.BYTES) {
      return "an ID of " + transactionId.size() + " bytes";
    }
    ByteBuffer buffer = transactionId.asReadOnlyByteBuffer();
    return new UUID(buffer.getLong(), buffer.getLong()).toString();
  }

  /** Returns the wire form of a user's key or of a receipt's key as text. */
  public static String formatKey(ByteString key) {
    return Keys.isReceiptKey(key)
        ? "receipt/" + formatTransactionId(Keys.getTransactionId(key))
        : key.toStringUtf8();
  }

  /** Prints {@code text} after the simulated time in seconds. */
  public void printLine(String text) {
    output.println(String.format(Locale.ROOT, "%11.6f %s", queue.getMicros() / 1e6, text));
  }

  @Override
  public void observeDelivery(Envelope envelope) {
    if (filter.test(envelope)) {
      printLine(
          envelope.sender() + " -> " + envelope.recipient() + formatMessage(envelope.message()));
    }
  }

  @SuppressWarnings("LiteProtoToString") // The simulator is never built with a shrinker.
  private String formatMessage(Message message) {
    String fields = REDUNDANT_LINE.matcher(message.toString()).replaceAll("");
    return STRING_FIELD
        .matcher(fields)
        .replaceAll(match -> Matcher.quoteReplacement(formatBytes(unescapeBytes(match.group(1)))))
        .replaceAll("\\s+", " ");
  }

  /** Reverses the escapes of protobuf's text format, which are Java's and two more. */
  private static ByteString unescapeBytes(String escaped) {
    String javaEscaped =
        escaped.replace("\\\\", "\\134").replace("\\a", "\\007").replace("\\v", "\\013");
    return ByteString.copyFrom(javaEscaped.translateEscapes(), ISO_8859_1);
  }

  private String formatBytes(ByteString bytes) {
    String text = bytes.toString(ISO_8859_1);
    if (text.chars().allMatch(character -> character >= ' ' && character <= '~')) {
      return '"' + Ascii.truncate(text, MAX_TEXT_LENGTH, "...(" + bytes.size() + " bytes)") + '"';
    }
    if (Keys.isReceiptKey(bytes)) {
      return formatKey(bytes);
    }
    if (bytes.size() == Keys.TRANSACTION_ID_BYTES) {
      return formatTransactionId(bytes);
    }
    if (bytes.size() == Peer.KEY_BYTES + 6) {
      Peer peer = Peer.decode(bytes);
      return Objects.toString(network.findHost(peer.address()), peer.toString());
    }
    return Ascii.truncate(
        BaseEncoding.base16().encode(bytes.toByteArray()), MAX_TEXT_LENGTH, "...");
  }
}
