package org.quorate.cli;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.client.QuorateClient;
import org.quorate.client.revival.RevivalPlan;
import org.quorate.client.status.NodeStatus;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Peer;
import org.quorate.protocol.Shards;
import org.quorate.protocol.wire.CommitListReply;
import org.quorate.protocol.wire.CommitListRequest;
import org.quorate.protocol.wire.Message;

/**
 * Lists the transactions that a revival may leave half applied: those that hold a lock, and every
 * commit that the survivors may have missed. A receipt names no keys, so the list includes
 * transactions that never touched a lost shard.
 */
final class InDoubtReport {
  /** Co-owners have reconciled a commit that is this much older than their latest one. */
  private static final Duration RECONCILIATION_MARGIN = Duration.ofMinutes(5);

  private static final int MAX_COMMIT_COUNT = 200_000;
  private static final int CONCURRENT_NODE_COUNT = 32;

  /** What survives of one transaction, or of several with one commit timestamp. */
  private record Transaction(Set<String> ids, Set<String> keys) {
    Transaction() {
      this(new TreeSet<>(), new TreeSet<>());
    }

    String formatLine(String state) {
      return "  %s %s %s"
          .formatted(
              state, ids.isEmpty() ? "(ID lost)" : String.join(" ", ids), String.join(" ", keys))
          .stripTrailing();
    }
  }

  private final QuorateClient client;
  private final Map<ByteString, Transaction> lockHoldersById = new LinkedHashMap<>();
  private final NavigableMap<Long, Transaction> commitsByTimestamp = new TreeMap<>();
  private final Set<String> omissions = new ConcurrentSkipListSet<>();

  private InDoubtReport(QuorateClient client) {
    this.client = client;
  }

  /**
   * Asks every reachable node, and prints one line for each transaction.
   *
   * @param period the age of the oldest commit to list, or null to derive it from the survivors
   */
  static void printReport(
      QuorateClient client,
      List<RevivalPlan> plans,
      @Nullable Duration period,
      PrintWriter output) {
    InDoubtReport report = new InDoubtReport(client);
    long minTimestamp =
        period == null
            ? plans.stream().mapToLong(report::findMinTimestamp).min().orElseThrow()
            : TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() - period.toMillis());
    report.collectEntries(Math.max(0, minTimestamp));
    output.println("Transactions that may be half applied, with the keys that still show them:");
    report
        .lockHoldersById
        .values()
        .forEach(holder -> output.println(holder.formatLine("undecided")));
    report
        .commitsByTimestamp
        .values()
        .forEach(commit -> output.println(commit.formatLine("committed")));
    report.omissions.forEach(omission -> output.println("The list omits " + omission + "."));
  }

  /** Returns the timestamp below which the survivors of {@code plan} have every commit. */
  private long findMinTimestamp(RevivalPlan plan) {
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    for (Peer survivor : plan.survivors()) {
      readPages(
          survivor,
          plan.getShard(),
          Long.MAX_VALUE,
          page -> highest.accumulate(page.getHighestTimestamp()));
    }
    // A wrong clock can date a commit in the future.
    return Math.min(highest.get(), TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()))
        - TimeUnit.MICROSECONDS.convert(RECONCILIATION_MARGIN);
  }

  private void collectEntries(long minTimestamp) {
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_NODE_COUNT);
    try {
      client.getNetworkStatus().nodes().stream()
          .filter(NodeStatus::isReachable)
          .map(
              node ->
                  CompletableFuture.runAsync(
                      () -> readPages(node.peer(), Shards.ROOT, minTimestamp, this::addPage),
                      executor))
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      executor.shutdown();
    }
  }

  private void readPages(
      Peer node, long shard, long minTimestamp, Consumer<CommitListReply> consumer) {
    CommitListRequest.Builder request =
        CommitListRequest.newBuilder()
            .setStart(Shards.getStart(shard))
            .setEnd(Shards.getEnd(shard))
            .setMinTimestamp(minTimestamp);
    while (request.getStart() < request.getEnd()) {
      Message reply =
          client
              .getOperatorCalls()
              .callNode(node, Message.newBuilder().setCommitListRequest(request));
      if (reply == null || reply.getCommitListReply().getCoveredEnd() <= request.getStart()) {
        omissions.add("some rows of " + node + ", which stopped answering");
        return;
      }
      consumer.accept(reply.getCommitListReply());
      request.setStart(reply.getCommitListReply().getCoveredEnd());
      if (request.getStart() == request.getEnd()
          && reply.getCommitListReply().getNextPeriod() > request.getPeriod()) {
        request
            .setStart(Shards.getStart(shard))
            .setPeriod(reply.getCommitListReply().getNextPeriod());
      }
    }
  }

  /** A tombstone keeps only the hash of its key. */
  private static String formatKey(ByteString key) {
    return Keys.isHashedKey(key)
        ? "(deleted " + HexFormat.of().formatHex(key.toByteArray()) + ")"
        : '"' + TextForms.escapeText(key.toStringUtf8()) + '"';
  }

  private synchronized void addPage(CommitListReply page) {
    for (CommitListReply.Entry entry : page.getEntriesList()) {
      ByteString id = entry.getTransactionId();
      Transaction transaction =
          entry.getTimestamp() == 0
              ? lockHoldersById.computeIfAbsent(id, unused -> new Transaction())
              : commitsByTimestamp.computeIfAbsent(
                  entry.getTimestamp(), unused -> new Transaction());
      if (!id.isEmpty()) {
        transaction.ids().add(TransactionId.fromByteArray(id.toByteArray()).toString());
      }
      if (!entry.getKey().isEmpty()) {
        transaction.keys().add(formatKey(entry.getKey()));
      }
      if (commitsByTimestamp.size() > MAX_COMMIT_COUNT) {
        commitsByTimestamp.pollLastEntry();
        omissions.add(
            "the commits after the first " + MAX_COMMIT_COUNT + "; a shorter --since lists them");
      }
    }
  }
}
