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

**Open: commits in the lost epoch.** A majority that was only cut off needs no resumption, so it can commit without a handoff. Its route then equals the one that every cache has
(weakening `MajorityKeepsRunning`). A fix would have any owner without a fence refuse an unopened revival. That is untried: such a majority would also commit during the receipt barrier.

**Impossible: the last request.** `recover` asks the owner to open the shard, and gets no reply. Either the request was lost, or the reply was, and the shard serves behind a partition.
The command and the lost owners have the same messages in both cases, and a further round only changes which request is last. An owner that has that request and hears of no conflict
therefore opens the shard, also after a pause, although the command has failed.
