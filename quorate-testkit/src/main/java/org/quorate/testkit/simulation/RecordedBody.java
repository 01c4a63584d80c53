package org.quorate.testkit.simulation;

import java.util.function.Consumer;
import org.quorate.protocol.transaction.ObservedContext;
import org.quorate.protocol.transaction.PhaseObserver;
import org.quorate.protocol.transaction.TransactionBody;
import org.quorate.protocol.transaction.TransactionContext;
import org.quorate.protocol.transaction.commit.CommitStep;
import org.quorate.testkit.history.CallRecorder;

/** Records what a transaction function reads and submits, and reports its commit steps. */
record RecordedBody(TransactionBody body, CallRecorder call, Consumer<CommitStep> stepListener)
    implements TransactionBody {
  @Override
  public void execute(TransactionContext context) {
    call.startExecution();
    body.execute(new ObservedContext(context, call::recordReads, call::recordRequest));
  }

  @Override
  public PhaseObserver getPhaseObserver() {
    return body.getPhaseObserver();
  }

  @Override
  public void observeStep(CommitStep step) {
    body.observeStep(step);
    stepListener.accept(step);
  }
}
