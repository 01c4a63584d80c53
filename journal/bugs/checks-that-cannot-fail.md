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

**Still weak.**

- During faults, the simulator bounds neither the release of locks, nor the outcome of an ID that only a minority or a
  delegate has locked. It checks locks and a minority's IDs 30 s after the workload has ended.
- Once a restored node has resumed a role while it or an owner was cut off, the invariants on agreement stop. The history is
  then checked [without the answers that a known issue discards](../known-issue-attribution.md).
- No random run has found `lost-add`; see [the simulator](../simulator.md#known-bugs-as-a-test-of-the-runs).
- The fault test misses a receipt lock that has ended before its query, and watches no refused ID. Few of the commands
  that it kills or freezes hold a lock.
- It allows 2 minutes for shards to regain their owners, because no time is promised.
