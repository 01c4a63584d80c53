# Lost owners that return after a revival

A model-run tester found the first two cases on real processes. `ReturningOwnersScenarioTest` has them, and `UnopenedRevivalScenarioTest` the variants.

**Fixed: nobody told them.** A revived configuration had no former owners to probe. Once its first owner had left, the lost owners of a three-node network knew no running node.
They resumed and served beside the revived shard, with no partition. It now inherits the list, and adds the lost route's owners.

**Fixed: a revival that never opened won.** Its owner stopped after the merge, and `recover` failed. The operator started the lost owners, which resumed and committed. When the first node returned,
its route replaced theirs.

A resumed role serves only in a later epoch. An unopened route therefore carries its *lost epoch*, and conflicts with a chain that has passed it. `model/UnopenedRevival.tla` checks that comparison,
and fails if a repeated revival does not inherit the epoch. Reading found two paths around it, which are not modelled:

- An owner that had restarted answered heartbeats of every earlier generation with `ROLE_RETIRED`.
- `recover` opened the shard if it reached both chains, and they did not reach each other.

| Rejected, and not built | Reason |
|---|---|
| The owner repeats the loss check when it restarts | Covers no pause or partition, and sources may have spread the route |
| The continued chain prevails | A closed shard serves decision records, which would be dropped without consent. The revival may also be opening at that moment |
| An opened revival conflicts too | Any returning majority would stop a shard that serves |

**Fixed: commits in the lost epoch.** A majority that was only cut off needs no resumption, so it can commit without a handoff. Its route then equals the one that every cache has
(weakening `YieldInLostEpoch`). A role that an unopened revival has neither fenced nor rejected now *contests* it: the role serves nothing, does not retire, may resume, and asks for a handoff.
That handoff passes the lost epoch, so the conflict above stops both chains. It needs a majority, so a returning minority stops nothing, and retires at the opening.
`recover` also opens no shard while its status shows such a majority.

The model has whole chains, and neither owners nor locks. Three paths around the rule were therefore found by reading (the first) and by scenarios:

- The revival's nodes reported the lost role as retired, which retires it at a co-owner that has not seen the revived route.
- An acknowledged commit was still a lock. Its owner asked the closed shard, which abandoned the unknown attempt. A contesting role now applies no outcome, like a fenced one.
- A resuming owner merged that `ABANDON` from the revival's owner, whose fenced role shares its rows. They are now withheld.

| Rejected, and not built | Reason |
|---|---|
| Any owner without a fence reports a conflict | One returning owner would stop an ordinary revival |
| Such an owner keeps the revived route out of its cache | Its other shards need that route to settle their receipts, so the barrier could time out |

The price is that a majority which returns during a revival stops it, even if it has committed nothing. A rejection by `--keep` is not stored, so owners that restart before the merge ends can cause a second conflict.

**Fixed: one returned owner blocked every further revival.** The revival's owner was lost, and a source had restarted, so only its fence named the revived generation. The plan omitted the returned
owner's earlier copy, but did not list it as diverged, so the loss check found a running owner. A model-run tester found this outage on real processes.

**Fixed: the owner opened the shard by itself.** One `FINISH` started the floor, the raise of all versions (6.6 s for 300,000 records) and the opening, and the owner continued after a restart.
The proof below covers only one round trip. Each step now needs a request of its own (`ownerWithItsFloorStaysClosedAfterCommandHasFailed`). The model lets a revival open at any time, so it is unchanged.

**Impossible: a revival that opens without hearing of the majority.** The lost owners have committed behind a partition, or they are destroyed. The command and the survivors have the same messages, and the second
case must open. If only a minority returns, its later records look like commits that only the lost owners had acknowledged before the revival, whose loss the operator accepts by running `recover`.

**Impossible: the last request.** `recover` asks the owner to open the shard, and gets no reply. Either the request was lost, or the reply was, and the shard serves behind a partition.
The command and the lost owners have the same messages in both cases, and a further round only changes which request is last. An owner that has that request and hears of no conflict
therefore opens the shard, also after a pause, although the command has failed.

**Fixed: the report.** The command said that the shard "stays closed" in that case. It now calls the result unknown, names the owner, and says to start no lost owner until a second run
has reached that node or its directory is erased (`UnopenedRevivalScenarioTest#replyToLastRequestIsLost` checks the text).

**Fixed: a lost chain that has resumed since.** An opened route keeps its lost epoch and the time of its merge, and every route has the time of its latest resumption.
A later resumption of the lost epoch, or of a successor, is a conflict: both chains stop and keep their records. The first attempt failed three scenarios:

| Scenario | Cause | Fix |
|---|---|---|
| `replyToLastRequestIsLost`: `--keep` found no copy of the lost branch | The revival's owner answered heartbeats for every role of generation 0 with `ROLE_RETIRED`, so the resumed owners retired | It reports a role of an earlier generation as absent. Only the route, which can conflict, retires that role |
| `RevivedStagingScenarioTest`: a row of the revival entered the earlier generation | A source of the revival had staged such rows. When their route became a rival, its fenced replica of the lost chain counted as proof that the rows were the chosen chain's | Only a replica of the rival's generation or a later one protects them |
| `RevivedAcceptScenarioTest`: a revival was refused | Not reproduced. That attempt put the time into each resumption, which is a part of the branch's name | |

The cost is an outage: lost owners that resume behind a partition stop the revived shard on contact, even if they have committed nothing. A route grows by 8 bytes after a resumption, and by about 12 after a revival.
The rule is not modelled. Tests: `ReturningOwnersScenarioTest#openedRevivalSetsNoCommitOfResumedOwnersAside` and `RevivalIdsTest`.

**What is not covered.** A majority that was only cut off needs no resumption, and is the second case of [revival-half-applies](revival-half-applies.md). Owners whose clocks are behind by more than the time
since the revival pass for a chain that resumed before it. Without the times, one returning owner or a client's cached route would stop every shard that was revived from an older backup.
`ReturningOwnersScenarioTest#openedRevivalSetsNoCommitOfOwnersWithSlowClocksAside` is expected to fail.
Not built: owners that have run since their resumption could report its age by their monotonic clocks. A conflict would then no longer follow from two routes alone.
