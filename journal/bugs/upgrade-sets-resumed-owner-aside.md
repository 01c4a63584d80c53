# An upgrade set the records of a resumed owner aside

Found by an independent, model-run test of upgrades.

**Symptom.** The nodes of an earlier release were killed while one had resumed its role and was not yet active in the next
epoch. After the upgrade it wrote its shard to `set-aside/`, and `status` warned of a fork. Nothing was lost.

**Cause.** `ForkGuard` places a resumed role on the chosen chain by the time of the start that resumed it. Earlier releases
did not store that time.

**Fix.** For such a role, the successor that was proposed with the chosen chain's resumption has to name the store's previous
start. The proposal is then later than the start that resumed the role, which is what the time would have shown. An older
start proves nothing, because a later one may have resumed a fork.

**Cost.** None measured. The records are still set aside if the successor omits the node, if the node never learns that
handoff, or if it restarts again first. [Another cause](resumed-owner-sets-records-aside.md) needs no upgrade.

**Tests.** `ResumedOwnerScenarioTest`: `upgradedOwnerThatSuccessorNamesSetsNothingAside` and
`upgradedForkOfEpochThatNetworkHasResumedSetsItsCommitsAside`.
