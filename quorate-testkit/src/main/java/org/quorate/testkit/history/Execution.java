package org.quorate.testkit.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a transaction function.
 *
 * @param startMicros when the function was called; the start of its call counts if that is later
 * @param readEndMicros when the last of {@code reads} was returned
 * @param request null if the execution was discarded or cancelled before it submitted one
 */
public record Execution(
    long startMicros, long readEndMicros, List<Read> reads, @Nullable Request request) {
  /** Copies {@code reads}. */
  public Execution {
    reads = List.copyOf(requireNonNull(reads, "reads is missing"));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Execution fromJson(JsonForm form) {
    Execution required = form.requiredFields;
    return new Execution(
        form.startMicros, required.readEndMicros, required.reads, required.request);
  }

  /** Makes {@code start_micros} optional: the mapper requires every parameter of a creator. */
  static final class JsonForm {
    private final Execution requiredFields;
    @JsonProperty private long startMicros;

    @JsonCreator
    JsonForm(
        @JsonProperty("read_end_micros") long readEndMicros,
        @JsonProperty("reads") List<Read> reads,
        @JsonProperty("request") @Nullable Request request) {
      requiredFields = new Execution(0, readEndMicros, reads, request);
    }
  }
}
