# An owner that had lost its disk made a shard wait twice

Found by random seed 230088 at 790d3665, which failed with `not_resumed`. Seed 261029 at c8224072 has the same faults and both waits. No data was lost.

**Symptom.** The owners restarted after they had accepted a successor, and one of them ran with an empty disk. The shard waited 10.5 s
in each of the two epochs, and committed 35 s after the last fault.

**Cause.** A successor [inherits the wait](interrupted-handoff-resumes-twice.md) of its predecessor only if each silent owner has failed, so that it
does not overtake one that is about to answer. An owner without the role is silent, since it has no witnessed marks. It answers every probe, so it never fails.

**Fix.** An owner that has replied that it lacks the role counts like a failed one. It has no state of that epoch to merge.
It must still be an owner of the predecessor at the same address, and the 10.5 s since the start of the first wait must still pass.

**Cost.** None is known.

**Test.** `InterruptedHandoffScenarioTest.resumesWithinBoundIfOwnerOfAcceptedSuccessorHasLostItsDisk`, which took 34.6 s without the fix, and its mutation.
