package org.quorate.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.quorate.client.CallerClients;
import org.quorate.client.QuorateClient;
import org.quorate.gateway.http.Exchange;

/** The query parameters that make a request's snapshots stale. */
final class StaleReads {
  static final String MAX_STALENESS = "max_staleness_ms";
  static final String MIN_TIMESTAMP = "min_timestamp";

  /** A browser that reconnects a watch sends the ID of its latest event, which is a timestamp. */
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  private StaleReads() {}

  /** Returns the view of {@code client} for {@code exchange}, whose query is parsed. */
  static QuorateClient applyStaleness(Exchange exchange, QuorateClient client) {
    String maxStaleness = exchange.findParameter(MAX_STALENESS);
    String minTimestamp = exchange.findParameter(MIN_TIMESTAMP);
    if (maxStaleness == null) {
      checkArgument(minTimestamp == null, "%s needs %s", MIN_TIMESTAMP, MAX_STALENESS);
      return client;
    }
    QuorateClient view =
        CallerClients.createStaleView(
            client,
            Duration.ofMillis(parseNumber(MAX_STALENESS, maxStaleness)),
            Math.max(
                parseNumber(MIN_TIMESTAMP, minTimestamp),
                parseNumber(LAST_EVENT_ID, exchange.getHeader(LAST_EVENT_ID))));
    exchange.setTimestamp(() -> CallerClients.getObservedTimestamp(view));
    return view;
  }

  private static long parseNumber(String name, @Nullable String text) {
    Long number = text == null ? Long.valueOf(0) : Longs.tryParse(text);
    if (number == null || number < 0) {
      throw new IllegalArgumentException(
          "%s must be an integer from 0 to %s, got \"%s\"".formatted(name, Long.MAX_VALUE, text));
    }
    return number;
  }
}
