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
