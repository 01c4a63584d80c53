# Freeing the records of a commit whose other shard is lost

[Conditional writes](conditional-writes.md) have replaced this design.

**Problem.** An attempt in flight when one of its record shards was lost [locked its other records](bugs/undelivered-commit-locks-healthy-records.md) until that shard returned.
That caused most [failed bookings](failure-containment.md) of `regional`.

**Choice.** Everybody who has its accepts renounces the proof, and a recovery abandons it.

## Options

The last column is calculated, not measured: the share of bookings with quorums that fail when 30% of the nodes are killed, from about 4.9% before.

| Option | Verdict | Failures |
|---|---|---|
| Apply the `COMMIT` on the healthy shards, once a majority of the attempt's shards has ruled out breaks | Readers and validations pass read locks, because a visible commit has a write lock at a quorum of every key. A function could read half of it. Preventing that needs a clock, or makes every reader wait for read locks. Breaks would also depend on other shards. Reasoned only. | 1.1% |
| The same without the decision shard | Every `ABANDON` that is not unanimous would need that majority too. Reasoned only. | 0.4% |
| Renunciation, and the learner announces only on the coordinator's word | A dead learner would not matter, but every lock would last about a fifth longer. Not built. | 1.6% |
| **Renunciation** | Chosen. A booking without faults sends nothing new. | 2.6% |

A vanished coordinator may have reported the commit, so no design can abandon its attempt. None of the safe options reaches 1%.

## Delivery between the phases

A recovery used to choose a conditional `COMMIT`, and to prove it by acknowledgements. That would make each recovering owner a recipient that has to renounce,
and two of them would block each other. It now delivers first. Its value is then not chosen yet, so its writes raise no lock's lowest timestamp.

## Two more changes

Neither is in the product. d71167d6 has them, and the next commit removes them, because their mutations and one scenario class had not been run.

- **Repeated read rounds.** Each client repeated its first round once for each handoff of a decision shard, because the new epoch might have forgotten a
  [barrier](lock-breaks.md#revival). That was 0.27 rounds for each booking of `regional` on 50 nodes, and the median stayed near 1.3 s for over a minute. The final merge now says whether
  its sources answered a barrier. A mark in the successor's configuration was rejected: an owner can answer between its promise and its accept, and would have to refuse an adopted value.
- **Reports of released attempts** each polled the lost shard. They now share one probe, which halved the cost of reads of receipts late in the outage, from 21% of the nodes' message cost.

## Runs

`simulate --cpu-slowdown 10 --warm-up 1s --install-routes`, one run each, none with a violation or a remaining lock. Percentages are of the bookings with quorums.

| Build | Run | Lost shards | Partition | Kill | From 10 s after the kill; its median |
|---|---|---|---|---|---|
| 604dcfdf | `regional`, 400 nodes, scale 0.03, 240 s, seed 1 | 19 and 13 of 169 | 96.6% | 96.3% | 100%; 1.48 s |
| 604dcfdf | 50 nodes, scale 0.02, seed 1 | 1 and 3 of 21 | 98.9% | 96.9% | 89.5%; 1.95 s |
| 604dcfdf | Seed 2 | 1 and 4 | 99.7% | 95.6% | 80.0%; 2.72 s |
| 604dcfdf | Seed 3 | 0 and 5 | 100% | 95.0% | 69.2%; 3.02 s |
| An early form of the renunciation | The kill alone at second 8, 50 nodes, 72 s, seed 2 | 3 | | 96.1% | 85.3%; 1.80 s |
| All three changes, and later ones elsewhere | The same | 3 | | 97.6% | 88.2%; 1.48 s |

The last two runs abandoned 8 and 5 deliveries. They have no run without the renunciation beside them, so its own gain is not measured. Real nodes were not run.

## Wrong guesses

- **That any request for recovery may renounce.** A test of overload failed with that, and with two later variants. Only a silent write with an accepted proposal now does, and not under overload.
- **That the order of two calls was irrelevant.** Ending a recovery's job before applying its outcome made `resolvesIdsAndWritesLockedRecordsDuringBacklog` commit 21 to 37 of 40 writes. The reason was not found.
