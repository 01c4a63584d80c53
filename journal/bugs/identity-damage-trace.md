# A damaged or deleted `identity` gave a stack trace

Found by an independent, model-run test of the operator's tools.

**Symptom.** The node stopped with a stack trace that named no path. After a deletion it had already
written a new identity.

**Cause.** Only an internal assertion compared the identity with the stored roles, after the file was written.

**Fix.** The start compares them once the store is open, fails with an `IOException` that names the
directory, and writes a new identity only after that check. It costs nothing.

**Test.** `QuorateNodeTest.refusesToStartWithDamagedOrDeletedIdentity`.
