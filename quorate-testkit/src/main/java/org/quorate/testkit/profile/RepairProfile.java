package org.quorate.testkit.profile;

import static org.quorate.testkit.profile.Ranges.checkFraction;
import static org.quorate.testkit.profile.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The stored outcomes and the outages of a profile.
 *
 * @param agedRateFraction the stores start with a retention period of outcomes, at this fraction of
 *     the booking rate
 */
public record RepairProfile(double agedRateFraction, List<Outage> outages) {
  /** What happens to the victims of an outage. */
  public enum Kind {
    /** They, and as large a fraction of the clients, reach only each other. */
    @JsonProperty("partition")
    PARTITION,
    /** They are killed, and return with their disks. */
    @JsonProperty("kill")
    KILL,
    /** Like {@link #KILL}, and every node of the first zone is a victim too. */
    @JsonProperty("kill_zone")
    KILL_ZONE,
    /** They are stopped, and continue. */
    @JsonProperty("pause")
    PAUSE,
    /** They are killed, and new identities join. */
    @JsonProperty("replace")
    REPLACE
  }

  /** An outage of {@code fraction} of all nodes, and of the first {@code nodeCount} of share 0. */
  public record Outage(
      Kind kind, double fraction, int nodeCount, int startSeconds, int durationSeconds) {
    /** Validates the fields. */
    public Outage {
      checkRange("repair.outages.fraction", fraction, 0, 0.9);
      checkRange("repair.outages.node_count", nodeCount, 0, kind == Kind.PARTITION ? 0 : 1_000);
      checkRange("repair.outages.start_seconds", startSeconds, 0, 86_400);
      checkRange("repair.outages.duration_seconds", durationSeconds, 0, 86_400);
    }
  }

  /** Validates the fields. */
  public RepairProfile {
    checkFraction("repair.aged_rate_fraction", agedRateFraction);
    outages = List.copyOf(outages);
    int endSeconds = 0;
    for (Outage outage : outages) {
      checkRange("repair.outages.start_seconds", outage.startSeconds(), endSeconds, 86_400);
      endSeconds = outage.startSeconds() + outage.durationSeconds();
    }
  }
}
