package org.quorate.protocol.transaction;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.watch.WatchRegistry;

/** Tells a client's watches what one of its transactions reads and commits. */
final class WatchedCall {
  private final WatchRegistry watches;

  /** The keys of every execution that has submitted a request. */
  private final Set<String> submittedKeys = new HashSet<>();

  /** While it is not known, only a read that begins later is known to have the commit. */
  private long commitTimestamp = Long.MAX_VALUE;

  WatchedCall(WatchRegistry watches) {
    this.watches = watches;
  }

  /** Returns a copy of {@code spec} whose reads, requests and events this object sees. */
  CallSpec observeCall(CallSpec spec) {
    return spec.withBody(context -> spec.body().execute(observeExecution(context)))
        .withAddedListener(this::handleEvent);
  }

  Set<String> getSubmittedKeys() {
    return submittedKeys;
  }

  /** Notes that the call is about to return {@code result}. */
  void observeResult(TransactionResult result) {
    if (result instanceof TransactionResult.Committed) {
      watches.observeCommit(submittedKeys, commitTimestamp);
    }
  }

  private TransactionContext observeExecution(TransactionContext context) {
    List<String> readKeys = new ArrayList<>();
    return new ObservedContext(
        context,
        records -> {
          readKeys.addAll(records.keySet());
          watches.observeRecords(records);
        },
        request -> {
          submittedKeys.addAll(readKeys);
          submittedKeys.addAll(request.getExpectedVersions().keySet());
          submittedKeys.addAll(request.getWrites().keySet());
        });
  }

  private void handleEvent(CallEvent event) {
    if (event instanceof CallEvent.EarlierCommit) {
      submittedKeys.clear();
    } else if (event instanceof CallEvent.CommitTimestamp commit) {
      commitTimestamp = commit.timestamp();
    }
  }
}
