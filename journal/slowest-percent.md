# The slowest 1%: orphans, old routes and slow links

**Three of these changes were removed,** so the figures below are not those of the product. Only b79662ac, 166d56c0 and d8974271 remain.

| Removed | Test that failed with it |
|---|---|
| 399923bc | `BusyKeyScenarioTest`: a member's call that reads a busy key and breaks a guard timed out. Adding the download time to its silence did not help. |
| 5c973c3f | `overdraftWithLargeReadsIsReportedAfterReadOfBusyKey`, and `learnerAnnouncesAbortWhoseProposalItHasMissed` |
| 577a4de1 | `learnerAnnouncesAbortWhoseProposalItHasMissed` |

That last test already failed with 7 of 8 other seeds. A node samples its replies to itself, so its slow round trip can be 100 ms on a wide-area network.
1e52f5b9 omits those samples, and the test then passed with 6 of 6 seeds. It was removed too, because three tests of overload failed with it. Their causes were not traced.

## Problem

On 50 real nodes, the p99 of `standard` was 1.57 to 1.73 s and that of `lending-rights` 2.07 s. The targets are 1.5 and 1.8 s.

## Method

A temporary observer printed the rounds, predecessors and redirects of each booking. All figures are simulated, in ms, from
`simulate --scale 0.02 --duration 50s --warm-up 3s` (10 s for `app`). One p99 rests on 20 bookings. Seed 2 kills 1 of its 20 nodes,
so most routes are old. A node's CPU time is not charged.

Of the slowest 22 bookings with seed 1:

| Profile | Behind an orphan | Behind a live rival | Second attempt | Rerun |
|---|---|---|---|---|
| `standard` | 9 | 8 | 5 | 0 |
| `lending-rights` | 10 | 7 | 3 | 2 |

## Changes

Each row includes those above it. Other commits landed between the rows, and some changes shift the random draws.

| Commit | Change | Profile | p99 before | p99 after |
|---|---|---|---|---|
| 399923bc | A member's silence counts from its last keepalive, not from the delegate's reply | `lending-rights`, seeds 1, 2 | 1,824, 2,234 | 1,498, 2,111 |
| 5c973c3f | A floor under a new client's slow round trip and read bound; 4 nodes are asked for the time | `standard`, seed 2 | 1,762 | 1,669 |
| 577a4de1, b79662ac | The early promise, and the early repetition of a read round; not timed apart | `standard`, seed 2 | 1,669 | 1,386 |
| 166d56c0 | A slow client's snapshot is not validated, and a stale one reruns at once | `app`, seed 1, all links | 10,762 | 5,690 |
| d8974271 | A step is retransmitted after the round trip to its delegate | Not timed apart; 0.5% of the requests were retransmitted | | |

- **A waiter behind an orphan.** From the orphan's start to the waiter's round 2, the median and the 90th percentile fell from 1,607 and 1,875 to
  846 and 1,285 in `lending-rights`. In `standard` they fell from 1,111 and 1,478 to 1,034 and 1,211. Each has 28 to 54 samples.
- **An old route of the decision shard** costs a second read round, because of a revival's barrier. That round now starts at the first grant of the new epoch.
- **Slow links** in `app`: the median fell from 6,004 to 4,337, and the 90th percentile from 14,720 to 8,825.

## Result

