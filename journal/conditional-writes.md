# Every write is a condition of the proposal

**Problem.** Decision owners accepted a `COMMIT` before its small writes had their quorums, so an accepted `COMMIT` could be impossible to apply.
That caused [`fork-commits-refused-write`](bugs/fork-commits-refused-write.md), [`revival-prefers-broken-orphan`](bugs/revival-prefers-broken-orphan.md) and a part of
[`undelivered-commit-locks-healthy-records`](bugs/undelivered-commit-locks-healthy-records.md).

**Decision.** A proposal writes only its receipt, and every other change is a condition; see [the protocol](../docs/protocol/transactions.md#round-2-write-and-propose).
Owners reject a coordinator's proposal with another write, and a member's request in the mode `WRITE`. They still trust a coordinator that says it has counted the quorums,
because they do not know its keys. A modified member can thus skip its own writes, as before.
The alternative, to remove lock breaks, would have raised the median by 340 ms and left the first bug. The wire version is 6, and no stored format has changed.

| | |
|---|---|
| Deleted | Renunciation, waiters' subscriptions to acknowledgements, write IDs, `may_lack_break`, `has_refused_write`. All were volatile, or served a live coordinator |
| Kept for stored proposals of earlier releases | `WriteDelivery`, `RefusedWriteCheck`, irrevocable commits, the lists of breaks, `hasRivalVersion`, `takesLostWrite` |
| Added | `Predecessor.progress_timestamp`. The deleted positions had, by accident, kept a waiter behind a long function from stalling |
| Models | `Queue` and `LockBreak.voted-revival` hold, and their weakenings `AcceptBefore...` fail. `Renunciation.tla` is deleted |

## Cost

Simulated on 50 nodes, with `--scale 0.05 --duration 30s --warm-up 8s --seed 1`, one run each. The second build also has other fixes of the same day.

| p50 / p99, ms | 63008b43 | With conditions |
|---|---|---|
| `standard` | 888 / 1,484 | 1,033 / 1,778 |
| `lending-rights` | 1,083 / 1,872 | 1,235 / 2,108 |

A contended record pays that delay for each rival. Its next waiter also needed the accepts of all four backups, so an attempt that has waited now makes all decision owners backups.

| One record, 50 to 300 ms | Before | 4 backups | All owners |
|---|---|---|---|
| Simulated, no loss, 4 to 20 writers, two seeds: commits/s | 2.1 to 3.1 | 2.0 to 2.1 | 2.0 to 2.45 |
| Simulated `hot-record`, scale 0.01: commits in 40 s, at 100 bookings/s | 91 | 21 | 47 |
| 7 real nodes, 2 bookings/s: commits of 60; median | 60; 0.9 s | 53; 10.0 s | 60; 4.4 s |
| The same at 5/s: commits of 150 | 104 | 58 | 69 |

With 4, 10 and 20 writers in a closed loop, another model-run test of real nodes at 9205964b measured 1.36, 1.64 and 1.72 commits a second, and 1.96 to 2.52 at e081b48a.
Each real figure is one run. The first two columns of the table's are from an independent, model-run test of e081b48a and f5a814c6.
Assuming 2 round trips for each queued commit, in place of 4/3, refused more calls and committed fewer, so that estimate stays.

Conditions also made [`overload-collapse`](bugs/overload-collapse.md) worse, until read-locked writes stopped using backups under overload.

A revival no longer redelivers a write that only lost owners had. In 20 runs of `RandomRevivalTest#keepsEveryWriteThatSurvivesAndReusesNoVersion`, that did not show:

| Commits, by their result or outcome | Whole | Partial | No write |
|---|---:|---:|---:|
| Before | 2,727 | 39 | 34 |
| With conditions | 2,767 | 33 | 24 |

That test now asserts that a revival's list has each ID that resolves as committed and lacks a write, unless its receipt was lost too.

## Displaced tests

`CarriedProposal` gives the owners the register of an earlier release. "Carried" means that a test now uses it, with its assertions unchanged.

| Test | Replacement or reason |
|---|---|
| `RenunciationScenarioTest`, and its 7 mutations | Unreachable: no accept is revocable. `ConditionalWriteScenarioTest` has the waiter's two cases, and `DecisionInvariant` lost its exceptions |
| `ForkedBreakScenarioTest`, and its mutation | Unreachable: acknowledgements prove nothing, and no break overturns an accept that a client has counted |
| `LockBreakScenarioTest`, `LostBreakScenarioTest`, `RevivedWriteScenarioTest` | Carried. The assertion and the mutation on `may_lack_break` are gone with the field |
| `LostBreakScenarioTest#survivorThatOnlyClientsReachAbandonsOrphan` | The survivor accepts nothing without votes, so it now gets the coordinator's announcement |
| `LostBreakScenarioTest#revivalKeepsRivalWhoseWriteFollowsOrphanWrite` | Carried, and passes since a closed shard reads the breaks in its stored proposals. New: `revivalCommitsNoOrphanOfThisReleaseBesideLostRival` |
| `ForkedLockScenarioTest` (4), `RivalResumptionScenarioTest#closedShardTakesOnlyWritesOfKeptBranch`, `VersionFloorScenarioTest#secondRevivalRefusesWriteOfFirstLostChain` | They send a recovery's ballot or mode |
| `LockingReadScenarioTest#chosenCommitStaysHidden...`, `RevivalScenarioTest#closedShardTakesWrites...`, `EarlyDelegationScenarioTest#commitOfCrashedDelegate...` | Carried. The last two have a new twin without a carried write. The mutation "Accepts alone prove a commit" became "An owner accepts COMMIT before its writes have their quorums" |
| `ForkedOutcomeScenarioTest` | The expected failure passes, and now asserts the abort and both records; it covers `clientReportsNoCommitWhoseWriteRecoveryCouldNotDeliver`. `forkStops...` is carried. The learner's mutation is gone, because it counts no write |
| `LostShardScenarioTest#servesRecordOfVanishedCoordinator...` | The expected failure passes |
| `DishonestClientScenarioTest` | `UPGRADE` for `WRITE`. A forged proposal now commits only its receipt, and one with a write is denied |
| `OutcomeProofTest`, `InvariantTest` | The cases with acknowledgements and overturned commits are unreachable, like the mutation on write IDs |
| `AttemptTest`, `TrafficScenarioTest`, `DeclaredWriteScenarioTest`, `EarlyDelegationScenarioTest#bookingNeedsNoVote` | They state the new states, modes, delays and recipients |
| `EarlyDelegationScenarioTest#delegateAbandonsAttemptWithSilentWrite...` | Awaits the request for recovery in place of a renunciation |
| `SendOnlyOwnerScenarioTest`, `SnapshotScenarioTest` (2), `RevivedOutcomeScenarioTest` | Other message rules or a shorter wait reach the same state |
| `RandomLockBreakTest`, `RandomRevivalTest#commitsNoBrokenAttempt...` | The two counters of overturned commits are unreachable. Their mutations still fail |

## Checks

- **Enforcement.** `ConditionalWriteScenarioTest` and `DishonestClientScenarioTest` send proposals with writes, as an administrator and as a member.
- **Upgrade.** `StoreImageScenarioTest` restarts on the rows that e081b48a stored with a chosen, a delegated, a minority's and a broken proposal in flight. `StoreFixtureTest` opens the stores of four releases, each with an unapplied commit.
- **Random seeds** 960001 to 960300 had no undiagnosed failure. Seed 960116 has a partitioned rollback, and is attributed to `fork-deletes-commits`.

## Wrong guesses

- **That the failures of distant scenarios were regressions.** Five were races in their setups, and those that were compared fail at 63008b43 with other seeds. One was a real tail of [lock breaks](bugs/slow-lock-break.md).
- **That only tests depended on the states of an attempt.** A read-locked proposal used to end the progress messages. As a conditional one it did not, so a coordinator whose second round was lost kept its locks for 9 s.
  Progress now stops after three unanswered transmissions of small writes.
- **That a passing test still reached its rule.** Eight mutations survived, because their tests needed a carried write or an early accept, or relied on timing. Each has a test that forces its case now.
