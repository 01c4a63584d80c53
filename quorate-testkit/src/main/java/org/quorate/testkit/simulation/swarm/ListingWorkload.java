package org.quorate.testkit.simulation.swarm;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.api.Limits;
import org.quorate.api.RecordPage;
import org.quorate.api.TransactionRequest;
import org.quorate.protocol.NetworkClock;
import org.quorate.protocol.PageRequest;
import org.quorate.protocol.runtime.Counters;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.SimulatedCluster;
import org.quorate.testkit.simulation.runtime.SimulationFailure;

/**
 * Lists the partitions of the main workload, and one of its own. There, each round has one
 * transaction that deletes a key and inserts a new one, while a reader whose clock is ahead lists
 * them. The history checker judges the pages.
 */
final class ListingWorkload {
  private static final String PARTITION = "shelf/~/";
  private static final List<String> ALL_PARTITIONS =
      List.of("item/~/", "counter/~/", "ledger/~/", PARTITION);
  private static final int LISTING_COUNT = 20;
  private static final int ROUND_COUNT = 8;
  private static final int MAX_LEAD_MILLIS = 4_000;

  static final List<String> KEYS =
      IntStream.rangeClosed(0, ROUND_COUNT).mapToObj(index -> PARTITION + index).toList();

  private final SimulatedCluster cluster;
  private final RunPlan plan;
  private final Counters counters;
  private final Choices choices;
  private final SimulatedClient reader;
  private final SimulatedClient writer;
  private int startedCount;
  private int unfinishedCount = ROUND_COUNT;

  ListingWorkload(SimulatedCluster cluster, RunPlan plan, Counters counters) {
    this.cluster = cluster;
    this.plan = plan;
    this.counters = counters;
    choices = new Choices(cluster.createRandom());
    reader = cluster.addClient(MemberWorkload.createMember("reader", "read:*"));
    writer = cluster.addClient();
  }

  void start() {
    for (int index = 0; index < LISTING_COUNT; index++) {
      scheduleStep(
          () -> readPages(new PageRequest(choices.drawElement(ALL_PARTITIONS), drawLimit(), null)));
    }
    for (int index = 0; index < ROUND_COUNT; index++) {
      scheduleStep(() -> startRound(startedCount++));
    }
  }

  boolean isFinished() {
    return unfinishedCount == 0;
  }

  /** Checks that every partition can be listed. */
  void checkFinalState() {
    SimulatedClient client = cluster.addClient();
    for (String partition : ALL_PARTITIONS) {
      if (client
          .startPageRead(new PageRequest(partition, drawLimit(), null))
          .awaitResult()
          .isEmpty()) {
        throw new SimulationFailure("failed_listing", client + " cannot list " + partition);
      }
    }
  }

  /** The insert takes its lock a round later than the delete, so a page can come between them. */
  private void startRound(int round) {
    String oldKey = PARTITION + round;
    TransactionRequest move =
        TransactionRequest.newBuilder()
            .delete(oldKey)
            .expect(PARTITION + (round + 1), 0)
            .put(PARTITION + (round + 1), "moved")
            .build();
    TransactionBody body =
        context ->
            context.read(
                List.of(oldKey),
                records -> {
                  readAhead();
                  writer
                      .getSession()
                      .getContext()
                      .schedule(
                          choices.drawInteger(0, 5 * plan.maxDelayMillis()),
                          () -> context.commit(move));
                },
                () -> {});
    writer
        .startCreateTransactionId()
        .addCallback(
            id ->
                id.ifPresentOrElse(
                    created ->
                        writer
                            .startTransaction(created, body)
                            .addCallback(result -> unfinishedCount--),
                    () -> unfinishedCount--));
  }

  private void readAhead() {
    long millis =
        writer.getSession().getContext().clock().getMillis()
            + choices.drawInteger(0, MAX_LEAD_MILLIS);
    NetworkClock clock = reader.getSession().getContext().clock();
    cluster.getNodes().forEach(node -> clock.addSample(node.getHost().getPeer(), millis, 0));
    readPages(new PageRequest(PARTITION, Limits.MAX_PAGE_RECORD_COUNT, null));
  }

  private void readPages(PageRequest request) {
    reader
        .startPageRead(request)
        .addCallback(
            page -> {
              counters.increment(page.isPresent() ? "workload_page" : "workload_page_unavailable");
              page.map(RecordPage::cursor)
                  .ifPresent(
                      cursor ->
                          readPages(new PageRequest(request.partition(), request.limit(), cursor)));
            });
  }

  private int drawLimit() {
    return (int) choices.drawLogUniform(1, Limits.MAX_PAGE_RECORD_COUNT);
  }

  private void scheduleStep(Runnable step) {
    cluster.getQueue().scheduleMillis(choices.drawInteger(0, (int) plan.faultPhaseMillis()), step);
  }
}
