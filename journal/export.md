# Export and import

## Problem

An export is one snapshot of the whole store. It may take an hour, owners keep only the latest
version of a record, and neither commits nor handoffs can wait for it.

## Options

| Option | Verdict |
|---|---|
| Lock or pause every shard | Blocks commits for the whole export. |
| Keep old versions always, and move them in handoffs | Every commit and every handoff pays for a rare operation. |
| A fuzzy scan, then a catch-up at one timestamp | The catch-up needs the same pre-images, a change log that survives handoffs, and a client that rewrites output that it has already streamed. |
| Pre-images in memory | 1,000 commits a second of 5 records of 200 bytes are 1 MB a second. A bound would make long exports fail. |
| Pin the present, and raise the read marks at once | Pins arrive at different times. The first one pushes commits above its timestamp, and those make the later pins fail. A longer lead does not help, because it is the marks that move the commits. |
| **Pin a timestamp in the near future, copy on write to the store, raise the marks late** | Chosen. |

All but the last were rejected on paper.

## Why a pin outlives handoffs

A pin is an ordinary read of a range at timestamp `s`, by a majority of one epoch, whose reply is
delivered later. An owner accepts it only while it is active in that epoch and holds nothing above
`s`, which also makes the snapshot fresh. From then on:

- Before a row gets a record above `s`, or is deleted after a handoff, the owner copies its record
  and locks. Later locks on that row are granted above its record, so above `s`.
- For other rows the owner raises its read marks to `s` before the first page, and passes `s` to any
  handoff. The next epoch merges a majority that includes a pinned owner, so it commits nothing new
  at or below `s`.

So each commit at or below `s` is, at some owner of any pinned majority, in a record or a lock. The
client takes the newest record of a majority, asks the decision owners about undecided locks, and
applies those that committed at or below `s`. No pin has to move. The price is that the *original*
majority has to keep running; a rolling restart ends an export with an error.

One owner sends a page's rows. The others compute the same page and send only its digest unless it
differs, which saves three quarters of the traffic for one more round trip. Eight pages are in flight.

## Checks

Every random simulation starts two exports during its faults, with a consumer that takes up to 10 s
a page, and one afterwards, which has to succeed. The history checker gets each as one snapshot. In
seeds 1 to 300, 534 exports completed during the faults and 61 ended with an error; none was wrong.
A later run of the same seeds found an export that failed with no fault, on one owner's lock whose
decision record was deleted. The client now settles such a lock from the current record, and fails
only if that has also changed since the pin.
A scenario keeps the sum of balances while 7 nodes grow to 57, the shard splits, the first owners
delete their rows, and 3 of them crash.

## Slow links

