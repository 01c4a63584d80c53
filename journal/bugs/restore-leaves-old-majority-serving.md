# The old nodes serve beside a restored network

**Open.** Found by a model-run reading of the docs and the journal.

**How it showed.** After `init --restore`, a majority of the old nodes returns. It acknowledges the commits of clients that have not converted their invites, and the restored network lacks them.

**Cause.** Nodes of different generations exchange no messages, so the old ones never learn of the restore.

**Fix to try.** Have restored nodes send the old addresses a signed notice that stops them. That cannot cover old nodes that stay cut off.

**Test.** `RestoreTest#returningOldNodeCommitsNothingBesideRestoredNetwork` is expected to fail.
