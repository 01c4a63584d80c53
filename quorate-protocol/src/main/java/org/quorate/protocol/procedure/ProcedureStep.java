package org.quorate.protocol.procedure;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.api.TransactionRequest;
import org.quorate.api.TransactionResult;
import org.quorate.api.Write;

/** What an execution of a procedure needs next. */
public sealed interface ProcedureStep {
  /**
   * One round of reads.
   *
   * @param declaredKeys in the last round, the keys that are already known to be written
   * @param knownWrites the writes of those keys, as far as they are known too
   */
  record Read(List<String> keys, List<String> declaredKeys, Map<String, Write> knownWrites)
      implements ProcedureStep {}

  /** The execution's writes, and the {@link TransactionResult.Committed#result} of their commit. */
  record Commit(TransactionRequest request, @Nullable Object result) implements ProcedureStep {}

  /** The execution writes nothing. {@code refusal} shows the caller no record. */
  record Decline(TransactionResult.Refused refusal) implements ProcedureStep {}
}
