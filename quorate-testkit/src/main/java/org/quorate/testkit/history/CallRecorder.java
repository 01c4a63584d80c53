package org.quorate.testkit.history;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionId;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.VersionedValue;

/** Records one transaction call. Thread-safe. Only the first finish has an effect. */
public final class CallRecorder {
  private final HistoryRecorder recorder;
  private final long client;
  private final TransactionId id;
  private final long startMicros;
  private final List<Execution> executions = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private long executionStartMicros;
  private long readEndMicros;
  private long endMicros = Operation.NEVER;
  private boolean hasResult;

  CallRecorder(HistoryRecorder recorder, long client, TransactionId id, long startMicros) {
    this.recorder = recorder;
    this.client = client;
    this.id = id;
    this.startMicros = startMicros;
    executionStartMicros = startMicros;
    readEndMicros = startMicros;
  }

  /** Starts a run of the transaction function. A commit of a prepared request does not need it. */
  public synchronized void startExecution() {
    if (!reads.isEmpty()) {
      endExecution(null);
    }
    executionStartMicros = recorder.getMicros();
  }

  /** Records {@code records}, which a read of the current execution has just returned. */
  public synchronized void recordReads(Map<String, VersionedValue> records) {
    reads.addAll(recorder.convertReads(records));
    readEndMicros = recorder.getMicros();
  }

  /** Ends the current execution with {@code request}. Call it before the request is submitted. */
  public synchronized void recordRequest(TransactionRequest request) {
    List<Mutation> writes = new ArrayList<>();
    request.getWrites().forEach((key, write) -> writes.add(recorder.convertWrite(key, write)));
    endExecution(
        new Request(
            recorder.getMicros(),
            Maps.transformValues(request.getExpectedVersions(), recorder::convertVersion),
            writes));
  }

  /** Ends the call, which has just returned {@code result}. */
  public void finishWithResult(TransactionResult result) {
    finishCall(CallResult.fromResult(result));
  }

  /** Ends the call, whose coordinator has just sent its last message and never resumes. */
  public void finishWithoutResult() {
    finishCall(CallResult.NONE);
  }

  public TransactionId getId() {
    return id;
  }

  /** Returns the end that the history has for this call, or {@link Operation#NEVER} until then. */
  public synchronized long getEndMicros() {
    return endMicros;
  }

  /** Returns whether the call has ended with a result, which may be unknown. */
  public synchronized boolean hasResult() {
    return hasResult;
  }

  private synchronized void finishCall(CallResult result) {
    hasResult = result != CallResult.NONE;
    startExecution();
    endMicros = Math.min(endMicros, recorder.getMicros());
    recorder.finishCall(
        this, new Operation.Call(client, id.uuid(), startMicros, endMicros, result, executions));
  }

  private void endExecution(@Nullable Request request) {
    executions.add(new Execution(executionStartMicros, readEndMicros, reads, request));
    reads.clear();
  }
}
