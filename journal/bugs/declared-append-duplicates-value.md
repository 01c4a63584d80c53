# A declared append gave one version two values

Found by an independent, model-run test of the commit protocol. No release had it.

**Symptom.** After an append of 10 bytes to 400, some reads of version 2 returned 410 bytes and others 810.

**Cause.** As in [duplicated-append](duplicated-append.md), a queued append's reservation named the upload of
the whole new value. An owner that missed the vote applied the reservation at the commit.

**Fix.** A [queued update](../queue-admission.md) sends no value and stores no lock.

**Cost.** See that page.

**Test.** `LockGrantScenarioTest#queuedUpdateStoresNoLockBeforeItsVote`.
