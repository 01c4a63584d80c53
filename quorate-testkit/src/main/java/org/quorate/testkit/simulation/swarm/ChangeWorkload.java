package org.quorate.testkit.simulation.swarm;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.ChangeCursor;
import org.quorate.api.ChangeEvent;
import org.quorate.api.ChangePage;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.runtime.Counters;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Follows the change feed, and reads the reported keys. Beside the other workloads, a client whose
 * clock is behind writes keys only once, so that no later commit hides a missing report. The
 * history checker judges the reports.
 */
final class ChangeWorkload {
  private static final int POLL_COUNT = 100;
  private static final int MAX_LAG_MILLIS = 4_500;
  private static final int MAX_READ_KEY_COUNT = 4;

  static final List<String> KEYS =
      IntStream.range(0, 12).mapToObj(index -> "notice/" + index).toList();

  private final SimulatedCluster cluster;
  private final RunPlan plan;
  private final Counters counters;
  private final Choices choices;
  private final SimulatedClient consumer;
  private final SimulatedClient reader;
  private final SimulatedClient writer;
  private @Nullable ChangeCursor cursor;
  private int unfinishedCount = KEYS.size();
  private boolean isPolling = true;

  ChangeWorkload(SimulatedCluster cluster, RunPlan plan, Counters counters) {
    this.cluster = cluster;
    this.plan = plan;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    consumer = cluster.addClient();
    reader = cluster.addClient();
    writer = cluster.addClient();
  }

  void start() {
    for (String key : KEYS) {
      cluster
          .getQueue()
          .scheduleMillis(
              choices.drawInteger(0, (int) plan.faultPhaseMillis()),
              () ->
                  writer
                      .startCreateTransactionId()
                      .addCallback(
                          id ->
                              id.ifPresentOrElse(
                                  created -> writeKey(created, key), () -> unfinishedCount--)));
    }
    readPage();
  }

  boolean isFinished() {
    return !isPolling;
  }

  /** Runs the last poll. No commit may follow. */
  void catchUp() {
    cluster.pollUntil(
        () -> cluster.countLocks() == 0, Duration.ofMillis(500), Duration.ofMinutes(1));
    cursor = cursor == null ? null : cursor.restartPoll();
    ChangePage page;
    do {
      long startMicros = cluster.getRecorder().getMicros();
      page =
          consumer
              .startChangeRead(cursor, "")
              .awaitResult()
              .filter(
                  read ->
                      read.changes().stream()
                          .noneMatch(event -> event.kind() == ChangeEvent.Kind.UNAVAILABLE))
              .orElseThrow(
                  () ->
                      new SimulationFailure(
                          "failed_changes", consumer + " cannot read every shard"));
      acceptPage(startMicros, page, !page.hasMore());
    } while (page.hasMore());
  }

  private void writeKey(TransactionId id, String key) {
    NetworkClock clock = writer.getSession().getContext().clock();
    long millis =
        consumer.getSession().getContext().clock().getMillis()
            - choices.drawInteger(MAX_LAG_MILLIS / 2, MAX_LAG_MILLIS);
    cluster.getNodes().forEach(node -> clock.addSample(node.getHost().getPeer(), millis, 0));
    TransactionRequest.Builder request =
        choices.drawElement(
            List.of(
                TransactionRequest.newBuilder().put(key, "1"),
                TransactionRequest.newBuilder().expect(key, 0).put(key, "1"),
                TransactionRequest.newBuilder().delete(key),
                TransactionRequest.newBuilder().add(key, 1, 0, 1)));
    writer.startCommit(id, request.build()).addCallback(result -> unfinishedCount--);
  }

  private void readPage() {
    long startMicros = cluster.getRecorder().getMicros();
    consumer
        .startChangeRead(cursor, "")
        .addCallback(
            page -> {
              // A consumer that crashes before it stores the cursor loses the page.
              if (page.isPresent() && choices.drawChance(0.9)) {
                acceptPage(startMicros, page.get(), /* isCaughtUp= */ false);
                readReportedKeys(page.get());
              }
              isPolling = unfinishedCount > 0;
              if (isPolling) {
                cluster
                    .getQueue()
                    .scheduleMillis(
                        choices.drawInteger(1, 1 + 2 * (int) plan.faultPhaseMillis() / POLL_COUNT),
                        this::readPage);
              }
            });
  }

  private void acceptPage(long startMicros, ChangePage page, boolean isCaughtUp) {
    cluster
        .getRecorder()
        .recordChanges(consumer.getHost().getIndex(), startMicros, page, isCaughtUp);
    page.changes()
        .forEach(
            event ->
                counters.increment(
                    "workload_change_" + event.kind().name().toLowerCase(Locale.ROOT)));
    cursor = page.cursor();
  }

  private void readReportedKeys(ChangePage page) {
    page.changes().stream()
        .map(ChangeEvent::value)
        .filter(KEYS::contains)
        .limit(MAX_READ_KEY_COUNT)
        .forEach(key -> reader.startSnapshot(List.of(key)));
  }
}
