# The simulator counted a stalled node towards a quorum

Found by random seed 222479 at 790d3665, which failed with `late_settlement`. The check was at fault.

**Symptom.** One of three owners got a CPU slowdown of 1,950 at 13.7 s, and sent nothing to any node for the rest of the run. A second owner was down from 19.5
to 21.9 s. The check reported that the shard had always had a quorum, and did not restart its 30 s.

**Cause.** The fault ended within 3 s, but a task that had begun under it kept the node busy. `ClusterHealth` counted the node as usable once the fault had ended.

**Fix.** A repaired node stays unusable until it is no longer in a long task. The end of the faults already waited for that.

**Test.** `FalseFailureTest.countsSlowNodeAsUnusableUntilItsLongTaskEnds`. With the fix applied to 790d3665, the seed passes.
