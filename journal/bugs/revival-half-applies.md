# A revival can leave a transaction half applied

Known from the design of the revival, and reproduced in the simulator. **Open; the first two cases are impossible
to fix.**

**A write that only the lost owners had.** A transfer commits with four of the seven owners of one key,
and with the owners of the other. Those four are lost for good. After the revival one balance has moved
and the other has not. Consider a second run in which the transfer writes another value to the first key,
or does not touch it. Once the commit is applied, the survivors hold the same bytes in both runs, apart
from a hash of the request, so no procedure restores the right value in both. Nor can the other write be
undone: its earlier value is erased, and later commits have read it. Keeping every transaction's writes in
its receipt would only move the case to the loss of that shard, and would keep deleted values for a week.

**A majority that is only cut off.** Two of three owners and a client are cut off, and the third is
revived. Both sides commit a write that expects one version. The survivor and the operator see the same as
if the two had died, and must revive then. The two see the same as if the third had died, and must serve
then. Only a lease from outside the shard could stop them, and that would make a minority's failure an outage.

Neither case can be refused, because a majority of the current owners is missing in both, and the survivors cannot tell whether
it holds a commit. The shard therefore waits until an operator, who has been shown both risks, orders the revival.

**What was fixed around them.** A revival is refused if any survivor reaches a missing owner. The shard
[takes the writes in flight](../revival-settlement.md) before it opens, and the command lists commits whatever the age of their ID. Owners that return set their records aside, so the missing
writes of both cases can be read and imported. An attempt whose [lock is broken](../lost-breaks.md) never commits.

One run's list omitted nine half-applied transactions. The simulator shows such an omission if the outcome is lost and the surviving keys have changed again
(`RevivalSettlementScenarioTest#reportsOmissionOfCommit...`). No survivor then stores anything of that commit, and the list says so. It also names the time at which it starts.

An ID whose first write is lost is [expired](announced-commit-revived-without-writes.md).

Two leads of a design review concerned proposals of earlier releases, which carry their writes. One shard's `COMMIT` ended the delivery to all others, so a revived shard never got
its write; that is fixed (`RevivedWriteScenarioTest#deliveryContinuesAfterOtherShardHasReportedCommit`). By reading, a second revival refuses a member's carried receipt. That ID is then
expired, which is true, so the rule stays.

**Fixed: an outcome that only a record shows.** No survivor of the decision shard has the proposal or the outcome, one record's shard has applied the commit, and another has only the write lock.
The closed shard abandoned the attempt. Before the merge, the command now reads the undecided locks of all nodes, and then searches for records that name those attempts. The new owner stores each such `COMMIT`,
so the other writes apply and the ID is expired (`RevivedAcceptScenarioTest#completesCommitThatOnlyRecordShows`). That costs one or two scans of every node's records, needs the full invite, and restores at most 2,048 outcomes in a shard.

**Fixed within a bound: the applied key has changed again.** A record names only its last writer, so the search found nothing, and the attempt was abandoned. A node now stores the attempt
of each commit that it applies for another decision shard (`AppliedCommits`), and the search reads those too (`completesCommitWhoseAppliedKeyHasChangedAgain`). The entries are in 256 ring buffers of 256, by the receipt's position.
A shard without a quorum commits nothing, so its last entries stay, unless the network has so many shards that others share its ring. That costs one write of about 40 bytes at each owner for such a commit, with no sync of its own,
at most 3 MB on a node, and a third scan. A damaged page of that table makes the store count as rolled back. `model/RevivedAccept.tla` has the search, without eviction.

The attempt is still abandoned, and listed, if no running node has the entry: all that applied it have left, or have applied 256 later commits of that ring while no owner of the locked key learned the outcome.
`completesCommitWhoseAppliedKeyHasChangedAgainAndLostAllItsOwners` is expected to fail. Two options for that are not built:

- Keep an entry until the other writes have applied, and copy it in handoffs. No node learns when that is, so each commit would need a further round.
- Keep each lock without evidence until an operator decides. Every revival under load leaves such locks, and the operator has no more evidence than the search.

**Fixed: a member's ID in another shard.** A delegate draws its ID in the shard of its member's, so a lost outcome expires both (`delegatedCommitWhoseOutcomeIsLostDoesNotResolveAsAborted`). After a split between the two,
the revived shard abandoned the attempt, and the member's committed ID resolved as aborted. A revived shard now marks each `ABANDON` of an earlier ID as expiring, and the owners of the member's receipt store that mark.
A restart had also erased such marks, because the migration of format 2 replaced every stored `ABANDON` (`delegatedCommitWhoseOutcomeIsLostAfterSplitDoesNotResolveAsAborted` has both).
By reading, the ID can still resolve as aborted if an earlier release's proposal has carried the member's receipt, and no quorum of its owners has that lock.

**Tests.** `RevivalScenarioTest.revivalKeepsTransferWhole` and
`majorityThatIsCutOffDoesNotCommitBesideRevivedShard`, both expected to fail. With the fixes, `RandomRevivalTest` passed seeds 200 to 259 in each of its three forms.

**Open conditions.** A transaction loses the writes or the outcome that only the lost owners had. The command lists the transactions that may be affected. A conflicting transaction, even an earlier one, can then commit on the same version. If the majority was only cut off, it keeps committing until it hears of the revival. The survivors cannot tell these cases from a harmless loss.