| Run | p50 / p99 / p99.9 before | After |
|---|---|---|
| `standard`, seed 1 | 843 / 1,367 / 1,772 | 849 / 1,294 / 1,907 |
| `standard`, seed 2 | 884 / 1,762 / 4,021 | 890 / 1,386 / 1,753 |
| `standard`, seed 3, scale 0.03, `--nodes 200 --install-routes`, 35 s | | 891 / 1,373 / 2,082 |
| `lending-rights`, seed 1 | 1,046 / 1,824 / 2,440 | 1,035 / 1,481 / 2,018 |
| `lending-rights`, seed 2 | 1,061 / 2,234 / 4,514 | 1,047 / 1,929 / 4,982 |
| `lending-rights`, seed 3 | | 1,030 / 1,455 / 2,759 |
| `lending-rights`, seed 3, scale 0.03, `--nodes 200`, 30 s | | 1,085 / 1,508 / 2,910 |
| `app`, normal links, seed 1 | 1,144 / 2,704 / 3,937 | 1,147 / 2,793 / 5,690 |
| `harsh`, seed 1, scale 0.015, `--datagrams`, 40 s; before is 5c973c3f | 876 / 3,273 / 5,068 | 884 / 2,708 / 4,191 |

## What failed

- **Suspecting an awaited attempt early,** in place of only promising. A member's progress does not postpone a suspicion, so one lost message ended a live attempt.
- **The early promise alone** ended attempts on slow links, which sent no progress before their first vote. They now do until that vote is due.
- A loss burst or a stall can still end a young, awaited attempt. In `app`, 5 of 2,502 live attempts were recovered, against 3 of 2,441.

## What remains

- **`app` on normal links** gained nothing. Its tail is validations after a wait, confirmations of voted keys at ballot 1, and deadlocks.
- **A dead delegate** costs a timeout, a selection and a commit by votes: 2.3 to 2.8 s. It sets seed 2 of `lending-rights`.
- **p99.9:** an orphan that few decision owners know, and a rival that gives way because the winner of a split vote has lost a message.
- **A delegate without routes.** With `--install-routes`, no client makes the nodes sweep. On 200 nodes, the mean was 1.8 s after 8 s of load, and 1.2 s after 18 s.
- **The benchmark's "locks gone"** stays at a p99 of 1.7 to 2.2 s. It times a validated snapshot that starts 250 ms after the silence, and snapshots pass read locks.
  A read lock with no waiter ends when its owner asks, after two recovery delays.
- **A node samples its own replies** as round trips. In a burst of aborts, one node retransmitted after 100 ms on links of 50 to 300 ms.

## On real nodes, before the removals

`bench --scale 0.05 --warm-up 20s --duration 30s`, 50 nodes on 32 cores, three runs in turn, none with a violation. d08444d0 has all six changes.

| Profile | Commit | p50, ms | p99, ms | p99.9, ms | Node CPU, ms |
|---|---|---|---|---|---|
| `standard` | a37714e0 | 1,609, 1,682, 1,608 | 2,547, 2,649, 2,550 | 3,064, 3,246, 3,070 | 63.7, 78.5, 66.1 |
| | d08444d0 | 929, 921, 918 | 1,540, 1,489, 1,495 | 3,284, 1,990, 2,882 | 60.3, 58.2, 58.3 |
| `lending-rights` | a37714e0 | 1,833, 1,859, 1,865 | 3,790, 3,938, 3,727 | 5,748, 5,388, 5,347 | 75.2, 74.5, 69.8 |
| | d08444d0 | 1,133, 1,151, 1,144 | 1,696, 1,684, 1,662 | 2,437, 2,654, 2,145 | 63.5, 63.6, 64.6 |

## A slow client whose second read finds the first stale

`simulate --profile app --scale 0.02 --warm-up 8s --duration 30s` refused one booking as unavailable with each of the seeds 1 and 3. In seed 1, a client with a round trip of 1.24 s ran its function three times without locks,
because only a failed vote switched it to locking reads. A stale read now does so too, and both seeds answer every booking. Whether fff348e9 was spared by more than its other random streams was not checked.

| Milliseconds, seeds 1 and 3 | Before | After |
|---|---|---|
| p99.9 of all bookings | 11,953; 14,784 | 10,678; 9,201 |
| p99 of all bookings | 6,974; 6,681 | 7,360; 6,403 |
| p99 on normal links, which wait behind those locks | 3,086; 2,976 | 3,281; 3,135 |
