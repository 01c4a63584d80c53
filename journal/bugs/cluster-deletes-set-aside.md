# cluster-deletes-set-aside

Found by an independent, model-run test of the operator's tools.

**Symptom.** A node of a `quorate cluster` left after a revival, and set the only copy of a commit aside.
`leave` said that the directory may be deleted, and the next `quorate cluster` deleted it.

**Cause.** The cluster deleted the whole directory of a retired node before it replaced the node.

**Fix.** `DataDirectory.clearRetiredDirectory` keeps `set-aside/`, so the new node's status names it.
`leave` tells the operator to keep it. There is no cost.

**Tests.** `LocalClusterTest.replacementOfRetiredNodeKeepsRecordsThatAreSetAside`, `LeaveCommandTest`.