The [independent check](fault-tests.md#independent-check) saw 19 of 25 exports fail on nodes that were
short of CPU. The first guess was that the CPU alone explained it. In the simulator, which charges no
CPU time, 5 MB from healthy nodes failed too, with uplinks of 1 Mbit/s. Eight pages are in flight, the
transport sends the shortest first, and each page had a fixed 20 s. A page now fails only when none of
the owners that it waits for has delivered any page for that long. The same export passes at 1 Mbit/s
and at 240 kbit/s.

Shard copies had a fixed 15 s for a page. It now doubles, up to 120 s, each time a source that had
answered times out. A dead source takes no page in a retry. The timeout never falls within one copy,
so a source that recovers and then dies holds its pages for longer. A wiped node
regained a shard of 5 MB within these times, checked every 20 s:

| Uplink of each node, kbit/s | Fixed timeout | Doubling |
|---|---|---|
| 1,000 | 40 s | 40 s |
| 480 | 60 s | 60 s |
| 240 | not in 600 s | 200 s |
| 120 | not run | not in 600 s |

## Import

`Write.Put.minVersion` restores a version in an ordinary transaction. A commit raises the version of
every record that it reads, so a batch is read outside the transaction, and only the records that
need a write are committed, against the versions read. That also makes a rerun write nothing.
Reading the input twice costs little and turns "failed at line 900,000" into "nothing was imported".
A record count in the last line catches a truncated file; a rename alone would not cover a pipe.

## What an import may replace

A line without a version used to replace any value, so a second run undid a payment. Keeping the rule
"a higher version wins" as the default was also wrong: the versions of two networks are unrelated
once both commit. It remains as `--overwrite-older`, for chains of increments. With "write only new
keys", a repeated key would have resolved differently inside and across windows of 65,536 records,
so the command now picks each key's line beforehand, from a sorted array of hashes.

## Prefixes, increments and partial exports

- **Since** compares commit timestamps with the earlier pin, above which every missed commit lies. A
  diff against the earlier file would need all its keys, so an increment could not follow another.
- **The client filters** an increment; a [prefix alone](bulk-speed.md) has since moved to the owners. An owner cannot drop a row: its newer record may be what overrides another
  owner's stale tombstone, or the base of another owner's committed `add`. Owners could omit values
  and the client read a page again when it needs one. That was not built, so the options save no time
  in the scan. For 100,000 records on 7 nodes and 8 cores, a full export took 1.4 to 2.1 s, a tenth
  by prefix 1.5 s, and one changed record 2.2 s, which includes checking the earlier file.
- **Deletions under a prefix** cannot be selected, because a tombstone has only a hash. Hashes of its
  prefixes would reveal the key one character at a time. The increment lists all deletions, and the
  import first lists the target's keys under the prefix.
- **Partial.** The ranges without a quorum at the timeout are left out of a new round. A range whose
  first position has no route is split as soon as any route inside it is known. We overlooked
  locks whose decision is in the missing shard: one transaction made every shard that it touched time
  out and count as missing. Now only such a record is listed, with its earlier version exported.

## Speed

Seven node processes and the command on one machine with 32 cores, which other work kept at a load
average of 29 to 87. Whole-process times, with values of 100 bytes unless noted, in records a second.
Most are single runs.

| Case | First version | Now |
|---|---|---|
| Export, 100,000 to 400,000 records | 35,000 to 60,000 | 31,000 to 33,000 |
| Import of new records | 5,400 to 6,600 | 9,100, 8,900 and 4,700; the cause of the slow run is unknown |
| Import that finds every record unchanged | 8,600 | 14,100 to 17,000 |
| Import, values of 64 KiB | 32 | 60 to 85 |
| Import or export of 1,000 records | 1.2 s | not repeated |

**Import misses the goal of 20,000 on this machine.** It costs about 65 us of CPU a record at each node
and 120 us at the client, so the goal needs 11 free cores.

| Change | Effect by itself |
|---|---|
| Expect new keys without a read while the latest read found only new keys | About 8,000 a second. |
| Install the values of a lock request that arrives after its outcome | None: the fetches had already started. |
| The same, and wait 2 s before fetching the records of a large commit | Slow owners had fetched up to 115,000 records one by one per 100,000 imported; now under 400. CPU per node fell from 8.6 s to 6.4 s; 10,600 a second. |
| Four sockets and event loops, with one-round reads | None for small new records (9,100). Large values went from about 45 to 85 a second. |
| The optimizing compiler at the client, or everywhere | No gain, and slower: over 100,000 records it doubles the CPU time. |

## Owners that quit

The calls without `onRestart` failed once four of a shard's owners had quit. Continuing on a later pin
is wrong for every record that has changed in between, and moving pins delays the quit. These calls now
spool the snapshot and start over like the others, at the price of temporary disk and a later first
record. On 11 node processes, an export of 26 MB that lost four owners to SIGTERM in mid-scan ended
24 s later with every record once.

Exports and copies now share one page timeout, `ProbedCall`, in place of those under
[slow links](#slow-links). An error once named the shards `[]`: that was the root's empty prefix.
