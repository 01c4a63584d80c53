# checks-that-cannot-fail

**Found by** an independent, model-run review of the project's checks. It listed 13.

**Repaired.**

- `MEMBER_FLOOD` took no lock. Its lock requests had a change and the default mode `READ`, so nodes dropped them as
  malformed. They now have the mode `VOTE`, and the fault test reports a violation if the flooded node counts a malformed
  message. With the old requests that check reported 694.
- The gateway's idle timeout in `GatewayGuardTest` is 1 s again; see [gateway-closes-watches](gateway-closes-watches.md).
- The benchmark times lock release with an application's snapshot, records no settlement time for an ID that no owner
  locked, and counts no shard as lost because its owners were too busy to answer a probe (`SettlementReportTest`).

The simulator's checks are below. `RunChecksTest`, `CheckReportTest` and `SeedSummaryTest` make them fail.

| Gap | Check now |
|---|---|
| No 30 s bound during faults | `SettlementMonitor` reads the stores each second. An ID whose receipt a quorum has locked, a declined one too, needs an outcome 30 s after its client's last message. Only an outage of its own shards restarts that time. |
| Commits were tried only once the cluster had settled, up to 5 minutes later | A transaction must commit within 30 s of the last fault. |
| Unchecked cases were bounded by a share of all transactions | Those of unknown results are bounded by a share of the unknown results, postponed deadlines too. |
| A sum over all seeds hid an unchecked seed | Such a seed is listed as inconclusive, and at most 2% may be. |
| `GrayFailureCheck` skipped small clusters | It first grows them to 3 nodes. |
| Clients that could not reconnect were replaced | None is replaced, and each must read after the faults. One that knows no running node gets new addresses, as from host names. |
| A rollback ended all other faults | A second kind of rollback comes with a partition, and other faults go on. |
| A wrong shrink lowered the loss budget | A shrink that no injected fault explains fails the run, and a suspicion counts only beside such a fault. |
| Locks were counted only after the workload | `LockMonitor` reads the stores each second. An active owner may hold no undecided lock 30 s after the last message of its client. |
| A delegate's or a minority's ID had no bound during faults | One grant by a usable node starts the 30 s, as does a delegate's receipt lock at a quorum. |
| Any fault of any owner excused a rollback | `ResumptionQuorums` excuses it only if rolled-back and silent owners are no minority of a configuration in the image. |
| No files were restored to an early image in a partition | `PARTITIONED_RESTORE` does that. Only a restore of every owner excuses it. |
| No run found `lost-add` | `REPLAYED_ROUNDS` follows each lock request with copies of the earlier ones; see [the simulator](../simulator.md#known-bugs-as-a-test-of-the-runs). |

`mutations/run-checks.toml` breaks the three bounds on locks and IDs. Random runs found the late lock release at seed 25. They did
not find a missing timer for a member's ID in 33 runs with members, nor one for a register without a lock in 38 runs.
The scenario passes without that first timer too. The first three mutations all survived, because other paths settle the same IDs and locks.

A first rule took an owner for silent after 3 s without a heartbeat. Idle owners send one every 14 s, so it could excuse healthy
clusters. It now counts unanswered heartbeats.

Seeds 1 to 200 at 03398b1b all passed, and none needed a known issue:

| Reached | Seeds | Events |
|---|---|---|
| A delegated ID settled | 45 | 906 |
| A minority's ID settled | 168 | 2,525 |
| Files restored in a partition | 21 | 24 |
| Files restored at another time | 10 | 25 |
| A block-level rollback in a partition | 14 | 16 |
| A rollback witnessed | 43 | 90 |
| A resumption outside the fault model | 2 | 2 |
| A conflict stored | 2 | 12 |

A shard has an outage while no majority of its intact owners is in the largest connected group of unimpaired nodes that
`ClusterHealth` finds. All shards have one while over 10% of the datagrams are lost, delays add over 150 ms on average,
or half of the clocks are wrong. A majority that restarts in turn restarts the 30 s too.

The fault test's checks are below. Each patch was temporary, in a run of 3 nodes with `FULL_DISK_MINORITY`.

| Gap | Check now | Seen to fail |
|---|---|---|
| Only guarded orphans had to settle unprompted | So must an orphaned read, and any client's ID whose receipt lock a passive query sees at a quorum. | With unprompted aborts patched out, for IDs of Java clients and of both kinds of orphan |
| A full disk silenced the log of a crash, and damage was excused on every node | The status is read after each fault. Damage is excused only on a node that the test has corrupted (`CrashCheckTest`). | With an exception patched into a failed write. The old test passed. |
| No read had to succeed, and 10 commits by any clients sufficed | Snapshots must also return, and every Java client must commit and read within the 30 s. | With reads patched to fail. The old test passed with 1 of 45 snapshots. |
| CI corrupted no store | A second run has `CORRUPT`, which flips a byte in every page of one store. A node must report the damage. | The first run's count of such reports is 0. |
| A rollback never met another fault | `RESTORE_IN_PARTITION` restores part of a minority while the rest is cut off. | No patch was tried. |
| No refused ID was watched | All are. One client declines after a read and vanishes, and its votes show its lock. | No patch was tried. One run saw the locks of 286 refused IDs. |
| Few killed or frozen commands held a lock | The relay delays a command, and blocks it once a quorum has locked its receipt. | No patch was tried. It stopped 7 of 10 commands; letting datagrams through in steps stopped 1 of 9. |

**Tests on real processes under load.** At e277d388, the nine classes or cases that the review had named as most likely to fail by chance ran 20 times each, at a load of about 20 to 80 on 32 cores. None failed.

**Tests that passed on their seed only.** The review named five. Four ran with seeds 1 to 20 at 8468f7d7 or a little later.

| Test | Passes | Diagnosis |
|---|---|---|
| `learnerAnnouncesAbortWhoseProposalItHasMissed` | 20 | |
| `resolvesIdsAndWritesLockedRecordsDuringBacklog`, with no refusal permitted | 20 | |
| `admitsNoMoreDeclinesThanItCanSettle` | 20 | |
| `formsALargeNetworkWithoutPilingShardsOnTheFirstOwners` | 17 | With seeds 18 and 20, the first 10 s had 1,098 and 1,150 bytes a second, and each of the next six periods below 390. The last moves had no `handoff` message left, so the test took the network for idle. It now also looks for their final merge. With seed 14, the founder had 71 activations, and the limit is 69. Seeds 1, 18 and 20 gave it 69, 50 and 58, and no other node over 51. That limit is unchanged |
| `RandomRunTest` | Not run with other seeds | It permits 2 known issues in 200 seeds. At [8 conflicts in 1,000](../random-seeds.md#with-no-chain-that-prevails), one in five sets of 200 has more, so an unrelated change can break it |

**Limits.**

- The invariants on agreement pause from a rollback outside the fault model until the cluster has settled. That part of the
  history is checked [without the answers that a known issue discards](../known-issue-attribution.md).
- `simulate` makes no operator's call but a revocation and `recover --keep`. `RandomRevivalTest` revives shards, `RandomAdoptionScenarioTest` adopts backups, and `RandomConflictScenarioTest`
  forks a majority. All three run without the invariants on messages. [Other gaps](../random-run-coverage.md#what-is-left) remain.
- The monitor does not bound an ID that only a member's notice has reported, or whose delegate has locked nothing at a quorum.
- The fault test sees the receipt lock of a public Java client only by a query after its call, so it misses one that has ended.
- It allows 2 minutes for shards to regain their owners, because no time is promised.

## Tests that need one of their seeds

The even load moved the owners, after which five mutations survived. One now has a test that forces its handoff. Three tests got more cases, and kept the old ones.
They still reach their states by chance, so another change of placement can make their mutations survive again.

| Test | Cases that kill its mutations |
|---|---|
| `LockingReadScenarioTest#abandonedFunctionDoesNotContradictSnapshotThatPassedItsWriter` | 2 of 4 seeds |
| `LostShardScenarioTest#settlesIdWhoseCoordinatorReleasedItsLocksAndVanished` | 1 of 4 seeds. With another, the former owner asks about the ID without a report, for a reason that was not found |
| `DamagedStoreRepairScenarioTest#isNotRepairedIfEveryOwnerOfEarlierShardIsDamaged` | 1 of the 25 keys that were tried |
