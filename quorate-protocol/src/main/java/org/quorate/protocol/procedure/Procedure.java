package org.quorate.protocol.procedure;

import java.util.Map;
import org.quorate.api.Principal;
import org.quorate.api.TransactionId;
import org.quorate.api.VersionedValue;

/** A compiled procedure. Immutable. */
public interface Procedure {
  /** One evaluation, which is deterministic and does no I/O. */
  interface Execution {
    /** Returns the next step, given the records of the latest read, or none at the start. */
    ProcedureStep evaluateStep(Map<String, VersionedValue> records);

    /** Returns the field that has named {@code key}, such as {@code writes[1]}. */
    String describeKey(String key);
  }

  String getName();

  /** Starts an evaluation for {@code caller}, at the network time {@code nowMillis}. */
  Execution startExecution(
      Map<String, String> arguments, Principal caller, TransactionId id, long nowMillis);
}
