# A read failed beside a long function

Found by an independent, model-run test of reads and locks. **Fixed.**

**Symptom.** At a round trip of 400 ms, a function read 30 records one by one, and committed after 14 s. A read of the first record
failed as unavailable after 8 s of its 60 s, if the value was above 1 KiB or another transaction waited for the key.

**Cause.** In those two cases an owner held the read without naming the locks. The reader could not follow their progress
messages, and took the silence for a lost quorum.

**Fix.** If only read locks hold a read, and one of them is 2 s old, the owner names them all. The reader uses that answer once each
attempt is abandoned or can only commit above the read's timestamp, which is the rule for a single lock. `Snapshot.tla` models
one followed lock only.

**Cost.** Such a reader may download a large value that the function then replaces.

**What is left.** A read that a lock with a change holds for 8 s still fails as unavailable, such as behind
[a chain of appends with no floor round](concurrent-appends-refused.md).

**Test.** `LongFunctionScenarioTest`. On real nodes the reads took 0.8 to 0.9 s.
