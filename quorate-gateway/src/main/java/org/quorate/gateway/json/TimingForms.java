package org.quorate.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Map;
import org.quorate.client.TransactionTimings;

/** The external forms of a transaction's timings. */
public final class TimingForms {
  private TimingForms() {}

  /** Returns the value of a {@code Server-Timing} header. */
  public static String formatHeader(TransactionTimings timings) {
    return Joiner.on(", ").withKeyValueSeparator(";dur=").join(getMillisByName(timings))
        + ", attempts;desc="
        + timings.attemptCount();
  }

  /** Returns one line for a terminal. */
  public static String formatText(TransactionTimings timings) {
    return Joiner.on(", ")
            .withKeyValueSeparator(" ")
            .join(Maps.transformValues(getMillisByName(timings), millis -> millis + " ms"))
        + ", attempts "
        + timings.attemptCount();
  }

  static void writeTimings(JsonGenerator json, TransactionTimings timings) throws IOException {
    json.writeObjectFieldStart("timings");
    for (Map.Entry<String, Long> phase : getMillisByName(timings).entrySet()) {
      json.writeNumberField(phase.getKey() + "_ms", phase.getValue());
    }
    json.writeNumberField("attempt_count", timings.attemptCount());
    json.writeEndObject();
  }

  private static Map<String, Long> getMillisByName(TransactionTimings timings) {
    return ImmutableMap.of(
        "total", timings.totalMillis(),
        "route", timings.routeMillis(),
        "admission", timings.admissionMillis(),
        "lock", timings.lockMillis(),
        "function", timings.functionMillis(),
        "commit", timings.commitMillis());
  }
}
