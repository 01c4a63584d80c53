package org.quorate.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.files.DurableFiles;
import org.quorate.testkit.workload.Measurements;
import org.quorate.testkit.workload.Share;

/**
 * Everything that one machine measured, in a form that merges with that of the others.
 *
 * @param errors failures that are not violations, such as a crashed node or an incomplete audit
 */
public record ShareResult(
    BenchmarkSettings settings,
    Share share,
    Measurements measurements,
    List<NodeSummary> nodes,
    List<Long> residentBytes,
    List<ShareLog> logs,
    List<MachineLog> machines,
    List<String> errors) {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  /**
   * Reads a file that {@link #writeFile} wrote.
   *
   * @throws IllegalArgumentException if {@code file} has other content
   */
  public static ShareResult readFile(Path file) throws IOException {
    try {
      return MAPPER.readValue(file.toFile(), ShareResult.class);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(
          file + " is not a result file: " + exception.getOriginalMessage(), exception);
    }
  }

  /**
   * Adds up the results of all shares of one run.
   *
   * @throws IllegalArgumentException if a share is missing or repeated, or belongs to another run
   */
  public static ShareResult mergeShares(List<ShareResult> results) {
    ShareResult first = results.get(0);
    List<Share> expectedShares =
        IntStream.range(0, first.share.count())
            .mapToObj(index -> new Share(index, first.share.count()))
            .toList();
    List<Share> shares =
        results.stream()
            .map(ShareResult::share)
            .sorted(Comparator.comparingInt(Share::index))
            .toList();
    checkArgument(
        shares.equals(expectedShares),
        "expected one result of each of %s shares, got those of %s",
        first.share.count(),
        shares);
    Measurements measurements = new Measurements();
    for (ShareResult result : results) {
      checkArgument(
          result.settings.equals(first.settings),
          "shares %s and %s ran with different settings",
          first.share,
          result.share);
      measurements.addAll(result.measurements);
    }
    return new ShareResult(
        first.settings,
        Share.ALL,
        measurements,
        results.stream().flatMap(result -> result.nodes.stream()).toList(),
        results.stream().flatMap(result -> result.residentBytes.stream()).toList(),
        results.stream().flatMap(result -> result.logs.stream()).toList(),
        results.stream().flatMap(result -> result.machines.stream()).toList(),
        results.stream().flatMap(result -> result.errors.stream()).toList());
  }

  /**
   * Returns whether a share with clients has yet to reach the end of the measurement. Other shares
   * are ignored, because they may have lost power for good.
   */
  boolean lacksFinalSample() {
    return logs.stream()
        .filter(log -> !log.clients().isEmpty())
        .anyMatch(
            log ->
                log.samples().stream()
                    .noneMatch(sample -> sample.second() * 1_000L >= settings.durationMillis()));
  }

  /** Replaces {@code file} atomically with this result as JSON. */
  public void writeFile(Path file) throws IOException {
    DurableFiles.replaceFile(file.toAbsolutePath(), MAPPER.writeValueAsBytes(this));
  }
}
