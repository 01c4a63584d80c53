# A random run left a client with only the address of a removed clone

Found by random seed 226052 at 790d3665, which failed with `unavailable`. The simulator was at fault.

**Symptom.** Every node that a client knew had moved or was lost, except a clone. The clone was removed 4.6 s after the faults had stopped,
and the client could not read afterwards.

**Cause.** A client that knows no running node gets current addresses, as from the host names in an invite. That happened once, while the clone still ran.

**Fix.** It happens again when the last fault has ended.

**Test.** None of its own. With the fix applied to 790d3665, the seed passes.
