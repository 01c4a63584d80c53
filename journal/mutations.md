# Scenarios and mutations

## Problem

A passing fault test shows little unless it can fail. Random seeds reach an interleaving such as
"a merge copies one accept to all owners, and ballot 0 is then retransmitted" only by chance, and
nothing says whether the checks would notice if a rule were broken there.

## Scenarios

Each scenario forces one interleaving with drop and hold rules, asserts that it arose, and ends with
an audit and the history check. Most run under four variants: the default options with 4 or 0
backups, and every other option off with 7 or 0 backups. Most use three owners, so that a bare majority is two named nodes.
Those that need two records and a decision record with no owner in common use 40 nodes.

The first 306 cases took 48 s on two cores of a loaded machine.

Three interleavings of the starting design do not exist as written, and test the same danger instead:

| Starting design | Scenario |
|---|---|
| Coordinator and backup both release, and delayed grants reach a new decision owner | A coordinator that has delegated may not release. One that has not delegated releases, and backups that later get all grants propose nothing. Delayed grants and a delayed delegation reach owners that have all lost their disks since the attempt was abandoned. |
| A Paxos round over the range settles every register below the watermark | The second watermark waits for an undecided receipt lock, and for a commit that one record's owners have not applied. |
| A refusal carries records that show half of a transaction | The rival's next execution and a plain snapshot both wait for the locked record. |

## Mutations

| Option | Result |
|---|---|
| A mutation tool such as PIT | Not tried. Its operators flip conditions one at a time, while rules such as "a copy is a merge" or "the check uses the sequence number from before the start" need a specific wrong design. |
| Patch files | Not tried. Their context lines break whenever nearby code is edited or formatted. |
| Search and replace that ignores white space | Chosen. One build, then `javac` on the one mutated file: all 64 took under 3 minutes with 4 jobs. |

The first 64 mutations were all killed. None survived a run, because listing the mutations came first: four had
no scenario that could catch them, and got one before the first run (a merge from one sealed owner,
a guard refusal with no snapshot, a snapshot with no freshness check, and a newer version taken as
proof that an attempt is superseded).

Five are killed by the simulator's invariants as soon as the mutated code runs, whatever the test:
the four unsynced votes of R2, and the configuration made from nothing.

## What went wrong

- **Two kills proved nothing.** "A restarted node votes at once" first set the role's flag at load
  time. The founder then never started its handoff driver, so the cluster did not form and any test
  would have failed. "Three of seven owners form a quorum" first tripped an assertion on a counter.
  Both now fail on what a client sees: an old value, and keys that commit on both sides of a
  partition. The script prints each failure for this reason.
- **Scenarios passed by chance.** The first version passed almost entirely with seed 1, and 22 to 30
  cases failed with each of seeds 2 to 4. Most came from one cause: the wait for a lock read the
  durable image, which still held the lock of the set-up commit, since its removal is synced up to
  4 s later. The wait could end before the scenario's own lock existed. The seed is now a system
  property. Seeds 5 to 14 then exposed two more: one scenario raced a handoff against the 8 s stall
  timeout, since an empty disk takes about 5 s to detect, and one needed disjoint owners in 20 nodes.
- **A retransmission was assumed.** The ballot 0 scenario expected the coordinator to ask all three
  owners again in the new epoch. If a reply overtakes the route update, it asks the owner that
  answered in the old epoch only at its next timeout, and two rejections end the ballot first. The
  scenario now replays the held requests itself.
- **Overload has no goodput guarantee.** The first overload scenario expected part of a 30 MB burst
  to commit while every sync takes 2 s. None of the 120 transactions did: all were refused as
  unavailable. That keeps the promises, so the scenario checks early refusals, a bounded backlog, no
  unknown result and the return of service.
- **A scenario drew IDs until one fell into a given shard.** With the preference for near decision
  shards as the default, a client never picks a slow one, and the search did not end. The scenarios
  had never run with the default options, because every variant overrode some of them. One variant
  is now the default, and another has every option off.
- **Admission is oldest first only while turns end in time.** On links of 5 to 15 ms with two-round
  snapshots, 20 queued transactions committed with up to 2 positions of displacement, probably
  because turns expired and doubled the limit. The admission scenarios use links of 9 to 11 ms, where
  the order is exact. Their first bound for a sold-out queue, 7 round trips, overlooked the second
  round of a snapshot; three waves of admission take up to 10.

Fourteen mutations were added later, for admission, the escrow queue, the order of appends, held
reads, stalled disks and the expiry of epoch reports. A later run showed that the partition scenario no longer killed
the mutation of the quorum size, which edited only one of two counting methods; each now has a test.

The scenarios found no safety bug in the core. The prefetch scenario reproduces the one that the
model found: with its fix reverted, a committed attempt is announced as abandoned.

## Mutants that survived by timing

A full run once ended with 672 of 673 killed. Faster lock breaks had changed the order of two messages in `revivalThatLosesRivalStillAbandonsOrphan`, which the test now forces.
Further changes of messages let five more survive. One got a unit test, one an assertion on the lock itself, two a rule that drops the new message, and one moved from random runs to a scripted test.
A mutation whose test does not force its order will survive some unrelated change, so only a full run shows that all are killed. An earlier run that failed after 243 s left no log, and is unexplained.
