# Explicit states for a call, an attempt and a lock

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
