# The old nodes served beside a restored network

**Open in part.** Found by a model-run reading of the docs and the journal.

**How it showed.** After `init --restore`, a majority of the old nodes returns. It acknowledges the commits of clients that have not converted their invites, and the restored network lacks them.

**Cause.** Nodes of different generations exchanged no messages, so the old ones never learned of the restore.

**Fix.** For 30 days, the first restored node sends a notice twice a second to the addresses of the replaced invite (`RestoreNotifier`), and the old nodes forward it to their co-owners. A node with a suspended replica then
resumes nothing until it restarts, and one whose shard has resumed since the restore suspends it (`RestoreNotices`).

A restore may be the test of a backup, and no participant can tell. That decided between the options:

| Option | Verdict |
|---|---|
| Stop every old node, for good | Rejected. Each test would stop the running network, and a chain of exports needs the old one to serve. |
| Send notices only on request | Rejected. The default would still lose commits. |
| Stop only the shards that have lost their quorum since the restore, until a restart | Chosen. A test does not affect a healthy network, and restarting the old nodes abandons a restore. |

**Cost.** If a network loses a majority while the node of a test runs and reaches it, it waits until that node is stopped and its own nodes are restarted. Deleting `replaced-invite` prevents that.

**What is left.** Old nodes serve if no notice reaches them, or if they were only cut off and have never lost their quorum. Take two runs:

1. The operator gives the old nodes up and restores an export. A majority of them returns where no restored node reaches it, and a client with an old invite commits.
2. Power fails, and nobody restores anything. The same majority returns, and the same client commits.

The old nodes and the client have the same stores and messages in both. In run 2 only a minority is lost, so they must serve with no operator, and no refusal is permitted.
A majority that was only cut off can be reached later, but it has the state of a healthy network beside a test. Stopping that one would be a permitted outage, and was declined.
Nodes of an earlier wire version get no notice.

**How to avoid it.** Delete the old directories, or keep those nodes from starting, before the restore.

**Tests.** `RestoreNoticeScenarioTest`, and `RestoreTest#returningOldNodeCommitsNothingUntilRestoreIsAbandoned`. `RestoreTest#unreachableOldNodeCommitsNothingBesideRestoredNetwork` is expected to fail.
