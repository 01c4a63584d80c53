package org.quorate.protocol.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.quorate.api.TransactionResult;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.protocol.transaction.watch.WatchRegistry;

/** Tells a client's watches what one of its transactions reads and commits. */
final class ObservedBody implements TransactionBody {
  private final TransactionBody body;
  private final WatchRegistry watches;
  private final boolean permitsStagedCommit;

  /** The keys of every execution that has submitted a request. */
  private final Set<String> submittedKeys = new HashSet<>();

  /** While it is not known, only a read that begins later is known to have the commit. */
  private long commitTimestamp = Long.MAX_VALUE;

  ObservedBody(TransactionBody body, WatchRegistry watches, boolean permitsStagedCommit) {
    this.body = body;
    this.watches = watches;
    this.permitsStagedCommit = permitsStagedCommit;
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

  @Override
  public void execute(TransactionContext context) {
    List<String> readKeys = new ArrayList<>();
    body.execute(
        new ObservedContext(
            context,
            records -> {
              readKeys.addAll(records.keySet());
              watches.observeRecords(records);
            },
            request -> {
              submittedKeys.addAll(readKeys);
              submittedKeys.addAll(request.getExpectedVersions().keySet());
              submittedKeys.addAll(request.getWrites().keySet());
            }));
  }

  @Override
  public boolean hasFixedRequest() {
    return body.hasFixedRequest();
  }

  @Override
  public boolean permitsStagedCommit() {
    return permitsStagedCommit;
  }

  @Override
  public PhaseObserver getPhaseObserver() {
    return body.getPhaseObserver();
  }

  @Override
  public boolean admitValue(ByteString key, int byteCount) {
    return body.admitValue(key, byteCount);
  }

  @Override
  public boolean keepsIdOpen() {
    return body.keepsIdOpen();
  }

  @Override
  public long getHoldMillis() {
    return body.getHoldMillis();
  }

  @Override
  public int getCallTag() {
    return body.getCallTag();
  }

  @Override
  public boolean isFunctionRead(String key) {
    return body.isFunctionRead(key);
  }

  @Override
  public void observeStaleRead(String key) {
    body.observeStaleRead(key);
  }

  @Override
  public void observeEarlierCommit(long fingerprint) {
    submittedKeys.clear();
    body.observeEarlierCommit(fingerprint);
  }

  @Override
  public void observeReadOrder(boolean isValidated) {
    body.observeReadOrder(isValidated);
  }

  @Override
  public void observeCommitTimestamp(long timestamp) {
    commitTimestamp = timestamp;
  }

  @Override
  public void observeStep(CommitStep step) {
    body.observeStep(step);
  }
}
