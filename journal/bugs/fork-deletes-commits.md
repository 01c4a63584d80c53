# A fork's commits were deleted without a trace

Open in part. Known from the design, and shown on real nodes by an independent, model-run test of restored nodes.

**Symptom.** Two nodes were restored to a three-owner configuration, and cut off from the other five. They acknowledged
a booking, and deleted it when the partition ended.

**Cause.** The rows of a fork cannot be merged, because they hold other values under the same versions. They were collected like
any rows that no role needs.

**Fix.** `RowCollector` [sets them aside](../../docs/storage.md#records-that-are-set-aside) first, as it does those of a
resumed owner that no successor names. The log and `status` tell the operator. A client that knows a later route no longer
[uses a fork](old-epoch-quorum.md), and a node that knows one [starts none](resume-despite-later-epoch.md).

**Cost.** Disk space for one copy of the shard's records, until the operator removes it.

**A fork that has split.** A client that had learned the chosen route of one shard kept using the fork's other shards, so its commit was lost or applied in part ([seed 423941](../random-seeds.md#423941)).
A route cache now remembers the resumption at which each fork that it meets began, and no quorum of a route with that entry counts, unless an adoption followed.
The client gets `unavailable` for those shards until it finds their chosen routes. That excludes a fork that was rejected after both chains had resumed one epoch, because a rejection covers only one shard.
By reading, if only the fork is left of such a shard, it keeps its quorum, so `recover` refuses it, and that client or delegate must restart to use it.
`ForkedReadScenarioTest.commitUsesNoOtherShardOfKnownFork` tests it, with a mutation.

**What no fix can cover.** The fork still acknowledges the commits of a client that knows no later route. Take owners A, B and C.

1. The network grows to 7 owners and commits. A and B are restored to their earlier images and cut off, with a new client.
2. The network never grows. Power fails when the images are taken, and C never returns. A new client connects.

In run 2 only a minority is lost, and the [guarantees](../../docs/guarantees.md) promise service without an operator, so A and B must commit.
With snapshots of their block devices, they and the client have the same state and messages in run 1.
That A and B are a minority of the current owners is known only to nodes that they cannot reach. A clock does not help, because an outage
can be as long as the image is old. Nor does a wait for every owner: if C is restored too, the three are still a minority of seven,
and see an ordinary power cut in which nothing is lost. A restore by a plain `cp` or by `rsync`
[is recognized](unwitnessed-rollback.md#a-restore-that-leaves-evidence), and starts no fork. Nor does a [restore in place](../restored-files.md), with the exceptions named there.

Two more results follow from run 1, because no participant can tell it from run 2:

- A client reaches the fork of one shard and the real owners of a shard that does not overlap it, and none of them knows the first shard's later route.
  Its transaction commits, and the part in the fork is lost. The chosen chain [never takes that part](fork-locks-commit-on-chosen-chain.md).
- A client reads version 2 from the fork, and later expects version 2 in the network, where it names another value.
  The reads of a Java function [are checked by value](fork-value-commits-on-chosen-chain.md).

**Tests.** `ReplacedConfigurationScenarioTest.forkSetsItsCommitsAside`. `forkAcknowledgesNoRivalToNewClient` is run 1, and is
expected to fail. So is the test of an [expected version](since-continues-fork-export.md#the-same-for-an-expected-version) that came from a fork.

**In the random runs.** About one seed in 350 showed it, and none of 1,500 since [a founding needs a permit](../founding.md); see [how a run is attributed](../known-issue-attribution.md).

**Open conditions.** A majority of a shard's former owners returns from volume snapshots, or all of them from the [restore that is only suspect](../restored-files.md), and they cannot reach the network. New clients can commit on that fork, and their commits are later set aside. A transaction across shards can apply in part. A version that was read from the fork passes as an expected version in the network.
