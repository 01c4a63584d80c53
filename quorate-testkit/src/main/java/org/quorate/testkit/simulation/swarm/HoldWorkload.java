package org.quorate.testkit.simulation.swarm;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.OwnedValue;
import org.quorate.api.RefusalKind;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.PendingResult;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.network.SimulatedHost;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Members with the right {@code own} hold, book and delete a few slots. Each change also appends to
 * a log in the partition of its slot, which shows whose value it has replaced.
 */
final class HoldWorkload {
  private static final int SLOT_COUNT = 4;
  private static final int CHANGE_COUNT = 60;
  private static final List<String> SUBJECTS = List.of("ines", "jon", "kim");

  private static final long NO_EXPIRY = Long.MAX_VALUE;

  static final List<String> KEYS =
      IntStream.range(0, SLOT_COUNT)
          .boxed()
          .flatMap(slot -> Stream.of(getSlotKey(slot), getLogKey(slot)))
          .toList();

  /** A change that keeps other members out until {@code expiryMillis}; 0 for a deletion. */
  private record Change(String subject, long expiryMillis, TransactionId id) {}

  private final SimulatedCluster cluster;
  private final ClusterHealth health;
  private final Counters counters;
  private final Choices choices;
  private final List<SimulatedClient> members = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private final Map<TransactionId, Long> commitMillisById = new HashMap<>();
  private int unfinishedCount = CHANGE_COUNT;

  HoldWorkload(SimulatedCluster cluster, ClusterHealth health, Counters counters) {
    this.cluster = cluster;
    this.health = health;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    List<String> permissions = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      cluster.getRecorder().declareLedgers(getLogKey(slot));
      permissions.add("read,own:" + getSlotKey(slot));
      permissions.add("append:" + getLogKey(slot));
    }
    for (String subject : SUBJECTS) {
      members.add(
          cluster.addClient(
              MemberWorkload.createMember(subject, permissions.toArray(String[]::new))));
    }
  }

  /** Schedules every change, to start within {@code durationMillis}. */
  void start(int durationMillis) {
    for (int index = 0; index < CHANGE_COUNT; index += 2) {
      long delayMillis = choices.drawInteger(0, durationMillis);
      int slot = choices.drawInteger(0, SLOT_COUNT - 1);
      for (SimulatedClient member : choices.drawElements(members, 2)) {
        cluster.getQueue().scheduleMillis(delayMillis, () -> scheduleChange(member, slot));
      }
    }
  }

  boolean isFinished() {
    return unfinishedCount == 0;
  }

  /** Checks that no change has replaced the unexpired value of another member. */
  void checkFinalState() {
    Map<String, VersionedValue> records = cluster.addClient().readSnapshot(KEYS);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      String log = requireNonNullElse(requireNonNull(records.get(getLogKey(slot))).getString(), "");
      Change previous = null;
      for (String entry : Splitter.onPattern("[<>]").omitEmptyStrings().split(log)) {
        Change change = changes.get(Integer.parseInt(entry));
        if (previous != null && previous.expiryMillis() > 0) {
          checkReplacement(getSlotKey(slot), previous, change);
        }
        previous = change;
      }
    }
  }

  private void checkReplacement(String key, Change previous, Change change) {
    if (previous.subject().equals(change.subject())) {
      counters.increment("holds_replaced_by_owner");
      return;
    }
    long latestMillis = commitMillisById.getOrDefault(change.id(), getTrueMillis());
    if (previous.expiryMillis() <= latestMillis + ClusterHealth.NETWORK_TIME_TOLERANCE_MILLIS) {
      counters.increment("holds_replaced_after_expiry");
    } else if (previous.expiryMillis() != NO_EXPIRY && health.hadWrongClockMajority()) {
      counters.increment("holds_replaced_under_wrong_clocks");
    } else {
      throw new SimulationFailure(
          "foreign_value_replaced",
          "%s has replaced %s in %s by %d ms".formatted(change, previous, key, latestMillis));
    }
  }

  private void scheduleChange(SimulatedClient member, int slot) {
    member
        .startCreateTransactionId()
        .addCallback(
            created ->
                created.ifPresentOrElse(
                    id -> startChange(member, slot, id).addCallback(this::recordResult),
                    () -> unfinishedCount--));
  }

  private PendingResult<TransactionResult> startChange(
      SimulatedClient member, int slot, TransactionId id) {
    String subject = member.getHost().getPrincipal().subject();
    String entry = "<" + changes.size() + ">";
    long expiryMillis =
        choices.drawElement(
            List.of(
                0L,
                0L,
                getTrueMillis() + choices.drawLogUniform(1, 5_000),
                getTrueMillis() + choices.drawLogUniform(1, 5_000),
                getTrueMillis() + choices.drawLogUniform(20_000, 600_000),
                getTrueMillis() + choices.drawLogUniform(20_000, 600_000),
                NO_EXPIRY));
    changes.add(new Change(subject, expiryMillis, id));
    TransactionRequest.Builder request =
        TransactionRequest.newBuilder().append(getLogKey(slot), entry);
    if (expiryMillis == 0) {
      request.delete(getSlotKey(slot));
    } else {
      request.put(getSlotKey(slot), OwnedValue.encodeValue(subject, toExpiry(expiryMillis), entry));
    }
    return choices.drawChance(0.5)
        ? member.startCommit(id, request.build())
        : member.startTransaction(
            id,
            context ->
                context.read(
                    List.of(getSlotKey(slot)),
                    records -> context.commit(request.build()),
                    () -> {}));
  }

  private void recordResult(TransactionResult result) {
    unfinishedCount--;
    if (result.isCommitted()) {
      commitMillisById.put(result.id(), getTrueMillis());
    } else if (result instanceof TransactionResult.Refused refused
        && refused.kind() == RefusalKind.OWNED_BY_OTHER) {
      counters.increment("holds_kept");
    }
  }

  private long getTrueMillis() {
    return SimulatedHost.START_EPOCH_MILLIS + cluster.getQueue().getMillis();
  }

  private static @Nullable Instant toExpiry(long expiryMillis) {
    return expiryMillis == NO_EXPIRY ? null : Instant.ofEpochMilli(expiryMillis);
  }

  private static String getSlotKey(int slot) {
    return "slot/" + slot + "/~/value";
  }

  private static String getLogKey(int slot) {
    return "slot/" + slot + "/~/log";
  }
}
