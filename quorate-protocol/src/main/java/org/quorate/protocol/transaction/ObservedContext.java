package org.quorate.protocol.transaction;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.quorate.api.TransactionRequest;
import org.quorate.api.VersionedValue;

/** Forwards to {@code context}, and shows each read's result and the request to observers first. */
public record ObservedContext(
    TransactionContext context,
    Consumer<Map<String, VersionedValue>> readObserver,
    Consumer<TransactionRequest> requestObserver)
    implements TransactionContext {
  @Override
  public void declareWrites(List<String> keys) {
    context.declareWrites(keys);
  }

  @Override
  public void declareCredit(String key, long amount) {
    context.declareCredit(key, amount);
  }

  @Override
  public void read(
      List<String> keys, Consumer<Map<String, VersionedValue>> onRecords, Runnable onDiscarded) {
    context.read(keys, readObserver.andThen(onRecords), onDiscarded);
  }

  @Override
  public void commit(TransactionRequest request) {
    requestObserver.accept(request);
    context.commit(request);
  }

  @Override
  public void callProcedure() {
    context.callProcedure();
  }

  @Override
  public void limitTimeout(long timeoutMillis) {
    context.limitTimeout(timeoutMillis);
  }

  @Override
  public void cancel() {
    context.cancel();
  }

  @Override
  public void releaseLocks() {
    context.releaseLocks();
  }
}
