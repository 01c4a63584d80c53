package org.quorate.testkit.scenario;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.quorate.testkit.history.CallResult;
import org.quorate.testkit.history.Execution;
import org.quorate.testkit.history.Operation;
import org.quorate.testkit.history.Read;
import org.quorate.testkit.history.Request;

/**
 * A history of calls, snapshots and resolutions without what a revival has lost. The projection of
 * a valid history is valid.
 *
 * @param lostKeys the keys whose reads and writes are removed
 * @param lostIds the IDs whose results are removed
 */
record HistoryProjection(Set<String> lostKeys, Set<UUID> lostIds) {
  List<Operation> projectHistory(List<Operation> history) {
    return history.stream()
        .filter(
            operation ->
                !(operation instanceof Operation.Resolution query && lostIds.contains(query.id())))
        .map(this::projectOperation)
        .toList();
  }

  private Operation projectOperation(Operation operation) {
    if (operation instanceof Operation.Snapshot read) {
      return new Operation.Snapshot(
          read.client(), read.startMicros(), read.endMicros(), projectReads(read.reads()));
    }
    if (operation instanceof Operation.Call call) {
      return new Operation.Call(
          call.client(),
          call.id(),
          call.startMicros(),
          call.endMicros(),
          lostIds.contains(call.id()) ? CallResult.UNKNOWN : call.result(),
          Lists.transform(call.executions(), this::projectExecution));
    }
    return operation;
  }

  private Execution projectExecution(Execution execution) {
    Request request = execution.request();
    return new Execution(
        execution.startMicros(),
        execution.readEndMicros(),
        projectReads(execution.reads()),
        request == null
            ? null
            : new Request(
                request.submitMicros(),
                Maps.filterKeys(request.expected(), key -> !lostKeys.contains(key)),
                request.writes().stream()
                    .filter(write -> !lostKeys.contains(write.key()))
                    .toList()));
  }

  private List<Read> projectReads(List<Read> reads) {
    return reads.stream().filter(read -> !lostKeys.contains(read.key())).toList();
  }
}
