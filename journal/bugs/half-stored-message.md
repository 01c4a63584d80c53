# Half of a malformed message could be stored

Found by an independent, model-run review of the code.

**Symptom.** A `Repair` with a valid record and then a malformed receipt stored the record, and left
the node running. No honest peer is known to send such a message.

**Cause.** A node drops a message whose handler throws `IllegalArgumentException`. It did so even
after the handler had written, although every other failure of a task discards the task's writes.

**Fix.** `NodeStateMachine` drops the message only if no row or role has changed. Otherwise the task
fails, and the node restarts from its store. Requests that wait for a handoff take the same path. Those
that wait for a barrier or a value are checked in full before they wait; that check now includes a
receipt's value. A proposal's learner and the number of an outcome's keys are also checked first. The
simulator fails a run in which a member's forged message reaches the restart.

**Cost.** A node or an administrator with a defect can restart a node, where it used to leave part of
a message behind.

**Test.** `MalformedMessageTest`.
