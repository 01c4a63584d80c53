# `leave` on a copy made of hard links retired the original

Found by an independent, model-run reading of the operator's tools, and reproduced with real processes.

**How it showed.** `cp -al` copies the directory of a running node. `quorate leave` on the copy retires the original.

**Cause.** The command took a locked directory for the running node's own, and the copy shares the lock file and the secret in `control`.

**Fix.** `control` has the inode number of its directory, and the command refuses a running node's file that is in another one. The file of an earlier release has none until the node restarts.

**Test.** `SiblingProcessTest#refusesLeaveOfCopiedSiblingWhileOriginalRuns`, with a mutation.
