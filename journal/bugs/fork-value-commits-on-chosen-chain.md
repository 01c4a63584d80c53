# A function committed a fork's value on the chosen chain

Found in the review of [the fix for a fork's locks](fork-locks-commit-on-chosen-chain.md), and reproduced in the simulator.

**Symptom.** Both chains have version 2 of a record. A function reads it on the [fork](fork-deletes-commits.md), and copies it to another key.
The partition ends, and the network commits the copy. That took a member whom a delegate serves, or a client with a round trip above 800 ms.

**Cause.** Those functions commit by expected versions, and hold no lock with an origin. A version names one value only within one chain.

**Fix.** The request also has a hash of each value that the function has read. An owner with the expected version and another value votes `STALE`,
and a delegate checks the records that it read-locks. The function then runs again, as after any changed version.

**Rejected.** Passing on the snapshot's origins. They would refuse a correct read at the first handoff after every resumption, and a delegate would have to
tell that refusal from a conflict. The hash depends on no route, and covers all that the function has seen.

**Cost.** 9 bytes for each key read on these two paths, and one hash of the value in the client and in each vote. Restarts and handoffs cause no rerun. Latency was not measured.

**What is left.** A version that the application itself expects has no value to compare. That includes every request through the gateway.

**Tests.** `ForkedReadScenarioTest.delegatedFunctionCommitsNoValueFromFork`, `optimisticFunctionCommitsNoValueFromFork` and their mutations.
