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

## Conditional writes, and the fixes beside them

An independent, model-run review read each changed test, invariant and mutation from 63008b43 to "Date the README's figures, and count the latest random runs". Every verdict is from reading.

| Weaker | What it no longer detects | Smallest repair |
|---|---|---|
| `HttpProgressTest#watchDeliversBesideReadsOfItsBusyKey` | A reread takes 2 s, not 30 s. Reads wait for at most 5 s, so the original form still starves, and [the bug](bugs/http-watch-starved-by-own-reads.md) is only narrowed | Done: the original form is an expected failure |
| `OrphanOverloadScenarioTest#resolvesIdsAndWrites...` | It permits 25% of refusals, not 5%, and repeats a write only after all locks are gone. The earlier limit held by chance, and the check of each refusal's cause is new | Done: it permits none, as seeds 1 to 20 measure. It now is the strict form, which it had duplicated |
| `SettlementBoundScenarioTest#admitsNoMoreDeclines...` | Admission may fall from 40 to 29 a second | Done: a mean of three seeds. Eight measured 43 to 52 |
| `DeadlineClockTest`, for `delayedRequestDoesNotCommitAtGatewayWithSlowerClock` | The skew was a minute. The replacement passed with any limit below 30 minutes, and the product's is 1 s | Done: a skew of 60 s |
| `ForkedOutcomeScenarioTest` | Both tests of a refused write that a real decision shard has chosen were gone. A stored proposal [can still apply in part](bugs/fork-commits-refused-write.md) | Done: an expected failure with `CarriedProposal` |
| `RandomRevivalTest#commitsNoBrokenAttempt...`, `RandomLockBreakTest` | No orphan has an accepted `COMMIT`. Only scripted scenarios now reach the delivery and the breaks of stored proposals | Done: each has a second test with carried proposals. In `RandomLockBreakTest` it has no other fault and no large value, and 49 seeds pass |
| `DecisionInvariant` | Stricter for this release's proposals. A carried one may now be abandoned without a break, and any recovery's proposal with a revocable write is exempt | Done: only the injected ballot is exempt, and only after a break |
| The mutation "Accepts alone prove a commit" | `OpenAttempt.publishReply` still withholds the accepts of a carried proposal, and no mutation removes that | Done: `mutations/carried-proposals.toml` |

