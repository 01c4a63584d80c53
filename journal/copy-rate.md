# The rate of a copy, and repair under load

## Problem

A stress test copied a shard at 1.8 MB/s over the links of `standard`. At 80% of the capacity, a restarted node took 22 to 30 s to rejoin, and a lost one was not replaced within 40 s.
The targets are 10 MB/s, 10 s and 30 s.

## Causes and changes

| Cause | Change |
|---|---|
| The background budget ran 2 tasks for each batch of timers, which is 16 ms apart. The simulator has no batches, so it never showed this | Unused time is credited between batches |
| The window held too few pages for a round trip of 500 ms | The window grows to 22 pages, in place of 16 |
| Jitter ended the slow start of background transfers after one sample | It takes 12 samples |
| The smallest remainder was sent first, so a large page waited up to 14 s, and the merge with it | The pages of a copy are sent in order |
| An overloaded node gave a repair the share of a move | A repair gets at least 25% of the event loop |
| A delta sent rows that the receiver held | The receiver sends digests, and starts its delta at once. In the simulator, the bytes fell to a third and a handoff's pause from 0.68 to 0.49 s |
| A restarted owner waited for a lookup of substitutes | A rejoin needs none |

## Measurements

Real processes in a sandbox that ran nothing else, with stores in memory. Three alternating runs of the commits before and after all of these changes; each figure is one run.

| Measure | Before | After |
|---|---|---|
| Copy of 200,000 records of 256 bytes, 7 nodes on 8 cores, MB/s | 3.2, 3.5, 3.2 | 3.8, 4.6; one run's sample failed |
| Its middle 60%, MB/s | 3.4, 3.6, 3.4 | 5.0, 5.3 |
| The receiver's RSS, MiB | 336, 362, 355 | 221, 221, 213 |
| Replacement, 14 nodes on 3 cores at 64 members' bookings/s (61 to 81% CPU), s | 24.6, 26.3, 23.7 | 22.9, 23.6, 23.7 |
| Rejoin under that load, s | 13.6, 17.2, 20.6 | 17.8, 10.0, 14.2 |

The commits also differ by other work, including the node's heap size, so the RSS is not an effect of these changes alone. The differences of the last two rows are within the noise.
This setup did not reproduce the stress test's figures before the changes either, so compare only within a row.

The simulator, with datagrams and 116 MB, gave 4.8 and 6.6 MB/s before and 7.3 and 11.3 after, for two seeds of 7 nodes.

## Left

- **The copy misses 10 MB/s, and its limit is not isolated.** In a local trace the receiver's event loop was 58% busy, about half of that in the cipher, and its collection pauses looked like losses to the senders.
- **The rejoin misses 10 s.** One local trace had 3.7 s for the JVM's start, 9 s for the scans of 7 shards on a cold JVM, 2.3 s for the election and up to 8 s for the final delta.
- A new owner that follows one source and inherits its cursor would scan less. It was not built, because a gap in that source's change log needs a model first.
- The digests of a delta are tested by scenarios and random runs, and are in no model.
