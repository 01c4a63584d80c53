# `leave` on a copy of a sibling's directory retired the original

**Found by** an independent, model-run test of the operator's tools, by reading. The test below reproduced it on real processes.

**How it showed.** `quorate leave --data-directory COPY/sibling-1` retired the running sibling in the original directory, and then timed out. Its shards were handed off, so no record was lost.

**Cause.** The copied `control` file has the original's address and secret. For any other node the command first tries to start it, which shows whether the directory is in use.
It never starts a sibling that leaves alone.

**Fix.** Once the sibling has answered, the command checks that a process has locked the directory, and otherwise refuses.

**Cost.** None.

**Test.** `SiblingProcessTest#refusesLeaveOfCopiedSiblingWhileOriginalRuns`.