| Accepted | Verdict |
|---|---|
| Other expected failures that became plain tests, `AnswerFilter`, `CheckedAppendScenarioTest`, `ImportExpiryScenarioTest`, the first write in `RandomRevivalTest`, the setups of `DecisionScenarioTest`, `LateReceiptScenarioTest` and `UnopenedRevivalScenarioTest` | Stricter |
| `RenunciationScenarioTest`, `ForkedBreakScenarioTest`, `Renunciation.tla`, the cases with acknowledgements in `OutcomeProofTest` and `InvariantTest`, and their mutations | Unreachable |
| The other [displaced tests](conditional-writes.md#displaced-tests), `replaceMajorityWithBackup`, `VersionInvariant`, `LostShardScenarioTest`, `DishonestClientScenarioTest`, mutations with another test or text | As strict. Only `StoreImageScenarioTest` has stored proposals at their real ballot |
| A second client's nested commit, a postdated ID, the status 404 and 421, a decline under locks, a deletion under a prefix, a lost first write, the unused postdated credential, the version numbers | Deliberate, and as exact as before. `keepsDelegatedCommit` has no write, which `AnnouncedCommitScenarioTest` covers |
| `SnapshotBudgetTest`, `resolvesIdOfAnotherMember...`, `functionLeavesDeadGateway...`, `sendsNoCopy...`, `cross-origin.test.ts` | They still detect their bugs, with a shorter load or longer timeouts |
| `LongOutageScenarioTest#movesShardsBackInOlderNetwork`, `ResumedOwnerScenarioTest` | Same assertions, with a forced order. The earlier orders are no longer run, among them a rollback before the third owner has retired its epoch |

| Argument from two histories | Verdict |
|---|---|
| [live-backup-half-applies](bugs/live-backup-half-applies.md) | **Does not hold.** No fix makes the transfer whole, but the promises permit a refusal. The copies also differ now: a receipt has `first_write_position`. Left to try: the revival's check for lost writes at an adoption, and a closed shard if it finds one |
| [restored-member-id-reported-aborted](bugs/restored-member-id-reported-aborted.md) | **Holds only for today's IDs.** Left to try: a few bits of a member's ID that hash the generation without the subject, or a subject as an option of the resolution |
| [postdated-credential-survives-revocation](bugs/postdated-credential-survives-revocation.md) | **Holds only while dates order credentials.** Issuing through the network is not the only fix: a revocation could end every credential of its subject that does not name it. The next invite then needs the output of `revoke` |
| [revival-prefers-broken-orphan](bugs/revival-prefers-broken-orphan.md) | **The states are equal, but need not end differently.** No promise outlives a majority. Left to try: expire and list a stored proposal whose write no survivor has, as for a lost first write. That also expires some reported commits |
| [undelivered-commit-locks-healthy-records](bugs/undelivered-commit-locks-healthy-records.md) | Holds for an acknowledged write whose decision shard is lost |
| [failed-revival-returns](bugs/failed-revival-returns.md) | Holds for the opening. It does not cover setting aside the commits of a chain that has resumed since, for which the conflict rule is left to try |
| [restore-leaves-old-majority-serving](bugs/restore-leaves-old-majority-serving.md) | Holds for old nodes that are cut off. For the others, the notice on request is a fix that was declined |
| [restored-chain-skips-high-version](bugs/restored-chain-skips-high-version.md) | Holds for another network's export too. A floor in each line of new exports is still left to try |
| [unknown-id-never-settles-unasked](bugs/unknown-id-never-settles-unasked.md) | Holds while a portable ID may first commit days after its date. The limit of 4,096 is a choice |
| [late-http-commit](bugs/late-http-commit.md), [copy-reaches-original](bugs/copy-reaches-original.md), [revoke-with-old-invite-misses-new](bugs/revoke-with-old-invite-misses-new.md), [old-id-commits-in-new-network](bugs/old-id-commits-in-new-network.md) | Hold for the documented interfaces. The first three end with a required `deadline_ms`, command or registration, which no promise forbids |

## Conflicts without a winner, and checked receipts

An independent, model-run review read each changed or removed test, checker, model and mutation from 7298f8d2 to the revert of "Order a snapshot in a chain of appends by the floor". Every verdict is from reading.

| Weaker | What it no longer detects | Smallest repair |
|---|---|---|
| `GatewayFaultTest#delayedRequestWithoutDeadlineDoesNotCommit` | It holds the request for 30 s, not 10 s. An ID that is 24 s old still gets its whole `timeout_ms`, up to 60 s, so it can commit after the bound | End the timeout at the ID's age of 30 s, and test it with paused owners |
| `ConflictObserver` | It follows the product, and excuses the outage of every conflict. Such runs are now more frequent, and have no final audit | Done: see [the attribution](known-issue-attribution.md) |
| `ForkedFloorScenarioTest` | The fork may get a raise of one copy. Two real copies answer too, so nothing shows that its reply does not count in that round | Done: `raiseAtForkAndOneRealCopyDoesNotCutChain`, with a mutation |
| `OrphanBacklogTest` | It compared with the product's new constant, so a limit of 0 or of `MAX_DELAY_MILLIS` passed | Done: it asserts 350 |
| `SaturatedOwnerScenarioTest`, adds to one record | The slowdown of 16 became 14 in a plain test and 19 in the expected failure. The fix was measured only at 16 | Done: the test at 14 kills a mutation that keeps the backups |
| `RestoreTest#returningOldNodeCommitsNothing...` | It writes only after the notice has arrived, so it misses a commit before that | Done: the write starts before the wait |
| `LostBreakScenarioTest#breakSettlesWithOutcomeOfOrphan` | One owner with the break suffices, where all had to list it | Done: a quorum must have it |

| Accepted | Verdict |
|---|---|
| Expected failures that became plain tests, `AnswerFilter`, `DecisionInvariant`, `RollbackObserver`, `HistoryIndex`, `RandomRun`, `RandomRevivalTest`, `RepairDelayScenarioTest`, `CheckedAppendScenarioTest`, the fault test, `LockBreak.tla` | Stricter |
| `RivalResumptionScenarioTest`, `RestoredMachineScenarioTest`, `RandomConflictScenarioTest`, `RandomMachineScenarioTest`, `RepeatedRestartScenarioTest`, `Conflict.tla` | Deliberate: as strict or stricter for data, and they now permit [the outage](bugs/independent-fork-stops-shard.md) after a restored minority |
| `EligibilityTest` | Deliberate: probes of an advertised host are bounded, not forbidden. The bound is that of an honest requester |
| `RevivedWriteScenarioTest`, `RevivalScenarioTest`, `LockBreakScenarioTest`, the rival in `LostBreakScenarioTest`, `ForkedLockScenarioTest` | Deliberate: a revocable proposal [without evidence](lost-breaks.md#the-lists-are-gone) expires, and is dropped even if every survivor has its write. The earlier assertions remain only for irrevocable ones |
| `RevivalSettlementScenarioTest`, `UnopenedRevivalScenarioTest`, `AppendFloorScenarioTest`, `ForeignIdScenarioTest`, `ImportExportTest`, `ImportExpiryScenarioTest`, `CloneGuardTest`, `RecoveryCommandsTest` | Deliberate, and as exact as before |
| `ForkedOutcomeScenarioTest`, `RevivedAcceptScenarioTest`, `StatusScenarioTest`, `TransactionCallTest`, the expected failure in `SaturatedOwnerScenarioTest`, the faults by machine, rewritten mutations | Same assertions, with a forced order, another setup or more load |
| `BrokenLocksTest`, `LostBreak.tla`, the removed cases of `KeyGrantsTest` and `BranchesTest`, the removed mutations | Left with their code |

| Argument | Verdict |
|---|---|
| [revival-half-applies](bugs/revival-half-applies.md), an applied key that has changed again | **Does not hold.** The states are equal, but a lock that stays is a permitted outage, and shows no half. Left to try: keep it until an operator decides, or keep an overwritten attempt's ID until its other writes have applied |
| [postdated-credential-survives-revocation](bugs/postdated-credential-survives-revocation.md) | **Does not hold.** The brief permits refusing both histories, and the fix is declined as a feature, unbuilt |
| [reused-id-reported-committed](bugs/reused-id-reported-committed.md) | Holds for two functions. **Not for a receipt of 0.1.0.** Left to try: a request under it is expired, as after a revival, while its resolution stays committed |
| [late-http-commit](bugs/late-http-commit.md) | Holds for a postdated ID, and for `POST` while that endpoint stays. **It omits the timeout of a recent ID**, above |
| [copy-reaches-original](bugs/copy-reaches-original.md), [restore-leaves-old-majority-serving](bugs/restore-leaves-old-majority-serving.md) | Holds for old nodes that no notice reaches. The rest is declined, as the files say: a command for each restored directory, and stopping a majority that was cut off |
| [restored-copy-revives-refused-id](bugs/restored-copy-revives-refused-id.md) | Holds. By the documents of e081b48a, a silent record shard leads to the second history, so the bug needs an expected failure |
| [postdated-id-passes-import](bugs/postdated-id-passes-import.md) | Holds without a horizon. **Not for an error below a minute**, whose horizon is known and ignored. Left to try: the shard stays closed until its clock has passed that horizon |
| [revival-lowers-version-in-healthy-shard](bugs/revival-lowers-version-in-healthy-shard.md), [live-backup-half-applies](bugs/live-backup-half-applies.md), [orphan-tombstone-import-race](bugs/orphan-tombstone-import-race.md) | Each names a fix that is left to try: the snapshots' rule for waiters, the latest commit that two shards share, and a second read |
| [restore-lowers-versions](bugs/restore-lowers-versions.md), [restored-chain-skips-high-version](bugs/restored-chain-skips-high-version.md), [typescript-partial-commit](bugs/typescript-partial-commit.md), [nested-transaction-on-thread](bugs/nested-transaction-on-thread.md) | Hold. The last three have a built attempt |

## Evidence for a revival, and audited conflicts

An independent, model-run review read each changed or removed test, checker, model and mutation from fd7ee2ee to "Rethrow an exception of a function call's first step". A verdict is from reading unless it says "Run".

| Weaker | What it no longer detects | Smallest repair |
|---|---|---|
| `VersionFloorsTest#olderExportRaisesVersion...` | It passed only with floors as a new input. Run: without them, as in an export of 0.3.0, the version still falls | Done: the original form is an expected failure |
| `SiblingProcessTest`, three tests of `leave` | They wait until the second machine is eligible, so none runs a `leave` before that | A test of that order |

| Accepted | Verdict |
|---|---|
| Other expected failures that became plain tests, `BusyKeyScenarioTest`, `GatewayFaultTest`, `ReplyOrder`, `RandomRun`, the repairs of the two sections above | Stricter |
| `AnnouncedCommitScenarioTest`, `ClientCrashAdmissionScenarioTest`, `RevivedStagingScenarioTest`, the mutation that names another test of `FailedResolverScenarioTest` | As strict or stricter. Run: the changed tests kill their 5 mutations |
| `LockingReadScenarioTest`, `ConditionalWriteScenarioTest` | Deliberate: a waiter needs an owner that knows the commit. Run: the first kills its 2 mutations |
| `StoreFixtureTest` | Deliberate, and as exact as before: every request under an ID of 0.1.0 is expired |
| `QuorumMonitor`, `SettlementMonitor`, `ProgressCheck`, `ConflictObserver`, `RollbackObserver` | Deliberate: an ID from before a revival needs no receipt, but must resolve. Run: the audit fails if the rival's copies are revived |
| `VersionFloorsTest#routeAddsOnlyFloorsBelowItsOwn` | Deliberate, and as exact as before: it expects a floor between two listed ones |
| The tests, model and mutations of read intents | Left with their code. `AppendLoadScenarioTest` has its expected failure again |
| `BenchmarkRunTest`, extracted setups | Same limits and assertions. The first skips its first 10 s in one more case |

| Argument | Verdict |
|---|---|
| [revival-lowers-version-in-healthy-shard](bugs/revival-lowers-version-in-healthy-shard.md), called fixed | **Does not hold.** Run: the version falls if the only informed owner of the key stops too. `RevivedAccept.tla` now has the rule, the search and that case |
| [revival-half-applies](bugs/revival-half-applies.md) | Holds for its first two cases. **Not for evidence that has left or was evicted**: both fixes are declined for their cost, unbuilt |
| [live-backup-half-applies](bugs/live-backup-half-applies.md) | Holds for an earlier release's commit, unless every such adoption stays closed. **Not for a silent owner or an empty shard**, which have no argument and no test. Left to try: stay closed until `--open` |
| [failed-revival-returns](bugs/failed-revival-returns.md), [orphan-tombstone-import-race](bugs/orphan-tombstone-import-race.md) | Neither is impossible: each names an unbuilt fix. Only the second has a failed attempt for its open case |
| [reused-id-reported-committed](bugs/reused-id-reported-committed.md) | Holds while a function's retry must be reported as committed. Expiring it, as for 0.1.0, would end both histories with no wrong answer |
| [postdated-credential-survives-revocation](bugs/postdated-credential-survives-revocation.md) | Holds for today's invites, with a built attempt |
| [late-http-commit](bugs/late-http-commit.md), [postdated-id-passes-import](bugs/postdated-id-passes-import.md), [restored-copy-revives-refused-id](bugs/restored-copy-revives-refused-id.md), [restore-lowers-versions](bugs/restore-lowers-versions.md) | Hold, except for the lines without floors, whose export could be refused. The previous section's objections are met |

## Without a second reader

Three mutations survived after the last fixes, and their tests were extended. No assertion was removed.

| Test | Why its mutation survived | Change |
|---|---|---|
| `ReleasedIdScenarioTest#settlesWithinBoundOfReleaseOnSlowLinks` | A replaced owner now aborts the ID itself | It drops that abort |
| `UnopenedRevivalScenarioTest#majorityRestartsAfterCommitInLostEpoch` | A restarted owner now ignores the outcome by its origin | It also delivers the outcome without one |
| `AdoptionCheckScenarioTest#revivalKeepsCopiesFromDifferentTimesClosed` | Not traced; the copies stayed closed anyway | It checks the time of revival in each page |

`RandomRunTest` [exempts three seeds](random-seeds.md#with-an-audit-after-each-conflict), which is weaker.

## The staged commit, zones and parallel CI

An independent, model-run review read each changed test, checker, mutation and CI script from fff348e9 to "Follow a moved expression in its mutation". A verdict is from reading unless it says "Run".

| Weaker | What it no longer detects | Smallest repair |
|---|---|---|
| `RevivedAcceptScenarioTest`, `RevivedOutcomeScenarioTest` | They ran only with conditions, so none of their 74 cases revived a staged commit | Done: a subclass of each runs them staged. Run: 72 pass, and two are `revival-expires-unannounced-commit` |
| Two tests of `UnopenedRevivalScenarioTest` | They ran only with conditions, and had no staged twin | Done: one runs in both modes. The other's twin is an expected failure, which checks that the lost commit is expired |
| `KnownIssues.EXPIRED_COMMIT` | It excused an expired staged commit in a run with no revival and no fork | Done: it needs one of them. No running node may have sent or received the commit either |
| `RandomRevivalTest`, `lostProofIds` | It also excused conditional and carried proposals | Done: an owner must have accepted `STAGED` |
| `LoadStepScenarioTest` | `locks_broken` omits the breaks of staged writes. Run: 8 ballots break 1 write in 1,168 staged attempts | Done: ballots stay below 5% of them |
| `LockGrantScenarioTest` | Run: if two owners resume at one instant, the call is still refused. That is permitted, since a majority was down, but no test shows the [slow election](ci-time.md) | Done: the election repeats at once, and the setup is restored |

| Accepted | Verdict |
|---|---|
| `AvailabilityScenarioTest` | Run: the first refusal takes up to 7 s, not 5 s, which is one more sync of 2 s. The timeout is 20 s, and a third of the calls must now be refused |
| `RenunciationScenarioTest` | Run: with every acknowledgement dropped, the call ends as unknown. The test still asserts the renunciation and the abort |
| `ConditionalWriteScenarioTest`, `CarriedProposal`, `waitersCommitInOrder...`, the twins in `LostShardScenarioTest` and `RevivalScenarioTest`, `DecisionInvariant`, `DeclaredWriteScenarioTest` | Deliberate: rules of one path, or the accepted loss of availability |
| The other scenarios with a forced order, `OrphanOverloadScenarioTest`, `ReadErrorTest`, `DataDirectoryTest`, `StoreProcessTest`, `StoreImageScenarioTest`, `RandomRunTest` | As strict or stricter |
| Tests of `leave` and founding, `RandomConflictRecoveryTest` | Deliberate: they give the new consent or permit. In random runs, only siblings leave without consent |
| Mutations | None is removed. 37 now name a table test, so they no longer show that their scenarios, which remain, detect them |
| `.ci/run` and its runner | Every test class is still in a step, and the static checks cover every module |
| Benchmark shares without nodes | They end an outage when its victims answer, or after 2 minutes, as a share with nodes does |

## IDs that only an outage's victims know

`SettlementObserver` restarts the 30 s at the end of an outage if the call ended within 5 s of its start and every known lock is at a victim. Extending that to `kill_zone` removed a
[violation of 103 s](zones.md). An independent, model-run reading compared it with the [guarantees](../docs/guarantees.md#assumptions).

The extension holds. Its victims are the nodes that are killed, and an ID with no lock at a surviving node needs no outcome once its client has exited. The exemption itself excused too much, for every kind of outage:

| It excused | The promise | Now |
|---|---|---|
| Every call of that client during the outage, since it recorded the client as cut off | It covers one ID | It records the smallest shard around the receipt (`excusesNoOtherIdOfSameClient`) |
| An ID whose client had got an unknown result | That client aborts it after 20 s | Only a vanished coordinator counts (`excusesNoIdWhoseClientGotUnknownResult`) |

One gap remains: the observer knows a lock only from its grant, so it excuses an ID if every surviving owner's grant is lost.

## Admission, stale reads, even load and procedures

An independent, model-run reading covered each changed or removed test, checker and mutation from b67e7f2b to "Refuse a call only by the limits of a quorum". A verdict is from reading unless it says "Run". No mutation was run.

| Weaker | What it no longer detects | Smallest repair |
|---|---|---|
| `LongOutageScenarioTest#movesShardsBackInOlderNetwork` | Every shard had to return to its owners in 10 minutes. Now one shard must regain 6 of 7. Run: another regains only 5. Substitutes stay by design, so the expected failure no longer tells the bug from the rule | In part: every shard must have 7 owners. Left: expect the owners that the new rule selects |
| `RevivedAcceptScenarioTest#expiresIdThatWasAbandonedAfterBackup` | It repeated the revival after any failure. Run: since the even load, the first fails with `OWNER_RUNNING`, for which the manual blames the connectivity | In part: only that failure permits the repeat. Left: one command succeeds, which is now [an expected failure](bugs/recover-needs-second-run.md) |
| `SerializabilityCheck` (06a53b3c) | A cycle with both a stale snapshot and an execution that does not commit, even a refusal. The guarantees permit it, and histories without stale snapshots are checked as before. For a page, the same cycle is an [open bug](bugs/page-and-execution-disagree.md) | Decide both alike |
| `GrayFailureCheck` | With unequal processors it starts 30 s later, so it misses flapping in that time. Its limit is the same | Count those moves, with an allowance for each slow node |
| `SnapshotScenarioTest#refusedRivalNeverReadsHalf...` | Run: the rival follows no lock with the new owners, so a waiting read now suffices. The assertions on its reads are the same | Force the order in which it follows the lock |
| `OwnerChoiceScenarioTest` | It had 137 nodes for 120, and 120 s for 60 s | Done. Run: 28, 120 and 137 nodes keep the new limit of 1.25 after 60 s |
| `LostShardScenarioTest#ownerOfManyOrphans...` | It dropped the loss reports, so nothing bounded these queries with them | Done. Run: both cases pass |

| Accepted | Verdict |
|---|---|
| `LoadStepScenarioTest`, `SettlementObserver`, `RollbackObserver`, `BreakInvariant`, `CounterCheck`, `LockGrantScenarioTest`, `LargeValueScenarioTest`, `DishonestClientScenarioTest`, `LostShardListingScenarioTest`, `OwnerSelectionTest`, `SiblingProcessTest` | Stricter. The tests of a member's and an orphan's overload are unchanged |
| `CpuOverloadScenarioTest`, `OverloadScenarioTest`, `LoadShedderTest` | Same limits, with the new messages. The flood is now exempt from shedding, which is harder |
| `RepairDelayScenarioTest` | As strict: twice the data keeps the refill slow under the larger window, and it is still copied once |
| `BackgroundBudgetTest`, `MemberReadProgressScenarioTest`, `HeapSizerTest`, the datagram sizes, the 16 closest peers in `OwnerChoiceScenarioTest` | Deliberate, and as exact as before. The writers still have half of a barrier's period |
| `AdmissionScenarioTest` | Deliberate: the range is as narrow, and 4 more of 50 calls are refused because the 4 locks count. The commit's message omits it |
| `CarriedProposal` | Deliberate: earlier releases carried no credit |
| `RandomRunTest` and its workloads | They check more. The new draws change the histories of existing seeds |
| `CommonsTest` | The tests of forged records, underpayment and deleted slots left with the rights that they needed. `modifiedAppCanWriteNoKey` and `modifiedAppCannotChooseItsTerms` replace them |
| `PortReservationTest`, `slowClientHoldsNoRecordLockWhileItReads` | Moved |
| Mutations | None is removed. One of `resumption.toml` names a new test, and one of `owners.toml` now changes the quorum's threshold, not the count by machine |
