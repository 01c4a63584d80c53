# Every write is a condition of the proposal

**Unfinished, and not in the product.** The commits 35b94d3b, 0eb65422, ec072372 and 33f884b4 have it, on top of 09c731d6; a merge keeps them in the history without their changes.
[What remains](#what-remains) lists the failing tests and the checks that have not run.

**Problem.** Decision owners accepted a `COMMIT` before its small writes had their quorums, so an accepted `COMMIT` could be impossible to apply.
That caused [`fork-commits-refused-write`](bugs/fork-commits-refused-write.md), [`revival-prefers-broken-orphan`](bugs/revival-prefers-broken-orphan.md) and a part of
[`undelivered-commit-locks-healthy-records`](bugs/undelivered-commit-locks-healthy-records.md).

**Decision.** A proposal writes only its receipt, and every other change is a condition; see [the protocol](../docs/protocol/transactions.md#round-2-write-and-propose).
Owners reject a coordinator's proposal with another write, and a member's request in the mode `WRITE`. They still trust a coordinator that says it has counted the quorums,
because they do not know its keys. A modified member can thus skip its own writes, as before.

| | |
|---|---|
| Deleted | Renunciation, waiters' subscriptions to acknowledgements, write IDs, `may_lack_break`, `has_refused_write`. All were volatile, or served a live coordinator |
| Kept for stored proposals of earlier releases | `WriteDelivery`, `RefusedWriteCheck`, irrevocable commits, the lists of breaks, `hasRivalVersion`, `takesLostWrite` |
| Added | `Predecessor.progress_timestamp`. The deleted positions had, by accident, kept a waiter behind a long function from stalling |
| Models | `Queue` and `LockBreak.voted-revival` hold, and their weakenings `AcceptBefore...` fail. `Renunciation.tla` is deleted |

## Cost

A one-line prototype raised the simulated median of `standard` by about 140 ms. This branch has not been measured.

A revival no longer redelivers a write that only lost owners had. In 20 runs of `RandomRevivalTest#keepsEveryWriteThatSurvivesAndReusesNoVersion`, that did not show:

| Commits, by their result or outcome | Whole | Partial | No write |
|---|---:|---:|---:|
| Before | 2,727 | 39 | 34 |
| With conditions | 2,767 | 33 | 24 |

That test now asserts that a revival's list has each ID that resolves as committed and lacks a write, unless its receipt was lost too.

## Displaced tests

`CarriedProposal` gives the owners the register of an earlier release. "Carried" means that a test now uses it, with its assertions unchanged. No second reader has checked this table.

| Test | Replacement or reason |
|---|---|
| `RenunciationScenarioTest`, and its 7 mutations | Unreachable: no accept is revocable. `ConditionalWriteScenarioTest` has the waiter's two cases, and `DecisionInvariant` lost its exceptions |
| `ForkedBreakScenarioTest`, and its mutation | Unreachable: acknowledgements prove nothing, and no break overturns an accept that a client has counted |
| `LockBreakScenarioTest`, `LostBreakScenarioTest`, `RevivedWriteScenarioTest` | Carried. The assertion and the mutation on `may_lack_break` are gone with the field |
| `LostBreakScenarioTest#survivorThatOnlyClientsReachAbandonsOrphan` | The survivor accepts nothing without votes, so it now gets the coordinator's announcement |
| `LostBreakScenarioTest#revivalKeepsRivalWhoseWriteFollowsOrphanWrite` | Carried, and still an expected failure: the bug remains for two stored proposals of an earlier release. New: `revivalCommitsNoOrphanOfThisReleaseBesideLostRival` |
| `ForkedLockScenarioTest` (4), `RivalResumptionScenarioTest#closedShardTakesOnlyWritesOfKeptBranch`, `VersionFloorScenarioTest#secondRevivalRefusesWriteOfFirstLostChain` | They send a recovery's ballot or mode |
| `LockingReadScenarioTest#chosenCommitStaysHidden...`, `RevivalScenarioTest#closedShardTakesWrites...`, `EarlyDelegationScenarioTest#commitOfCrashedDelegate...` | Carried. The last two have a new twin without a carried write. The mutation "Accepts alone prove a commit" became "An owner accepts COMMIT before its writes have their quorums" |
| `ForkedOutcomeScenarioTest` | The expected failure passes, and now asserts the abort and both records; it covers `clientReportsNoCommitWhoseWriteRecoveryCouldNotDeliver`. `forkStops...` is carried. The learner's mutation is gone, because it counts no write |
| `LostShardScenarioTest#servesRecordOfVanishedCoordinator...` | The expected failure passes |
| `DishonestClientScenarioTest` | `UPGRADE` for `WRITE`. A forged proposal now commits only its receipt, and one with a write is denied |
| `OutcomeProofTest`, `InvariantTest` | The cases with acknowledgements and overturned commits are unreachable, like the mutation on write IDs |
| `AttemptTest`, `TrafficScenarioTest`, `DeclaredWriteScenarioTest`, `EarlyDelegationScenarioTest#bookingNeedsNoVote` | They state the new states, modes, delays and recipients |
| `EarlyDelegationScenarioTest#delegateAbandonsAttemptWithSilentWrite...` | Awaits the request for recovery in place of a renunciation |
| `SendOnlyOwnerScenarioTest`, `SnapshotScenarioTest` (2), `RevivedOutcomeScenarioTest` | Other message rules or a shorter wait reach the same state |
| `RandomLockBreakTest`, `RandomRevivalTest#commitsNoBrokenAttempt...` | The two counters of overturned commits are unreachable. Neither test has a carried write any more, so check their mutations |

## What remains

One run of all scenarios, before the last fixes, had 57 failures in 19 classes. These were left, and only the second has been rerun on the current base:

| Test | Diagnosis |
|---|---|
| `LoadStepScenarioTest#commitsAgainWhileStepFromManyClientsLasts`, `#refusesNothingSoonAfterStepThatOverflowsTheQueues` | **A real regression,** of [`overload-collapse`](bugs/overload-collapse.md). The first has 6 to 44 commits with seeds 1 to 3, against 225 to 256. Fewer first rounds are rejected in the first 2 s, and the unanswered clients then send about 10 times as many route requests, which sustains the collapse |
| `ResumedOwnerScenarioTest#upgradedForkOfEpochThatNetworkHasResumedSetsItsCommitsAside` | Not diagnosed. The fork archives no record; it has no commit in flight |
| `SettlementBoundScenarioTest#settlesOrphansAfterManyCommits` | Not diagnosed. 4,999 of 5,000 calls of the load were counted |
| `SettlementBoundScenarioTest#admitsNoMoreDeclinesThanItCanSettle`, `LostShardScenarioTest#freesRecordsWithinTenSeconds...` (seed 3), `OrphanOverloadScenarioTest#resolvesIdsAndWrites...`, `LongOutageScenarioTest#movesShardsBackInOlderNetwork` | Their loads have no read-locked write, so the setup's commit has probably changed the random draws. Other changes of messages have flipped the first and the last two. Compare several seeds |

For the first row, none of these helped: no backups after a rejection, or on a LAN; a quorum of backups; no progress messages in round 2; no duplicates.
With no backups at all, 1 of 3 seeds recovered. Limiting the route requests of unanswered first rounds is untried.

Not run: any mutation (they only apply), the static checks, the other models, the unit tests of other modules, the random seeds, the benchmarks, and anything on real nodes.
Not written: the three bugs' journal files, the README, the changelog, a row in `model/README.md`, and a higher wire version, which the removed fields need.
