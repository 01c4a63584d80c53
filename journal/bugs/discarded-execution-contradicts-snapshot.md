# A discarded execution and a snapshot saw two commits in opposite orders

Suspected by an independent, model-run test of the read protocol, and confirmed in the simulator.

**Symptom.** A function read one key, waited for a credit to another, and was abandoned unnoticed. A debit of its first key
committed. A snapshot had the debit and lacked the credit, whose clock was ahead. The function then saw the credit without
the debit. That execution committed nothing.

**Cause.** The [lock check](../locking-reads.md) ran as soon as the credit had all its locks. A later snapshot can still pass a
read lock of the credit whose change is in flight. Snapshots [had the same mistake](../snapshot-cost.md).

**Fix.** The check starts only once the writer has committed. The checks that a writer sent for its waiters are deleted,
with their two messages.

Keeping the early check for a version below the function's read bound was rejected on paper: a predecessor's timestamp is
nearly always above it.

**Cost.** A function that reads several records and waits for a writer takes up to one more round trip, while it holds its locks.
Not measured.

**Test.** `LockingReadScenarioTest#abandonedFunctionDoesNotContradictSnapshotThatPassedItsWriter`.
