# Reads in real-time order

Later fixes removed the [ages of versions](bugs/snapshot-clock-rate.md) and the
[exemption of a key from its own validation](bugs/snapshot-real-time-cycle.md).

## Problem

A client committed a debit and then a credit, and a snapshot, a watch and an export each showed only
the credit. The debit's shard had restarted, so its timestamps ran 10 s ahead, and the read's
timestamp fell between the two. A watch also delivered a version below one that its client had read,
and a rerun got records that were fetched before it began. Seven tests of `ReadOrderScenarioTest` fail
on 0.1.0's protocol. The checker had accepted all of it: it left real time out of cycles with reads.

## What cannot be had

A reader asks shards X and Y, and its request to Y is delayed. One client commits on X, and then
another on Y. Nothing tells Y that its commit is too late, so with no assumption on clocks either the
reader asks X again, or X makes its writer wait.

## Options

| Option | Verdict |
|---|---|
| A client commits above its previous timestamp | Orders one client only; two `quorate put` commands are two. It also carries a wrong timestamp to every shard. |
| Wait until the clock passes the commit timestamp | Right only while clocks agree, and it waits 10 s after a restart. |
| Always a second round | Doubles the median, and starves on two busy keys. |
| **A second round only if a version is recent, and a barrier when that keeps failing** | Chosen. |

The first three were rejected on paper.

Every commit that a fresh read misses gets its last vote after the read began. If everything that the
read includes was fixed by then, nothing included can follow anything missed. A version counts as
fixed if an earlier round saw it committed or unconditionally proposed, or if an owner has had it for
over twice the time that the read has taken. The second test is the one use of clocks: it assumes
rates within a factor of 2, never offsets, and matters only where timestamps are out of order too.

Barriers affect progress only. A snapshot's barrier defers by an attempt's first timestamp, because
deferring a confirmation would block an attempt that the reader waits for. An export covers all keys,
so it need not wait for attempts in flight: once every mark is raised, whatever begins later is above
its timestamp, and so is whatever depends on that.

## Cost

Simulated, seed 1, one run each. `standard` at scale 0.02 with one snapshot of 8 records per booking:

| | p50, ms | p99, ms |
|---|---|---|
| 0.1.0, unordered | 430 | 1,009 |
| Validation, on the old commit path | 461 | 2,296 |
| The same with locking reads | 455 | 1,949 |
| Restart at the first sign of a writer, and end a validation at its first failure | 458 | 1,397 |

A validation had to start after the writer's outcome, so other keys had a whole second in which to
change. A restart runs beside that wait.

`hot-record --guarded` at scale 0.01, with snapshots of the hot record and 7 others. With 50,000
records the others are four times as busy as at full scale; 210,000 match it. Seconds:

| | Records | Hot bookings, p50 / p99 | Their snapshots, p50 / p99 |
|---|---|---|---|
| 0.1.0, unordered | 50,000 | 1.15 / 1.77 | 2.5 / 3.7 |
| A barrier from the second change on | 50,000 | 7.08 / 16.2 | timeout |
| No barrier for a sole busy key | 50,000 | 1.14 / 3.48 | 13.9 / timeout |
| 0.1.0, unordered | 210,000 | 1.13 / 1.63 | 2.4 / 3.1 |
| **Also none before the fourth retry, unless two keys are busy** | 210,000 | 1.12 / 1.68 | 5.3 / timeout |

The wrong guess was that barriers would be rare. Ten snapshots a second kept overlapping barriers on
the hot record, which delayed every writer and released each one into a later reader's window.

**What remains.** A read of the hot record waits 2.4 s for orphans, and none of the 7 other records
may change meanwhile. Validating as soon as the read marks stand would shorten that window to about
1 s. It was not built, because it is weaker: a pending guarded update could still come to follow a
commit that began after a missed one. A snapshot of the busy record alone needs no validation.
[Snapshot cost](snapshot-cost.md) continues from here, and corrects the rule for proposed versions.
