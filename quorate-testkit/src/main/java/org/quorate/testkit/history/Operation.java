package org.quorate.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.quorate.api.HashedKeys;
import org.quorate.api.Outcome;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.Shards;

/**
 * One entry of a history. Entries may come in any order. A record that no initial entry covers
 * starts absent, at version 0. Constructors reject missing fields and intervals that end before
 * they start.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Operation.InitialRange.class, name = "initial_range"),
  @JsonSubTypes.Type(value = Operation.InitialRecords.class, name = "initial_records"),
  @JsonSubTypes.Type(value = Operation.ConservedSum.class, name = "conserved_sum"),
  @JsonSubTypes.Type(value = Operation.Call.class, name = "call"),
  @JsonSubTypes.Type(value = Operation.Snapshot.class, name = "snapshot"),
  @JsonSubTypes.Type(value = Operation.StaleSnapshot.class, name = "stale_snapshot"),
  @JsonSubTypes.Type(value = Operation.Page.class, name = "page"),
  @JsonSubTypes.Type(value = Operation.Changes.class, name = "changes"),
  @JsonSubTypes.Type(value = Operation.WatchEvent.class, name = "watch_event"),
  @JsonSubTypes.Type(value = Operation.Resolution.class, name = "resolution"),
  @JsonSubTypes.Type(value = Operation.Settlement.class, name = "settlement"),
  @JsonSubTypes.Type(value = Operation.Outage.class, name = "outage"),
  @JsonSubTypes.Type(value = Operation.PartialOutage.class, name = "partial_outage"),
  @JsonSubTypes.Type(value = Operation.Audit.class, name = "audit"),
  @JsonSubTypes.Type(value = Operation.LockCount.class, name = "lock_count"),
  @JsonSubTypes.Type(value = Operation.Booking.class, name = "booking")
})
public sealed interface Operation {
  /** The end of an interval that has not ended. */
  long NEVER = Long.MAX_VALUE;

  /** Every key that starts with {@code keyPrefix} was loaded at this version and number. */
  record InitialRange(String keyPrefix, long version, @Nullable Long number) implements Operation {
    /** Validates the fields. */
    public InitialRange {
      requireNonNull(keyPrefix, "key_prefix is missing");
      checkArgument(version > 0, "version must be positive, got %s", version);
    }
  }

  /** The state of single records before the first operation. Overrides a range. */
  record InitialRecords(List<Read> reads) implements Operation {
    /** Validates the fields. */
    public InitialRecords {
      reads = copyReads(reads);
    }
  }

  /** The numbers of the {@code recordCount} records under {@code keyPrefix} sum to a constant. */
  record ConservedSum(String keyPrefix, long recordCount, long total) implements Operation {
    /** Validates the fields. */
    public ConservedSum {
      requireNonNull(keyPrefix, "key_prefix is missing");
      checkArgument(recordCount > 0, "record_count must be positive, got %s", recordCount);
    }
  }

  /**
   * One call that runs a transaction. Several calls may share an ID.
   *
   * @param endMicros when the call returned or, with {@link CallResult#NONE}, the time of the
   *     coordinator's last message
   */
  record Call(
      long client,
      UUID id,
      long startMicros,
      long endMicros,
      CallResult result,
      List<Execution> executions)
      implements Operation {
    /** Validates the fields. */
    public Call {
      requireNonNull(id, "id is missing");
      requireNonNull(result, "result is missing");
      checkInterval(startMicros, endMicros);
      executions = List.copyOf(requireNonNull(executions, "executions is missing"));
    }
  }

  /** A successful snapshot read. */
  record Snapshot(long client, long startMicros, long endMicros, List<Read> reads)
      implements Operation {
    /** Validates the fields. */
    public Snapshot {
      checkInterval(startMicros, endMicros);
      reads = copyReads(reads);
    }
  }

  /**
   * A snapshot that may lack what ended in the {@code maxStalenessMicros} before its start, unless
   * its own client has read or committed that.
   *
   * @param watchEvent whether a watch delivered it, like a {@link WatchEvent}
   */
  record StaleSnapshot(
      long client,
      long startMicros,
      long endMicros,
      long maxStalenessMicros,
      boolean watchEvent,
      List<Read> reads)
      implements Operation {
    /** Validates the fields. */
    public StaleSnapshot {
      checkInterval(startMicros, endMicros);
      checkArgument(
          maxStalenessMicros >= 0, "max_staleness_micros is negative: %s", maxStalenessMicros);
      reads = copyReads(reads);
    }
  }

  /**
   * One page of a listing. Each key of {@code partition} between the two cursors that {@code reads}
   * lacks was absent. A null cursor stands for an end of the partition.
   */
  record Page(
      long client,
      long startMicros,
      long endMicros,
      String partition,
      @Nullable String cursor,
      @Nullable String nextCursor,
      List<Read> reads)
      implements Operation {
    /** Validates the fields. */
    public Page {
      requireNonNull(partition, "partition is missing");
      checkInterval(startMicros, endMicros);
      reads = copyReads(reads);
    }

    /** Returns whether this page has to list {@code key} if it has a value. */
    public boolean coversKey(String key) {
      String hash = PageRequest.formatCursor(KeyLayout.PARTITIONED.hashKey(Keys.encodeKey(key)));
      return key.startsWith(partition)
          && (cursor == null || cursor.compareTo(hash) <= 0)
          && (nextCursor == null || hash.compareTo(nextCursor) < 0);
    }
  }

  /**
   * A snapshot that a watch delivered at {@code endMicros}. It is no older than anything that its
   * client had read or committed by then.
   */
  record WatchEvent(long client, long startMicros, long endMicros, List<Read> reads)
      implements Operation {
    /** Validates the fields. */
    public WatchEvent {
      checkInterval(startMicros, endMicros);
      reads = copyReads(reads);
    }
  }

  /**
   * One page of the change feed, which {@code client} reads from its beginning and with no prefix.
   *
   * @param caughtUp whether the page ends a poll that every shard has answered, and that began
   *     after the last commit and the end of every lock
   */
  record Changes(
      long client,
      long startMicros,
      long endMicros,
      List<String> keys,
      List<String> keyHashes,
      boolean caughtUp)
      implements Operation {
    /** Validates the fields. */
    public Changes {
      checkInterval(startMicros, endMicros);
      keys = List.copyOf(requireNonNull(keys, "keys is missing"));
      keyHashes = List.copyOf(requireNonNull(keyHashes, "key_hashes is missing"));
      keyHashes.forEach(HashedKeys::parseHash);
    }
  }

  /** A client's request for the outcome of an ID. */
  record Resolution(long client, UUID id, long startMicros, long endMicros, Outcome outcome)
      implements Operation {
    /** Validates the fields. */
    public Resolution {
      requireNonNull(id, "id is missing");
      requireNonNull(outcome, "outcome is missing");
      checkInterval(startMicros, endMicros);
    }
  }

  /**
   * A passive observation that an ID settled between two times.
   *
   * @param earliestMicros the last time at which the ID was seen unsettled, or else 0
   * @param latestMicros the first time at which it was seen settled, or else {@link #NEVER}
   * @param outcome the ID's receipt, or {@code UNKNOWN} if the observer did not see one
   */
  record Settlement(UUID id, long earliestMicros, long latestMicros, Outcome outcome)
      implements Operation {
    /** Validates the fields. */
    public Settlement {
      requireNonNull(id, "id is missing");
      requireNonNull(outcome, "outcome is missing");
      checkInterval(earliestMicros, latestMicros);
    }
  }

  /** An interval in which some quorum may have been unreachable. */
  record Outage(long startMicros, long endMicros) implements Operation {
    /** Validates the fields. */
    public Outage {
      checkInterval(startMicros, endMicros);
    }
  }

  /**
   * An interval in which {@code shards} had no reachable quorum and {@code clients} were cut off.
   */
  record PartialOutage(
      long startMicros, long endMicros, List<Long> shards, List<ClientRange> clients)
      implements Operation {
    /** Validates the fields. */
    public PartialOutage {
      checkInterval(startMicros, endMicros);
      shards = List.copyOf(requireNonNull(shards, "shards is missing"));
      shards.forEach(shard -> checkArgument(Shards.isValid(shard), "invalid shard %s", shard));
      clients = List.copyOf(requireNonNull(clients, "clients is missing"));
    }

    /** Returns whether {@code client} was cut off. */
    public boolean containsClient(long client) {
      return clients.stream().anyMatch(range -> range.first() <= client && client <= range.last());
    }

    /** Returns whether {@code position} lies in one of the shards. */
    public boolean containsPosition(long position) {
      for (long shard : shards) {
        if (Shards.containsPosition(shard, position)) {
          return true;
        }
      }
      return false;
    }
  }

  /** One batch of the final read, made after every transaction has settled. */
  record Audit(long startMicros, long endMicros, List<Read> reads) implements Operation {
    /** Validates the fields. */
    public Audit {
      checkInterval(startMicros, endMicros);
      reads = copyReads(reads);
    }
  }

  /** The number of locks that owners still held when the run ended. */
  record LockCount(long count) implements Operation {
    /** Validates the fields. */
    public LockCount {
      checkArgument(count >= 0, "count is negative: %s", count);
    }
  }

  /**
   * The timing of one booking of a benchmark. No promise depends on it.
   *
   * @param measured false in the warm-up, and for a booking on an extra busy record
   * @param lockedRecords the indexes of the records that it reads or appends to, or had planned to
   * @param addedRecords the indexes of those that it only adds to
   * @param attemptCount the number of attempts or of executions, whichever is higher
   * @param retransmitted whether one of {@code awaitedNodes} answered only a retransmission
   * @param awaitedNodes the addresses of the nodes whose replies ended its last read and its call
   */
  record Booking(
      long client,
      long scheduledMicros,
      boolean measured,
      End end,
      Durations durations,
      List<Integer> lockedRecords,
      List<Integer> addedRecords,
      int attemptCount,
      boolean retransmitted,
      boolean slowLink,
      List<String> awaitedNodes)
      implements Operation {
    /** How a booking ended for its client. */
    public enum End {
      ANSWERED,
      FAILED,
      VANISHED
    }

    /** {@code readEndMs}, which is null without a read, and {@code totalMs} include the lag. */
    public record Durations(
        int startLagMs,
        int routeMs,
        int admissionMs,
        int functionMs,
        @Nullable Integer readEndMs,
        int totalMs) {}

    /** Validates the fields. */
    public Booking {
      requireNonNull(end, "end is missing");
      requireNonNull(durations, "durations is missing");
      lockedRecords = List.copyOf(requireNonNull(lockedRecords, "locked_records is missing"));
      addedRecords = List.copyOf(requireNonNull(addedRecords, "added_records is missing"));
      awaitedNodes = List.copyOf(requireNonNull(awaitedNodes, "awaited_nodes is missing"));
    }

    /** Returns the time of its result, or of its client's last message. */
    public long computeEndMicros() {
      return scheduledMicros + durations.totalMs() * 1_000L;
    }
  }

  private static List<Read> copyReads(List<Read> reads) {
    return List.copyOf(requireNonNull(reads, "reads is missing"));
  }

  private static void checkInterval(long startMicros, long endMicros) {
    checkArgument(
        startMicros <= endMicros,
        "interval ends at %s, before its start at %s",
        endMicros,
        startMicros);
  }
}
