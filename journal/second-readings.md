# Second readings of changed tests

A test may not be changed to fit the product. Each test that was changed or removed from e081b48a to "Follow two changes of the revival and the adoption in their tests"
was read by an independent, model-run review. A verdict is from reading unless it names a run.

## Weaker, and tightened again

| Test | Finding | Now |
|---|---|---|
| `BusyKeyScenarioTest#transfersCommitAmongSlowFunctionsOfReadOnlyMember` | It lost its timeout of 8 s, with which 2 of 60 seeds fail | 12 s, which 60 of 60 pass. The strict form is an [expected failure](bugs/delegated-function-starves.md) |
| `PartitionUpgradeTest#repeatedImportRetiresOrphanAfterInterruption` | One import became two. The original form fails: a deletion is skipped | The original form is an [expected failure](bugs/orphan-tombstone-import-race.md) |
| `GatewayFaultTest#deadlineFollowsClockOfGateway` | Stricter for the first request, but nothing checked the clock in an error response | `deadlineFollowsClockInErrorResponse` does |
| `RevivalSettlementScenarioTest#fullListKeepsCommitsNearestToLoss` | It permitted any further omission | It permits only the one that every list names |
| `LongOutageScenarioTest#movesShardsBackInOlderNetwork` | This expected failure would have passed with stray copies | They count as its bug |

## Earlier commits

| Commit | Strict form | Now |
|---|---|---|
| 47322daf, `LongOutageScenarioTest` | Passes. Its wait of 60 s gives an age of 102,597 ms, and the fixed one is 102,632 ms | Unchanged. An older network is an expected failure |
| 7de4215b, `RouteServiceTest` | The test was wrong: the download takes 6.5 s, and nothing promises 3 s. The invite's node fills its own map meanwhile | Below 1/4 of the routes again, checked when the download ends, within 10 s |
| ab3cfcc0, `FunctionOrderTest` | The test was wrong: a validated read permits the decline | Each decline needs a validation, a second attempt or a snapshot in the client's counters |
| ffd90dc8, `RandomRevivalTest` | All 12 seeds pass, with 4 orphans and with half of the attempts orphaned | All 12 run again, with 4 orphans, since the earlier load passed without the lists of breaks too |

## Accepted

| Tests | Verdict |
|---|---|
| Expected failures that now use `KnownBugError` or `testKnownBug`, or have become plain tests | Stricter |
| `UnpromptedAbortScenarioTest`, `OrphanOverloadScenarioTest` | Each strict form remains as an expected failure. The first replacement is stricter, the second permits 2 refusals |
| `SlowOwnerResumptionScenarioTest`, with a lossy link | Deliberate: a resumption waits for every answering owner. The bound remains as an expected failure |
| `RevivedOutcomeScenarioTest`, `RandomRevivalTest` | Deliberate: [an accept alone expires](revived-accepts.md). They then require that no write applies |
| `LostBreakScenarioTest`, `LockBreakScenarioTest` | Same assertions. Their revivals now merge a restored owner, and drop the copies that would make `recover` fail and need a rerun |
| `RivalResumptionScenarioTest`, `BranchesTest` | Deliberate: a fork that has split, or whose clocks are behind, now stops both chains. They assert that nothing is set aside, and that either can be kept |
| `ListingScenarioTest`, `CommonsTest`, `CloneGuardTest`, `VersionFloorScenarioTest`, the wire version's tests | Deliberate, and as exact as before |
| `QuorateHttpClientTest` and `client.test.ts`, a rejected retry | Same assertions, with the status 400. The contract tests cover the earlier statuses |
| `SuspectStoreScenarioTest`, `ForkedWatchTest`, `DataDirectoryTest`, the faults `DUPLICATE` and `FILE_RESTORE` | As strict: the setup passes the new checks, so that the older ones are still tested |
| `DirectoryLockTest`'s expected failure | `DescriptorLockTest` covers a node. For an outbox the gap remains, with [no loss](bugs/directory-lock-across-containers.md) |
| `StoreCorruptionTest`, and moved helpers | No assertion changed |
| Mutations | Two left with their code. Four have another test, of which Takeover's no longer depends on a race. A timeout no longer kills |

**Still weaker.** The seeds of `RandomRevivalTest` no longer reach a write in flight at a closed shard. Only a scripted scenario now kills that mutation.

## "What is left" of [restores in place](restored-files.md)

- **A backup of an earlier release:** holds. `rsync --inplace --delete` leaves what an upgrade with a `chown` does. So does any restore in place before the first start of this release, which has no file to delete.
- **A power cut:** holds, and needs a restore before the next start. A directory sync for each batch would close it, so this is a choice of speed and no impossibility.
- **Not listed:** a tool that detects renames and writes in place can give the existing file its earlier name, with its birth time. The store is then only suspect, as in
  `DataDirectoryTest#storeIsSuspectAfterRestoreInPlace`. No such tool was run.

## Later changes

Another independent, model-run review read these, and ran nothing.

| Test | Verdict |
|---|---|
| `ConflictObserver`, after "Let no chain prevail over one that has resumed before it" | **Weaker than the change needs.** It trusts the times that the nodes state, and takes a missing one for 0. It thus excuses an outage that a wrong or missing time causes although all clocks are right. It now requires clock errors that explain the inversion. No test covers that branch. The history is still checked |
| `restoredFoundersDoNotStopNetworkThatNeverSplit` | Deliberate, and **weaker**: its two cases with clocks 10 minutes behind passed in e081b48a, and now assert the outage. The first is now also an expected failure of `independent-fork-stops-shard` |
| `clonedMajorityWithNewNodesDoesNotReplaceNetwork` | Stricter: a plain test with right clocks, also for restored nodes. The expected failure remains with wrong clocks |
| `rejectionOfEarlierConfigurationDoesNotReplaceNetwork`, `SiblingScenarioTest`, `UnequalMachinesScenarioTest` | As strict: the setups changed, and no assertion was removed |
| `Conflict.tla` | Deliberate: `MinorityStopsNothing` exempts a fork that seems older, and `RealChainIsKept` is stronger |
| 4c713bc7: `PartitionUpgradeTest`, `GatewayFaultTest`, `RevivalSettlementScenarioTest`, `LongOutageScenarioTest` | As strict, with the expected failures |
| 4c713bc7: `BusyKeyScenarioTest` | Stricter than before. Both forms check the balances, and no longer the version 21 of e081b48a |
| 4c713bc7: `RouteServiceTest`, `FunctionOrderTest` | Stricter than before. Unlike their first forms they permit 10 s for 3 s, and a decline after any second attempt or snapshot read |

| Argument from two histories | Verdict |
|---|---|
| [restored-chain-skips-high-version](bugs/restored-chain-skips-high-version.md) | Holds for a line outside an export. It does not cover a chain of exports into a shard that a revival created empty, whose last lines give network and time. Left to try: exports state each line's floor, which helps only new files |
| [old-id-commits-in-new-network](bugs/old-id-commits-in-new-network.md) | The histories are equal, but the second ID need not commit. By [the rules](../docs/protocol/retention.md#retention), the first watermark expires it from the network's eighth day, and clocks 8 days behind already make it an input error. Left to try: the expired receipt, if the client's clock agrees with network time. Its cost is that such clocks expire the ID from the first day |
