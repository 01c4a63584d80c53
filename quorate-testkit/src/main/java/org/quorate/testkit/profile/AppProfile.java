package org.quorate.testkit.profile;

import static com.google.common.base.Preconditions.checkArgument;
import static org.quorate.testkit.profile.Ranges.checkFraction;
import static org.quorate.testkit.profile.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Limits;

/**
 * How an application and its devices behave.
 *
 * @param prepared whether clients get the shard map and the network time before their bookings
 * @param publicClients whether {@code bench} runs the bookings through {@code QuorateClient}, which
 *     has threads and so cannot run in the simulator
 * @param updates which records a booking with guarded updates reads, and which it updates
 * @param updateFraction the fraction of bookings with guarded updates
 * @param declaresWrites whether those bookings declare the updated keys before their last read
 * @param twoStepFraction the fraction of bookings that read half of their keys after the others
 * @param declineFraction the fraction of bookings that decline after their reads
 * @param maxFunctionMs the longest time of an ordinary transaction function, which is uniform
 * @param slowFunctionFraction the fraction of functions that take {@code slowMs}
 * @param slowLinkFraction the fraction of clients whose round trip is {@code slowMs} longer
 * @param stallFraction the fraction of time in which a client's link holds all messages back
 * @param meanStallMs the mean length of a stall; each takes 0.5 to 1.5 times as long
 * @param uniformVanishing whether coordinators vanish at a random time instead of a protocol step
 */
public record AppProfile(
    boolean prepared,
    boolean publicClients,
    Updates updates,
    double updateFraction,
    boolean declaresWrites,
    double twoStepFraction,
    double declineFraction,
    int maxFunctionMs,
    double slowFunctionFraction,
    double slowLinkFraction,
    int slowMs,
    double stallFraction,
    int meanStallMs,
    boolean uniformVanishing,
    Ledgers ledgers,
    Reads reads) {
  private static final int MAX_MILLIS = 60_000;

  /** The layout of the records that take guarded updates. */
  public enum Updates {
    /** Every booking reads and puts all of its records. */
    @JsonProperty("none")
    NONE,

    /**
     * Picks are pairs of an item and its counter. Some bookings put the counter, and others add.
     */
    @JsonProperty("paired")
    PAIRED,

    /**
     * After 1 or 2 records, picks go to a second set, of deposits to add to and ledgers to append
     * to.
     */
    @JsonProperty("separate")
    SEPARATE,
    /** The same, by members that may only debit the deposits and append to the ledgers. */
    @JsonProperty("restricted")
    RESTRICTED,
    /** Members call a published procedure, and the ordinary records are its listings. */
    @JsonProperty("procedure")
    PROCEDURE;

    /** Returns whether deposits and ledgers are a second set of records. */
    public boolean isSeparate() {
      return this == SEPARATE || this == RESTRICTED || this == PROCEDURE;
    }
  }

  /**
   * The records that each booking with guarded updates changes beyond its picks. Both sets are
   * picked uniformly, and their sizes are fractions of {@code records.count}, rounded up.
   *
   * @param appendsPerBooking the number of large ledgers that a booking appends to
   * @param valueBytes the initial size of a large ledger
   * @param busyAccountFraction if positive, a booking moves a fee from a deposit to a busy account
   */
  public record Ledgers(
      int appendsPerBooking, double recordFraction, int valueBytes, double busyAccountFraction) {
    /** Validates the fields. */
    public Ledgers {
      checkRange("app.ledgers.appends_per_booking", appendsPerBooking, 0, 8);
      checkFraction("app.ledgers.record_fraction", recordFraction);
      checkRange("app.ledgers.value_bytes", valueBytes, 1, Limits.MAX_VALUE_BYTES / 2.0);
      checkFraction("app.ledgers.busy_account_fraction", busyAccountFraction);
    }
  }

  /**
   * How clients read outside their bookings.
   *
   * @param maxStalenessMs if positive, that of all snapshots and watches
   * @param busySnapshotsPerSecond the rate of the snapshots of all busy accounts, at any scale
   * @param busyWatchCount the number of watches of all busy accounts, at any scale
   */
  public record Reads(int maxStalenessMs, double busySnapshotsPerSecond, int busyWatchCount) {
    /** Validates the fields. */
    public Reads {
      checkRange("app.reads.max_staleness_ms", maxStalenessMs, 0, MAX_MILLIS);
      checkRange("app.reads.busy_snapshots_per_second", busySnapshotsPerSecond, 0, 1_000);
      checkRange("app.reads.busy_watch_count", busyWatchCount, 0, 1_000);
    }

    /** Returns the staleness of a snapshot or watch, or null if it is strictly serializable. */
    public @Nullable Duration findMaxStaleness() {
      return maxStalenessMs == 0 ? null : Duration.ofMillis(maxStalenessMs);
    }
  }

  /** Validates the fields. */
  public AppProfile {
    checkArgument(
        ledgers.busyAccountFraction > 0
            || (reads.busySnapshotsPerSecond == 0 && reads.busyWatchCount == 0),
        "app.reads.busy_snapshots_per_second and app.reads.busy_watch_count need app.ledgers.busy_account_fraction");
    checkArgument(
        !publicClients || reads.maxStalenessMs == 0,
        "app.reads.max_staleness_ms excludes app.public_clients");
    checkArgument(
        updates.isSeparate()
            || (ledgers.appendsPerBooking == 0 && ledgers.busyAccountFraction == 0),
        "app.ledgers needs app.updates = \"separate\" or \"restricted\"");
    checkRange("app.update_fraction", updateFraction, 0, updates == Updates.NONE ? 0 : 1);
    checkFraction("app.two_step_fraction", twoStepFraction);
    checkFraction("app.decline_fraction", declineFraction);
    checkRange("app.max_function_ms", maxFunctionMs, 0, MAX_MILLIS);
    checkFraction("app.slow_function_fraction", slowFunctionFraction);
    checkFraction("app.slow_link_fraction", slowLinkFraction);
    checkRange("app.slow_ms", slowMs, 0, MAX_MILLIS);
    checkRange("app.stall_fraction", stallFraction, 0, 0.9);
    checkRange("app.mean_stall_ms", meanStallMs, 2, MAX_MILLIS);
  }
}
