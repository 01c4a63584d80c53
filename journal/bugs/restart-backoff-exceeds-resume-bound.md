# The backoff between restarts exceeded the bound on resuming

**Found by** an independent, model-run test. **Fixed.**

**How it showed.** Every read of `rows.db` failed on three nodes for 53 s. The first commit came 33 to 34 s after the fault's end, where 30 s are promised.

**Cause.** The supervisor waited up to 30 s between starts, and the resumption then took 3.5 s more.

**Fix.** The backoff ends at 10 s, which leaves room for the longest wait of a resumption, 14 s.

**Cost.** A node whose store keeps failing opens it three times as often.

**Test.** `NodeSupervisorTest.backoffLeavesTimeToResumeAfterFaultOfAnyLength` checks the arithmetic. Only the tester's script has the fault.
