package org.quorate.testkit.simulation.swarm;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.api.Outcome;
import org.quorate.api.TransactionId;
import org.quorate.protocol.KeyLayout;
import org.quorate.protocol.Keys;
import org.quorate.protocol.Partitions;
import org.quorate.protocol.Shards;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;
import org.quorate.testkit.simulation.SimulatedClient;
import org.quorate.testkit.simulation.swarm.RollbackObserver.Answer;

/**
 * Removes from a history the reads and results that discarded answers can have produced. Every
 * request stays, so whatever it has written must still be atomic and serializable.
 */
final class AnswerFilter {
  private static final long NO_CLIENT = -1;

  /** A history has only the end of a peek, which starts at most this long before. */
  private static final long PEEK_TIMEOUT_MICROS = 20_000_000;

  private final Map<Long, ByteString> keysByClient = new HashMap<>();
  private final List<Answer> discarded;

  AnswerFilter(List<SimulatedClient> clients, List<Answer> discarded) {
    this.discarded = discarded;
    for (SimulatedClient client : clients) {
      keysByClient.put((long) client.getHost().getIndex(), client.getHost().getPublicKey());
    }
  }

  List<Operation> filterHistory(List<Operation> history) {
    List<String> allKeys =
        history.stream()
            .flatMap(
                operation ->
                    operation instanceof Operation.Call call
                        ? listKeys(call).stream()
                        : Stream.empty())
            .distinct()
            .toList();
    return history.stream()
        .flatMap(
            operation ->
                operation instanceof Operation.Changes page
                    ? Stream.of(filterChanges(page, allKeys))
                    : filterOperation(operation))
        .toList();
  }

  /**
   * The feed starts over after a fork, but it cannot see that a rollback has erased a read mark.
   * The keys in the shard of such a mark count as reported by the last page.
   */
  private Operation.Changes filterChanges(Operation.Changes page, List<String> allKeys) {
    if (!page.caughtUp()) {
      return page;
    }
    Set<String> keys = new LinkedHashSet<>(page.keys());
    for (Answer answer : discarded) {
      if (!answer.needsQuorum()
          && answer.transactionId().isEmpty()
          && answer.recipientKey().equals(keysByClient.get(page.client()))) {
        allKeys.stream()
            .filter(key -> containsKey(answer.reply().role().getShard(), Keys.encodeKey(key)))
            .forEach(keys::add);
      }
    }
    return new Operation.Changes(
        page.client(),
        page.startMicros(),
        page.endMicros(),
        List.copyOf(keys),
        page.keyHashes(),
        /* caughtUp= */ true);
  }

  private Stream<Operation> filterOperation(Operation operation) {
    if (operation instanceof Operation.Call call) {
      return Stream.of(filterCall(call));
    }
    if (operation instanceof Operation.Settlement peek) {
      // The run resolves the ID afterwards, and that outcome is judged by its own replies.
      return Stream.of(
          isPeekDiscarded(peek)
              ? new Operation.Settlement(
                  peek.id(), peek.earliestMicros(), peek.latestMicros(), Outcome.UNKNOWN)
              : peek);
    }
    boolean isDiscarded = false;
    if (operation instanceof Operation.Snapshot read) {
      isDiscarded =
          hasAnswer(
              read.client(), null, matchShards(read.reads()), read.startMicros(), read.endMicros());
    } else if (operation instanceof Operation.StaleSnapshot read) {
      isDiscarded =
          hasAnswer(
              read.client(), null, matchShards(read.reads()), read.startMicros(), read.endMicros());
    } else if (operation instanceof Operation.Page page) {
      isDiscarded =
          hasAnswer(
              page.client(),
              null,
              matchPartitionShards(page.partition()),
              page.startMicros(),
              page.endMicros());
    } else if (operation instanceof Operation.WatchEvent event) {
      isDiscarded =
          hasAnswer(
              event.client(),
              null,
              matchShards(event.reads()),
              event.startMicros(),
              event.endMicros());
    } else if (operation instanceof Operation.Resolution query) {
      isDiscarded =
          hasAnswer(
              query.client(),
              query.id(),
              matchReceiptShard(query.id()),
              query.startMicros(),
              query.endMicros());
    }
    return isDiscarded ? Stream.empty() : Stream.of(operation);
  }

