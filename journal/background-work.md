# Background work

## Problem

Each kind of background work had its own limit, and none knew of the others or of the load. A copy
merged up to 38 pages back to back on the event loop. Three ordinary events copied whole shards for
nothing: a quit of 2 s, a disk limit below a shard's size, and any outage long enough for a handoff.

## Design

`BackgroundBudget` runs one page at a time, and then pauses for a multiple of the time that the page
took. A rate in bytes was rejected on paper: a phone and a server need different ones, and a page of
outcomes has ten times the rows of a page of records. The simulator charges no time for a page, so
only real processes show the pauses.

| Change | What it gains by itself | Test |
|---|---|---|
| A sole quitting owner of 7 gets the grace period of a failed one | A quit of 2 s copies no record | `quitOfTwoSecondsCopiesNothing` |
| A start retains the shards that its forwarding pointers name | After a quit with handoff, the node downloads nothing | `nodeKeepsItsCopyAcrossQuitWithHandoff` |
| A staging request names the shard's size | A node at its disk limit downloads nothing | `nodeDownloadsNoShardAboveItsDiskLimit` |
| Old outcomes wait two minutes while the shard has a spare owner | A substitute copies under 10 rows, not 10,002 | `substituteCopiesOldOutcomesOnlyIfOutageLasts` |

The budget's gain was not measured apart from that of the digests.

Exiting with no announcement would have been simpler than a quit's grace period, but then four
simultaneous quits lose a quorum that a handoff keeps.

An export starts over when its snapshot's owners quit. Moving pins with each handoff would avoid that,
at the price of copying every pinned row while a node is trying to exit.

## Measurements

`quorate bench --profile one-node --duration 170s --warm-up 5s --init-argument=--eligibility-delay=5s`
at 02492f6: one run, on 8 cores of a machine whose other cores were overloaded. All 16,969 bookings
committed, with no violation.

| Event | p99 until the next event | Repair |
|---|---|---|
| SIGKILL, and a start 2 s later | 215 ms | It answered after 11 s, and was an owner after 19 s |
| A pause of 20 s | 93 ms | 1 s after its end |
| A new node replaces it | 68 ms | About 1,000,000 of 1,500,000 records when the run ended a minute later |

## What failed

- A node that was copying an aged shard took 25 s to join the next epoch of another shard. A task
  gained a level of priority for each second of waiting, so a long queue was first in, first out.
  Replies of up to 4 KiB now skip the queue, a level takes 5 s, and the window counts the wait.
- Reconciliation compared whole shards, and would have fetched deferred outcomes early.
- A move of a healthy shard copied all outcomes before its handoff, until [a later change](regional-faults.md). On an overloaded machine that
  ran at about 0.4 MB/s, so the benchmark no longer waits for moves after it has aged the stores.
- In `regional` on 400 processes at 01e5510, one shard stayed without a quorum for minutes, and 15 kept
  only 4 active owners. Scenarios reproduce three causes. Substitutes without old outcomes counted as a
  running majority, so restarted owners did not resume, although substitutes neither vote on successors
  nor serve copies. A resuming substitute fetched all its deferred outcomes first. A restarted owner's
  return waited for a move in the same handoff.
