# The old nodes serve beside a restored network

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** After `init --restore`, a majority of the old nodes returns. It acknowledges the commits of clients that have not converted their invites, and the restored network lacks them.

**Cause.** Nodes of different generations exchange no messages, so the old ones never learn of the restore.

**Why no fix covers it.** Take two runs:

1. The operator gives the old nodes up and restores an export. A majority of them returns, and a client with an old invite commits.
2. Power fails, and the operator tries the export on a spare machine, as a test of the backup. The same majority returns, and the same client commits.

In run 2 only a minority is lost, so the old nodes must serve with no operator. Every node and client has the same store, invite and messages in both runs. Only the operator's intent differs.
A signed notice from the restored nodes to the old addresses would therefore let each test of a backup stop the network, and was not built. Sending it only on the operator's request would be a new feature,
and would miss old nodes that are cut off or commit before it arrives.

**How to avoid it.** Delete the old directories, or keep those nodes from starting, before the restore.

**Test.** `RestoreTest#returningOldNodeCommitsNothingBesideRestoredNetwork` is expected to fail.
