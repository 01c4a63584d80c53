# Reads of two ledgers stall beside chains of appends

Open. 12 transactions a second append to overlapping sets of records. A read of two of those records takes about 8 s, and can time out.

In one simulated seed, the p99 of such reads rose from 13 s to the timeout with the [floor register](../append-floor.md) of 884a1f4f.

**Cause.** By reading: such an append holds its locks for 3 to 5 s. A snapshot waits for those below its timestamp, and its validation then fails, so it waits for others behind a barrier.

**Failed attempt.** 22067dda let a snapshot take part in the floor's protocol, with a volatile intent on each key, so that it waited only once. That commit has the model and the rejected alternatives.
In three simulated runs, the median read fell from 6.6 to 10.5 s to 1.9 to 3.4 s. An independent, model-run test on real nodes then showed two worse outages, and no wrong answer, so it was reverted.

| Load: appends to 2 of 20 ledgers beside snapshots of 8, ten a second each, at 15 to 25 ms | Without intents | With intents |
|---|---|---|
| Median append with no fault, three runs | 0.1 s | 1.6 to 1.9 s |
| Failed snapshots of a healthy shard while another is lost, two runs | 0 | 337 and 355 of 400 |

An append that waited for an intent made the next reader install one, so the readers sustained a chain that the appends alone never formed. Only the floor ended each link.

**Left to try.** An intent only after a failed validation, and only once a probe of the floor has passed.

**Test.** `AppendLoadScenarioTest#readsOfTwoLedgersAreNotStalled` is expected to fail: about 22 of 30 reads exceed a timeout of 5 s.
