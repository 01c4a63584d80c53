# An append duplicated the whole record

Found by an independent, model-run test of the commit protocol.

**Symptom.** With delays alone, a function read a ledger whose content appeared twice, and committed it.

**Cause.** A queued append's reservation named the uploaded value of the attempt's `Replace`, which is
the whole new ledger. Owners stored it as an append of that value and reported it as a predecessor of a
read lock. The reader applied it once the attempt had committed.

**Fix.** A [queued update](../queue-admission.md) sends only its claim, with no value, and stores no lock.

**Cost.** See that page.

**Test.** `LockGrantScenarioTest#queuedUpdateStoresNoLockBeforeItsVote`.
