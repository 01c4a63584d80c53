# leave-deletes-last-damaged-store

Found by an independent, model-run test of the operator's tools.

**Symptom.** One damaged byte moved the store of a single-node network to `damaged-1/`. `quorate leave`
then retired the node, exited with 0, and deleted the only copy of the records.

**Cause.** The command skipped its check for the last node if the node had no role, and the retirement
deleted damaged stores without proof of a repair.

**Fix.** The check also applies to a node with damaged data, or with rows that have no role. A
retirement moves damaged data to `set-aside/`, and the command names that directory.

**Cost.** The operator removes the damaged files of a node that leaves before its repair.

**Tests.** `LeaveCommandTest`.
