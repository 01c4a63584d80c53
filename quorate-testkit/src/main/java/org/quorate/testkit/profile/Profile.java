package org.quorate.testkit.profile;

import static com.google.common.base.Preconditions.checkArgument;
import static org.quorate.testkit.profile.Ranges.checkFraction;
import static org.quorate.testkit.profile.Ranges.checkRange;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import org.quorate.api.Limits;
import org.quorate.protocol.Shards;

/** A benchmark scenario. Each component is a table of a profile file; see docs/benchmarking.md. */
public record Profile(
    Nodes nodes,
    Records records,
    Clients clients,
    Load load,
    Burst burst,
    Popularity popularity,
    List<BusyRecords> busyRecords,
    Sale sale,
    AppProfile app,
    RepairProfile repair,
    NetworkProfile network,
    Churn churn,
    Coordinators coordinators) {
  private static final double MAX_RATE = 1e6;
  private static final double MAX_SECONDS = 86_400;

  /** Checks that the largest booking is within the transaction size limit. */
  public Profile {
    int valueBytes =
        Math.max(records.valueBytes, records.largeFraction > 0 ? records.largeMaxBytes : 0);
    checkRange(
        "load.max_record_count times the largest record in bytes",
        (double) load.maxRecordCount * (valueBytes + Limits.MAX_KEY_BYTES),
        0,
        Limits.MAX_TRANSACTION_BYTES);
    checkArgument(
        !app.publicClients()
            || (!app.prepared()
                && app.uniformVanishing()
                && coordinators.resumeFraction == 0
                && clients.wrongClockFraction == 0
                && repair.outages().isEmpty()),
        "app.public_clients needs app.uniform_vanishing, and excludes app.prepared,"
            + " repair.outages, coordinators.resume_fraction and clients.wrong_clock_fraction");
    checkArgument(
        app.updates() != AppProfile.Updates.PROCEDURE
            || (!app.publicClients()
                && busyRecords.isEmpty()
                && sale.bookingsPerSecond == 0
                && load.snapshotsPerBooking == 0
                && clients.watchedRecordCount == 0),
        "app.updates = \"procedure\" excludes app.public_clients, busy_records, sale, load.snapshots_per_booking and clients.watched_record_count");
    busyRecords = List.copyOf(busyRecords);
  }

  /**
   * The node processes. A cluster with {@code scaled} false has the same size at every scale.
   *
   * @param zoneWeights the relative sizes of the named zones; empty for none
   */
  public record Nodes(int count, boolean scaled, List<Integer> zoneWeights) {
    /** Validates the fields. */
    public Nodes {
      checkRange("nodes.count", count, 1, 1e6);
      zoneWeights = List.copyOf(zoneWeights);
      zoneWeights.forEach(weight -> checkRange("nodes.zone_weights", weight, 1, 100));
    }

    /** Returns the name of the zone that has the weight at {@code zoneIndex}. */
    public static String formatZone(int zoneIndex) {
      return "zone-" + zoneIndex;
    }

    /**
     * Returns the zone of a machine's node, or "" without {@link #zoneWeights}. Each node goes to
     * the zone that is furthest below its weight, so any number of nodes has about the right
     * proportions.
     */
    public String getZone(int nodeIndex) {
      if (zoneWeights.isEmpty()) {
        return "";
      }
      int totalWeight = zoneWeights.stream().mapToInt(Integer::intValue).sum();
      int[] deficits = new int[zoneWeights.size()];
      int zoneIndex = 0;
      for (int index = 0; index <= nodeIndex % totalWeight; index++) {
        Arrays.setAll(deficits, zone -> deficits[zone] + zoneWeights.get(zone));
        zoneIndex = Ints.indexOf(deficits, Ints.max(deficits));
        deficits[zoneIndex] -= totalWeight;
      }
      return formatZone(zoneIndex);
    }
  }

  /** The records that are loaded before the measurement. */
  public record Records(
      int count, int valueBytes, double largeFraction, int largeMinBytes, int largeMaxBytes) {
    /** The smallest value that holds any balance. */
    public static final int MIN_VALUE_BYTES = 24;

    /** Validates the fields. */
    public Records {
      checkRange("records.count", count, Limits.MAX_RECORD_COUNT, 1e9);
      checkRange("records.value_bytes", valueBytes, MIN_VALUE_BYTES, Limits.MAX_VALUE_BYTES);
      checkFraction("records.large_fraction", largeFraction);
      checkRange("records.large_min_bytes", largeMinBytes, MIN_VALUE_BYTES, Limits.MAX_VALUE_BYTES);
      checkRange("records.large_max_bytes", largeMaxBytes, largeMinBytes, Limits.MAX_VALUE_BYTES);
    }
  }

  /** The client identities. A cold booking comes from a new identity that has only the invite. */
  public record Clients(
      int count,
      double coldFraction,
      double wrongClockFraction,
      int inviteNodeCount,
      int watchedRecordCount) {
    /** Validates the fields. */
    public Clients {
      checkRange("clients.count", count, 1, 1e6);
      checkRange("clients.invite_node_count", inviteNodeCount, 0, 1e6);
      checkRange("clients.watched_record_count", watchedRecordCount, 0, Limits.MAX_RECORD_COUNT);
      checkFraction("clients.cold_fraction", coldFraction);
      checkFraction("clients.wrong_clock_fraction", wrongClockFraction);
    }
  }

  /** The arrivals: Poisson, or a closed loop if {@code closedLoopConcurrency} is positive. */
  public record Load(
      double bookingsPerSecond,
      int closedLoopConcurrency,
      int minRecordCount,
      int maxRecordCount,
      double snapshotsPerBooking) {
    /** Validates the fields. */
    public Load {
      checkRange("load.bookings_per_second", bookingsPerSecond, 0.001, MAX_RATE);
      checkRange("load.closed_loop_concurrency", closedLoopConcurrency, 0, 100_000);
      checkRange("load.min_record_count", minRecordCount, 2, Limits.MAX_RECORD_COUNT);
      checkRange("load.max_record_count", maxRecordCount, minRecordCount, Limits.MAX_RECORD_COUNT);
      checkRange("load.snapshots_per_booking", snapshotsPerBooking, 0, 100);
    }
  }

  /**
   * An interval of the measurement in which the arrival rate is multiplied.
   *
   * @param laterSteps what follows that interval, in order
   */
  public record Burst(
      double rateFactor, double startSeconds, double durationSeconds, List<Step> laterSteps) {
    /** A further interval. */
    public record Step(double rateFactor, double durationSeconds) {
      /** Validates the fields. */
      public Step {
        checkRange("burst.later_steps.rate_factor", rateFactor, 1, 100);
        checkRange("burst.later_steps.duration_seconds", durationSeconds, 0, MAX_SECONDS);
      }
    }

    /** Validates the fields. */
    public Burst {
      checkRange("burst.rate_factor", rateFactor, 1, 100);
      checkRange("burst.start_seconds", startSeconds, 0, MAX_SECONDS);
      checkRange("burst.duration_seconds", durationSeconds, 0, MAX_SECONDS);
      laterSteps = List.copyOf(laterSteps);
    }

    public double computeMaxRateFactor() {
      return laterSteps.stream().mapToDouble(Step::rateFactor).reduce(rateFactor, Math::max);
    }

    /** Returns the factor at {@code seconds} into the measurement. */
    public double getRateFactorAt(double seconds) {
      double endSeconds = startSeconds + durationSeconds;
      if (seconds < endSeconds) {
        return seconds < startSeconds ? 1 : rateFactor;
      }
      for (Step step : laterSteps) {
        endSeconds += step.durationSeconds();
        if (seconds < endSeconds) {
          return step.rateFactor();
        }
      }
      return 1;
    }
  }

  /** How records are picked: by Zipf if {@code zipfExponent} is positive, else from a hot set. */
  public record Popularity(double hotRecordFraction, double hotPickFraction, double zipfExponent) {
    /** Validates the fields. */
    public Popularity {
      checkFraction("popularity.hot_record_fraction", hotRecordFraction);
      checkRange("popularity.hot_pick_fraction", hotPickFraction, 0, 0.99);
      checkRange("popularity.zipf_exponent", zipfExponent, 0, 2);
    }
  }

  /** Extra records, each of which gets {@code bookingsPerSecond} at any scale. */
  public record BusyRecords(int count, double bookingsPerSecond, long initialBalance) {
    /** Validates the fields. */
    public BusyRecords {
      checkRange("busy_records.count", count, 1, 10_000);
      checkRange("busy_records.bookings_per_second", bookingsPerSecond, 0.001, MAX_RATE);
      checkRange("busy_records.initial_balance", (double) initialBalance, 0, 1e12);
    }
  }

  /**
   * If {@code bookingsPerSecond} is positive, an extra record from which each of those bookings
   * takes one unit, at any scale. It starts with {@code guardedStock} if updates are guarded.
   */
  public record Sale(double bookingsPerSecond, int stock, int guardedStock) {
    /** Validates the fields. */
    public Sale {
      checkRange("sale.bookings_per_second", bookingsPerSecond, 0, MAX_RATE);
      checkRange("sale.stock", stock, 0, 1e9);
      checkRange("sale.guarded_stock", guardedStock, 0, 1e9);
    }

    /** Returns the units that the record starts with. */
    public int selectStock(boolean guarded) {
      return guarded ? guardedStock : stock;
    }
  }

  /** Node failures. With {@code replaceAll}, every original node is killed during the run. */
  public record Churn(
      double fractionPerHour,
      double returnFraction,
      double maxReturnSeconds,
      boolean replaceAll,
      double massKillFraction,
      double massKillSeconds,
      SessionProfile sessions) {
    /** Validates the fields. */
    public Churn {
      checkRange("churn.fraction_per_hour", fractionPerHour, 0, 1_000);
      checkFraction("churn.return_fraction", returnFraction);
      checkRange("churn.max_return_seconds", maxReturnSeconds, 1, MAX_SECONDS);
      checkRange("churn.mass_kill_fraction", massKillFraction, 0, 0.9);
      checkRange("churn.mass_kill_seconds", massKillSeconds, 0, MAX_SECONDS);
    }
  }

  /** Coordinators that go silent. Those with neither vanishing point go after the next step. */
  public record Coordinators(
      double vanishFraction,
      double partwayFraction,
      double afterLocksFraction,
      double resumeFraction,
      double minResumeSeconds,
      double maxResumeSeconds) {
    /** Validates the fields. */
    public Coordinators {
      checkFraction("coordinators.vanish_fraction", vanishFraction);
      checkFraction("coordinators.partway_fraction", partwayFraction);
      checkFraction("coordinators.after_locks_fraction", afterLocksFraction);
      checkFraction(
          "coordinators.partway_fraction plus coordinators.after_locks_fraction",
          partwayFraction + afterLocksFraction);
      checkFraction("coordinators.resume_fraction", resumeFraction);
      checkRange("coordinators.min_resume_seconds", minResumeSeconds, 0, MAX_SECONDS);
      checkRange(
          "coordinators.max_resume_seconds", maxResumeSeconds, minResumeSeconds, MAX_SECONDS);
    }
  }

  /**
   * Multiplies nodes, records, clients and the booking rate by {@code factor}. A cluster does not
   * shrink below the 7 owners of one shard. A closed loop grows with the nodes.
   *
   * @throws IllegalArgumentException if {@code factor} or a resulting field is out of range
   */
  public Profile applyScale(double factor) {
    checkArgument(factor > 0 && factor <= 100, "scale must be in (0, 100], got %s", factor);
    int minNodeCount = Math.min(nodes.count, Shards.OWNER_COUNT);
    int nodeCount = nodes.scaled ? scaleCount(nodes.count, factor, minNodeCount) : nodes.count;
    return new Profile(
            new Nodes(nodeCount, nodes.scaled, nodes.zoneWeights),
            new Records(
                scaleCount(records.count, factor, Limits.MAX_RECORD_COUNT),
                records.valueBytes,
                records.largeFraction,
                records.largeMinBytes,
                records.largeMaxBytes),
            new Clients(
                scaleCount(clients.count, factor, 1),
                clients.coldFraction,
                clients.wrongClockFraction,
                clients.inviteNodeCount,
                clients.watchedRecordCount),
            load,
            burst,
            popularity,
            busyRecords,
            sale,
            app,
            repair,
            network,
            churn,
            coordinators)
        .withRate(
            load.bookingsPerSecond * factor,
            Math.toIntExact((long) load.closedLoopConcurrency * nodeCount / nodes.count));
  }

  /** Returns a copy with {@code nodeCount} nodes and the same workload. */
  public Profile withNodeCount(int nodeCount) {
    return new Profile(
        new Nodes(nodeCount, nodes.scaled, nodes.zoneWeights),
        records,
        clients,
        load,
        burst,
        popularity,
        busyRecords,
        sale,
        app,
        repair,
        network,
        churn,
        coordinators);
  }

  /** Returns a copy with another arrival rate and closed-loop concurrency (0 for an open loop). */
  public Profile withRate(double bookingsPerSecond, int closedLoopConcurrency) {
    Load newLoad =
        new Load(
            bookingsPerSecond,
            closedLoopConcurrency,
            load.minRecordCount,
            load.maxRecordCount,
            load.snapshotsPerBooking);
    return new Profile(
        nodes,
        records,
        clients,
        newLoad,
        burst,
        popularity,
        busyRecords,
        sale,
        app,
        repair,
        network,
        churn,
        coordinators);
  }

  private static int scaleCount(int count, double factor, int min) {
    return (int) Math.min(Integer.MAX_VALUE, Math.max(min, Math.round(count * factor)));
  }
}
