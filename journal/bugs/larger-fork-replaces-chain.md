# A fork replaces the network if both resumed one epoch

Open in part. A lead from an independent, model-run test of restored nodes, reproduced in the simulator.

**Symptom.** Two of three nodes are backed up while the network is stopped. It restarts, grows to five nodes and commits. The two are restored and cut
off, and fork. When the partition ends, the fork wins, and clients read the value from before the commit.

**Cause.** Both chains have resumed the epoch of the backup, so their lists of resumptions do not show which is the fork. It was taken to be the chain with
the shorter prefix, then the one with fewer owners, and then the later one. But the network shrinks to three owners because the two are missing, which left the
decision to the clocks. A fork whose clocks were 10 minutes behind won.

**Fix.** A route that has shrunk keeps its peak owner count, which is compared before the present one. A network that has had more owners than the fork stays chosen.

**Cost.** 2 bytes in such a route. A route that shrank under an earlier release has no peak.

**What is left.** The fork still wins if it has split further or has had more owners, as when new nodes join it. With equal peaks it wins if it has more owners, or
as many and an earlier clock. Take two chains from one backup, of which P is the larger and has the later resumption time.

1. Q resumed first. P is the fork, and has outgrown it.
2. P resumed first. Q is a restored minority whose clocks were behind.

The stores and routes are the same in both runs, so any rule loses one of them. Size decides, because run 2 needs only faults that the guarantees
tolerate one by one, and run 1 a fork with at least as many owners as the network.

**Tests.** `RivalResumptionScenarioTest.forkWithEarlierClockDoesNotReplaceChainThatHasShrunk` and its mutation. `forkThatHasOutgrownNetworkDoesNotReplaceIt`
is run 1, and is expected to fail.
