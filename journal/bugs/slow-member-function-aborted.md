# A member's slow function was aborted

Found by an independent, model-run test of credentials.

**Symptom.** A member's function read a writable key, then a read-only key, and took 20 s of a 60 s
timeout. It always ended as aborted.

**Cause.** The first read locked the receipt, so the decision owners aborted the ID 15 s later. The
second read released the locks for a delegate, and stopped the ID's renewal with them.

**Fix.** The renewal continues while the function runs, and stops when the request goes to the delegate.

**Test.** `DelegationProgressScenarioTest.functionOfFortySecondsKeepsItsId`.