  /** A fork must have answered about the ID, and have been asked for its receipt at that time. */
  private boolean isPeekDiscarded(Operation.Settlement peek) {
    long endMicros = peek.latestMicros();
    return hasAnswer(NO_CLIENT, peek.id(), shard -> false, 0, endMicros)
        && keysByClient.keySet().stream()
            .anyMatch(
                client ->
                    hasAnswer(
                        client,
                        peek.id(),
                        matchReceiptShard(peek.id()),
                        endMicros - PEEK_TIMEOUT_MICROS,
                        endMicros));
  }

  private CallResult filterResult(Operation.Call call) {
    if (call.result() == CallResult.NONE) {
      return call.result();
    }
    if (hasAnswer(
        call.client(),
        call.id(),
        matchReceiptShard(call.id()),
        call.startMicros(),
        call.endMicros())) {
      return CallResult.UNKNOWN;
    }
    // The read of a record can give a refusal a wrong reason, but the call must still not commit.
    return call.result().isRefused()
            && hasAnswer(
                call.client(),
                null,
                matchKeyShards(listKeys(call)),
                call.startMicros(),
                call.endMicros())
        ? CallResult.REFUSED_UNAVAILABLE
        : call.result();
  }

  Operation.Call filterCall(Operation.Call call) {
    return new Operation.Call(
        call.client(),
        call.id(),
        call.startMicros(),
        call.endMicros(),
        filterResult(call),
        Lists.transform(call.executions(), execution -> filterExecution(call, execution)));
  }

  /** The request still expects the versions of the removed reads. */
  private Execution filterExecution(Operation.Call call, Execution execution) {
    // A rerun reads under the locks that an earlier execution has taken.
    if (!hasAnswer(
        call.client(),
        call.id(),
        matchShards(execution.reads()),
        call.startMicros(),
        execution.readEndMicros())) {
      return execution;
    }
    Request request = execution.request();
    if (request != null) {
      Map<String, Long> expected = new LinkedHashMap<>(request.expected());
      execution.reads().forEach(read -> expected.putIfAbsent(read.key(), read.version()));
      request = new Request(request.submitMicros(), expected, request.writes());
    }
    return new Execution(execution.startMicros(), execution.readEndMicros(), List.of(), request);
  }

  private static LongPredicate matchShards(List<Read> reads) {
    return matchKeyShards(Lists.transform(reads, Read::key));
  }

  private static LongPredicate matchKeyShards(Collection<String> keys) {
    return shard -> keys.stream().anyMatch(key -> containsKey(shard, Keys.encodeKey(key)));
  }

  private static LongPredicate matchPartitionShards(String partition) {
    long start = Partitions.computeStart(Keys.encodeKey(partition));
    return shard ->
        Shards.getStart(shard) < start + Partitions.POSITION_COUNT && start < Shards.getEnd(shard);
  }

  private static Set<String> listKeys(Operation.Call call) {
    Set<String> keys = new LinkedHashSet<>();
    for (Execution execution : call.executions()) {
      execution.reads().forEach(read -> keys.add(read.key()));
      Request request = execution.request();
      if (request != null) {
        keys.addAll(request.expected().keySet());
        request.writes().forEach(write -> keys.add(write.key()));
      }
    }
    return keys;
  }

  private static LongPredicate matchReceiptShard(UUID id) {
    return shard -> containsKey(shard, Keys.getReceiptKey(encodeId(id)));
  }

  private static boolean containsKey(long shard, ByteString key) {
    return Shards.containsPosition(shard, KeyLayout.PARTITIONED.computePosition(key));
  }

  private static ByteString encodeId(UUID id) {
    return ByteString.copyFrom(new TransactionId(id).toByteArray());
  }

  /**
   * Returns whether the interval has enough discarded answers for a result. They are about {@code
   * id} and go to any coordinator, or they answer a read of {@code client} in a shard that {@code
   * isReadShard} accepts.
   */
  private boolean hasAnswer(
      long client, @Nullable UUID id, LongPredicate isReadShard, long startMicros, long endMicros) {
    ByteString idBytes = id == null ? ByteString.EMPTY : encodeId(id);
    QuorumCollector<Long> quorums = new QuorumCollector<>();
    for (Answer answer : discarded) {
      if (startMicros <= answer.sendMicros()
          && answer.sendMicros() <= endMicros
          && (answer.transactionId().isEmpty()
              ? answer.recipientKey().equals(keysByClient.get(client))
                  && isReadShard.test(answer.reply().role().getShard())
              : answer.transactionId().equals(idBytes))) {
        if (!answer.needsQuorum()) {
          return true;
        }
        quorums.addReply(client, answer.reply());
      }
    }
    return !quorums.getQuorums().isEmpty();
  }
}
