package org.quorate.protocol.coordinator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

/** Tells a client's watches what one of its transactions reads and commits. */
final class ObservedBody implements TransactionBody {
  private final TransactionBody body;
  private final WatchRegistry watches;

  /** The keys of every execution that has submitted a request. */
  private final Set<String> submittedKeys = new HashSet<>();

  ObservedBody(TransactionBody body, WatchRegistry watches) {
    this.body = body;
    this.watches = watches;
  }

  /** Notes that the call is about to return {@code result}. */
  void observeResult(TransactionResult result) {
    if (result instanceof TransactionResult.Committed) {
      watches.observeCommit(submittedKeys);
    }
  }

  @Override
  public void execute(TransactionContext context) {
    List<String> readKeys = new ArrayList<>();
    body.execute(
        new TransactionContext() {
          @Override
          public void read(
              List<String> keys,
              Consumer<Map<String, VersionedValue>> onRecords,
              Runnable onDiscarded) {
            readKeys.addAll(keys);
            Consumer<Map<String, VersionedValue>> observeRecords = watches::observeRecords;
            context.read(keys, observeRecords.andThen(onRecords), onDiscarded);
          }

          @Override
          public void commit(TransactionRequest request) {
            submittedKeys.addAll(readKeys);
            submittedKeys.addAll(request.getExpectedVersions().keySet());
            submittedKeys.addAll(request.getWrites().keySet());
            context.commit(request);
          }

          @Override
          public void cancel() {
            context.cancel();
          }
        });
  }

  @Override
  public void observeEarlierCommit(long fingerprint) {
    submittedKeys.clear();
    body.observeEarlierCommit(fingerprint);
  }

  @Override
  public void observeStep(CommitStep step) {
    body.observeStep(step);
  }
}
