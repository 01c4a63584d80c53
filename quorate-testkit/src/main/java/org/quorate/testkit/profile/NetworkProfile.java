package org.quorate.testkit.profile;

import static org.quorate.testkit.profile.Ranges.checkFraction;
import static org.quorate.testkit.profile.Ranges.checkRange;

/**
 * One-way delay and loss, applied to every datagram by {@link LinkSampler}.
 *
 * @param minDelayMs the lowest fixed delay of a pair of peers
 * @param maxDelayMs the highest fixed delay of a pair of peers
 * @param jitterMs the highest extra delay of one datagram
 * @param lossFraction the fraction of datagrams that are lost
 * @param lossBurstMs the length of a loss burst, or 0 for independent losses
 */
public record NetworkProfile(
    int minDelayMs, int maxDelayMs, int jitterMs, double lossFraction, int lossBurstMs) {
  private static final int MAX_MILLIS = 60_000;

  /** Validates the fields. */
  public NetworkProfile {
    checkRange("network.min_delay_ms", minDelayMs, 0, MAX_MILLIS);
    checkRange("network.max_delay_ms", maxDelayMs, minDelayMs, MAX_MILLIS);
    checkRange("network.jitter_ms", jitterMs, 0, MAX_MILLIS);
    checkFraction("network.loss_fraction", lossFraction);
    checkRange("network.loss_burst_ms", lossBurstMs, 0, MAX_MILLIS);
  }

  /**
   * Returns the fields that {@code text} lists in the form of {@link #formatNumbers}, or else the
   * network of the profile that it names. The list spares each node the memory of a TOML parser.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  public static NetworkProfile parse(String text) {
    if (!text.matches("(\\d{1,9},){3}[\\d.E-]+,\\d{1,9}")) {
      return Profiles.loadProfile(text).network();
    }
    String[] fields = text.split(",", -1);
    return new NetworkProfile(
        Integer.parseInt(fields[0]),
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        Double.parseDouble(fields[3]),
        Integer.parseInt(fields[4]));
  }

  /** Returns the fields, separated by commas. */
  public String formatNumbers() {
    return minDelayMs + "," + maxDelayMs + "," + jitterMs + "," + lossFraction + "," + lossBurstMs;
  }
}
