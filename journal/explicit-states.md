# Explicit states for a call, an attempt, a lock, a replica and a handoff

## Problem

`TransactionCall` had 803 lines and `Attempt` 799. Their states were combinations of flags and null fields. Every class
that met a lock read the fields of the `Lock` message, and five classes wrote locks. Only scenarios with a cluster tested
any of it.

## Options

| Option | Result |
|---|---|
| A sealed interface with one record for each state | Not built. Most fields outlive their state: a closed round still names the owners that shed it, and the write phase lasts through five states. Java 17 also has no switch on records. |
| An enum with a table of successors, which one `setState` checks | Chosen for the call and the attempt. A violation throws, and names both states. |
| One state for an attempt's recovery | Too few. After a failed condition the writes stop, and after a rejected unconditional proposal they go on. |
| A state for the lock check | It overlaps with round 1, so it stays in `ReadRound`. |
| Separate states for a waiting and a granted read lock | Whether a read lock waits depends on the row's other locks, and a lock of any kind can have a grant. |
| `RecordLock` with its own fields | Not built. It wraps the message, so the stored bytes cannot change. |

`TransactionCall` now has 449 lines and `Attempt` 602. The core grew: 2,775 lines were added and 1,723 deleted, counting moved
ones. A grant now builds up to four messages in place of one; the cost was not measured.

## Evidence that behavior is unchanged

`dev/compare_traces` ran each step against its parent, with the random seeds 1 to 40 and the profiles `standard`,
`lending-rights`, `app` and `hot-record --guarded`. It hashes the time, recipient and bytes of every delivered message.

| Step | Runs with equal hashes | Cases in its table test |
|---|---|---|
| `TransactionCall` | 44 of 44 | 171 |
| `Attempt` | 44 of 44 | 154 |
| `RecordLock` | 44 of 44 | 50 |
| `LockTable` | 44 of 44 | 66 |

The script also compares the number of simulator events, and for `Attempt` that fell in 36 seeds, by at most 0.5%. A proposal
now cancels the timer of an abort's first round, which used to expire with no effect.

Equal traces cover only what those runs reach. Listing the transitions found [five faults](bugs/superseded-step-runs-on.md)
that no run had shown.

## A replica, a handoff and a configuration's ID

`Role`, now `Replica`, had 15 public mutable fields, which 11 other classes wrote. `node.shard` and its subpackages
imported each other.

| Option | Result |
|---|---|
| A replica's state in place of its flags | Not built. A suspended replica can still finish its merge or be sealed, and resumes in the state that those facts give. |
| A state computed from the stored row and three private flags, and checked against a table at each change | Chosen. |
| A `RESUMING` state | Not built. The merge before a resumption changes nothing that another class may do, so it stays in `ReplicaResumer`. |
| An `ANNOUNCING` state for a handoff | Not built. The announcement is one step with no wait. The lookup before staging does wait, and became `LOOKING_UP`. |
| `is_resumed` in `ConfigurationId` | Not built. It describes one acceptor, and acceptors that differ in it form a quorum. |
| `ShardManager` in `node.replica` | It depends on every package that depends on `Replica`, so it stays above them, in `node.shard`. |

Each step ran against its parent with the seeds 1 to 30 and the same four profiles.

| Step | Runs with equal hashes | Cases in its table tests | Net lines in the core |
|---|---|---|---|
| `ConfigurationId` | 34 of 34 | 7 | +33 |
| `ReplicaState` and `HandoffProgress` | 34 of 34 | 64 and 16 | +345 |
| Names and packages | 34 of 34 | | +217 |

The guess that the core would shrink was wrong. Accessors take more lines than public fields, and longer names wrap.

An ID alone cannot say whether one configuration descends from another; that takes a route's resumptions. A read, a watch
and an export therefore still keep their quorums' origins, and ask `RouteCache` whether a later route has replaced them.

## One location for each rule of a call

`TransactionBody` had 19 methods, 18 of them with defaults, and four wrappers each forwarded a subset. That had
[disabled a check](owned-records.md) once before, and a comparison of the wrappers found three more omissions.

| Wrapper | Did not forward | Effect |
|---|---|---|
| `ObservedBody` | `admitValue` | For a remote function that locks 32 values of 200 KB, a gateway downloaded 6.7 MB before it rejected the read. The test now requires less than 1 MiB. |
| `LockedExecution` | The phases | `Server-Timing` counted a whole commit under read locks as routing, with no attempt. |
| `ResolvingBody` | The commit steps | The simulator's listeners missed the steps of a call that only resolves its ID. |

| Option | Result |
|---|---|
| A listener with one method for each event | Not built. With defaults a forwarder can still omit one, and without them each listener needs six methods. |
| A listener with one method, and a sealed `CallEvent` | Chosen. |
| All other methods as values in `CallOptions` | Not possible. A gateway's function keeps its ID open only until its request arrives, and a delegate's facts change with each step. They became the interfaces `RemoteFunction` and `Delegator`, with no defaults, at the price of some constant methods. |
| `RetryPlan` runs the retry itself | Not built. It would need the call's timers and attempts, and so a scripted cluster for its test. It returns a `RetryAction`, and `RetryPlanTest` has 57 cases with no network. |

The rules for IDs after a restore moved from `Coordinator` (745 lines, now 619) to `IdOrigins`, and those for an import's watermark
from `TransactionCall` (778, now 723) to `ExpiryPolicy`. `Coordinator` still chooses among committing, resolving and reading the receipt.

The split, `RetryPlan` and these moves ran together against their parent, with the four profiles and the seeds 1 to 12. All 16 runs
have equal hashes and event counts. The 81 mutations of the changed classes are still killed.
